//! A problem that verification found: where it is, what it is, and what the operator should do.

use ledger::{Discrepancy, Evidence, Legs, PartitionId, Suspects};
use serde::Serialize;
use service::{BadObject, Damage, ObjectsCheck, StoredPart};

#[derive(Debug, Serialize)]
pub struct Finding {
    pub kind: Kind,
    /// The nodes that have the problem. Empty if the finding is about the ledger as a whole.
    pub nodes: Vec<String>,
    pub partition: Option<PartitionId>,
    /// The file's path, relative to the node's data directory.
    pub file: Option<String>,
    pub offset: Option<u64>,
    pub accounts: Vec<String>,
    pub message: String,
    pub advice: &'static str,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    DamagedArchive,
    DamagedCheckpoint,
    /// One store's copy of an object is missing, damaged or another history's.
    DamagedObject,
    /// An object's table of IDs does not fit its records, in every store.
    WrongObject,
    DecidedTwice,
    /// One replica's balances do not follow from its own archive.
    Unproved,
    AccountsDiffer,
    ArchivesDiffer,
    StatesDiffer,
    Unbalanced,
}

const AWAIT_REPAIR: &str = "A running node copies damaged records from a peer automatically. Check its disk, and verify \
    again. If every replica has the same damage, follow \"When verify finds something\" in the runbook.";
const AWAIT_MENDING: &str = "A running node replaces a missing or damaged copy with another store's. Check the store, \
    and verify again. If `meridian status` says that no store has a copy, follow \"When verify finds something\" in the runbook.";
const RESTART: &str = "Check the node's disk. While the mode is `normal`, restart the node: it sets the damaged \
    files aside and catches up from its peers. Do one node at a time, and verify again.";
pub const REBUILD: &str = "Most replicas agree and are sound, so this one is wrong. Stop its node now, since it may \
    give wrong answers. Keep its data directory for investigation. While the mode is `normal`, start it with an empty one. \
    Do one node at a time, and verify again.";
pub const ESCALATE: &str = "No majority of the replicas is known to be sound, so do not empty any \
    data directory. Block the accounts named above, keep this report, and follow \"When verify \
    finds something\" in the runbook.";
pub const DO_NOT_START: &str = "Do not start the node on this directory, and keep the directory \
    for investigation. Verify the running cluster. If the other nodes are sound and the mode is \
    `normal`, start this node with an empty directory.";

impl Finding {
    fn new(kind: Kind, message: String, advice: &'static str) -> Self {
        let (nodes, accounts) = Default::default();
        Self { kind, nodes, partition: None, file: None, offset: None, accounts, message, advice }
    }

    fn naming(self, suspects: &Suspects) -> Self {
        Self { accounts: suspects.named.iter().map(ToString::to_string).collect(), ..self }
    }

    pub fn at(self, nodes: &[String], partition: PartitionId) -> Self {
        Self { nodes: nodes.to_vec(), partition: Some(partition), ..self }
    }

    pub fn of_damage(Damage { part, file, offset }: Damage) -> Self {
        let (kind, advice) = match part {
            StoredPart::Archive => (Kind::DamagedArchive, AWAIT_REPAIR),
            StoredPart::Checkpoint => (Kind::DamagedCheckpoint, RESTART),
        };
        let message = format!("{file} is damaged or truncated from byte {offset}");
        Self { file: Some(file), offset: Some(offset), ..Self::new(kind, message, advice) }
    }

    pub fn of_objects(check: &ObjectsCheck) -> impl Iterator<Item = Self> {
        let named = check.bad.iter().map(|BadObject { object, store, fault }| match store {
            Some(store) => {
                let message = format!("object {object}: store {store} {fault}");
                Self::new(Kind::DamagedObject, message, AWAIT_MENDING)
            }
            None => Self::new(Kind::WrongObject, format!("object {object} {fault}"), ESCALATE),
        });
        let more = format!("{} more copies of objects are bad", check.more_bad);
        named.chain(
            (check.more_bad > 0).then(|| Self::new(Kind::DamagedObject, more, AWAIT_MENDING)),
        )
    }

    pub fn of_discrepancy(discrepancy: &Discrepancy, advice: &'static str) -> Self {
        let finding = Self::new(Kind::Unproved, discrepancy.to_string(), advice);
        match discrepancy {
            Discrepancy::Unexplained(suspects) => finding.naming(suspects),
            Discrepancy::PastLimit(account)
            | Discrepancy::Hold(account)
            | Discrepancy::Return(account) => {
                Self { accounts: vec![account.to_string()], ..finding }
            }
            Discrepancy::Position(_) | Discrepancy::Issuer => finding,
            Discrepancy::DecidedTwice(_) => Self { kind: Kind::DecidedTwice, ..finding },
        }
    }

    /// Describes how one replica differs from the replicas on the nodes named in `others`.
    pub fn of_differences(
        ours: &Evidence,
        theirs: &Evidence,
        others: &str,
        advice: &'static str,
    ) -> Vec<Self> {
        let accounts = ours.rows.differences_from(&theirs.rows).map(|suspects| {
            Self::new(
                Kind::AccountsDiffer,
                format!("it differs from {others} on {suspects}"),
                advice,
            )
            .naming(&suspects)
        });
        let archive = ours.archive.first_difference(&theirs.archive).map(|range| {
            let (file, offset) =
                (store::archive_within(ours.partition).display().to_string(), range.start);
            let len = range.end - range.start;
            let message = format!(
                "its checksums are valid, but it differs from {others} within {len} bytes of byte \
                 {offset} of {file}"
            );
            Self {
                file: Some(file),
                offset: Some(offset),
                ..Self::new(Kind::ArchivesDiffer, message, advice)
            }
        });
        let mut findings: Vec<_> = accounts.into_iter().chain(archive).collect();
        if ours.state != theirs.state || findings.is_empty() {
            let message = format!(
                "it differs from {others} in its sums, recent IDs, work in flight or audit log"
            );
            findings.push(Self::new(Kind::StatesDiffer, message, advice));
        }
        findings
    }

    /// Checks the debits and credits of all partitions together, which must match and sum to zero.
    pub fn of_legs(legs: &Legs) -> impl Iterator<Item = Self> {
        let unbalanced = |message| Self::new(Kind::Unbalanced, message, ESCALATE);
        let total = (legs.net != 0)
            .then(|| unbalanced(format!("all balances sum to {}, not to zero", legs.net)));
        let mismatches =
            [(&legs.unmatched, "debits"), (&legs.undecided, "decisions")].map(|(sketch, what)| {
                let payers = sketch.remainder()?;
                Some(
                    unbalanced(format!(
                        "credits and {what} do not match, in transfers from {payers}"
                    ))
                    .naming(&payers),
                )
            });
        let miscounted = legs.uncounted.first_cutoff().map(|cutoff| {
            unbalanced(format!("the totals of cut-off {cutoff} are not those of its postings"))
        });
        let others = miscounted.into_iter().chain(legs.loose_loan().map(unbalanced));
        total.into_iter().chain(mismatches.into_iter().flatten()).chain(others)
    }
}
