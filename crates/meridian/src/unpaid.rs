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
use ledger::{
    AccountStatus, FollowUp, Outcome, PaymentStep, ReturnId, StepAction, StepOutcome, Transfer,
    TransferId,
};
use service::{PaymentHistory, PaymentReply, Reply, StepKind};
use uuid::Uuid;
use wire::text;

use crate::report::remark;

const FILE: &str = "unpaid-transfers.txt";
const LOOKUPS_IN_FLIGHT: usize = 100;
const NAMED_MAX: usize = 10;
const UNUSED: &str = "would be paid now";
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
                    let mut line = line.with_context(unreadable)?;
                    // An editor may have added a byte-order mark or saved UTF-16, after which more was appended.
                    line.retain(|&byte| byte != 0 && byte.is_ascii());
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
                None => Some(UNUSED),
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
        self.refuse(dangers.into_iter().collect())
    }

    /// The same for a return.
    pub async fn check_follow_up(
        &self,
        client: &Client,
        id: TransferId,
        step: FollowUp,
    ) -> Result<()> {
        let FollowUp::Return(return_id, amount, _) = step else { return Ok(()) };
        let name = as_declined_return(id, return_id);
        if !self.earlier.contains(&name) {
            return Ok(());
        }
        let danger = async {
            let Some(payment) = look_up(client, id).await? else { return Ok(Some(UNUSED)) };
            let is_it = |kind| matches!(kind, StepKind::Return(it, _) if it == return_id);
            if let Some((_, result)) = payment.steps.iter().find(|it| is_it(it.0)) {
                return Ok((result.outcome == StepOutcome::Settled).then_some(PAID));
            }
            // A return of 1 from a blocked account is how its ID is used up.
            let payee = client.balance(payment.terms.payment.first_leg().credit).await?;
            let is_blocked =
                matches!(payee, BalanceAnswer::Account(it) if it.status != AccountStatus::Open);
            Ok((amount.get() != 1 || !is_blocked).then_some(UNUSED))
        };
        self.refuse(danger.await.map(|it| vec![it.map(|it| format!("{name} {it}"))]))
    }

    fn refuse(&self, dangers: Result<Vec<Option<String>>, CallError>) -> Result<()> {
        let mut dangers: Vec<_> = match dangers {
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
        if *reply == Reply::Conflict {
            self.write(&as_conflict(step));
        } else if is_decline(reply) {
            self.write(&as_declined(step));
        }
    }

    /// Notes a return if the reply declines it.
    pub fn note_follow_up(&mut self, id: TransferId, step: FollowUp, reply: &Reply) {
        if let FollowUp::Return(return_id, ..) = step
            && is_decline(reply)
        {
            self.write(&as_declined_return(id, return_id));
        }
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
    let found = look_up(client, step.payment.id).await?;
    Ok(found.filter(|it| matches!(it.state().outcome, StepOutcome::Settled | StepOutcome::Held)))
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

fn as_declined_return(id: TransferId, return_id: ReturnId) -> String {
    format!("{} return {}", text::of_id(id), text::of_return_id(return_id))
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
