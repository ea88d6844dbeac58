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

use std::collections::BTreeSet;
use std::env;
use std::fs::{DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use client::{BalanceAnswer, CallError, Client, PaymentAnswer, ReadError, call_each};
use config::Cluster;
use ledger::{Outcome, PaymentStep, StepAction, StepOutcome, Transfer};
use service::{PaymentHistory, PaymentReply, Reply};
use uuid::Uuid;
use wire::text;

use crate::report::remark;

const FILE: &str = "unpaid-transfers.txt";
const LOOKUPS_IN_FLIGHT: usize = 100;
const NAMED_MAX: usize = 10;
const PAID: &str = "has been paid in this ledger, so its replacement must not be";
const HELD: &str = "was a hold: in the place of step 3, resend the hold and any post or void";

pub struct Unpaid {
    ledger: Uuid,
    /// What earlier ledgers have refused for good.
    earlier: BTreeSet<String>,
    copies: Vec<Notes>,
}

struct Notes {
    path: PathBuf,
    /// The file once something has been noted, or why that has failed.
    file: Option<io::Result<File>>,
}

impl Unpaid {
    pub fn load(cluster: &Cluster) -> Result<Self> {
        let own = Path::new("meridian").join(cluster.authority_fingerprint()?);
        let places = [Some(cluster.directory().to_owned()), state_home().map(|it| it.join(own))];
        let (mut earlier, mut copies) = (BTreeSet::new(), Vec::new());
        for path in places.into_iter().flatten().map(|it| it.join(FILE)) {
            let unreadable =
                || format!("nothing was sent, because {} cannot be read", path.display());
            // A service's account may have a home that it cannot enter.
            if path.exists() {
                for line in BufReader::new(File::open(&path).with_context(unreadable)?).split(b'\n')
                {
                    // A line that a crash has torn was never reported.
                    let line = line.with_context(unreadable)?;
                    if let Some((ledger, transfer)) = String::from_utf8_lossy(&line).split_once(' ')
                        && ledger.parse().is_ok_and(|ledger: Uuid| ledger < cluster.id)
                    {
                        earlier.insert(transfer.trim().into());
                    }
                }
            }
            copies.push(Notes { path, file: None });
        }
        Ok(Self { ledger: cluster.id, earlier, copies })
    }

    pub fn is_from_earlier_ledger(&self, step: &PaymentStep) -> bool {
        let lines = || [as_declined(step), as_conflict(step)].into_iter().chain(as_unheld(step));
        !self.earlier.is_empty() && lines().any(|it| self.earlier.contains(&it))
    }

    /// Fails unless this ledger has refused each of these transfers for good too.
    pub async fn check(&self, client: &Client, steps: Vec<PaymentStep>) -> Result<()> {
        let danger = async |step: PaymentStep| {
            if only_uses_up_its_id(client, &step).await? {
                return Ok(None);
            }
            let danger = match client.stored_answer(step).await? {
                None if as_unheld(&step).is_some_and(|it| self.earlier.contains(&it)) => Some(HELD),
                None => Some("would be paid now"),
                Some(PaymentAnswer::Decided { result, .. })
                    if !matches!(result.outcome, StepOutcome::Declined(_)) =>
                {
                    Some(PAID)
                }
                Some(PaymentAnswer::Conflict) => paid_or_held(client, step)
                    .await?
                    .filter(|it| self.is_from_earlier_ledger(&it.terms))
                    .map(|_| PAID),
                Some(_) => None,
            };
            Ok::<_, CallError>(danger.map(|it| format!("{} {it}", text::of_id(step.payment.id))))
        };
        let dangers = call_each(steps, LOOKUPS_IN_FLIGHT, danger).await;
        let mut dangers: Vec<_> = match dangers.into_iter().collect::<Result<Vec<_>, _>>() {
            Ok(dangers) => dangers.into_iter().flatten().collect(),
            Err(CallError::LedgerChanged(change)) => return Err(change.into()),
            Err(CallError::NoAnswer(error)) => bail!("nothing was sent: {}", error.last),
        };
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
        let transfer = match reply {
            Reply::Conflict => as_conflict(step),
            Reply::Decided { outcome: Outcome::Declined(_), .. } => as_declined(step),
            Reply::Payment(reply)
                if let PaymentReply::Decided { result, .. } = **reply
                    && matches!(result.outcome, StepOutcome::Declined(_)) =>
            {
                as_declined(step)
            }
            _ => return,
        };
        self.write(&transfer);
    }

    /// Notes a transfer if `twin`, which has its ID, accounts and amount, is a hold that has not settled
    /// in full. What is not posted of that may be paid under another ID.
    pub fn note_twin(&mut self, step: &PaymentStep, twin: &PaymentHistory) {
        let is_paid = matches!(twin.state().outcome, StepOutcome::Settled)
            && twin.state().amount == step.payment.first_leg().amount;
        if matches!(twin.terms.action, StepAction::Hold(..)) && !is_paid {
            as_unheld(step).iter().for_each(|it| self.write(it));
        }
    }

    fn write(&mut self, transfer: &str) {
        let line = format!("{} {transfer}\n", self.ledger);
        self.copies.iter_mut().for_each(|it| it.append(&line));
    }

    /// Makes the notes durable. A failure must not keep the outcomes from the user.
    pub fn save(self) {
        for Notes { path, file } in self.copies {
            if let Some(Err(error)) = file.map(|file| sync(&file?, &path)) {
                remark(format!(
                    "Cannot note the unpaid transfers in {}: {error}. After a change of ledger, that \
                     file will not keep this command from paying them.",
                    path.display()
                ));
            }
        }
    }
}

impl Notes {
    fn append(&mut self, line: &str) {
        let open = || {
            let directory = self.path.parent().expect("the file is in a directory");
            DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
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

/// The file and the directories above it may be new, unless they are unreadable or on another file system.
fn sync(file: &File, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    let device = |file: &File| file.metadata().map(|it| it.dev()).ok();
    let above = path.ancestors().skip(1).map_while(|it| File::open(it).ok());
    above.take_while(|it| device(it) == device(file)).try_for_each(|it| it.sync_all())
}

fn state_home() -> Option<PathBuf> {
    let named = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    named.or_else(|| Some(env::home_dir()?.join(".local/state")))
}

/// The payment that has this step's ID, if that has moved money or holds it, and the caller may see it.
pub async fn paid_or_held(
    client: &Client,
    step: PaymentStep,
) -> Result<Option<PaymentHistory>, CallError> {
    match client.look_up_payment(step.payment.id).await {
        Ok(found) => Ok(found
            .filter(|it| matches!(it.state().outcome, StepOutcome::Settled | StepOutcome::Held))),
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

fn as_declined(step: &PaymentStep) -> String {
    text::of_id(step.payment.id)
}

fn as_conflict(step: &PaymentStep) -> String {
    let Transfer { id, debit, credit, amount, .. } = step.payment.first_leg();
    format!("{} {debit} {credit} {}", text::of_id(id), amount.get())
}

fn as_unheld(step: &PaymentStep) -> Option<String> {
    (!matches!(step.action, StepAction::Hold(..))).then(|| as_conflict(step) + " unheld")
}
