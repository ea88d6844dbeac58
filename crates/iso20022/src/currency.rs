//! Converts between a message's decimal amounts and the ledger's minor units. It works on the text, so
//! nothing is ever rounded.

use model::Amount;
use wire::Problem;

use crate::read::{Money, Sums, quote};

/// The schemas allow no more.
const DECIMALS_MAX: u8 = 5;

/// The ledger's one currency.
#[derive(Clone, Debug)]
pub struct Currency {
    code: String,
    decimals: usize,
}

impl Currency {
    pub fn new(code: &str, decimals: u8) -> anyhow::Result<Self> {
        let is_code = code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase());
        anyhow::ensure!(is_code, "a currency is three capital letters, such as EUR");
        anyhow::ensure!(decimals <= DECIMALS_MAX, "a currency has 0 to {DECIMALS_MAX} decimals");
        Ok(Self { code: code.to_owned(), decimals: decimals.into() })
    }

    pub(crate) fn code(&self) -> &str {
        &self.code
    }

    pub(crate) fn sum(&self, Sums { money, totals }: &Sums) -> Result<Amount, Problem> {
        let amount = self.amount(money)?;
        for total in totals {
            if self.amount(total)? != amount {
                let message = "the group header's total or CtrlSum is not the transaction's amount";
                return Err(Problem::invalid("invalid_amount", message));
            }
        }
        Ok(amount)
    }

    pub(crate) fn amount(&self, Money { currency, text }: &Money) -> Result<Amount, Problem> {
        let Self { code, decimals } = self;
        if currency != code {
            let message =
                format!("the amount's Ccy is {}, but the ledger's is {code}", quote(currency));
            return Err(Problem::invalid("wrong_currency", message));
        }
        let invalid = |why: &str| {
            Problem::invalid("invalid_amount", format!("the amount {} {why}", quote(text)))
        };
        let unsigned = text.strip_prefix('+').unwrap_or(text);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        if !whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit()) {
            return Err(invalid("must be digits with at most one point, as in 1234.50"));
        }
        let fraction = fraction.trim_end_matches('0');
        if fraction.len() > *decimals {
            return Err(invalid(&format!("is finer than {code}'s {decimals} decimals")));
        }
        let units = format!("{whole}{fraction:0<decimals$}").parse::<u64>().ok();
        let range = || format!("must be from {} to {}", self.text(1), self.text(Amount::MAX.get()));
        units.and_then(|units| units.try_into().ok()).ok_or_else(|| invalid(&range()))
    }

    pub(crate) fn text(&self, minor_units: u64) -> String {
        let mut digits = format!("{minor_units:0width$}", width = self.decimals + 1);
        if self.decimals > 0 {
            digits.insert(digits.len() - self.decimals, '.');
        }
        digits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(decimals: u8, text: &str) -> Result<u64, &'static str> {
        let money = Money { currency: "EUR".into(), text: text.into() };
        let amount = Currency::new("EUR", decimals).unwrap().amount(&money);
        amount.map(Amount::get).map_err(|problem| problem.reason)
    }

    #[test]
    fn an_amount_is_exact_or_refused() {
        let exact = [("1", 100), ("1.5", 150), ("+001.50000", 150), (".07", 7), ("3.", 300)];
        for (text, units) in exact.into_iter().chain([("92233720368547758.07", i64::MAX as u64)]) {
            assert_eq!(read(2, text), Ok(units), "{text}");
        }
        let refused = ["", ".", "0.00", "1.005", "-1", "1,50", "1 000", "1e3", "1.2.3", "++1", "١"];
        for text in refused.into_iter().chain(["92233720368547758.08", "184467440737095516.17"]) {
            assert_eq!(read(2, text), Err("invalid_amount"), "{text}");
        }
        assert_eq!([read(0, "12.0"), read(0, "12.5")], [Ok(12), Err("invalid_amount")]);
    }

    #[test]
    fn what_is_written_reads_back() {
        for decimals in 0..=DECIMALS_MAX {
            for units in [1, 10, 99, 100_000, 1_234_567, i64::MAX as u64] {
                let text = Currency::new("EUR", decimals).unwrap().text(units);
                assert_eq!(read(decimals, &text), Ok(units), "{text}");
            }
        }
    }
}
