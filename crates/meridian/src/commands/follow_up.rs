//! `meridian post`, `meridian void` and `meridian return`

use ledger::{Amount, FollowUp, ReasonCode, ReturnId, TransferId};
use service::PaymentCall;
use wire::text;

use super::transfer::{report_step, send_checked};
use crate::arguments::ClientArgs;
use crate::proposing::{ProposeArgs, propose};
use crate::report::Report;
use crate::unpaid::{ReconciledArgs, Unpaid};

fn after_help(words: &str, success: &str) -> String {
    format!(
        "Example:\n  meridian {words} --cluster lab/lab.json --member 8\n\n\
         Exit status: 0 {success}; 1 any other answer; 2 not sent, or the outcome is unknown.\n\
         The same command is safe to run again."
    )
}

#[derive(clap::Args)]
struct Target {
    /// The transfer's ID
    #[arg(value_name = "UUID", value_parser = text::id)]
    id: TransferId,
    #[command(flatten)]
    client: ClientArgs,
    #[command(flatten)]
    proposing: ProposeArgs,
}

/// As its payee, settle all or a part of a hold. The rest is released
#[derive(clap::Args)]
#[command(after_help = after_help("post 975835de-1c97-46ce-8000-0a0000000001", "settled"))]
pub struct PostArgs {
    /// How much to settle [default: all]
    #[arg(long, value_parser = text::amount)]
    amount: Option<Amount>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    word: ReconciledArgs,
}

/// As its payee, refuse a hold and release its funds
#[derive(clap::Args)]
#[command(after_help = after_help("void 975835de-1c97-46ce-8000-0a0000000001 --code AC04", "voided or expired"))]
pub struct VoidArgs {
    /// Why, in four letters or digits
    #[arg(long, value_parser = text::code)]
    code: Option<ReasonCode>,
    #[command(flatten)]
    target: Target,
}

/// As its payee, send all or a part of a settled transfer back, exactly once
#[derive(clap::Args)]
#[command(after_help = after_help(
    "return 975835de-1c97-46ce-8000-0a0000000001 --amount 200 \\\n    --return-id 5e1f0c3a-7b2d-4c11-9a55-0a0000000002",
    "settled",
))]
pub struct ReturnArgs {
    /// The amount, in whole minor units. All returns together cannot exceed what was settled
    #[arg(long, value_parser = text::amount)]
    amount: Amount,
    /// The return's idempotency key. Make one, for example with uuidgen, and pass it to every attempt
    #[arg(long, value_name = "UUID", value_parser = text::return_id)]
    return_id: ReturnId,
    /// Why, in four letters or digits
    #[arg(long, value_parser = text::code)]
    code: Option<ReasonCode>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    word: ReconciledArgs,
}

pub fn post(PostArgs { amount, target, word }: PostArgs) -> anyhow::Result<Report> {
    target.send(FollowUp::Post(amount), &word, &["settled"])
}

pub fn void(VoidArgs { code, target }: VoidArgs) -> anyhow::Result<Report> {
    target.send(
        FollowUp::Void(code.unwrap_or_default()),
        &ReconciledArgs::default(),
        &["voided", "expired"],
    )
}

pub fn give_back(args: ReturnArgs) -> anyhow::Result<Report> {
    let step = FollowUp::Return(args.return_id, args.amount, args.code.unwrap_or_default());
    args.target.send(step, &args.word, &["settled"])
}

impl Target {
    fn send(
        self,
        step: FollowUp,
        word: &ReconciledArgs,
        successes: &[&str],
    ) -> anyhow::Result<Report> {
        if self.proposing.propose {
            return propose(&self.client, [Ok(PaymentCall::FollowUp(self.id, step).into())]);
        }
        let client = self.client.treasury_client()?;
        let check = async {
            let mut unpaid = Unpaid::load(&client, &self.client, word).await?;
            unpaid.check_follow_up(&client, self.id, step).await?;
            Ok(unpaid)
        };
        let answer = send_checked(check, async |unpaid| {
            let reply = client.follow_up(self.id, step).await?.into();
            unpaid.note_follow_up(self.id, step, &reply);
            Ok(reply)
        })?;
        Ok(report_step(self.id, answer, "unchanged", |result| {
            let effect = match step {
                FollowUp::Return(..) => "returned",
                _ if result.outcome == "settled" => "posted",
                _ => "released",
            };
            let amount = result.step.as_ref().map_or("", |step| &step.amount);
            (format!("{amount} {effect}"), successes.contains(&result.outcome))
        }))
    }
}
