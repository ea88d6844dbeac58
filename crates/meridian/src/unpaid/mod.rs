//! Remembers which transfers the commands have reported as never to be paid, so that a change of ledger
//! cannot make them pay one.
//!
//! A bank pays a declined invoice under a new ID. A recovery or a restore can lose the decline, and the same
//! file or script would then pay under both IDs. Only the bank's side can still know of the decline, so it is
//! kept next to the cluster file, as a line with the ledger ID and the transfer ID. A decline holds for its ID
//! under any terms. A conflict's line has the accounts and the amount too, because the transfer that owns
//! the ID may have to be sent again. If that is a hold with the very same ones, the line ends in `unheld`.
//!
//! A new ledger's cluster file is often put in a new directory, so the user's state directory has a copy.
//! [`Gate`] covers the declines that these notes lack.

mod follow_ups;
mod gate;
mod lineage;

use std::collections::BTreeSet;
use std::env;
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use client::{BalanceAnswer, CallError, Client, PaymentAnswer, ReadError, call_each};
use config::Cluster;
use ledger::{Outcome, PaymentStep, StepAction, StepOutcome, Transfer, TransferId};
use service::{Call, PaymentHistory, PaymentReply, Reply};
use sha2::{Digest, Sha256};
use uuid::Uuid;
use wire::text;

use self::gate::Gate;
pub use self::gate::ReconciledArgs;
pub use self::lineage::Lineage;
use crate::arguments::ClientArgs;
use crate::report::remark;

const FILE: &str = "unpaid-transfers.txt";
const LOOKUPS_IN_FLIGHT: usize = 100;
const NAMED_MAX: usize = 10;
const UNUSED: &str = "would be paid now";
const PAID: &str = "has been paid in this ledger, so its replacement must not be";
const STILL_HELD: &str = "is still held in this ledger: resend its replacement only once \
    it is voided or has expired, and do not use that ID up meanwhile";
const HELD: &str = "was a hold: in the place of step 3, resend the hold and any post or void";

pub struct Unpaid {
    ledger: Uuid,
    /// What earlier ledgers have refused for good.
    earlier: BTreeSet<String>,
    copies: Vec<Notes>,
    gate: Gate,
}

struct Notes {
    path: PathBuf,
    /// The file once something has been noted, or why that has failed.
    file: Option<io::Result<File>>,
}

impl Unpaid {
    /// The error is a [`CallError`] if no node of this ledger answers.
    pub async fn load(client: &Client, args: &ClientArgs, word: &ReconciledArgs) -> Result<Self> {
        let cluster = args.cluster()?;
        let state = state_directory(&cluster)?;
        let lineage = Lineage::learn(client, &cluster).await?;
        let lost = lineage.lost;
        let mut gate = Gate::new(&cluster, lineage, args.caller(), state.clone())?;
        let (mut earlier, mut copies) = (BTreeSet::new(), Vec::new());
        for place in [Some(cluster.directory().to_owned()), state].into_iter().flatten() {
            let path = place.join(FILE);
            read_lines(&path, |ledger, note| {
                if ledger < cluster.id {
                    earlier.insert(note.into());
                }
                gate.read(ledger, note);
            })
            .with_context(|| {
                format!("nothing was sent, because {} cannot be read", path.display())
            })?;
            copies.push(Notes { path, file: None });
        }
        if let Some(lost) = lost
            && let Some(Ok(authorities)) = state_home().map(fs::read_dir)
        {
            // The lost ledger may have had another authority. A file that cannot be read is probably another
            // cluster's, and the gate is there if it is not.
            for authority in authorities.flatten() {
                let _ = read_lines(&authority.path().join(FILE), |ledger, note| {
                    earlier.extend((ledger == lost).then(|| note.into()));
                });
            }
        }
        if let Some(note) = gate.hear(word)? {
            let mut is_kept = false;
            for Notes { path, .. } in &copies {
                let mut copy = Notes { path: path.clone(), file: None };
                copy.append(&format!("{} {note}\n", cluster.id));
                is_kept |= matches!(copy.file, Some(Ok(_)));
            }
            if !is_kept {
                remark(format!("Cannot write to {FILE}, so give --reconciled on every run."));
            }
        }
        Ok(Self { ledger: cluster.id, earlier, copies, gate })
    }

    /// Fails if the run's transfers could pay one that the notes call unpaid.
    pub async fn check_notes(
        &mut self,
        client: &Client,
        steps: impl IntoIterator<Item = Result<PaymentStep>>,
    ) -> Result<()> {
        let mut suspects = Vec::new();
        for step in steps {
            let step = step?;
            self.gate.add_to_run(&postcard::to_stdvec(&step)?);
            self.gate.has_hold |= matches!(step.action, StepAction::Hold(..));
            suspects.extend(Some(step).filter(|it| self.is_from_earlier_ledger(it)));
        }
        self.check_suspects(client, suspects).await
    }

    /// Fails if they could pay one that was called unpaid elsewhere. Call it after [`Self::check_notes`].
    pub async fn check_gate(
        &self,
        client: &Client,
        steps: impl IntoIterator<Item = Result<PaymentStep>>,
    ) -> Result<()> {
        if self.gate.is_open() {
            return Ok(());
        }
        let mut steps = steps.into_iter();
        loop {
            let part = steps.by_ref().take(LOOKUPS_IN_FLIGHT).collect::<Result<Vec<_>>>()?;
            if part.is_empty() {
                return Ok(());
            }
            let unused = async |step: PaymentStep| {
                let is_harmless = client.stored_answer(step).await?.is_some()
                    || only_uses_up_its_id(client, &step).await?;
                Ok((!is_harmless).then(|| as_declined(&step)))
            };
            for found in call_each(part, LOOKUPS_IN_FLIGHT, unused).await {
                unless_unanswered(found)?.map_or(Ok(()), |name| self.gate.refuse(&name))?;
            }
        }
    }

    fn is_from_earlier_ledger(&self, step: &PaymentStep) -> bool {
        let lines = || {
            [as_declined(step), as_conflict(step), with_all_terms(step)]
                .into_iter()
                .chain(as_unheld(step))
        };
        !self.earlier.is_empty() && lines().any(|it| self.earlier.contains(&it))
    }

    /// Fails unless this ledger has refused each of these transfers for good too.
    async fn check_suspects(&self, client: &Client, steps: Vec<PaymentStep>) -> Result<()> {
        let danger = async |step: PaymentStep| {
            if only_uses_up_its_id(client, &step).await? {
                return Ok(None);
            }
            let danger = match client.stored_answer(step).await? {
                None if as_unheld(&step).is_some_and(|it| self.earlier.contains(&it)) => Some(HELD),
                None => Some(UNUSED),
                Some(PaymentAnswer::Decided { result, .. }) => match result.outcome {
                    StepOutcome::Declined(_) => None,
                    // A hold keeps this answer even after it has ended unpaid.
                    StepOutcome::Held => paid_or_held(client, step).await?.map(as_danger),
                    _ => Some(PAID),
                },
                Some(PaymentAnswer::Conflict) => paid_or_held(client, step)
                    .await?
                    .filter(|it| self.is_from_earlier_ledger(&it.terms))
                    .map(as_danger),
                Some(_) => None,
            };
            Ok::<_, CallError>(danger.map(|it| format!("{} {it}", text::of_id(step.payment.id))))
        };
        let dangers = call_each(steps, LOOKUPS_IN_FLIGHT, danger).await;
        self.refuse(unless_unanswered(dangers.into_iter().filter_map(Result::transpose).collect())?)
    }

    fn refuse(&self, mut dangers: Vec<String>) -> Result<()> {
        if let more @ 1.. = dangers.len().saturating_sub(NAMED_MAX) {
            dangers.splice(NAMED_MAX.., [format!("and {more} more")]);
        }
        if !dangers.is_empty() {
            let paths = self.copies.iter().map(|it| &it.path).filter(|it| it.exists());
            bail!(
                "nothing was sent, because it could pay twice. These transfers were reported as not \
                 paid, or were holds, and a recovery or a restore has lost that answer:\n{}\nTake step 3 of \
                 docs/ledger-change.md for each, and then leave it out. If you have not replaced one \
                 and want it paid, delete its lines from {}",
                dangers.join("\n"),
                Vec::from_iter(paths.map(|it| it.to_string_lossy())).join(" and ")
            );
        }
        Ok(())
    }

    /// Notes the transfer if the reply says that it will never be paid under its ID.
    pub fn note(&mut self, step: &PaymentStep, reply: &Reply) {
        if *reply == Reply::Conflict || is_decline(reply) || is_paid_or_held(reply) {
            self.gate.count_answer();
        }
        if *reply == Reply::Conflict {
            self.write(&as_conflict(step));
        } else if is_decline(reply) {
            self.write(&as_declined(step));
        }
    }

    /// Notes a transfer if `twin`, which has its ID, accounts and amount, is a hold that has not settled
    /// in full. What is not posted of that may be paid under another ID.
    pub fn note_twin(&mut self, step: &PaymentStep, twin: &PaymentHistory) {
        self.gate.count_answer();
        let is_paid = matches!(twin.state().outcome, StepOutcome::Settled)
            && twin.state().amount == step.payment.first_leg().amount;
        if matches!(twin.terms.action, StepAction::Hold(..)) && !is_paid {
            as_unheld(step).iter().for_each(|it| self.write(it));
        }
    }

    /// Notes a conflict that has a twin, and is reported as unpaid all the same. The twin must not match the note.
    pub fn note_beside_twin(&mut self, step: &PaymentStep, twin: &PaymentHistory) {
        self.note_twin(step, twin);
        self.write(&with_all_terms(step));
    }

    /// Fails if an earlier ledger may have refused this funding or withdrawal, and this one does not know its ID.
    pub async fn check_funding(
        &mut self,
        client: &Client,
        id: TransferId,
        change: ledger::Change,
        is_new: bool,
    ) -> Result<()> {
        let name = as_refused_funding(id);
        self.gate.add_to_run(&serde_json::to_vec(&(&name, change))?);
        let is_noted = self.earlier.contains(&name);
        if !is_noted && (is_new || self.gate.is_open()) {
            return Ok(());
        }
        match unless_unanswered(client.call(Call::Lookup(id)).await)? {
            Reply::UnknownTransfer if is_noted => self.refuse(vec![format!("{name} {UNUSED}")]),
            Reply::UnknownTransfer => self.gate.refuse(&name),
            _ => Ok(()),
        }
    }

    pub fn note_funding(&mut self, id: TransferId, was_refused: bool) {
        if was_refused {
            self.write(&as_refused_funding(id));
        } else {
            self.gate.count_answer();
        }
    }

    fn write(&mut self, transfer: &str) {
        let line = format!("{} {transfer}\n", self.ledger);
        self.copies.iter_mut().for_each(|it| it.append(&line));
    }

    /// Makes the notes durable. A failure must not keep the outcomes from the user.
    pub fn save(self) {
        let mut is_saved = true;
        for Notes { path, file } in self.copies {
            if let Some(Err(error)) = file.map(|file| sync(&file?, &path)) {
                remark(format!(
                    "Cannot note the unpaid transfers in {}: {error}. After a change of ledger, that \
                     file will not keep this command from paying them.",
                    path.display()
                ));
                is_saved = false;
            }
        }
        if is_saved {
            self.gate.note_run();
        }
    }
}

impl Notes {
    fn append(&mut self, line: &str) {
        let open = || {
            create_directory_of(&self.path)?;
            let mut file = File::options().create(true).append(true).open(&self.path)?;
            file.write_all(b"\n").map(|()| file)
        };
        if let Ok(file) = self.file.get_or_insert_with(open)
            && let Err(error) = file.write_all(line.as_bytes())
        {
            self.file = Some(Err(error));
        }
    }
}

fn create_directory_of(file: &Path) -> io::Result<()> {
    let directory = file.parent().expect("the file is in a directory");
    DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

/// Gives each line's ledger ID and the rest of it to `take`. A missing file has no lines.
fn read_lines(path: &Path, mut take: impl FnMut(Uuid, &str)) -> io::Result<()> {
    // A service's account may have a home that it cannot enter.
    if !path.exists() {
        return Ok(());
    }
    for line in BufReader::new(File::open(path)?).split(b'\n') {
        // A line that a crash has torn was never reported.
        let mut line = line?;
        // An editor may have added a byte-order mark or saved UTF-16, after which more was appended.
        line.retain(|&byte| byte != 0 && byte.is_ascii());
        if let Some((ledger, note)) = String::from_utf8_lossy(&line).split_once(' ')
            && let Ok(ledger) = ledger.parse()
        {
            take(ledger, note.trim());
        }
    }
    Ok(())
}

/// Picks out the errors of loading and checking that a command reports as it would those of its own call.
pub fn as_call_error(error: anyhow::Error) -> Result<CallError> {
    error.downcast().or_else(|error| error.downcast().map(CallError::LedgerChanged))
}

fn unless_unanswered<T>(answer: Result<T, CallError>) -> Result<T> {
    match answer {
        Ok(answer) => Ok(answer),
        Err(CallError::LedgerChanged(change)) => Err(change.into()),
        Err(CallError::NoAnswer(error)) => bail!("nothing was sent: {}", error.last),
    }
}

/// The file and the directories above it may be new, unless they are unreadable or on another file system.
fn sync(file: &File, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    let device = |file: &File| file.metadata().map(|it| it.dev()).ok();
    let above = path.ancestors().skip(1).map_while(|it| File::open(it).ok());
    above.take_while(|it| device(it) == device(file)).try_for_each(|it| it.sync_all())
}

/// Where this user keeps what concerns the ledgers of the cluster's authority.
fn state_directory(cluster: &Cluster) -> Result<Option<PathBuf>> {
    let fingerprint = cluster.authority_fingerprint()?;
    Ok(state_home().map(|it| it.join(fingerprint)))
}

fn state_home() -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    named.or_else(|| Some(env::home_dir()?.join(".local/state"))).map(|it| it.join("meridian"))
}

/// The payment that has moved or held the row's money under other terms, as when the file was sent
/// before with another choice of `--references`. Whoever is told that it is not paid may pay it twice.
pub async fn twin_of(
    client: &Client,
    row: &PaymentStep,
) -> Result<Option<PaymentHistory>, CallError> {
    let found = paid_or_held(client, *row).await?;
    Ok(found.filter(|it| it.terms.payment.first_leg() == row.payment.first_leg()))
}

/// The payment that has this step's ID, if that has moved money or holds it, and the caller may see it.
async fn paid_or_held(
    client: &Client,
    step: PaymentStep,
) -> Result<Option<PaymentHistory>, CallError> {
    let found = look_up(client, step.payment.id).await?;
    Ok(found.filter(|it| matches!(it.state().outcome, StepOutcome::Settled | StepOutcome::Held)))
}

/// An open hold's payee may yet resend a lost void, and then the replacement must be paid.
fn as_danger(paid_or_held: PaymentHistory) -> &'static str {
    if paid_or_held.state().outcome == StepOutcome::Held { STILL_HELD } else { PAID }
}

async fn look_up(client: &Client, id: TransferId) -> Result<Option<PaymentHistory>, CallError> {
    match client.look_up_payment(id).await {
        Ok(found) => Ok(found),
        Err(ReadError::Refused(_)) => Ok(None),
        Err(ReadError::NoAnswer(error)) => Err(error.into()),
        Err(ReadError::LedgerChanged(change)) => Err(change.into()),
    }
}

/// A plain transfer of 1 to an account that does not exist is how an ID is used up, which must be repeated
/// after the next change.
async fn only_uses_up_its_id(client: &Client, step: &PaymentStep) -> Result<bool, CallError> {
    let leg = step.payment.first_leg();
    Ok(leg.amount.get() == 1
        && *step == leg.into()
        && matches!(client.balance(leg.credit).await?, BalanceAnswer::UnknownAccount))
}

fn is_decline(reply: &Reply) -> bool {
    match reply {
        Reply::Payment(reply) if let PaymentReply::Decided { result, .. } = **reply => {
            matches!(result.outcome, StepOutcome::Declined(_))
        }
        reply => matches!(reply, Reply::Decided { outcome: Outcome::Declined(_), .. }),
    }
}

fn is_paid_or_held(reply: &Reply) -> bool {
    match reply {
        Reply::Payment(reply) if let PaymentReply::Decided { result, .. } = **reply => {
            matches!(result.outcome, StepOutcome::Settled | StepOutcome::Held)
        }
        reply => matches!(reply, Reply::Decided { outcome: Outcome::Settled, .. }),
    }
}

fn as_declined(step: &PaymentStep) -> String {
    text::of_id(step.payment.id)
}

fn as_conflict(step: &PaymentStep) -> String {
    let Transfer { id, debit, credit, amount, .. } = step.payment.first_leg();
    format!("{} {debit} {credit} {}", text::of_id(id), amount.get())
}

fn with_all_terms(step: &PaymentStep) -> String {
    let terms = postcard::to_stdvec(step).expect("a step can be encoded");
    format!("{} with terms {:.16x}", as_conflict(step), Sha256::digest(terms))
}

fn as_refused_funding(id: TransferId) -> String {
    format!("{} as a funding or withdrawal", text::of_id(id))
}

fn as_unheld(step: &PaymentStep) -> Option<String> {
    (!matches!(step.action, StepAction::Hold(..))).then(|| as_conflict(step) + " unheld")
}
