//! Reads a CSV file as people and spreadsheets save it.
//!
//! The header names the columns, in any order and any case, with commas, semicolons or tabs between
//! them. Other columns, empty rows and a title above the header are passed over.
//!
//! Invariant: no row is dropped, and no cell is read under another column's name, without an error.
//! The rows move money, so whatever could be read in two ways is refused.

mod readings;
mod records;
mod repeats;

use std::fmt::Display;
use std::fs::File;
use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytes;
use wire::Problem;

use self::readings::{Readings, Split};
use self::records::{Field, LineFeeds, ROW_BYTES_MAX, Records};
pub use self::repeats::Repeats;

const DELIMITERS: [u8; 3] = *b",;\t";

/// What is wrong with a CSV file, and where.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {problem}", path.display(), line.map(|line| format!(", line {line}")).unwrap_or_default())]
pub struct BadFile {
    pub path: PathBuf,
    /// The line number, from 1, if the problem is on one line.
    pub line: Option<u64>,
    pub problem: String,
}

impl BadFile {
    pub(crate) fn new(path: &Path, line: Option<u64>, problem: impl Display) -> Self {
        Self { path: path.to_owned(), line, problem: problem.to_string() }
    }
}

/// What a wanted column holds, which decides how its cells could be misread.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Holds {
    /// An ID or a keyword, whose start is not valid by itself.
    Word,
    /// An account or a member.
    Number,
    /// A sum, which people may write with a comma in it.
    Money,
    /// A sum that is safe if it is too low, and can be changed later.
    Limit,
    /// Text that may be left out.
    Text,
    /// A time that may be left out, and so may its column.
    Time,
    /// A number of seconds that may be left out, and so may its column.
    Seconds,
}

/// A CSV file that has `N` wanted columns. It is read once, a row at a time, so it may be a pipe.
pub struct CsvFile<const N: usize> {
    path: PathBuf,
    records: Records<Box<dyn Read + Send>>,
    header: Vec<String>,
    columns: [Column; N],
    /// Whether a row has left its [`Holds::Seconds`] empty.
    lacks_seconds: bool,
    /// The first row that has a second reading if the rows of this file need no such cell.
    in_doubt: Option<BadFile>,
}

#[derive(Clone, Copy)]
struct Column {
    name: &'static str,
    holds: Holds,
    /// Its place in the header, if it is there.
    at: Option<usize>,
}

/// One cell of a wanted column.
pub struct Cell<'a> {
    column: Column,
    field: Field<'a>,
}

type Parser<const N: usize, T> = fn([Cell; N]) -> Result<T, Problem>;

impl Cell<'_> {
    /// Like [`Self::parse`], but an empty cell, or one whose column the file lacks, gives `None`.
    pub fn parse_if_any<T>(
        &self,
        parse: impl Fn(&str) -> Result<T, Problem>,
    ) -> Result<Option<T>, Problem> {
        self.parse(|text| if text.is_empty() { Ok(None) } else { parse(text).map(Some) })
    }

    /// Parses the cell. A problem names the column, and quotes the cell.
    pub fn parse<T>(&self, parse: impl Fn(&str) -> Result<T, Problem>) -> Result<T, Problem> {
        let (Column { name, holds, .. }, text) = (self.column, &*self.field.text);
        let text = if holds == Holds::Text { text } else { text.trim_ascii() };
        parse(text).map_err(|mut problem| {
            if matches!(holds, Holds::Money | Holds::Limit) && text.contains(['.', ',']) {
                problem.message += ". The ledger does not know how many decimal places your \
                    currency has, and 2.500 differs between countries, so write digits only: \
                    250000 for 2,500.00";
            }
            problem.within(format!("{name} {}", quote(text)))
        })
    }
}

impl<const N: usize> CsvFile<N> {
    /// Opens the file, and reads up to its header, which must name each needed column, and none twice.
    pub fn open(path: &Path, wanted: [(&'static str, Holds); N]) -> Result<Self, BadFile> {
        let unreadable = |error| BadFile::new(path, None, error);
        let mut text =
            LineFeeds::new(DecodeReaderBytes::new(File::open(path).map_err(unreadable)?));
        let mut start = Vec::new();
        text.by_ref().take(ROW_BYTES_MAX as u64).read_to_end(&mut start).map_err(unreadable)?;

        let is_needed = |holds| !matches!(holds, Holds::Time | Holds::Seconds);
        let needed = wanted.iter().filter(|&&(_, holds)| is_needed(holds));
        let names = Vec::from_iter(needed.map(|&(name, _)| name));
        let Header { delimiter, line, cells: header } = Header::likeliest(&start, &names);
        // With line ends that the reader does not know, rows would pass for a part of the header. Their numbers give that
        // away. A byte that is not valid text, such as a mainframe's line end in ISO 8859-1, is read as U+FFFD.
        let has_numbers = header.iter().any(|cell| cell.parse::<i128>().is_ok());
        let may_end_a_line =
            |it: &char| it.is_control() || "\u{2028}\u{2029}\u{fffd}".contains(*it);
        let end = header.iter().flat_map(|cell| cell.chars()).find(may_end_a_line);
        if let Some(end) = end.filter(|_| has_numbers) {
            let problem = format!(
                "the lines seem to end with U+{:04X}; save the file with ordinary line ends",
                u32::from(end)
            );
            return Err(BadFile::new(path, Some(line), problem));
        }
        let mut columns = wanted.map(|(name, holds)| Column { name, holds, at: None });
        for Column { name, holds, at } in &mut columns {
            let places: Vec<_> = (0..header.len()).filter(|&at| is(&header[at], name)).collect();
            if places.len() > 1 || places.is_empty() && is_needed(*holds) {
                let problem = format!(
                    "the header must name the columns {}, with commas, semicolons or tabs between \
                     them, but {} has {} column {name}",
                    names.join(","),
                    quote(&header.join(&char::from(delimiter).to_string())),
                    if places.is_empty() { "no" } else { "more than one" },
                );
                return Err(BadFile::new(path, Some(line), problem));
            }
            *at = places.first().copied();
        }

        let records = Records::new(Box::new(Cursor::new(start).chain(text)) as _, delimiter);
        let path = path.to_owned();
        let mut file =
            Self { path, records, header, columns, lacks_seconds: false, in_doubt: None };
        while file.advance()? && file.records.line < line {
            // Sorting a sheet, or joining two files, can leave rows above the header. Such a row may
            // lack a cell, or have another delimiter.
            let cells: Vec<_> = file.records.fields().filter(|it| !it.is_blank()).collect();
            let pieces = cells.iter().flat_map(|it| it.text.split(DELIMITERS.map(char::from)));
            let numbers = pieces.filter(|it| it.trim_matches([' ', '"']).parse::<i128>().is_ok());
            if cells.len() >= names.len() || numbers.count() >= 2 {
                return Err(file.bad(format!(
                    "this looks like a row and not a title, but is above the header on line {line}"
                )));
            }
        }
        file.check_is_one_line()?;
        Ok(file)
    }

    /// Returns the names of the header's other columns.
    pub fn ignored_columns(&self) -> impl Iterator<Item = &str> {
        let is_wanted = |cell| self.columns.iter().any(|it| is(cell, it.name));
        self.header.iter().map(String::as_str).filter(move |it| !it.is_empty() && !is_wanted(it))
    }

    /// Returns each row's line number, and what `parse` makes of its wanted cells.
    pub fn rows<T>(
        mut self,
        parse: Parser<N, T>,
    ) -> impl Iterator<Item = Result<(u64, T), BadFile>> {
        let mut next = move || {
            if !self.advance()? {
                return Ok(None);
            }
            self.check_is_one_line()?;
            self.check_shape()?;
            self.check_has_one_reading(parse)?;
            let row = parse(self.cells()).map_err(|problem| self.bad(problem))?;
            self.check_is_not_cut_off()?;
            Ok(Some((self.records.line, row)))
        };
        std::iter::from_fn(move || next().transpose())
    }

    fn advance(&mut self) -> Result<bool, BadFile> {
        self.records.advance().map_err(|error| self.bad(error))
    }

    fn cells(&self) -> [Cell<'_>; N] {
        let field = |at: Option<usize>| at.and_then(|at| self.records.get(at)).unwrap_or_default();
        self.columns.map(|column| Cell { column, field: field(column.at) })
    }

    fn column_at(&self, at: usize) -> Option<&Column> {
        self.columns.iter().find(|it| it.at == Some(at))
    }

    /// How many cells the header has, up to its last name.
    fn named(&self) -> usize {
        self.header.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1)
    }

    /// Even in the header or an ignored column, a cell with a line break may have swallowed rows.
    fn check_is_one_line(&self) -> Result<(), BadFile> {
        if self.records.has_line_break() {
            return Err(self.bad("a quote is not closed, or a cell has a line break in it"));
        }
        Ok(())
    }

    /// An amount such as 2,500 makes two cells, and the second must not hide in an ignored column.
    /// Nor may it slide into seconds that the row has left empty, and push that empty cell off the end.
    /// Without such columns, empty cells at the end of a row are harmless.
    fn check_shape(&self) -> Result<(), BadFile> {
        let Self { records, header, .. } = self;
        let (named, len) = (self.named(), records.len());
        let is_all_wanted = (0..named).all(|at| self.column_at(at).is_some());
        let has_seconds =
            self.columns.iter().any(|it| it.holds == Holds::Seconds && it.at.is_some());
        let fits = if is_all_wanted && !has_seconds { len >= named } else { len == header.len() };
        if !fits || (named..len).filter_map(|at| records.get(at)).any(|it| !it.is_blank()) {
            let problem = format!("the row has {len} cells, but the header names {named} columns");
            return Err(self.bad(problem));
        }
        Ok(())
    }

    /// Refuses a row that is valid too if a comma in it is read as part of a number.
    ///
    /// An amount and a short number of seconds always look like one number. So seconds count as something that
    /// a writer might leave out only in a file that has a row without them, which may be a later row.
    fn check_has_one_reading<T>(&mut self, parse: Parser<N, T>) -> Result<(), BadFile> {
        let is_compulsory = |at| {
            let holds = self.column_at(at).map_or(Holds::Text, |column| column.holds);
            matches!(holds, Holds::Word | Holds::Number | Holds::Money | Holds::Limit)
        };
        if self.records.delimiter != b',' || (0..self.named()).all(is_compulsory) {
            return Ok(());
        }
        let fields = Vec::from_iter(self.records.fields().take(self.named()));
        let second = |may_lack_seconds| {
            let (columns, is_valid) = (&self.columns, &|cells: [Cell; N]| parse(cells).is_ok());
            let Split { column, cells } = Readings {
                fields: &fields,
                columns,
                may_lack_seconds,
                joins_accounts: true,
                is_valid,
            }
            .second()?;
            let number = Vec::from_iter(fields[cells].iter().map(|cell| &*cell.text)).join(",");
            Some(self.bad(format!(
                "the row has two readings, because its {column} also reads as one number, {:.100}. \
                 Write accounts and amounts with digits only, and amounts in minor units. If the cells \
                 are separate, put one of them in quotes, move a column, or save the file with semicolons",
                number.escape_debug().to_string()
            )))
        };
        if let Some(doubt) = second(true) {
            second(false).map_or(Ok(()), Err)?;
            self.in_doubt.get_or_insert(doubt);
        }
        let seconds = self.columns.iter().filter(|column| column.holds == Holds::Seconds);
        self.lacks_seconds |=
            seconds.filter_map(|column| column.at).any(|at| fields[at].is_blank());
        self.in_doubt.take_if(|_| self.lacks_seconds).map_or(Ok(()), Err)
    }

    /// A file that was cut off in its last cell looks like a whole one that has no last line end. It is
    /// refused only if more of that cell could have changed the row for good.
    fn check_is_not_cut_off(&self) -> Result<(), BadFile> {
        let last = self.records.len() - 1;
        if self.records.is_unfinished
            && let Some(Column { name, holds, .. }) = self.column_at(last)
            && let Some(Field { text, was_quoted: false }) = self.records.get(last)
            && match holds {
                Holds::Word | Holds::Limit => false,
                Holds::Number | Holds::Money => text != "0",
                Holds::Time => text.is_empty(),
                Holds::Text | Holds::Seconds => true,
            }
        {
            return Err(self.bad(format!(
                "the file ends in the {name} {} with no line end, so it may have been cut off there. \
                 If it is complete, add a line end to it, for example with: echo >> FILE",
                quote(&text)
            )));
        }
        Ok(())
    }

    fn bad(&self, problem: impl Display) -> BadFile {
        BadFile::new(&self.path, Some(self.records.line), problem)
    }
}

struct Header {
    delimiter: u8,
    line: u64,
    cells: Vec<String>,
}

impl Header {
    /// Returns the first row that has the most of `names`, under any delimiter.
    fn likeliest(start: &[u8], names: &[&str]) -> Self {
        let (mut best, mut most) = (Self { delimiter: b',', line: 1, cells: Vec::new() }, None);
        for delimiter in DELIMITERS {
            let mut records = Records::new(start, delimiter);
            while most < Some(names.len()) && records.advance().unwrap_or(false) {
                let cells =
                    Vec::from_iter(records.fields().map(|it| it.text.trim_ascii().to_owned()));
                let found = names.iter().filter(|name| cells.iter().any(|it| is(it, name)));
                let found = Some(found.count());
                if found > most {
                    (best, most) = (Self { delimiter, line: records.line, cells }, found);
                }
            }
        }
        best
    }
}

/// Whether a cell of the header names this column, as `Opening Balance` names `opening_balance`.
fn is(cell: &str, column: &str) -> bool {
    cell.replace([' ', '-'], "_").eq_ignore_ascii_case(column)
}

/// Quotes the start of a file's text for a message.
fn quote(text: &str) -> String {
    format!("{:?}", text.chars().take(100).collect::<String>())
}
