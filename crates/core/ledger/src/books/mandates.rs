//! The running epoch's mandates, which `passes::mandate` reads from its entry.

use std::collections::BTreeMap;

use model::AuditAction;

use crate::messages::admin::Report;
use crate::{CallRef, Event, Mandate};

/// What a partition knows of the operators' commands in the running epoch.
#[derive(Debug, Default)]
pub(crate) struct Mandates {
    /// Each with whether its commands are barred.
    pub(crate) by_origin: BTreeMap<u64, (Mandate, bool)>,
    /// The places in the entry of the admin operations that have been passed on.
    pub passed_on: Vec<usize>,
    pub reports: Vec<Report>,
}

impl Mandates {
    pub fn clear(&mut self) {
        self.by_origin.clear();
        self.passed_on.clear();
    }

    pub fn of(&self, origin: CallRef) -> Option<&Mandate> {
        self.by_origin.get(&origin.0).map(|(mandate, _)| mandate)
    }

    #[inline]
    pub fn bars(&self, origin: CallRef) -> bool {
        !self.by_origin.is_empty() && self.by_origin.get(&origin.0).is_some_and(|it| it.1)
    }

    pub fn refusal(&self, origin: CallRef) -> Event {
        Event::NeedsApproval(origin, self.of(origin).map_or(0, |mandate| mandate.round))
    }

    /// Has the audit log record the action, if this call is an operator's.
    pub fn report(&mut self, origin: CallRef, action: impl FnOnce() -> Option<AuditAction>) {
        if let Some(&Mandate { attribution, approval, .. }) = self.of(origin) {
            self.reports.extend(action().map(|it| Report::Act((attribution, approval, it).into())));
        }
    }
}
