//! Reads a CSV file as people and spreadsheets save it.
//!
//! The header names the columns, in any order and any case, with commas, semicolons or tabs between
//! them. Other columns, empty rows and a title above the header are passed over.
//!
//! Invariant: no row is dropped, and no cell is read under another column's name, without an error.
//! The rows move money, so whatever could be read in two ways is refused.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Cursor, Read, Take};
use std::path::{Path, PathBuf};

use csv::{ByteRecord, ReaderBuilder};
use encoding_rs_io::DecodeReaderBytes;
use wire::Problem;

const DELIMITERS: [u8; 3] = *b",;\t";
/// About the most that is read in search of the header, or of a row's end.
const ROW_BYTES_MAX: u64 = 64 * 1024;
/// An error names this many repeated keys, and this many lines for each.
const REPEATS_NAMED_MAX: usize = 10;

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

/// A CSV file that has `N` wanted columns. It is read once, a row at a time, so it may be a pipe.
pub struct CsvFile<const N: usize> {
    path: PathBuf,
    records: Records<Box<dyn Read + Send>>,
    header: Vec<String>,
    /// The name of each wanted column, and its place in the header.
    columns: [(&'static str, usize); N],
}

/// One cell of a wanted column.
pub struct Cell<'a> {
    column: &'static str,
    text: Cow<'a, str>,
    /// The next cell, if its column is ignored and a comma stands between the two.
    after_comma: Option<Cow<'a, str>>,
}

impl Cell<'_> {
    /// Parses the cell. A problem names the column, and quotes the cell.
    pub fn parse<T>(&self, parse: impl Fn(&str) -> Result<T, Problem>) -> Result<T, Problem> {
        parse(&self.text).map_err(|it| it.within(format!("{} {}", self.column, quote(&self.text))))
    }

    /// Parses a sum of money, and explains why it may have no decimal point.
    pub fn money<T>(&self, parse: impl Fn(&str) -> Result<T, Problem>) -> Result<T, Problem> {
        // If a row omits an ignored cell, the end of an unquoted 2,500 or 25,50 takes that cell's place.
        if let Some(next) = self.after_comma.as_ref().filter(|it| may_continue(&self.text, it)) {
            let message = format!(
                "with the next cell it reads as one number, {},{next}. Write amounts in minor \
                 units with digits only. If the two are separate, move that column or delete it",
                self.text
            );
            return self.parse(|_| Err(Problem::invalid("invalid_amount", &*message)));
        }
        self.parse(parse).map_err(|mut problem| {
            if self.text.contains(['.', ',']) {
                problem.message += ". The ledger does not know how many decimal places your \
                    currency has, and 2.500 differs between countries, so write digits only: \
                    250000 for 2,500.00";
            }
            problem
        })
    }
}

impl<const N: usize> CsvFile<N> {
    /// Opens the file, and reads up to its header, which must have each of `names` once.
    pub fn open(path: &Path, names: [&'static str; N]) -> Result<Self, BadFile> {
        let unreadable = |error| BadFile::new(path, None, error);
        let text = DecodeReaderBytes::new(File::open(path).map_err(unreadable)?);
        // The added line end falls into a last cell whose quote is not closed, and so reveals it.
        let mut text = LineFeeds { text: text.chain(&b"\n"[..]), is_after_cr: false };
        let mut start = Vec::new();
        text.by_ref().take(ROW_BYTES_MAX).read_to_end(&mut start).map_err(unreadable)?;

        let Header { delimiter, line, cells: header } = Header::likeliest(&start, &names);
        let mut columns = names.map(|name| (name, 0));
        for (name, place) in &mut columns {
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
            *place = only;
        }

        let records = Records::new(Box::new(Cursor::new(start).chain(text)) as _, delimiter);
        let mut file = Self { path: path.to_owned(), records, header, columns };
        while file.advance()? && file.records.line < line {
            // Sorting a sheet, or joining two files, can leave rows above the header. Such a row may
            // lack a cell, or have another delimiter.
            let cells: Vec<_> = file.records.cells().filter(|cell| !cell.is_empty()).collect();
            let pieces = cells.iter().flat_map(|cell| cell.split(DELIMITERS.map(char::from)));
            let numbers = pieces.filter(|it| it.trim_matches([' ', '"']).parse::<i128>().is_ok());
            if cells.len() >= N || numbers.count() >= 2 {
                return Err(file.bad(format!(
                    "this looks like a row and not a title, but is above the header on line {line}"
                )));
            }
        }
        Ok(file)
    }

    /// Returns the names of the header's other columns.
    pub fn ignored_columns(&self) -> impl Iterator<Item = &str> {
        let is_wanted = |cell| self.columns.iter().any(|(name, _)| is(cell, name));
        self.header.iter().map(String::as_str).filter(move |it| !it.is_empty() && !is_wanted(it))
    }

    /// Returns each row's line number, and what `parse` makes of its wanted cells.
    pub fn rows<T>(
        mut self,
        parse: fn([Cell; N]) -> Result<T, Problem>,
    ) -> impl Iterator<Item = Result<(u64, T), BadFile>> {
        let mut next = move || {
            if !self.advance()? {
                return Ok(None);
            }
            self.check_shape()?;
            let Records { record, delimiter, .. } = &self.records;
            let is_ignored = |at| self.columns.iter().all(|&(_, wanted)| wanted != at);
            let cell = |(column, at)| {
                let next = record.get(at + 1).filter(|_| *delimiter == b',' && is_ignored(at + 1));
                Cell { column, text: clean(&record[at]), after_comma: next.map(clean) }
            };
            let row = parse(self.columns.map(cell)).map_err(|problem| self.bad(problem))?;
            Ok(Some((self.records.line, row)))
        };
        std::iter::from_fn(move || next().transpose())
    }

    fn advance(&mut self) -> Result<bool, BadFile> {
        self.records.advance().map_err(|error| self.bad(error))
    }

    fn check_shape(&self) -> Result<(), BadFile> {
        let Self { records: Records { record, .. }, header, .. } = self;
        // Even in an ignored column, such a cell may have swallowed the rows after it.
        if record.as_slice().contains(&b'\n') {
            return Err(self.bad("a quote is not closed, or a cell has a line break in it"));
        }
        // An amount such as 2,500 makes two cells, and the second must not hide in an ignored
        // column. Without such columns, empty cells at the end of a row are harmless.
        let named = header.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
        let fits = if named == N { record.len() >= N } else { record.len() == header.len() };
        if !fits || record.iter().skip(named).any(|cell| !clean(cell).is_empty()) {
            return Err(self.bad(format!(
                "the row has {} cells, but the header names {named} columns",
                record.len()
            )));
        }
        Ok(())
    }

    fn bad(&self, problem: impl Display) -> BadFile {
        BadFile::new(&self.path, Some(self.records.line), problem)
    }
}

/// Finds the keys, such as IDs, that are on more than one row. It holds nothing of a row but its
/// key, so the rows must be read again to learn the lines.
pub struct Repeats<K>(Vec<K>);

impl<K> Default for Repeats<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Copy + Ord> Repeats<K> {
    /// Notes one row's key.
    pub fn note(&mut self, key: K) -> io::Result<()> {
        let full =
            |_| io::Error::other("there is too little memory for so many rows; split the file");
        self.0.try_reserve(1).map_err(full)?;
        self.0.push(key);
        Ok(())
    }

    /// Says which keys are repeated and on which lines, if any is. `rows` is read only in that case.
    pub fn describe<E>(
        mut self,
        rows: impl Iterator<Item = Result<(u64, K), E>>,
        name: impl Fn(K) -> String,
    ) -> Result<Option<String>, E> {
        self.0.sort_unstable();
        let mut runs = self.0.chunk_by(K::eq).filter(|run| run.len() > 1);
        let first = runs.by_ref().take(REPEATS_NAMED_MAX);
        let mut named: BTreeMap<_, _> = first.map(|run| (run[0], (run.len(), vec![]))).collect();
        if named.is_empty() {
            return Ok(None);
        }
        for row in rows {
            let (line, key) = row?;
            if let Some((_, lines)) = named.get_mut(&key)
                && lines.len() < REPEATS_NAMED_MAX
            {
                lines.push(line.to_string());
            }
        }
        let describe = |(key, (count, lines)): (K, (usize, Vec<String>))| match count - lines.len()
        {
            0 => format!("{} is on lines {}", name(key), lines.join(", ")),
            more => format!("{} is on lines {} and {more} more", name(key), lines.join(", ")),
        };
        let mut text: Vec<_> = named.into_iter().map(describe).collect();
        if let more @ 1.. = runs.count() {
            text.push(format!("and {more} more are repeated"));
        }
        Ok(Some(text.join("\n")))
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
                let found = names.iter().filter(|name| records.cells().any(|it| is(&it, name)));
                let found = Some(found.count());
                if found > most {
                    let cells = records.cells().map(Cow::into_owned).collect();
                    (best, most) = (Self { delimiter, line: records.line, cells }, found);
                }
            }
        }
        best
    }
}

/// The records that are not empty, one at a time.
struct Records<R> {
    reader: csv::Reader<Limited<R>>,
    delimiter: u8,
    record: ByteRecord,
    /// The line on which `record` begins.
    line: u64,
}

impl<R: Read> Records<R> {
    fn new(text: R, delimiter: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        let reader = builder.from_reader(Limited { text: text.take(0), has_ended: false });
        Self { reader, delimiter, record: ByteRecord::new(), line: 1 }
    }

    /// Returns false at the end of the text.
    fn advance(&mut self) -> io::Result<bool> {
        loop {
            self.reader.get_mut().text.set_limit(ROW_BYTES_MAX);
            let is_read = self.reader.read_byte_record(&mut self.record)?;
            let breaks = self.record.as_slice().iter().filter(|&&byte| byte == b'\n').count();
            // A record that ran into the end of the text has no line end of its own.
            let line_ends = breaks as u64 + u64::from(!self.reader.get_ref().has_ended);
            self.line = self.reader.position().line() - line_ends;
            if self.reader.get_ref().text.limit() == 0 {
                return Err(io::Error::other("the row is too long, or a quote is not closed"));
            }
            if !is_read || self.cells().any(|cell| !cell.is_empty()) {
                return Ok(is_read);
            }
        }
    }

    fn cells(&self) -> impl Iterator<Item = Cow<'_, str>> {
        self.record.iter().map(clean)
    }
}

/// Text that ends early at a limit, which bounds the memory for one record.
struct Limited<R> {
    text: Take<R>,
    has_ended: bool,
}

impl<R: Read> Read for Limited<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.text.read(buffer).inspect(|&len| self.has_ended = len == 0)
    }
}

/// Turns CRLF and CR into LF. The parser takes all three, but counts lines rightly only with LF.
struct LineFeeds<R> {
    text: R,
    is_after_cr: bool,
}

impl<R: Read> Read for LineFeeds<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (len, mut kept) = (self.text.read(buffer)?, 0);
            for at in 0..len {
                let byte = buffer[at];
                if !(std::mem::replace(&mut self.is_after_cr, byte == b'\r') && byte == b'\n') {
                    buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                    kept += 1;
                }
            }
            if kept > 0 || len == 0 {
                return Ok(kept);
            }
        }
    }
}

/// Trims a cell. The parser leaves the quotes on one that begins with a space.
fn clean(cell: &[u8]) -> Cow<'_, str> {
    match cell.trim_ascii() {
        [b'"', cell @ .., b'"'] | cell => String::from_utf8_lossy(cell),
    }
}

/// Whether `next` could be the thousands or the decimals of `number`.
fn may_continue(number: &str, next: &str) -> bool {
    let digits = next.split_once('.').map_or(next, |(whole, _)| whole);
    digits.bytes().all(|it| it.is_ascii_digit())
        && (next.len() == 2 && digits.len() == 2
            || digits.len() == 3 && number.trim_start_matches('-').len() <= 3)
}

/// Whether a cell of the header names this column, as `Opening Balance` names `opening_balance`.
fn is(cell: &str, column: &str) -> bool {
    cell.replace([' ', '-'], "_").eq_ignore_ascii_case(column)
}

/// Quotes the start of a file's text for a message.
fn quote(text: &str) -> String {
    format!("{:?}", text.chars().take(100).collect::<String>())
}
