//! Judges what the nodes found.
//!
//! Invariant: the verdict is `sound` only if every replica was checked to the end. And an operator
//! is told to discard a replica only if most of the others agree with each other and have proved
//! their balances.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ledger::{Evidence, Legs, PartitionId};
use serde::Serialize;
use service::{PartitionStatus, ReplicaCheck, Verification};

use super::finding::{DO_NOT_START, ESCALATE, Finding, REBUILD};

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub verdict: Conclusion,
    pub findings: Vec<Finding>,
    pub not_checked: Vec<Gap>,
    pub partitions: Vec<PartitionSummary>,
    /// The sum of every balance, the issuer's included. It needs a replica of every partition.
    pub total: Option<String>,
    /// The instant that is being judged, if it must be one.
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

/// A node, a replica, or a partition that nobody could speak for.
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
    /// The most nodes whose replicas are alike, of which the figures are.
    pub agreeing: Vec<String>,
}

/// Replicas that gave the same evidence.
struct Camp {
    evidence: Evidence,
    nodes: Vec<String>,
}

pub type Answer = (String, Result<Verification, String>);
type Camps = BTreeMap<PartitionId, Vec<Camp>>;

impl Verdict {
    pub fn of_cluster(partitions: &[PartitionStatus], answers: Vec<Answer>) -> Self {
        let checks =
            answers.iter().flat_map(|(_, answer)| answer).flat_map(|answer| &answer.replicas);
        let round = checks.filter_map(|check| Some(check.evidence.as_ref()?.round)).max();
        let (mut verdict, mut camps) = (Self { round, ..Self::default() }, Camps::new());
        verdict.note_unasked_replicas(partitions, &answers);
        for (node, answer) in answers {
            match answer {
                Ok(answer) => verdict.take_answer(&node, answer, &mut camps),
                Err(why) => verdict.gap(Some(&node), None, why),
            }
        }
        let mut whole = Some(Legs::default());
        for id in partitions.iter().map(|it| PartitionId(it.id)) {
            if let Some(camps) = camps.remove(&id) {
                let legs = verdict.compare(id, camps, ESCALATE);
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

    /// Its checkpoints are of different instants, so they cannot be added up.
    pub fn of_folder(node: &str, checks: Vec<ReplicaCheck>) -> Self {
        let (mut verdict, mut camps) = (Self::default(), Camps::new());
        checks.into_iter().for_each(|check| verdict.take_check(node, check, &mut camps));
        camps.into_iter().for_each(|(id, camps)| drop(verdict.compare(id, camps, DO_NOT_START)));
        verdict.conclude()
    }

    /// The cluster knows best where its replicas are. The operator's file, or a node, may be out of
    /// date.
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

    fn take_answer(&mut self, node: &str, answer: Verification, camps: &mut Camps) {
        if answer.replicas.is_empty() {
            let why = "none of its replicas came to the point of the check; `meridian status` says what it waits for";
            return self.gap(Some(node), None, why);
        }
        for partition in answer.awaited {
            self.gap(
                Some(node),
                Some(partition),
                "it is behind, or has caught up by copying a later checkpoint",
            );
        }
        answer.replicas.into_iter().for_each(|check| self.take_check(node, check, camps));
    }

    fn take_check(&mut self, node: &str, check: ReplicaCheck, camps: &mut Camps) {
        let (ReplicaCheck { partition, damage, evidence, error }, name) =
            (check, [node.to_owned()]);
        self.findings
            .extend(damage.into_iter().map(|it| Finding::of_damage(it).at(&name, partition)));
        let Some(evidence) = evidence else {
            let why = error.unwrap_or_else(|| "nothing beyond the damage was read".into());
            return self.gap(Some(node), Some(partition), why);
        };
        if self.round.is_some_and(|round| round != evidence.round) {
            return self.gap(
                Some(node),
                Some(partition),
                "another verification got in the way; try again",
            );
        }
        let camps = camps.entry(partition).or_default();
        match camps.iter_mut().find(|camp| camp.evidence == evidence) {
            Some(camp) => camp.nodes.extend(name),
            None => camps.push(Camp { evidence, nodes: name.into() }),
        }
    }

    /// Returns the legs of the camp that is most to be believed.
    fn compare(
        &mut self,
        id: PartitionId,
        mut camps: Vec<Camp>,
        advice_in_doubt: &'static str,
    ) -> Legs {
        let replicas: usize = camps.iter().map(|camp| camp.nodes.len()).sum();
        camps.sort_by_key(|camp| (Reverse(camp.nodes.len()), camp.evidence.discrepancies.len()));
        let Camp { evidence: usual, nodes: agreeing } = &camps[0];
        let is_trusted = usual.discrepancies.is_empty() && 2 * agreeing.len() > replicas;
        let advice = if is_trusted { REBUILD } else { advice_in_doubt };
        for Camp { evidence, nodes } in &camps {
            let mut findings: Vec<_> =
                evidence.discrepancies.iter().map(|it| Finding::of_flaw(it, advice)).collect();
            if evidence != usual {
                findings.extend(Finding::of_differences(
                    evidence,
                    usual,
                    &agreeing.join(", "),
                    advice,
                ));
            }
            self.findings.extend(findings.into_iter().map(|it| it.at(nodes, id)));
        }
        let Camp { evidence: Evidence { accounts, postings, archive_end, legs, .. }, nodes } =
            camps.swap_remove(0);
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

    fn conclude(self) -> Self {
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
