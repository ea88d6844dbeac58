//! Looks for a second reading of a row in a file with commas.
//!
//! A number that is typed with a comma, as 2,500 or 25,50, makes two cells. The row then has too many, unless
//! its writer has also left out a cell that seemed needless. So there is one rule: a row has a second reading if
//! it is valid too with some cells joined into a number, and as many optional cells left out.

use std::ops::Range;

use super::records::Field;
use super::{Cell, Column, Holds};

/// The longest number has this many commas, so no cell can be further than this from its column.
const COMMAS_MAX: usize = 6;

/// The cells of a row that make one number in a second reading.
pub(super) struct Split {
    pub column: &'static str,
    pub cells: Range<usize>,
}

pub(super) struct Readings<'a, const N: usize> {
    /// The row's cells, one for each column of the header.
    pub fields: &'a [Field<'a>],
    pub columns: &'a [Column; N],
    /// Whether a reading may leave out the cell of a [`Holds::Seconds`].
    pub may_lack_seconds: bool,
    pub joins_accounts: bool,
    pub is_valid: &'a dyn Fn([Cell; N]) -> bool,
}

impl<const N: usize> Readings<'_, N> {
    /// If there are several, it prefers one that leaves the accounts whole, because commas in sums are likelier.
    pub fn second(&self) -> Option<Split> {
        let search = |readings: &Self| readings.search(0, 0, &mut std::array::from_fn(|_| 0..0));
        let any = search(self)?;
        search(&Self { joins_accounts: false, ..*self }).or(Some(any))
    }

    /// Tries each way to give the cells from `cell` on to the header's columns from `place` on. `spans` has the
    /// cells that each wanted column has been given.
    fn search(&self, place: usize, cell: usize, spans: &mut [Range<usize>; N]) -> Option<Split> {
        let len = self.fields.len();
        let later = self
            .columns
            .iter()
            .enumerate()
            .filter_map(|(index, column)| Some((column.at.filter(|&at| at >= place)?, index)));
        let Some((at, index)) = later.min() else {
            // The ignored columns at the end must have room for the cells that are left.
            return if cell >= place { self.judge(spans) } else { None };
        };
        // Any of the ignored columns before this one may have been left out.
        let starts = cell.max(at.saturating_sub(COMMAS_MAX))..=(cell + at - place).min(len);
        starts.rev().find_map(|start| {
            (start..=len.min(start + COMMAS_MAX + 1)).find_map(|end| {
                spans[index] = start..end;
                let fits =
                    self.fits(self.columns[index].holds, &self.fields[start..end], start < at);
                fits.then(|| self.search(at + 1, end, spans)).flatten()
            })
        })
    }

    /// Whether these cells could be all that was typed for one column. `is_early` says that they begin before it.
    fn fits(&self, holds: Holds, cells: &[Field], is_early: bool) -> bool {
        let Some((first, rest)) = cells.split_first() else {
            return matches!(holds, Holds::Text | Holds::Time)
                || holds == Holds::Seconds && self.may_lack_seconds;
        };
        let (digits, after) = split_digits(first.text.trim_ascii().trim_start_matches('-'));
        let is_number = digits > 0 && after.is_empty();
        let is_group = |cell: &Field| split_digits(&cell.text) == (3, "");
        match holds {
            Holds::Word | Holds::Text | Holds::Time => rest.is_empty(),
            Holds::Seconds => rest.is_empty() && (self.may_lack_seconds || !first.is_blank()),
            _ if rest.is_empty() => is_number,
            _ if !is_number || cells.iter().any(|cell| cell.was_quoted) => false,
            Holds::Number if !self.joins_accounts => false,
            Holds::Number => {
                digits <= 3 && !first.text.starts_with('0') && rest.iter().all(is_group)
            }
            // Nobody writes thousands as 20270117,500. That is an invoice's number before an amount.
            _ if is_early && digits > 3 && is_group(&rest[0]) => false,
            Holds::Money | Holds::Limit => rest.iter().all(|cell| may_continue_a_sum(&cell.text)),
        }
    }

    fn judge(&self, spans: &[Range<usize>; N]) -> Option<Split> {
        let split = spans.iter().position(|span| span.len() > 1)?;
        let cells = std::array::from_fn(|index| {
            let (column, cells) = (self.columns[index], &self.fields[spans[index].clone()]);
            // A sum's end may have a unit, so its start stands in for it.
            let mut field = cells.first().cloned().unwrap_or_default();
            if column.holds == Holds::Number {
                field.text = cells.iter().map(|cell| &*cell.text).collect();
            }
            Cell { column, field }
        });
        (self.is_valid)(cells)
            .then(|| Split { column: self.columns[split].name, cells: spans[split].clone() })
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
