//! Counts how often a running node is taken out of service, as the nodes' own statuses show it.

use std::collections::BTreeMap;

use service::{DrainState, Status};

#[derive(Default)]
pub(crate) struct Removals {
    is_out: BTreeMap<String, bool>,
    pub count: u64,
}

impl Removals {
    /// A node that is out because its whole site is does not count. Nor does one that is stopping, or
    /// that did not answer the last time, and so may have only just started.
    pub fn note(&mut self, views: &[Status]) {
        let before = std::mem::take(&mut self.is_out);
        for view in views {
            let Some(own) = view.nodes.iter().find(|it| it.name == view.seen_by) else { continue };
            let is_out = view.draining || own.drain_state != DrainState::Serving;
            let was_in = before.get(&own.name) == Some(&false);
            let is_site_out = view.grant.as_ref().is_some_and(|holder| *holder != own.site);
            let is_stopping = matches!(own.drain_state, DrainState::Stopping | DrainState::Stopped);
            self.count += u64::from(is_out && was_in && !is_site_out && !is_stopping);
            self.is_out.insert(own.name.clone(), is_out);
        }
    }
}
