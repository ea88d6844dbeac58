use crate::{Event, Verdict};

/// Takes a history's events in any order, cheaply, and judges them at the end.
#[derive(Debug, Default)]
pub struct Checker {}

impl Checker {
    pub fn record(&mut self, _event: &Event) {}

    pub fn verdict(self) -> Verdict {
        todo!()
    }
}
