//! Splits a CSV file into records, and keeps how each cell was written.
//!
//! Whether a cell had quotes, and whether the file ended in it, decide whether it can be read in two ways.

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read};

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

/// About the most that is read in search of the header, or of a row's end.
pub(super) const ROW_BYTES_MAX: usize = 64 * 1024;

/// One cell, without the spaces around it.
#[derive(Clone, Default)]
pub(super) struct Field<'a> {
    pub text: Cow<'a, str>,
    pub was_quoted: bool,
}

impl<'a> Field<'a> {
    /// A cell whose quotes are not CSV's, as in `"Alfa" for "Beta"`, keeps them.
    fn of(raw: &'a [u8]) -> Self {
        let raw = raw.trim_ascii();
        if let [b'"', inner @ .., b'"'] = raw {
            let text = String::from_utf8_lossy(inner);
            if !text.contains('"') {
                return Self { text, was_quoted: true };
            } else if text.split("\"\"").all(|part| !part.contains('"')) {
                return Self { text: text.replace("\"\"", "\"").into(), was_quoted: true };
            }
        }
        Self { text: String::from_utf8_lossy(raw), was_quoted: false }
    }

    pub fn is_blank(&self) -> bool {
        self.text.trim_ascii().is_empty()
    }
}

/// The records that are not empty, one at a time.
pub(super) struct Records<R> {
    text: BufReader<R>,
    parser: Reader,
    pub delimiter: u8,
    /// The record's bytes without its delimiters, and where each cell ends in them.
    raw: Vec<u8>,
    ends: Vec<usize>,
    /// The line on which the record begins.
    pub line: u64,
    /// Whether the text ended before the record had a line end.
    pub is_unfinished: bool,
}

impl<R: Read> Records<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        let (text, parser) =
            (BufReader::new(text), ReaderBuilder::new().delimiter(delimiter).build());
        let (raw, ends) = Default::default();
        Self { text, parser, delimiter, raw, ends, line: 1, is_unfinished: false }
    }

    /// Returns false at the end of the text.
    pub fn advance(&mut self) -> io::Result<bool> {
        while self.read_record()? {
            if !self.fields().all(|it| it.is_blank()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_record(&mut self) -> io::Result<bool> {
        self.raw.clear();
        self.ends.clear();
        let mut unquoted = [0; 64];
        while self.raw.len() + self.ends.len() <= ROW_BYTES_MAX {
            let is_at_start = self.raw.is_empty() && self.ends.is_empty();
            let text = self.text.fill_buf()?;
            self.is_unfinished = text.is_empty();
            if is_at_start {
                self.line = self.parser.line();
            }
            // An added line end falls into a last cell whose quote is not closed, and so reveals it.
            let text = match text {
                [] if is_at_start => return Ok(false),
                [] => b"\n",
                [b'\n', ..] if is_at_start => &text[..1],
                _ => text,
            };
            let (result, len, _) = self.parser.read_field(text, &mut unquoted);
            let has_ended = matches!(result, ReadFieldResult::Field { .. });
            if !(is_at_start && text == b"\n") {
                self.raw.extend(&text[..len - usize::from(has_ended)]);
            }
            if has_ended || self.is_unfinished {
                self.ends.push(self.raw.len());
            }
            if self.is_unfinished {
                return Ok(true);
            }
            self.text.consume(len);
            if result == (ReadFieldResult::Field { record_end: true }) {
                return Ok(true);
            }
        }
        Err(io::Error::other("the row is too long, or a quote is not closed"))
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn get(&self, at: usize) -> Option<Field<'_>> {
        let (end, start) = (*self.ends.get(at)?, at.checked_sub(1).map_or(0, |it| self.ends[it]));
        Some(Field::of(&self.raw[start..end]))
    }

    pub fn fields(&self) -> impl Iterator<Item = Field<'_>> {
        (0..).map_while(|at| self.get(at))
    }

    pub fn has_line_break(&self) -> bool {
        self.raw.contains(&b'\n')
    }
}

/// Turns CRLF and CR into LF. The parser takes all three, but counts lines rightly only with LF.
pub(super) struct LineFeeds<R> {
    text: R,
    is_after_cr: bool,
}

impl<R> LineFeeds<R> {
    pub fn new(text: R) -> Self {
        Self { text, is_after_cr: false }
    }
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
