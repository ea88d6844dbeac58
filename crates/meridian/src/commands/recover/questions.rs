//! The requests that a recovery must not decide by itself, and the operator's answers about them.
//!
//! Without the witness's record, the survivors cannot tell a request that the lost machines settled from one
//! that they declined. Only its sender knows.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use client::{Cell, CsvFile, Holds};
use config::Cluster;
use ledger::{Intent, IntentKey, StepAction, Told};
use recovery::{Plan, Said};
use wire::Problem;

use super::doubtful::{COLUMNS, cells};

/// The word that has been written beside each key, and where.
pub struct Answers(BTreeMap<IntentKey, (String, String)>);

impl Answers {
    pub fn read(files: &[PathBuf]) -> Result<Self> {
        let mut answers = BTreeMap::new();
        for file in files {
            let columns = [("key", Holds::Word), ("told", Holds::Word)];
            for row in CsvFile::open(file, columns)?.rows(parse) {
                let (line, (key, word)) = row?;
                if !word.is_empty() {
                    let place = format!("{}, line {line}", file.display());
                    let (first, at) = answers.entry(key).or_insert((word.clone(), place.clone()));
                    ensure!(*first == word, "{place}: {key} has another answer in {at}");
                }
            }
        }
        Ok(Self(answers))
    }

    /// Fails if a word is no answer to its request. It may be the answer to another step of that payment.
    pub fn check(&self, plan: &Plan) -> Result<()> {
        for (key, request) in &plan.in_doubt {
            let Some((word, place)) = self.0.get(key) else { continue };
            let words = words(request);
            ensure!(words.contains(&word.as_str()), "{place}: write one of {}", words.join(", "));
        }
        if self.0.is_empty() {
            Ok(())
        } else {
            check_size(plan.start.topology.log_cuts().iter().map(|it| it.note.len()).sum())
        }
    }

    pub fn said(&self, key: IntentKey, request: &Intent) -> Said {
        let Some((word, _)) = self.0.get(&key) else { return Said::Unknown };
        let answer = final_answers(request).iter().find(|it| it.0 == word);
        answer.map_or(Said::Nothing, |it| Said::Told(it.1))
    }

    pub fn missing<'a>(&self, plan: &'a Plan) -> impl Iterator<Item = &'a (IntentKey, Intent)> {
        plan.in_doubt.iter().filter(|(key, _)| !self.0.contains_key(key))
    }

    /// Lists the requests that have no answer in a new file. An earlier one may be half filled in.
    pub fn ask_for_missing(&self, cluster: &Cluster, plan: &Plan) -> Result<PathBuf> {
        let row =
            |(key, it): &(_, Intent)| format!("{key},,{},{}\n", cells(it), words(it).join("/"));
        let rows: String = self.missing(plan).map(row).collect();
        let text = format!("key,told,{},choices\n{rows}", COLUMNS.join(","));
        for number in 1.. {
            let file =
                cluster.directory().join(format!("questions-{}-{number}.csv", plan.old_ledger));
            if !file.try_exists()? {
                config::save_public(&file, &text)?;
            }
            if std::fs::read(&file)? == text.as_bytes() {
                return Ok(file);
            }
        }
        unreachable!("the numbers never end")
    }
}

/// The answers of every recovery stay in the topology, and nodes cannot connect once that is over 1 MiB.
fn check_size(bytes_of_notes: usize) -> Result<()> {
    const BYTES_MAX: usize = 512 << 10;
    const BYTES_OF_AN_ANSWER: usize = 9;
    ensure!(
        bytes_of_notes <= BYTES_MAX,
        "the ledger cannot store so many answers; write `nothing` for {} of the payments that took effect",
        (bytes_of_notes - BYTES_MAX).div_ceil(BYTES_OF_AN_ANSWER)
    );
    Ok(())
}

fn parse([key, told]: [Cell; 2]) -> Result<(IntentKey, String), Problem> {
    let key =
        key.parse(|text| text.parse().map_err(|why: &str| Problem::invalid("bad_key", why)))?;
    Ok((key, told.parse(|text| Ok(text.to_ascii_lowercase()))?))
}

/// What may be written about the request.
fn words(request: &Intent) -> Vec<&'static str> {
    final_answers(request).iter().map(|it| it.0).chain(["nothing"]).collect()
}

fn final_answers(request: &Intent) -> &'static [(&'static str, Told)] {
    const SETTLED: (&str, Told) = ("settled", Told::Succeeded);
    const DECLINED: (&str, Told) = ("declined", Told::Declined);
    const EXPIRED: (&str, Told) = ("expired", Told::Preempted);
    const CONFLICT: (&str, Told) = ("conflict", Told::Preempted);
    const OPENED: (&str, Told) = ("opened", Told::Succeeded);
    let step = match request {
        Intent::Payment(step) => step,
        Intent::Change(..) => {
            return &[("done", Told::Succeeded), ("refused", Told::Declined), CONFLICT];
        }
        Intent::Opening(_) => return &[OPENED, CONFLICT],
        Intent::OwnOpening(_) => return &[OPENED, ("account_taken", Told::Preempted)],
        Intent::OwnBlock(_) => return &[("unblocked", Told::Succeeded)],
    };
    match step.action {
        StepAction::Pay(_) => &[SETTLED, DECLINED, CONFLICT],
        // The last two are `invalid`, but final: other returns, which may be lost, had left no room for this one.
        StepAction::Return { .. } => &[
            SETTLED,
            DECLINED,
            CONFLICT,
            ("exceeds_original", Told::Preempted),
            ("too_many_returns", Told::Preempted),
        ],
        StepAction::Hold(..) => &[("held", Told::Succeeded), DECLINED, CONFLICT],
        StepAction::Post => &[SETTLED, DECLINED, EXPIRED, CONFLICT],
        StepAction::Void(_) | StepAction::Expire => {
            &[("voided", Told::Succeeded), EXPIRED, CONFLICT]
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_return_that_was_refused_for_good_is_left_out() {
        let [debit, credit] = [1, 2].map(|it| it.try_into().unwrap());
        let paid =
            ledger::Transfer::new(ledger::TransferId(1), debit, credit, 9.try_into().unwrap());
        let label = ledger::ReturnLabel {
            number: 2,
            return_id: ledger::ReturnId([1; 16]),
            code: Default::default(),
        };
        let action = StepAction::Return {
            label,
            left: 9.try_into().unwrap(),
            previous: ledger::StepDigest(0),
        };
        let request = Intent::Payment(ledger::PaymentStep { action, ..paid.unwrap().into() });
        let key = request.key([1; 16]);
        for word in ["exceeds_original", "too_many_returns"] {
            let answers = Answers([(key, (word.into(), String::new()))].into());
            assert_eq!(answers.said(key, &request), Said::Told(Told::Preempted));
        }
    }

    #[test]
    fn answers_that_would_keep_the_nodes_from_connecting_are_refused() {
        let accepts = |count: u64| {
            let answer = |it| (format!("k{it:016x}").parse().unwrap(), Told::Declined);
            let mut note = Vec::new();
            ledger::append_encoded(&ledger::Answers::from_iter((0..count).map(answer)), &mut note);
            check_size(note.len()).is_ok()
        };
        assert!(accepts(58_000) && !accepts(59_000));
    }
}
