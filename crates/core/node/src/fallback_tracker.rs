//! Gathers the facts that let a disk do without a fallback.
//!
//! Each leader says in which epochs the site without the grant was behind in its partition, and in
//! which it kept up. Each replica of that site says which epochs it has stored. Every data node passes
//! on all that it has heard, so the facts reach a machine by any path by which entries do, except through
//! the witness. A node that has only that path works out for itself when it was cut off.
//!
//! Nothing here is stored. A node that has restarted keeps every copy until it hears the facts again.

use std::collections::BTreeMap;
use std::ops::Range;

use ledger::{Epoch, PartitionId};
use replication::{Location, Site};

use crate::disk::Job;
use crate::fallbacks::Retention;
use crate::fallbacks::cut_off::{CutOff, Progress};
use crate::fallbacks::evidence::{PartitionEvidence, SiteEvidence, Span, keep_later};
use crate::outbox::Outbox;
use crate::proxy::ReplicatorProxy;
use crate::replica::{Replica, Replicas};
use crate::status::StateTransfers;
use crate::{Message, Time, group};

/// Checkpoints wait while the last news of the own site is this old. A leader has a new finding within that time.
const GAP: Range<Time> = Time::from_millis(50)..Time::from_secs(1);

/// What a leader finds, and of which site. A span of epochs ends when any of this changes.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
struct Finding {
    term: u64,
    site: Site,
    is_behind: bool,
}

/// One node's part in gathering the evidence.
#[derive(Debug)]
pub(crate) struct Tracker {
    sites: [SiteEvidence; 2],
    /// For each partition that this node has led, its finding, and the last epoch that it had logged
    /// before it found that.
    findings: BTreeMap<PartitionId, (Finding, Epoch)>,
    /// What the disk was last told, and when that last had a new fact.
    retention: Retention,
    news_at: Option<Time>,
    /// Set while this node hears nothing of the site that holds the grant.
    cut_off: Option<CutOff>,
}

impl Tracker {
    pub fn new(partitions: usize) -> Self {
        let partitions = vec![PartitionEvidence::default(); partitions];
        let site = SiteEvidence { behind: Vec::new(), partitions };
        let sites = [site.clone(), site];
        let (findings, retention, news_at, cut_off) = Default::default();
        Self { sites, findings, retention, news_at, cut_off }
    }

    /// Whether the facts have just stopped coming. Each checkpoint in such a gap would keep one more fallback.
    pub fn is_in_a_gap(&self, now: Time) -> bool {
        self.retention.fallbacks.are_needed
            && self.news_at.is_some_and(|at| GAP.contains(&now.saturating_sub(at)))
    }

    pub fn receive(&mut self, site: Site, heard: SiteEvidence) {
        self.sites[site as usize].merge(heard);
    }

    /// Tells the disk at once if an outage has begun or ended.
    pub fn follow_grant(&mut self, replicator: &ReplicatorProxy, outbox: &mut Outbox) {
        let fallbacks = replicator.fallbacks();
        if self.retention.fallbacks != fallbacks {
            self.retention.fallbacks = fallbacks;
            outbox.disk(Job::KeepFallbacks(self.retention.clone()));
        }
    }

    /// While a site holds the grant, adds this node's evidence about the other, and passes all of it on.
    pub fn tick(
        &mut self,
        replicas: &Replicas,
        replicator: &ReplicatorProxy,
        state_transfers: &StateTransfers,
        outbox: &mut Outbox,
    ) {
        let topology = replicator.topology();
        let Location::Site(own_site) = topology.location(outbox.me) else { return };
        let Some(site) = replicator.grant_holder().map(Site::other) else {
            self.cut_off = None;
            return self.findings.clear();
        };
        self.note_cut_off(site == own_site, site.other(), replicas, replicator, outbox);
        for replica in replicas.values() {
            self.judge(site, replica, replicator);
            // The disk may have installed a peer's checkpoint already, and its fallback ends there.
            if site == own_site && !state_transfers.is_copying(replica.id) {
                let (before, last) = replica.stored_epochs();
                // The copies of the epochs in which this node was cut off may have been deleted.
                let before = before.max(self.retention.cut_off.map(Span::last).unwrap_or_default());
                let known = &mut self.sites[site as usize].partitions[replica.id.index()];
                keep_later(&mut known.stored, Span::after(before, last));
            }
        }
        let (evidence, me) = (&self.sites[site as usize], outbox.me);
        let is_peer = |&node: &_| node != me && node != topology.witness();
        for peer in topology.nodes().filter(is_peer).filter(|&it| replicator.is_alive(it)) {
            outbox.send(peer, Message::SiteEvidence(site, evidence.clone()));
        }
        let Retention { recoverable, behind, .. } = &mut self.retention;
        let latest = evidence.recoverable().max(*recoverable);
        if site == own_site && (latest != *recoverable || evidence.behind != *behind) {
            (*recoverable, *behind) = (latest, evidence.behind.clone());
            self.news_at = Some(outbox.now);
            outbox.disk(Job::KeepFallbacks(self.retention.clone()));
        }
    }

    /// Tells the disk in which epochs this node has been cut off from the `holder`, if it is now.
    ///
    /// A congested link can make the holder's nodes seem dead while their entries still come. Their findings
    /// then come too, so both signs are needed.
    fn note_cut_off(
        &mut self,
        lacks_grant: bool,
        holder: Site,
        replicas: &Replicas,
        replicator: &ReplicatorProxy,
        outbox: &mut Outbox,
    ) {
        let hears_holder = replicator
            .topology()
            .at(Location::Site(holder))
            .iter()
            .any(|it| replicator.is_alive(it));
        let has_news = self.news_at.is_some_and(|at| outbox.now < at + GAP.end);
        if !lacks_grant || hears_holder || has_news {
            self.cut_off = None;
            return;
        }
        let progress = |replica: &Replica| Progress {
            last_index: replicator.last_index(group(replica.id)),
            executed_index: replica.last_index(),
            epoch: replica.executor().logged(),
        };
        let progress = replicas.values().map(|it| (it.id, progress(it)));
        let epochs = self.cut_off.get_or_insert_default().epochs(progress);
        if epochs.is_some() && epochs != self.retention.cut_off {
            self.retention.cut_off = epochs;
            outbox.disk(Job::KeepFallbacks(self.retention.clone()));
        }
    }

    /// If the replica leads, records whether the site is behind in its partition.
    ///
    /// A finding covers only epochs that this leader logged after making it, and that have become stable
    /// while it held. So no epoch gets two findings in one partition, even from a deposed leader.
    fn judge(&mut self, site: Site, replica: &Replica, replicator: &ReplicatorProxy) {
        let led = replicator.leading(group(replica.id)).zip(replica.last_proposed());
        let Some((term, logged)) = led else { return };
        let is_behind = replicator.is_other_site_behind(group(replica.id));
        let new = (Finding { term, site, is_behind }, logged.max(replica.executor().logged()));
        let held = self.findings.entry(replica.id).or_insert(new);
        if held.0 != new.0 {
            *held = new;
        }
        let span = Span::after(held.1, replica.executor().stable().min(replica.ledger().epoch()));
        let evidence = &mut self.sites[site as usize];
        if is_behind {
            evidence.note_behind(span);
        } else {
            keep_later(&mut evidence.partitions[replica.id.index()].kept_up, span);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_is_recoverable_only_if_every_partition_kept_up_in_it_and_has_stored_it() {
        let cases = [
            ("all agree", (10, 90), (10, 80), Some(80)),
            ("a state transfer has skipped the other's epochs", (10, 300), (200, 300), None),
            ("the site was behind in them", (200, 300), (10, 300), None),
            ("it has fallen behind since", (10, 50), (10, 80), Some(50)),
        ];
        for (case, kept_up, stored, expected) in cases {
            let span = |(first, last)| Some(Span::new(first, last));
            let partitions = [((10, 100), (10, 100)), (kept_up, stored)]
                .map(|it| PartitionEvidence { kept_up: span(it.0), stored: span(it.1) });
            let mut evidence = SiteEvidence { behind: Vec::new(), partitions: partitions.into() };
            assert_eq!(evidence.recoverable(), expected.map(Epoch), "{case}");
            evidence.partitions[0].stored = None;
            assert_eq!(evidence.recoverable(), None, "{case}, and a partition is not heard of");
        }
    }

    #[test]
    fn spans_in_which_a_site_was_behind_are_joined_only_if_they_overlap() {
        let mut evidence = SiteEvidence::default();
        evidence.note_behind([Span::new(31, 40), Span::new(10, 20)]);
        evidence.note_behind([Span::new(20, 30), Span::new(12, 14)]);
        assert_eq!(evidence.behind, [Span::new(10, 30), Span::new(31, 40)]);
    }
}
