//! Reads a CSV file as people and spreadsheets save it.
//!
//! The header names the columns, in any order and any case, with commas, semicolons or tabs between
//! them. Other columns, empty rows and a title above the header are passed over.
//!
//! Invariant: no row is dropped, and no cell is read under another column's name, without an error.
//! The rows move money, so whatever could be read in two ways is refused.

mod records;
mod repeats;

use std::fmt::Display;
use std::fs::File;
use std::io::{Cursor, Read};
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytes;
use wire::Problem;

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
}

/// A CSV file that has `N` wanted columns. It is read once, a row at a time, so it may be a pipe.
pub struct CsvFile<const N: usize> {
    path: PathBuf,
    records: Records<Box<dyn Read + Send>>,
    header: Vec<String>,
    columns: [Column; N],
}

#[derive(Clone, Copy)]
struct Column {
    name: &'static str,
    holds: Holds,
    /// Its place in the header.
    at: usize,
}

/// One cell of a wanted column.
pub struct Cell<'a> {
    column: Column,
    field: Field<'a>,
}

type Parser<const N: usize, T> = fn([Cell; N]) -> Result<T, Problem>;

impl Cell<'_> {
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
    /// Opens the file, and reads up to its header, which must name each wanted column once.
    pub fn open(path: &Path, wanted: [(&'static str, Holds); N]) -> Result<Self, BadFile> {
        let unreadable = |error| BadFile::new(path, None, error);
        let mut text =
            LineFeeds::new(DecodeReaderBytes::new(File::open(path).map_err(unreadable)?));
        let mut start = Vec::new();
        text.by_ref().take(ROW_BYTES_MAX as u64).read_to_end(&mut start).map_err(unreadable)?;

        let names = wanted.map(|(name, _)| name);
        let Header { delimiter, line, cells: header } = Header::likeliest(&start, &names);
        let mut columns = wanted.map(|(name, holds)| Column { name, holds, at: 0 });
        for Column { name, at, .. } in &mut columns {
            let places: Vec<_> = (0..header.len()).filter(|&at| is(&header[at], name)).collect();
            let [only] = places[..] else {
                let problem = format!(
                    "the header must name the columns {}, with commas, semicolons or tabs between \
                     them, but {} has {} column {name}",
                    names.join(","),
                    quote(&header.join(&char::from(delimiter).to_string())),
                    if places.is_empty() { "no" } else { "more than one" },
                );
                return Err(BadFile::new(path, Some(line), problem));
            };
            *at = only;
        }

        let records = Records::new(Box::new(Cursor::new(start).chain(text)) as _, delimiter);
        let mut file = Self { path: path.to_owned(), records, header, columns };
        while file.advance()? && file.records.line < line {
            // Sorting a sheet, or joining two files, can leave rows above the header. Such a row may
            // lack a cell, or have another delimiter.
            let cells: Vec<_> = file.records.fields().filter(|it| !it.is_blank()).collect();
            let pieces = cells.iter().flat_map(|it| it.text.split(DELIMITERS.map(char::from)));
            let numbers = pieces.filter(|it| it.trim_matches([' ', '"']).parse::<i128>().is_ok());
            if cells.len() >= N || numbers.count() >= 2 {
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
            self.check_no_sum_is_split(parse)?;
            let row = parse(self.cells(Some)).map_err(|problem| self.bad(problem))?;
            self.check_is_not_cut_off()?;
            Ok(Some((self.records.line, row)))
        };
        std::iter::from_fn(move || next().transpose())
    }

    fn advance(&mut self) -> Result<bool, BadFile> {
        self.records.advance().map_err(|error| self.bad(error))
    }

    /// `place` says where in the row to find the cell of a place in the header, unless that is left out.
    fn cells(&self, place: impl Fn(usize) -> Option<usize>) -> [Cell<'_>; N] {
        let field = |at| place(at).and_then(|at| self.records.get(at)).unwrap_or_default();
        self.columns.map(|column| Cell { column, field: field(column.at) })
    }

    fn column_at(&self, at: usize) -> Option<&Column> {
        self.columns.iter().find(|it| it.at == at)
    }

    /// Even in the header or an ignored column, a cell with a line break may have swallowed rows.
    fn check_is_one_line(&self) -> Result<(), BadFile> {
        if self.records.has_line_break() {
            return Err(self.bad("a quote is not closed, or a cell has a line break in it"));
        }
        Ok(())
    }

    /// An amount such as 2,500 makes two cells, and the second must not hide in an ignored column.
    /// Without such columns, empty cells at the end of a row are harmless.
    fn check_shape(&self) -> Result<(), BadFile> {
        let Self { records, header, .. } = self;
        let named = header.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        let len = records.len();
        let fits = if named == N { len >= N } else { len == header.len() };
        if !fits || (named..len).filter_map(|at| records.get(at)).any(|it| !it.is_blank()) {
            let problem = format!("the row has {len} cells, but the header names {named} columns");
            return Err(self.bad(problem));
        }
        Ok(())
    }

    /// A row with an unquoted 2,500 or 25,50 has the right number of cells if it also leaves out
    /// one that it does not need. It is refused if it would be valid when read in that way.
    fn check_no_sum_is_split<T>(&self, parse: Parser<N, T>) -> Result<(), BadFile> {
        let is_sum = |it: &&Column| matches!(it.holds, Holds::Money | Holds::Limit);
        let is_optional = |&at: &usize| self.column_at(at).is_none_or(|it| it.holds == Holds::Text);
        let unquoted = |at| self.records.get(at).filter(|it| !it.was_quoted).map(|it| it.text);
        let shifted = |at, sum, left_out: &[usize]| {
            let shift = left_out.iter().filter(|&&it| sum < at && at < it).count();
            (!left_out.contains(&at)).then_some(at + shift)
        };
        // Each comma in the sum takes the place of one optional cell.
        let may_be_split = |sum: usize| {
            let optional = Vec::from_iter((sum + 1..self.header.len()).filter(is_optional));
            (1..=optional.len())
                .take_while(|commas| {
                    unquoted(sum + commas).is_some_and(|it| may_continue_a_sum(&it))
                })
                .any(|commas| parse(self.cells(|at| shifted(at, sum, &optional[..commas]))).is_ok())
        };
        // Or the sum's start takes the place of the optional cell before it. A longer number is a reference.
        let may_start_it = |before: &usize| {
            is_optional(before)
                && unquoted(*before).is_some_and(|it| matches!(split_digits(&it), (1..=3, "")))
                && unquoted(before + 1).is_some_and(|it| may_continue_a_sum(&it))
        };
        for &Column { name, at: sum, .. } in self.columns.iter().rev().filter(is_sum) {
            if self.records.delimiter == b','
                && let Some(at) = (unquoted(sum).is_some() && may_be_split(sum))
                    .then_some(sum)
                    .or_else(|| sum.checked_sub(1).filter(may_start_it))
                && let (Some(start), Some(end)) = (unquoted(at), unquoted(at + 1))
            {
                let (own, neighbour) =
                    if at == sum { (&start, "next") } else { (&end, "previous") };
                return Err(self.bad(format!(
                    "{name} {}: with the {neighbour} cell it reads as one number, {start},{end}. Write \
                     amounts in minor units with digits only. If the two are separate, put one of \
                     them in quotes, move a column, or save the file with semicolons",
                    quote(own)
                )));
            }
        }
        Ok(())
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
                Holds::Text => true,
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

/// Whether `next` could be the thousands or the decimals of a sum, with any unit after them.
///
/// No currency in use has over three decimals, so a longer number is a reference, unless an exponent or a
/// currency follows it. A lone 0 would not change the sum. Further digits make a date or a code.
fn may_continue_a_sum(next: &str) -> bool {
    // A remark in brackets may have any digits.
    let next = next.strip_suffix(')').and_then(|it| it.split_once('(')).map_or(next, |it| it.0);
    let (digits, mut rest) = split_digits(next);
    while digits == 3
        && let Some((1.., after)) = rest.strip_prefix(['.', ' ', '\'']).map(split_digits)
    {
        rest = after;
    }
    let unit = rest.trim();
    let power =
        unit.strip_prefix(['E', 'e']).map(|it| split_digits(it.trim_start_matches(['+', '-'])));
    let is_currency = unit.len() == 3 && unit.bytes().all(|it| it.is_ascii_uppercase())
        || unit.ends_with(|it| matches!(it, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}'));
    let may_be_unit =
        !unit.contains(|it: char| it.is_ascii_digit()) && (digits <= 3 || is_currency);
    // No date begins with three digits.
    let may_be_remark = digits == 3 && rest.starts_with(' ');
    digits > 0
        && next != "0"
        && (may_be_unit || may_be_remark || matches!(power, Some((1..=2, ""))))
}

/// Returns how many digits the text begins with, and what follows them.
fn split_digits(text: &str) -> (usize, &str) {
    let rest = text.trim_start_matches(|it: char| it.is_ascii_digit());
    (text.len() - rest.len(), rest)
}

/// Whether a cell of the header names this column, as `Opening Balance` names `opening_balance`.
fn is(cell: &str, column: &str) -> bool {
    cell.replace([' ', '-'], "_").eq_ignore_ascii_case(column)
}

/// Quotes the start of a file's text for a message.
fn quote(text: &str) -> String {
    format!("{:?}", text.chars().take(100).collect::<String>())
}
