//! `meridian batch`

mod file;
mod tally;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use client::{
    BalanceAnswer, Batch, CallError, Client, LedgerChanged, NoAnswer, PaymentAnswer, call_each,
};
use ledger::{Outcome, PaymentStep, StepOutcome};
use service::{PaymentCall, Reply, RetryReason};
use tempfile::SpooledTempFile;
use wire::BATCH_MAX;

use self::file::{CheckedFile, Row};
use self::tally::Tally;
use crate::arguments::ClientArgs;
use crate::progress::Progress;
use crate::proposing::{ProposeArgs, propose};
use crate::report::Report;
use crate::runtime::block_on;
use crate::unpaid::{ReconciledArgs, Unpaid, as_call_error, twin_of};

const NOT_STARTED: Reply = Reply::Retry(RetryReason::NotStarted);
/// More would time out under a low rate limit, so they are made only after a part that was quick. A node
/// runs about that many of one caller's reads at a time.
const LOOKUPS_IN_FLIGHT: usize = 100;
const QUICK_LOOKUPS_IN_FLIGHT: usize = 334;
const QUICK_PART: Duration = Duration::from_millis(250);
const SPOOL_MEMORY_BYTES: usize = 4 << 20;
const SPOOL_FAILED: &str = "cannot use a temporary file; set TMPDIR to a directory that has room, \
    and run the same command again";

const AFTER_HELP: &str = "\
The file has the columns id, debit, credit and amount, and may have deadline and hold_seconds. Other
columns are ignored, unless one is named like such a term. Amounts are whole minor units. Each row
has a UUID of its own, which is that transfer's idempotency key, so it is safe to run the command
again with the same file. The summary counts and adds up the rows that this run paid, those that were
already paid, those that are holds, and those that were not paid.

A large file takes about 40 bytes of memory for each row, and up to 250 bytes in TMPDIR.

Example:
  meridian batch payroll.csv --dry-run --cluster lab/lab.json
  meridian batch payroll.csv --total 1250000 --cluster lab/lab.json
  meridian batch payroll.csv --ordered --cluster lab/lab.json

Exit status: 0 all settled or held, in this run or before; 1 some declined, conflict or forbidden;
2 not sent, or an outcome is unknown.";

/// Send a file of transfers, each exactly once
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The CSV file of transfers. Nothing is sent if any row is malformed, or any ID is repeated
    #[arg(value_name = "FILE.csv")]
    file: PathBuf,
    /// The control total: the sum of all the amounts, in minor units, as the file's source gives it.
    /// Nothing is sent unless the rows add up to it
    #[arg(long, value_name = "SUM", value_parser = control_total)]
    total: Option<u128>,
    // Order lets a transfer rely on the earlier ones in its batch. It is off because one transfer
    // that must wait then holds up the rest. Turn it on when it matters which get the funds. See
    // journal/decisions/111-batches-are-independent-and-chains-keep-order.md and
    // journal/bugs/clients-10-ordered-batch-overtakes.md.
    /// Make the transfers take effect in the order of the file. Otherwise they are independent, and
    /// if the funds run out, any of them may be declined
    #[arg(long)]
    ordered: bool,
    // It shows both parties what each payment is for. It is off because a file may have a column of
    // that name for its owner's use, which must not be published, and whose rows were paid without it.
    // Turn it on for a new file. See journal/decisions/209-payments-in-the-protocol.md.
    /// Send the column `reference` too, which both parties then see for ever. A cell may be empty
    #[arg(long)]
    references: bool,
    /// Check the file, add it up and look up which rows are already decided, but send no transfer
    #[arg(long, conflicts_with = "propose")]
    dry_run: bool,
    #[arg(from_global)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
    #[command(flatten)]
    proposing: ProposeArgs,
    #[command(flatten)]
    word: ReconciledArgs,
}

fn control_total(text: &str) -> Result<u128, &'static str> {
    wire::text::number(text).ok_or("write it in minor units with digits only: 250000 for 2,500.00")
}

pub fn run(args: Args) -> Result<Report> {
    let progress = Progress::start();
    let mut file = CheckedFile::read(&args.file, args.references, &progress)?;
    args.total.map_or(Ok(()), |total| file.check_total(total))?;
    if args.proposing.propose {
        return propose(
            &args.client,
            file.rows()?.map(|row| Ok(PaymentCall::Begin(row?.1).into())),
        );
    }
    block_on(run_parts(&args, file, &progress))?.or_else(|error| match error.downcast()? {
        change if args.dry_run => Ok(Report::ledger_changed(change)),
        change => {
            Ok(Report::ledger_changed_during(change, None, "with the same transfers and IDs"))
        }
    })
}

/// Takes the file a part at a time, so that its length does not matter.
async fn run_parts(args: &Args, mut file: CheckedFile, progress: &Progress) -> Result<Report> {
    let client =
        if args.dry_run { args.client.client()? } else { args.client.treasury_client()? };
    let mut tally = Tally::new(args.json, args.dry_run);
    let mut unpaid = match Unpaid::load(&client, &args.client, &args.word).await {
        Ok(unpaid) => unpaid,
        Err(error) => match as_call_error(error)? {
            CallError::LedgerChanged(change) => return Err(change.into()),
            // An earlier run may have paid any row.
            CallError::NoAnswer(why) => {
                file.rows()?.try_for_each(|row| tally.count(row?, Err(why.clone()), false))?;
                return tally.report();
            }
        },
    };
    unpaid.check_notes(&client, file.rows()?.map(|row| Ok(row?.1))).await?;
    if !args.dry_run {
        unpaid.check_gate(&client, file.rows()?.map(|row| Ok(row?.1))).await?;
    }
    let (len, mut done, mut is_stopped) = (file.len, 0, false);
    let (mut rows, mut was_quick) = (file.rows()?, false);
    while done < len {
        let part = rows.by_ref().take(BATCH_MAX).collect::<Result<Vec<_>>>()?;
        done += part.len() as u64;
        let transfers = part.iter().map(|&(_, transfer)| transfer).collect();
        let lost_before = client.lost_answers();
        let (answers, stop) = match args.dry_run {
            true => look_up(&client, transfers, &mut was_quick).await?,
            false if is_stopped => send_none(&client, transfers).await?,
            false => send(&client, Batch { transfers, ordered: args.ordered }).await?,
        };
        let was_resent = client.lost_answers() > lost_before;
        let twin = async |((_, step), answer): (&Row, &Result<Reply, NoAnswer>)| match answer {
            Ok(Reply::Conflict) => twin_of(&client, step).await,
            _ => Ok(None),
        };
        let twins = call_each(part.iter().zip(&answers).collect(), LOOKUPS_IN_FLIGHT, twin).await;
        let twins: Result<Vec<_>, CallError> = twins.into_iter().collect();
        for (at, (row, answer)) in part.into_iter().zip(answers).enumerate() {
            match (&twins, answer) {
                (Ok(twins), _) if let Some(twin) = &twins[at] => {
                    unpaid.note_twin(&row.1, twin);
                    tally.count_twin(row, twin.state().amount)?
                }
                (Err(CallError::LedgerChanged(change)), _) => return Err((*change).into()),
                (Err(CallError::NoAnswer(error)), Ok(Reply::Conflict)) => {
                    tally.count(row, Err(error.clone()), false)?
                }
                (_, answer) => {
                    answer.iter().for_each(|reply| unpaid.note(&row.1, reply));
                    tally.count(row, answer, was_resent)?;
                }
            }
        }
        is_stopped |= matches!(stop, Some(Stop::AtRefusal));
        if let Some(Stop::Unanswered(why)) = stop
            && (done < len || is_stopped)
        {
            tally.note_unanswered(why);
            rows.try_for_each(|row| tally.count(row?, Ok(NOT_STARTED), false))?;
            break;
        }
        progress.show(&format!("{done} of {len} rows"));
    }
    unpaid.save();
    tally.report()
}

/// An answer for each row of a part, and why the later rows must be left alone, if they must.
type Answers = (Vec<Result<Reply, NoAnswer>>, Option<Stop>);

enum Stop {
    AtRefusal,
    Unanswered(NoAnswer),
}

fn first_unanswered<T>(answers: &[Result<T, NoAnswer>]) -> Option<Stop> {
    answers.iter().find_map(|it| it.as_ref().err().cloned()).map(Stop::Unanswered)
}

async fn send(client: &Client, part: Batch<PaymentStep>) -> Result<Answers, LedgerChanged> {
    let answers = client.pay_batch(&part).await?;
    let stop = if part.ordered {
        let obstacle = client.obstacle(part.transfers.iter().zip(&answers)).await?;
        obstacle.map(|answer| answer.map_or_else(Stop::Unanswered, |_| Stop::AtRefusal))
    } else {
        let is_outage =
            answers.iter().all(|answer| answer.as_ref().is_err_and(|why| !why.is_paused));
        first_unanswered(&answers).filter(|_| is_outage)
    };
    Ok((answers.into_iter().map(|answer| answer.map(as_plain)).collect(), stop))
}

/// Answers a part that follows the row at which an ordered batch has stopped. A row that cannot be
/// looked up is only not started, like those of the later parts.
async fn send_none(client: &Client, part: Vec<PaymentStep>) -> Result<Answers, LedgerChanged> {
    let answers = client.stopped(part).await?;
    let stop = first_unanswered(&answers);
    Ok((answers.into_iter().map(|answer| Ok(answer.map_or(NOT_STARTED, as_plain))).collect(), stop))
}

/// Finds the answer that each transfer would get because its ID is used, or else `UnknownTransfer`.
/// `was_quick` tells of the last part, and then of this one.
async fn look_up(
    client: &Client,
    part: Vec<PaymentStep>,
    was_quick: &mut bool,
) -> Result<Answers, LedgerChanged> {
    let look_up = async |step: PaymentStep| {
        let reply = client.stored_answer(step).await?.map_or(Reply::UnknownTransfer, as_plain);
        // A transfer that the caller may not see could be this very row, if its account is another member's.
        let is_foreign = reply == Reply::Conflict
            && matches!(client.balance(step.payment.debit).await?, BalanceAnswer::Forbidden);
        Ok(if is_foreign { Reply::Forbidden } else { reply })
    };
    let (began, in_flight) =
        (Instant::now(), if *was_quick { QUICK_LOOKUPS_IN_FLIGHT } else { LOOKUPS_IN_FLIGHT });
    let replies = call_each(part.clone(), in_flight, look_up).await;
    let replies = replies.into_iter().map(|it| it.map(Ok)).collect();
    *was_quick = began.elapsed() < QUICK_PART;
    match replies {
        Ok(replies) => Ok((replies, None)),
        Err(CallError::NoAnswer(error)) => {
            Ok((vec![Err(error.clone()); part.len()], Some(Stop::Unanswered(error))))
        }
        Err(CallError::LedgerChanged(change)) => Err(change),
    }
}

/// Tells each answer but `held` as a plain transfer's.
fn as_plain(answer: PaymentAnswer) -> Reply {
    let PaymentAnswer::Decided { result, replayed } = answer else { return answer.into() };
    let outcome = match result.outcome {
        StepOutcome::Settled => Outcome::Settled,
        StepOutcome::Declined(reason) => Outcome::Declined(reason),
        _ => return answer.into(),
    };
    Reply::Decided { outcome, time: result.time, replayed }
}

/// Returns a temporary file, which stays in memory while it is small.
fn spool() -> SpooledTempFile {
    SpooledTempFile::new(SPOOL_MEMORY_BYTES)
}
