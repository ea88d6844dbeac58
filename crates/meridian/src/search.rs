//! The options that search a listing by reference. The command filters the pages, because an index in the
//! nodes would cost every transfer.

use ledger::Reference;
use wire::text;

use crate::arguments::free_text;

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct SearchArgs {
    /// Show only what has a reference that begins with this text, in the same case. Every page is read, so
    /// narrow the period if you can
    #[arg(long, value_name = "PREFIX", allow_hyphen_values = true, value_parser = free_text(text::reference))]
    reference: Option<Reference>,
    /// Likewise for the ISO 20022 payments with this whole EndToEndId
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, value_parser = free_text(end_to_end_id))]
    end_to_end_id: Option<Reference>,
}

impl SearchArgs {
    fn prefix(&self) -> Option<&str> {
        self.reference.as_ref().or(self.end_to_end_id.as_ref())?.get()
    }

    pub fn is_on(&self) -> bool {
        self.prefix().is_some()
    }

    pub fn matches(&self, reference: Option<&Reference>) -> bool {
        let text = reference.and_then(Reference::get).unwrap_or_default();
        self.prefix().is_none_or(|prefix| text.starts_with(prefix))
    }
}

/// The gateway ignores the white space around it too.
fn end_to_end_id(id: &str) -> Result<Reference, wire::Problem> {
    text::reference(&iso20022::reference_prefix(id.trim()))
}
