//! Converts calls and replies to and from protocol buffers. Nodes and the Rust client share this
//! code.

mod admin;
mod audit;
mod holds;
mod members;
mod pages;
mod payments;

use bytes::Bytes;
use model::{
    Account, AccountReport, AccountStatus, AdminAction, AdminOp, Balance, CutoffNumber,
    DeclineReason, Invalid, Opening, OpeningResult, Outcome, OwnAct, PaymentKind, Refusal,
    Timestamp, Transfer, TransferId,
};
use service::{
    Batch, Call, MemberReply, OPENINGS_MAX, PaymentCall, PaymentReply, RETRY_AFTER, Reply,
    RetryReason,
};

pub use self::pages::{
    cursor, decode_feed_query, feed_query, page_limit, statement_query, time_span,
};
pub use self::payments::{Terms, decode_payment};
use crate::Problem;
use crate::machines::machine_change;
use crate::problem::{APPROVAL_REQUIRED, act_in, bad_step, own_refusal};
use crate::proto::{self, account, audit_entry, call, changed, declined, opened, reply, retry};

pub fn encode_call(call: &Call) -> call::Kind {
    match call {
        Call::Transfer(transfer) => call::Kind::Transfer(encode_transfer(transfer)),
        Call::Batch(_) | Call::Chain(_) => call::Kind::Batch(proto::Batch {
            transfers: call.transfers().iter().map(encode_transfer).collect(),
            ordered: !matches!(call, Call::Batch(Batch { ordered: false, .. })),
        }),
        Call::Balance(account) => {
            call::Kind::Account(proto::AccountQuery { account: account.get() })
        }
        Call::Lookup(id) => call::Kind::Lookup(proto::TransferQuery { id: encode_id(*id) }),
        Call::Feed(query) | Call::LiveFeed(query, _) => call::Kind::Feed(query.into()),
        Call::Statement(query) => call::Kind::Statement(pages::encode_statement_query(query)),
        Call::OpenAccounts(openings, batch) => call::Kind::Openings(proto::Openings {
            id: batch.id.map_or(0, Into::into),
            // The commands check a whole file first, and know of members' certificates too.
            new_members: true,
            openings: openings.iter().map(encode_opening).collect(),
        }),
        Call::Status => call::Kind::Status(proto::StatusQuery {}),
        Call::ChangeMachines(change) => call::Kind::MachineChange(proto::MachineChange {
            json: serde_json::to_string(change).expect("a change is plain data"),
        }),
        Call::AdminOp(operation) => admin::encode_admin_op(operation),
        Call::Cutoff(number) => {
            call::Kind::Cutoff(proto::CutoffQuery { cutoff: number.unwrap_or_default().0 })
        }
        &Call::Audit { after, limit } => call::Kind::Audit(proto::AuditQuery { after, limit }),
        &Call::Cutoffs { after, limit } => {
            call::Kind::Cutoffs(proto::CutoffsQuery { after: after.0, limit: limit.into() })
        }
        Call::ListMembers => call::Kind::Members(proto::MembersQuery {}),
        Call::Payment(call) => payments::encode_call(call),
        Call::PaymentBatch(_) | Call::PaymentChain(_) => {
            call::Kind::PaymentBatch(proto::PaymentBatch {
                payments: call.first_steps().iter().map(payments::encode_payment).collect(),
                ordered: !matches!(call, Call::PaymentBatch(Batch { ordered: false, .. })),
            })
        }
        Call::Member(member, call) => members::encode_call(*member, call),
        &Call::ConfirmBlocks(confirmation) => {
            call::Kind::ConfirmBlocks(members::encode_confirmation(confirmation))
        }
        Call::Signed(signed) => encode_call(&signed.1),
        Call::Proposal(_) | Call::Note(_) => {
            unreachable!("only HTTP has proposals, and only nodes make notes")
        }
    }
}

const UNKNOWN_CALL: &str = "unknown_call";
const UNKNOWN_ACTION: &str = "unknown_action";

fn unknown_call() -> Problem {
    Problem::invalid(UNKNOWN_CALL, "this node does not support that kind of call")
}

pub fn decode_call(call: Option<call::Kind>) -> Result<Call, Problem> {
    Ok(match call.ok_or_else(unknown_call)? {
        call::Kind::Transfer(transfer) => Call::Transfer(decode_transfer(transfer)?),
        call::Kind::Batch(proto::Batch { transfers, ordered }) => {
            let transfers = transfers.into_iter().map(decode_transfer);
            Call::Batch(Batch { transfers: transfers.collect::<Result<_, _>>()?, ordered })
        }
        call::Kind::Account(query) => Call::Balance(query.account.try_into()?),
        call::Kind::Openings(proto::Openings { openings, id, new_members: _ }) => {
            let mut call = open_accounts(openings, decode_opening)?;
            if id != 0 {
                call.identify_openings(|| id);
            }
            call
        }
        call::Kind::Lookup(query) => Call::Lookup(decode_id(&query.id)?),
        call::Kind::Feed(query) => Call::Feed(pages::decode_feed_query(query)?),
        call::Kind::Statement(query) => pages::decode_statement_query(query)?,
        call::Kind::Status(_) => Call::Status,
        call::Kind::MachineChange(change) => machine_change(change.json.as_bytes())?,
        call::Kind::TakeCutoff(operation) => {
            Call::AdminOp(AdminOp::new(decode_id(&operation.id)?, AdminAction::CutOff).into())
        }
        call::Kind::Cutoff(query) => {
            Call::Cutoff((query.cutoff > 0).then_some(CutoffNumber(query.cutoff)))
        }
        call::Kind::Change(change) => {
            let (id, change) = admin::decode_change(change)?;
            Call::AdminOp(AdminOp::new(id, AdminAction::Change(change)).into())
        }
        call::Kind::Audit(proto::AuditQuery { after, limit }) => Call::Audit { after, limit },
        call::Kind::Cutoffs(proto::CutoffsQuery { after, limit }) => {
            Call::Cutoffs { after: CutoffNumber(after), limit: page_limit(limit.into()) }
        }
        call::Kind::Payment(payment) => PaymentCall::Begin(decode_payment(*payment)?).into(),
        call::Kind::PaymentBatch(proto::PaymentBatch { payments, ordered }) => {
            let steps = payments.into_iter().map(decode_payment);
            Call::PaymentBatch(Batch { transfers: steps.collect::<Result<_, _>>()?, ordered })
        }
        call::Kind::Post(post) => payments::decode_post(post)?,
        call::Kind::VoidHold(void) => payments::decode_void(void)?,
        call::Kind::ReturnTransfer(it) => payments::decode_return(it)?,
        call::Kind::Position(query) => members::decode_position_query(query)?,
        call::Kind::Members(proto::MembersQuery {}) => Call::ListMembers,
        call::Kind::Accounts(query) => members::decode_accounts_query(query)?,
        call::Kind::Declines(query) => members::decode_declines_query(query)?,
        call::Kind::Holds(query) => holds::decode_query(query)?,
        call::Kind::ConfirmBlocks(confirmation) => {
            Call::ConfirmBlocks(members::decode_confirmation(confirmation)?)
        }
        call::Kind::OwnChange(change) => members::decode_own_change(change)?,
    })
}

fn encode_transfer(&Transfer { id, debit, credit, amount, .. }: &Transfer) -> proto::Transfer {
    proto::Transfer {
        id: encode_id(id),
        debit: debit.get(),
        credit: credit.get(),
        amount: amount.get(),
    }
}

pub fn decode_transfer(
    proto::Transfer { id, debit, credit, amount }: proto::Transfer,
) -> Result<Transfer, Problem> {
    Ok(Transfer::new(decode_id(&id)?, debit.try_into()?, credit.try_into()?, amount.try_into()?)?)
}

fn encode_id(id: TransferId) -> Bytes {
    Bytes::copy_from_slice(&id.0.to_be_bytes())
}

fn decode_id(id: &[u8]) -> Result<TransferId, Problem> {
    let id = id.try_into().map_err(|_| Problem::invalid("invalid_id", "an ID is 16 bytes"))?;
    Ok(TransferId(u128::from_be_bytes(id)))
}

/// Builds a call that opens accounts. One invalid opening fails the whole call, and the error gives
/// its number in the list.
pub fn open_accounts<T, E: Into<Problem>>(
    openings: Vec<T>,
    read: impl Fn(T) -> Result<Opening, E>,
) -> Result<Call, Problem> {
    if openings.len() > OPENINGS_MAX {
        return Err(Problem::too_many("accounts", OPENINGS_MAX));
    }
    let read = |(number, opening)| {
        read(opening).map_err(|error| error.into().within(format!("item {number}")))
    };
    (1..).zip(openings).map(read).collect::<Result<_, _>>().map(Call::open_accounts)
}

fn encode_opening(opening: &Opening) -> proto::Opening {
    proto::Opening {
        account: opening.account.get(),
        member: opening.member.get().into(),
        opening_balance: opening.balance.0,
        overdraft_limit: opening.limit.get(),
    }
}

fn decode_opening(opening: proto::Opening) -> Result<Opening, Invalid> {
    Opening::new(
        opening.account.try_into()?,
        u64::from(opening.member).try_into()?,
        Balance(opening.opening_balance),
        opening.overdraft_limit.try_into()?,
    )
}

fn encode_account(account: &AccountReport) -> proto::Account {
    proto::Account {
        account: account.id.get(),
        member: account.member.get().into(),
        balance: account.balance.0,
        overdraft_limit: account.limit.get(),
        status: account.status.number(),
        held: account.held,
        available: account.available().try_into().unwrap_or(0),
        block_revision: account.block_revision,
    }
}

fn decode_account(it: proto::Account) -> Option<AccountReport> {
    let account = Account {
        id: it.account.try_into().ok()?,
        member: u64::from(it.member).try_into().ok()?,
        balance: Balance(it.balance),
        limit: it.overdraft_limit.try_into().ok()?,
        status: AccountStatus::of(it.status),
    };
    Some(AccountReport { account, held: it.held, block_revision: it.block_revision })
}

fn encode_outcome(outcome: Outcome, time: Timestamp, replayed: bool) -> reply::Kind {
    let (time_unix_ms, amount, step) = (time.0, 0, 0);
    match outcome {
        Outcome::Settled => {
            reply::Kind::Settled(proto::Settled { replayed, time_unix_ms, amount, step })
        }
        Outcome::Declined(reason) => {
            let reason = reason.number();
            reply::Kind::Declined(proto::Declined { replayed, reason, time_unix_ms, amount, step })
        }
    }
}

pub fn encode_reply(reply: Reply) -> reply::Kind {
    match reply {
        Reply::Decided { outcome, time, replayed } => encode_outcome(outcome, time, replayed),
        Reply::Conflict => reply::Kind::Conflict(Problem::conflict().into()),
        Reply::Batch(replies) => {
            let encode = |reply| proto::Reply { tag: 0, kind: Some(encode_reply(reply)) };
            reply::Kind::Batch(proto::Replies {
                replies: replies.into_iter().map(encode).collect(),
            })
        }
        Reply::Account(account) => reply::Kind::Account(encode_account(&account)),
        Reply::UnknownAccount => reply::Kind::UnknownAccount(Problem::unknown_account().into()),
        Reply::Decision(decision) => reply::Kind::Decision(pages::encode_decision(*decision)),
        Reply::UnknownTransfer => reply::Kind::UnknownTransfer(Problem::unknown_transfer().into()),
        Reply::FundingId => reply::Kind::UnknownTransfer(Problem::funding_id().into()),
        Reply::Feed(page) => reply::Kind::Feed(pages::encode_feed(*page)),
        Reply::Statement(page) => reply::Kind::Statement(pages::encode_statement(*page)),
        Reply::BadCursor(why) => reply::Kind::BadCursor(Problem::from(why).into()),
        Reply::Opened(results) => reply::Kind::Opened(proto::Opened {
            effects: results.into_iter().map(Numbered::number).collect(),
        }),
        Reply::Status(status) => {
            reply::Kind::StatusJson(serde_json::to_string(&status).expect("a status is plain data"))
        }
        Reply::MachinesChanged(status) => reply::Kind::MachinesChanged(
            serde_json::to_string(&status).expect("a status is plain data"),
        ),
        Reply::MachinesRefused(why) => {
            reply::Kind::MachinesRefused(Problem::machines_refused(why).into())
        }
        Reply::Changed { refusal, replayed, saved_at_standby } => {
            reply::Kind::Changed(proto::Changed {
                replayed,
                saved_at_standby,
                refusal: refusal.map(Numbered::number),
            })
        }
        Reply::Cutoff(cutoff) => reply::Kind::Cutoff(admin::encode_cutoff(&cutoff)),
        Reply::UnknownCutoff => reply::Kind::UnknownCutoff(Problem::unknown_cutoff().into()),
        Reply::Audit(entries) => reply::Kind::Audit(proto::AuditPage {
            entries: entries.into_iter().map(audit::encode_entry).collect(),
        }),
        Reply::Cutoffs(cutoffs) => reply::Kind::Cutoffs(proto::CutoffList {
            cutoffs: cutoffs.iter().map(admin::encode_cutoff).collect(),
        }),
        Reply::Payment(reply) => payments::encode_reply(*reply),
        Reply::Members(list) => reply::Kind::Members(members::encode_list(&list)),
        Reply::Member(reply) => members::encode_reply(*reply),
        Reply::LedgerRequired => reply::Kind::Invalid(Problem::ledger_required().into()),
        Reply::Forbidden => reply::Kind::Forbidden(Problem::forbidden().into()),
        Reply::DebitNotOpen => reply::Kind::Forbidden(Problem::debit_not_open().into()),
        Reply::LacksRole(role) => reply::Kind::Forbidden(Problem::lacks_role(role).into()),
        Reply::NeedsApproval(act) => {
            reply::Kind::Forbidden(Problem::approval_required(&act).into())
        }
        Reply::Proposal(_) | Reply::Noted => reply::Kind::Invalid(unknown_call().into()),
        Reply::Other(why) => reply::Kind::Forbidden(Problem::other(why).into()),
        Reply::BatchStopped => reply::Kind::Forbidden(Problem::batch_stopped().into()),
        Reply::Retry(reason) => reply::Kind::Retry(proto::Retry {
            reason: reason.number(),
            retry_after_ms: if reason == RetryReason::RateLimited || reason.is_pause() {
                RETRY_AFTER.as_millis() as u32
            } else {
                0
            },
        }),
    }
}

/// Decodes a reply. A reason, a status or a kind from a later release becomes `Other`. Returns `None` if
/// the reply is malformed or of an unknown kind, or if the node does not know the call.
pub fn decode_reply(reply: Option<reply::Kind>) -> Option<Reply> {
    Some(match reply? {
        reply::Kind::Settled(proto::Settled { replayed, time_unix_ms, amount: 0, .. }) => {
            Reply::Decided { outcome: Outcome::Settled, time: Timestamp(time_unix_ms), replayed }
        }
        reply::Kind::Declined(proto::Declined {
            replayed,
            reason,
            time_unix_ms,
            amount: 0,
            ..
        }) => {
            let outcome = Outcome::Declined(DeclineReason::of(reason));
            Reply::Decided { outcome, time: Timestamp(time_unix_ms), replayed }
        }
        kind @ (reply::Kind::Settled(_)
        | reply::Kind::Declined(_)
        | reply::Kind::Held(_)
        | reply::Kind::Voided(_)
        | reply::Kind::Expired(_)) => {
            let (result, replayed) = payments::decode_result(kind)?;
            PaymentReply::Decided { result, replayed }.into()
        }
        reply::Kind::Conflict(_) => Reply::Conflict,
        reply::Kind::Batch(proto::Replies { replies }) => Reply::Batch(
            replies.into_iter().map(|reply| decode_reply(reply.kind)).collect::<Option<_>>()?,
        ),
        reply::Kind::Account(account) => Reply::Account(decode_account(account)?),
        reply::Kind::UnknownAccount(_) => Reply::UnknownAccount,
        reply::Kind::Opened(opened) => {
            Reply::Opened(opened.effects.into_iter().map(OpeningResult::of).collect())
        }
        reply::Kind::StatusJson(json) => Reply::Status(serde_json::from_str(&json).ok()?),
        reply::Kind::MachinesChanged(json) => {
            Reply::MachinesChanged(serde_json::from_str(&json).ok()?)
        }
        reply::Kind::MachinesRefused(why) => Reply::MachinesRefused(why.message.into()),
        reply::Kind::Changed(proto::Changed { replayed, refusal, saved_at_standby }) => {
            Reply::Changed { refusal: refusal.map(Refusal::of), replayed, saved_at_standby }
        }
        reply::Kind::Cutoff(cutoff) => Reply::Cutoff(admin::decode_cutoff(cutoff)?.into()),
        reply::Kind::UnknownCutoff(_) => Reply::UnknownCutoff,
        reply::Kind::Audit(page) => {
            Reply::Audit(page.entries.into_iter().map(audit::decode_entry).collect::<Option<_>>()?)
        }
        reply::Kind::Forbidden(it) if it.reason == Problem::batch_stopped().reason => {
            Reply::BatchStopped
        }
        reply::Kind::Forbidden(it) if it.reason == APPROVAL_REQUIRED => {
            Reply::NeedsApproval(act_in(&it.message).unwrap_or_default().into())
        }
        reply::Kind::Forbidden(it) if it.reason == Problem::debit_not_open().reason => {
            Reply::DebitNotOpen
        }
        reply::Kind::Forbidden(it) if it.reason == Problem::forbidden().reason => Reply::Forbidden,
        reply::Kind::Retry(retry) => Reply::Retry(RetryReason::of(retry.reason)),
        reply::Kind::Decision(it) | reply::Kind::OpenHold(it) => pages::decode_decision(it)?,
        reply::Kind::UnknownTransfer(it) if it.reason == Problem::funding_id().reason => {
            Reply::FundingId
        }
        reply::Kind::UnknownTransfer(_) => Reply::UnknownTransfer,
        reply::Kind::Feed(page) => pages::decode_feed(page)?,
        reply::Kind::Statement(page) => pages::decode_statement(page)?,
        reply::Kind::BadCursor(problem) => pages::decode_bad_cursor(&problem),
        reply::Kind::Cutoffs(list) => Reply::Cutoffs(
            list.cutoffs.into_iter().map(admin::decode_cutoff).collect::<Option<_>>()?,
        ),
        reply::Kind::Position(position) => members::decode_position(*position)?.into(),
        reply::Kind::Members(list) => Reply::Members(members::decode_list(list)?.into()),
        reply::Kind::Accounts(list) => members::decode_accounts(list)?.into(),
        reply::Kind::Declines(list) => members::decode_declines(list)?.into(),
        reply::Kind::Holds(list) => holds::decode_list(list)?.into(),
        reply::Kind::OwnChanged(proto::OwnChanged {
            replayed,
            block_revision,
            saved_at_standby,
        }) => MemberReply::Changed { replayed, block_revision, saved_at_standby }.into(),
        reply::Kind::OwnRefused(it) if let Some(why) = own_refusal(&it.reason) => {
            MemberReply::Refused(why).into()
        }
        reply::Kind::Invalid(it) if let Some(why) = bad_step(&it.reason) => {
            PaymentReply::Invalid(why).into()
        }
        // During an upgrade, another node may know the call.
        reply::Kind::Invalid(it) if [UNKNOWN_CALL, UNKNOWN_ACTION].contains(&&*it.reason) => {
            return None;
        }
        reply::Kind::Forbidden(it) | reply::Kind::OwnRefused(it) | reply::Kind::Invalid(it) => {
            other(it)
        }
    })
}

impl From<Problem> for proto::Problem {
    fn from(Problem { reason, message, .. }: Problem) -> Self {
        Self { reason: reason.to_owned(), message }
    }
}

/// A refusal that this version cannot tell from others.
fn other(proto::Problem { reason, message }: proto::Problem) -> Reply {
    Reply::Other(format!("{reason}: {message}").into())
}

/// Converts between one of our enums and the protocol's enum whose variants have the same names.
trait Numbered: Sized {
    /// What a number is read as. It has room for one from a later release.
    type Read;
    fn number(self) -> i32;
    fn of(number: i32) -> Self::Read;
}

/// An unknown number is read as the variant after `else`, or without one as `None`.
macro_rules! numbered {
    ($ours:ty, $wire:ty: $($variant:ident),+ $(; else $other:ident)?) => {
        impl Numbered for $ours {
            type Read = numbered!(@read $($other)?);

            fn number(self) -> i32 {
                #[allow(unreachable_patterns, reason = "a variant may also stand for unknown numbers")]
                match self {
                    $(Self::$variant => <$wire>::$variant.into(),)+
                    $(Self::$other => <$wire>::Unspecified.into(),)?
                }
            }

            fn of(number: i32) -> Self::Read {
                let known = [$(Self::$variant),+].into_iter().find(|it| it.number() == number);
                known$(.unwrap_or(Self::$other))?
            }
        }
    };
    (@read) => { Option<Self> };
    (@read $other:ident) => { Self };
}

numbered!(AccountStatus, account::Status: Open, Blocked, Closed, Suspended; else Other);
numbered!(DeclineReason, declined::Reason: InsufficientFunds, UnknownAccount, AccountBlocked, AccountClosed, Overflow, DeadlinePassed, TooManyHolds, DebitsStopped, CapExceeded; else Other);
numbered!(model::MemberStatus, proto::live_position::Status: Active, DebitsStopped, Suspended; else Other);
numbered!(OpeningResult, opened::Effect: Opened, AlreadyOpen, Conflict, MemberSuspended, TooManyMembers; else Other);
numbered!(OwnAct, audit_entry::changed_own::Act: Open, Block, Unblock);
numbered!(PaymentKind, audit_entry::paid::Kind: Pay, Hold, Post, Void, Return);
numbered!(Refusal, changed::Refusal: UnknownAccount, AccountBlocked, AccountClosed, NotEmpty, LimitInUse, Overflow, FundsHeld, InsufficientFunds, NotEnabled; else Other);
// A reason from a later release still means "send it again".
numbered!(RetryReason, retry::Reason: Overloaded, OtherSiteServes, NoQuorum, OutcomeUnknown, Witness, RateLimited, Draining, NotStarted, DiskFull, ClocksInDoubt, DebitPaused, CreditPaused; else OutcomeUnknown);
