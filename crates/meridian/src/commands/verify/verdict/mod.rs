//! Combines the nodes' results into one verdict.
//!
//! Invariant: the verdict is `sound` only if every replica was checked as far as was asked. An operator is
//! told to discard a replica only if a majority of the checked replicas agree with each other and
//! have no discrepancy, because otherwise the discarded replica might be the only correct one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ledger::{Evidence, Legs, PartitionId};
use serde::Serialize;
use service::{ObjectsCheck, PartitionStatus, ReplicaCheck, Verification};

use super::finding::{DO_NOT_START, ESCALATE, Finding, REBUILD};

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub verdict: Conclusion,
    pub findings: Vec<Finding>,
    pub not_checked: Vec<Gap>,
    pub partitions: Vec<PartitionSummary>,
    /// The sum of every balance, including the issuer's. It is `None` unless a replica of every
    /// partition was checked.
    pub total: Option<String>,
    /// Whether no replica of some partition has read its records in object storage.
    pub skipped_old_records: bool,
    /// How many objects each store lacked, and has been given by this verification.
    pub filled_stores: BTreeMap<String, u64>,
    /// For each partition and store, whether some replica has set out to read the one's objects in the other.
    #[serde(skip)]
    stores: BTreeMap<(PartitionId, String), bool>,
    /// The verification round to which all evidence must belong. It is `None` when a single data
    /// directory is checked.
    #[serde(skip)]
    round: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Conclusion {
    Sound,
    Unsound,
    #[default]
    Incomplete,
}

/// A node, a replica or a partition that could not be checked.
#[derive(Debug, Serialize)]
pub struct Gap {
    pub node: Option<String>,
    pub partition: Option<PartitionId>,
    pub why: String,
}

#[derive(Debug, Serialize)]
pub struct PartitionSummary {
    pub id: PartitionId,
    pub accounts: u64,
    pub postings: u64,
    pub archive_bytes: u64,
    /// The largest set of nodes whose replicas are identical. The figures above are theirs.
    pub agreeing: Vec<String>,
}

/// A set of replicas that gave identical evidence.
struct AgreeingReplicas {
    evidence: Evidence,
    nodes: Vec<String>,
}

impl AgreeingReplicas {
    fn join(self, sets: &mut Vec<Self>) {
        match sets.iter_mut().find(|set| set.evidence == self.evidence) {
            Some(set) => set.nodes.extend(self.nodes),
            None => sets.push(self),
        }
    }
}

pub type Answer = (String, Result<Verification, String>);
type ReplicaSets = BTreeMap<PartitionId, Vec<AgreeingReplicas>>;

impl Verdict {
    pub fn of_cluster(partitions: &[PartitionStatus], answers: Vec<Answer>) -> Self {
        let checks =
            answers.iter().flat_map(|(_, answer)| answer).flat_map(|answer| &answer.replicas);
        let round = checks.filter_map(|check| Some(check.evidence.as_ref()?.round)).max();
        let (mut verdict, mut sets) = (Self { round, ..Self::default() }, ReplicaSets::new());
        verdict.note_unasked_replicas(partitions, &answers);
        for (node, answer) in answers {
            let should_hold_some = partitions.iter().any(|it| it.replicas.contains(&node));
            match answer {
                Ok(it) if it.replicas.is_empty() && !should_hold_some => {}
                Ok(answer) => verdict.take_answer(&node, answer, &mut sets),
                Err(why) => verdict.gap(Some(&node), None, why),
            }
        }
        let mut whole = Some(Legs::default());
        for id in partitions.iter().map(|it| PartitionId(it.id)) {
            if let Some(sets) = sets.remove(&id) {
                let sets = verdict.complete(id, sets);
                let legs = verdict.compare(id, sets, ESCALATE);
                whole.iter_mut().for_each(|whole| whole.merge(&legs));
            } else {
                verdict.gap(
                    None,
                    Some(id),
                    "no replica was checked to the end, so the ledger was not added up",
                );
                whole = None;
            }
        }
        verdict.findings.extend(whole.iter().flat_map(Finding::of_legs));
        Self { total: whole.map(|it| it.net.to_string()), ..verdict }.conclude()
    }

    /// Judges a stopped node's data directory. Its partitions' checkpoints were taken at different
    /// times, so their balances cannot be added up.
    pub fn of_directory(node: &str, checks: Vec<ReplicaCheck>) -> Self {
        let (mut verdict, mut sets) = (Self::default(), ReplicaSets::new());
        checks.into_iter().for_each(|check| verdict.take_check(node, check, &mut sets));
        sets.into_iter().for_each(|(id, sets)| drop(verdict.compare(id, sets, DO_NOT_START)));
        verdict.conclude()
    }

    /// Old records that nobody has read are a gap, unless the operator chose to leave them out. Operators give a
    /// store up on the strength of `sound`.
    pub fn with_old_records_asked_for(mut self) -> Self {
        if self.skipped_old_records && self.verdict == Conclusion::Sound {
            self.gap(
                None,
                None,
                "no replica of some partition has read its records in object storage; try again",
            );
        }
        self.conclude()
    }

    /// Records a gap for each replica that the cluster's status lists and no answer covers. The
    /// operator's cluster file, or a node's own topology, may be out of date.
    fn note_unasked_replicas(&mut self, partitions: &[PartitionStatus], answers: &[Answer]) {
        for (id, node) in partitions
            .iter()
            .flat_map(|it| it.replicas.iter().map(|node| (PartitionId(it.id), node)))
        {
            let covers = |it: &Verification| {
                it.awaited.contains(&id) || it.replicas.iter().any(|it| it.partition == id)
            };
            let why = match answers.iter().find(|(name, _)| name == node) {
                None => "the node is not in your cluster file; run `meridian machines refresh`",
                Some((_, Ok(answer))) if !covers(answer) => "it is being moved to this node",
                Some(_) => continue,
            };
            self.gap(Some(node), Some(id), why);
        }
    }

    fn take_answer(&mut self, node: &str, answer: Verification, sets: &mut ReplicaSets) {
        if answer.replicas.is_empty() {
            let why = "none of its replicas reached the log index of the check; `meridian status` \
                shows what it is waiting for";
            return self.gap(Some(node), None, why);
        }
        for partition in answer.awaited {
            self.gap(
                Some(node),
                Some(partition),
                "it is behind, or has caught up by copying a later checkpoint",
            );
        }
        answer.replicas.into_iter().for_each(|check| self.take_check(node, check, sets));
    }

    fn take_check(&mut self, node: &str, check: ReplicaCheck, sets: &mut ReplicaSets) {
        let (ReplicaCheck { partition, damage, objects, evidence, error }, name) =
            (check, [node.to_owned()]);
        self.findings
            .extend(damage.into_iter().map(|it| Finding::of_damage(it).at(&name, partition)));
        objects.into_iter().for_each(|it| self.take_objects(&name, partition, it));
        let Some(evidence) = evidence else {
            let why = error.unwrap_or_else(|| "nothing beyond the damage was read".into());
            return self.gap(Some(node), Some(partition), why);
        };
        if self.round.is_some_and(|round| round != evidence.round) {
            return self.gap(
                Some(node),
                Some(partition),
                "another verification ran at the same time; try again",
            );
        }
        AgreeingReplicas { evidence, nodes: name.into() }.join(sets.entry(partition).or_default());
    }

    fn take_objects(&mut self, node: &[String; 1], partition: PartitionId, check: ObjectsCheck) {
        self.findings.extend(Finding::of_objects(&check).map(|it| it.at(node, partition)));
        for (store, fault) in check.unreachable {
            self.gap(Some(&node[0]), Some(partition), format!("the object store {store} {fault}"));
        }
        for (store, count) in check.filled {
            *self.filled_stores.entry(store).or_default() += count;
        }
        for store in check.left {
            self.stores.entry((partition, store)).or_default();
        }
        self.stores.extend(check.read.into_iter().map(|store| ((partition, store), true)));
    }

    /// Gives the replicas that have skipped the old records the result of those that have read them.
    fn complete(&mut self, id: PartitionId, sets: Vec<AgreeingReplicas>) -> Vec<AgreeingReplicas> {
        let (partial, mut whole): (Vec<_>, _) =
            sets.into_iter().partition(|it| it.evidence.is_partial);
        match &whole[..] {
            [] => {
                self.skipped_old_records = true;
                return partial;
            }
            [readers] => {
                let read = readers.evidence.clone();
                for AgreeingReplicas { evidence, nodes } in partial {
                    AgreeingReplicas { evidence: evidence.completed_by(&read), nodes }
                        .join(&mut whole);
                }
            }
            _ => {
                let why = "the replicas that read the old records disagree; use --old-records all";
                partial
                    .iter()
                    .flat_map(|it| &it.nodes)
                    .for_each(|it| self.gap(Some(it), Some(id), why));
            }
        }
        whole
    }

    /// Compares one partition's replicas and records the findings. Returns the legs of the largest
    /// set of identical replicas, or on a tie of the set with the fewest discrepancies.
    fn compare(
        &mut self,
        id: PartitionId,
        mut sets: Vec<AgreeingReplicas>,
        advice_in_doubt: &'static str,
    ) -> Legs {
        let replicas: usize = sets.iter().map(|set| set.nodes.len()).sum();
        sets.sort_by_key(|set| (Reverse(set.nodes.len()), set.evidence.discrepancies.len()));
        let AgreeingReplicas { evidence: reference, nodes: agreeing } = &sets[0];
        let is_trusted = reference.discrepancies.is_empty() && 2 * agreeing.len() > replicas;
        let advice = if is_trusted { REBUILD } else { advice_in_doubt };
        for AgreeingReplicas { evidence, nodes } in &sets {
            let mut findings: Vec<_> = evidence
                .discrepancies
                .iter()
                .map(|it| Finding::of_discrepancy(it, advice))
                .collect();
            if evidence != reference {
                findings.extend(Finding::of_differences(
                    evidence,
                    reference,
                    &agreeing.join(", "),
                    advice,
                ));
            }
            self.findings.extend(findings.into_iter().map(|it| it.at(nodes, id)));
        }
        let AgreeingReplicas {
            evidence: Evidence { accounts, postings, archive_end, legs, .. },
            nodes,
        } = sets.swap_remove(0);
        self.partitions.push(PartitionSummary {
            id,
            accounts,
            postings,
            archive_bytes: archive_end.0,
            agreeing: nodes,
        });
        legs
    }

    fn gap(&mut self, node: Option<&str>, partition: Option<PartitionId>, why: impl Into<String>) {
        self.not_checked.push(Gap { node: node.map(Into::into), partition, why: why.into() });
    }

    fn conclude(mut self) -> Self {
        for ((partition, store), is_read) in std::mem::take(&mut self.stores) {
            if !is_read {
                let why = format!("no replica in its site has read the object store {store}");
                self.gap(None, Some(partition), why);
            }
        }
        let verdict = match (&self.findings[..], &self.not_checked[..]) {
            ([], []) => Conclusion::Sound,
            ([], _) => Conclusion::Incomplete,
            _ => Conclusion::Unsound,
        };
        Self { verdict, ..self }
    }
}

#[cfg(test)]
mod tests;
