//! What released rules answer and archive in random runs, as `aa855f65` recorded it, and `ee03c792` for rules 9.
//!
//! Old logs replay for ever, so no later change may alter a line of `reference.txt`. The digests cover
//! every answer and each epoch's archive, and no message between partitions. The runs name their rules,
//! so new rules change nothing here. Neither may the workload: give it new commands under new rules only.

use std::collections::BTreeSet;
use std::hash::Hasher;

use meridian_ledger::{
    AdminAction, AdminOp, Approval, ArchiveDigest, Attribution, CallRef, Change, Command, Event,
    KeyedStep, Mandate, Note, ProposalStep, Rules, Timestamp, TransferId, Upgrade, append_encoded,
};
use rand::Rng;
use siphasher::sip::SipHasher13;

use super::Cluster;
use super::workload::Traffic;
use crate::proofs::encode;

const SEEDS: u64 = 12;
const EPOCHS_BETWEEN_SWITCHES: u64 = 20;

/// The rules that a ledger has in turn. Its first entry switches to the first of them.
#[derive(Clone, Copy)]
pub struct Career(&'static [Rules]);

impl Career {
    pub const NEWEST: Self = Self(&[Rules::NEWEST]);

    pub fn switch(self, place: usize) -> Command {
        let rules = self.0[place.min(self.0.len() - 1)];
        Command::Upgrade(
            Upgrade { rules, attribution: (place > 0).then(Attribution::default) }.into(),
        )
    }
}

impl Cluster {
    /// Gives a call the forms that the naive ledger does not know.
    pub(super) fn vary(&mut self, career: Career, commands: Vec<Command>) -> Vec<Command> {
        let switch = career.switch((self.latest().0 / EPOCHS_BETWEEN_SWITCHES) as usize);
        let (archived, rng) = (self.groups[0].nodes[0].replica.archived, &mut self.rng);
        let (is_ordered, is_other_form) = (rng.random_ratio(1, 3), rng.random());
        let mut origin = None;
        let mut varied = Vec::from_iter(commands.into_iter().map(|command| {
            origin = command.payment().map(|request| request.origin());
            origin = origin.or(command.admin_op().map(|(origin, ..)| origin));
            match command {
                Command::Upgrade(_) => switch.clone(),
                Command::Transfer(request) if is_ordered => Command::Ordered(request),
                Command::Chained(request) if is_ordered => Command::ChainedOrdered(request),
                Command::AdminOp(origin, op) if !is_ordered => {
                    Command::LookedUpOp(origin, op, archived)
                }
                Command::BlockOwn(origin, block) if is_other_form => {
                    Command::RenewOwn(origin, block)
                }
                other => other,
            }
        }));
        let operator = ["ann", "bob"][rng.random_range(0..2)].parse().unwrap();
        let by = Attribution { operator, at_unix_ms: 1 };
        if let Some(origin) = origin.filter(|_| rng.random_ratio(1, 4)) {
            let expires = Timestamp(rng.random_range(0..30_000));
            let approval =
                Approval { proposal: 1, proposed_by: operator, approved_by: operator, expires };
            let (is_grave, approval) = (rng.random(), is_other_form.then_some(approval));
            varied.push(Command::Mandate(
                Mandate { origin, attribution: by, is_grave, approval, round: 0 }.into(),
            ));
        }
        let (origin, id) = (CallRef(rng.random()), TransferId(rng.random_range(0..200)));
        let acts = BTreeSet::from([format!("act {}", id.0 % 4)]).into();
        let step = match rng.random_range(0..4) {
            0 => ProposalStep::Propose { acts, seconds: 5 },
            1 => ProposalStep::Cancel(id.0 as u64 / 2),
            _ => ProposalStep::Approve(id.0 as u64 / 2),
        };
        self.groups[0].commands.push(match rng.random_range(0..30) {
            0 => switch,
            1 => {
                let op = AdminOp::new(id, AdminAction::Change(Change::SetTwoPerson(rng.random())));
                Command::LookedUpOp(origin, op.into(), archived)
            }
            2 => {
                let note = Note { id, attribution: by, kind: "kind".into(), what: "what".into() };
                Command::Note(origin, note.into(), archived)
            }
            3..5 => Command::Proposal(origin, (by, step).into()),
            5..8 => Command::KeyedProposal(
                origin,
                KeyedStep { by, key: [1; 16], step, revoked: BTreeSet::new() }.into(),
            ),
            _ => Command::Barrier(origin),
        });
        varied
    }

    /// A hash of all the answers, and one of the archive's digest after each epoch.
    fn digests(&self) -> [u64; 2] {
        let (mut answers, mut digests) = (Vec::new(), Vec::new());
        for group in &self.groups {
            let records = group.nodes[0].replica.archive.iter().map(|&(_, record)| record);
            let (archive, mut digest, mut start) =
                (encode(&Vec::from_iter(records)), ArchiveDigest::default(), 0);
            for (epoch, end) in group.history.iter().enumerate() {
                digest = digest.after(&archive[start..end.archive_end.0 as usize]);
                start = end.archive_end.0 as usize;
                append_encoded(&digest, &mut digests);
                append_encoded(&epoch, &mut answers);
                end.events.iter().for_each(|event| write_answer(event, &mut answers));
            }
        }
        [answers, digests].map(|bytes| {
            let mut hasher = SipHasher13::new();
            hasher.write(&bytes);
            hasher.finish()
        })
    }
}

fn write_answer(event: &Event, bytes: &mut Vec<u8>) {
    match event {
        Event::Decided(call, decision) => append_encoded(&(0, call, decision), bytes),
        Event::StepDecided(call, decision) => append_encoded(&(1, call, decision), bytes),
        Event::Undecided(call, id, _) => append_encoded(&(2, call, id), bytes),
        Event::Opened(call, results) => append_encoded(&(3, call, results), bytes),
        Event::AdminOpFinished(call, outcome) => append_encoded(&(4, call, outcome), bytes),
        Event::AdminOpUndecided(call, _) => append_encoded(&(5, call), bytes),
        Event::NeedsApproval(call, round) => append_encoded(&(6, call, round), bytes),
        Event::Proposal(call, answer) => append_encoded(&(7, call, answer), bytes),
        Event::Position(call, position, time) => {
            append_encoded(&(8, call, position.sums, time), bytes)
        }
        Event::ChangedOwn(call, change, revision) => {
            append_encoded(&(9, call, change, revision), bytes)
        }
        Event::Paused(call, id, side) => append_encoded(&(10, call, id, side), bytes),
        Event::Members(call, list) => append_encoded(&(11, call, list), bytes),
    }
}

#[test]
fn released_rules_answer_and_archive_as_they_did() {
    use Rules as R;
    let careers = [
        Career(&[R::V8]),
        Career(&[R::V1, R::V8]),
        Career(&[R::V3, R::V4, R::V8]),
        Career(&[R::V1, R::V2, R::V3, R::V4, R::V5, R::V6, R::V7, R::V8]),
        Career(&[R::V9]),
    ];
    let mut lines = String::new();
    for career in careers {
        let name: String = career.0.iter().map(Rules::to_string).collect();
        for seed in 0..SEEDS {
            let traffic = Traffic {
                is_hostile: seed % 4 == 3,
                has_payments: seed % 6 != 5,
                has_batches: career.0 == [R::V9] && seed % 6 != 5 && seed % 3 > 0,
                has_caps: career.0 == [R::V9] && seed % 2 == 0,
            };
            let cluster = Cluster::run_under(seed, traffic, Some(career));
            let rules = cluster.groups[0].nodes[0].replica.partition().rules();
            let [answers, archive] = cluster.digests();
            lines += &format!(
                "career {name} seed {seed}: rules {rules}, answers {answers:016x}, archive {archive:016x}\n"
            );
        }
    }
    assert!(lines == include_str!("reference.txt"), "the runs now give:\n{lines}");
}
