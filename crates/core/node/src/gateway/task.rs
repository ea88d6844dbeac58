//! The steps of each kind of call.

use ledger::{
    AccountId, AuditLog, CallRef, Command, Confirmation, MemberId, Opening, OpeningBatch,
    OpeningResult, OwnChange, PartitionId, Placement,
};
use serde::Serialize;
use service::{
    Call, Caller, Credential, MemberCall, MemberReply, PaymentCall, ProposalCall, Reply,
    RetryReason,
};

use super::admin::{AdminTask, Write};
use super::funding::FundingTask;
use super::operator::OperatorTask;
use super::own_account::OwnAccountTask;
use super::payment::PaymentTask;
use super::proposal::ProposalTask;
use super::queries::{Accounts, Declines, Feed, HistoryQuery, Holds, Lookup, Statement};
use crate::gateway::Outbox;
use crate::message::{Query, Response};
use crate::offer::Asked;
use crate::{Config, Sealed};

/// This many account openings take about as much memory and work as one transfer.
const OPENINGS_PER_WEIGHT: usize = 8;
/// The largest proposal then weighs about as much as the largest batch of openings.
const PROPOSAL_BYTES_PER_WEIGHT: usize = 2048;
/// Every partition has a part in a member's position, and this many are as much work as a transfer.
const PARTITIONS_PER_WEIGHT: usize = 2;

/// What a call counts as against the gateway's limits, in plain transfers.
#[derive(Clone, Copy)]
pub(super) struct Cost {
    /// The memory that it takes while it waits.
    pub size: usize,
    /// The work that it is known to cause. What its responses show beyond that is charged as they come.
    pub work: usize,
    /// Whether it is retried when it has had no response. A large batch of openings is not,
    /// since it is usually slow because the log is busy, and a retry would add to that.
    pub is_cheap_to_repeat: bool,
}

#[expect(clippy::large_enum_variant, reason = "nearly every task is a payment")]
pub(super) enum Task {
    Payment(Sealed<PaymentTask>),
    Balance {
        account: Sealed<AccountId>,
        partition: PartitionId,
    },
    Query(Box<dyn HistoryQuery>),
    LiveFeed(Box<Sealed<Feed>>),
    /// Opens accounts. `shares` holds the openings whose results have yet to come, and `results`
    /// has a slot for every opening of the call.
    Open {
        shares: Vec<Share>,
        results: Sealed<Vec<OpeningResult>>,
        batch: Box<Sealed<OpeningBatch>>,
    },
    Admin(Sealed<AdminTask>),
    Proposal(Box<ProposalTask>),
    Funding(Box<Sealed<FundingTask>>),
    /// Any partition can log the question. Each member has its own, which spreads the load.
    Position(Sealed<MemberId>, PartitionId),
    ListMembers,
    OwnAccount(Sealed<OwnAccountTask>),
    ConfirmBlocks(Sealed<Confirmation>),
    Operator(Box<OperatorTask>),
}

/// One partition's openings, and their indexes in the call.
pub(super) struct Share {
    partition: PartitionId,
    openings: Sealed<Vec<Opening>>,
    places: Sealed<Vec<usize>>,
}

impl Task {
    /// Returns the reply as the error, if the call can be answered without any work.
    pub fn new(call: Call, caller: Caller, config: &Config) -> Result<Self, Reply> {
        if !caller.may(call.operation()) {
            return Err(Reply::Forbidden);
        }
        if caller == Caller::Operator
            && let Some(by) = call.signature()
        {
            let (credential, call) = (call.credential(), call.unsigned());
            if let Call::Proposal(call) = call {
                return Ok(Self::of_proposal(*call, credential, config));
            }
            let task = Self::of(call.clone(), caller, config)?;
            return Ok(Self::Operator(OperatorTask::new(task, call, by, credential).into()));
        }
        Self::of(call, caller, config)
    }

    fn payment(
        asked: impl IntoIterator<Item: Into<Asked>>,
        caller: Caller,
        placement: &Placement,
    ) -> Self {
        Self::Payment(PaymentTask::new(asked, caller, placement).into())
    }

    fn of_proposal(call: ProposalCall, credential: Credential, config: &Config) -> Self {
        Self::Proposal(ProposalTask::new(call, credential, &config.placement).into())
    }

    fn of(call: Call, caller: Caller, config: &Config) -> Result<Self, Reply> {
        let placement = &config.placement;
        match call {
            Call::Transfer(_) | Call::Chain(_) => {
                Ok(Self::payment(call.transfers().iter().copied(), caller, placement))
            }
            Call::PaymentChain(chain) => {
                Ok(Self::payment(chain.transfers().iter().copied(), caller, placement))
            }
            Call::Batch(_) | Call::PaymentBatch(_) => {
                unreachable!("the API splits a batch into transfers and chains")
            }
            Call::Balance(account) => Ok(Self::Balance {
                account: account.into(),
                partition: placement.of_account(account),
            }),
            Call::Lookup(id) => Ok(Self::query(Lookup::new(id, caller, *placement))),
            Call::Feed(query) => Ok(Self::query(Feed::new(
                query,
                caller,
                *placement,
                config.ledger_id,
                config.continues,
            )?)),
            Call::LiveFeed(query, pace) => {
                let feed =
                    Feed::new(query, caller, *placement, config.ledger_id, config.continues)?
                        .live(pace);
                Ok(Self::LiveFeed(Box::new(feed.into())))
            }
            Call::Statement(query) => Ok(Self::query(Statement::new(*query, caller, config)?)),
            Call::OpenAccounts(openings, _) if openings.is_empty() => {
                Err(Reply::Opened(Vec::new()))
            }
            Call::OpenAccounts(openings, batch) => {
                let mut places = vec![Vec::new(); placement.all().count()];
                for (place, opening) in openings.iter().enumerate() {
                    places[placement.of_account(opening.account).index()].push(place);
                }
                let share = |(partition, places): (_, Vec<usize>)| {
                    let openings = Vec::from_iter(places.iter().map(|&it| openings[it])).into();
                    Share { partition, openings, places: places.into() }
                };
                let shares =
                    placement.all().zip(places).filter(|it| !it.1.is_empty()).map(share).collect();
                Ok(Self::Open {
                    shares,
                    results: vec![OpeningResult::Conflict; openings.len()].into(),
                    batch: Box::new(batch.into()),
                })
            }
            Call::AdminOp(op) if op.action.is_funding() => {
                Ok(Self::Funding(Box::new(FundingTask::new(op, placement).into())))
            }
            Call::AdminOp(op) => Ok(Self::Admin(AdminTask::write(Write::Op(op)).into())),
            Call::Note(note) => Ok(Self::Admin(AdminTask::write(Write::Note(note)).into())),
            Call::Proposal(call) => Ok(Self::of_proposal(*call, Credential::default(), config)),
            Call::Signed(_) => Err(Reply::Forbidden),
            Call::Cutoff(number) => Ok(Self::Admin(AdminTask::cutoff(number, caller).into())),
            Call::Audit { after, limit } => Ok(Self::Admin(AdminTask::audit(after, limit).into())),
            Call::Cutoffs { after, limit } => {
                Ok(Self::Admin(AdminTask::cutoffs(after, limit, caller).into()))
            }
            Call::Payment(call) => Ok(match *call {
                PaymentCall::Begin(step) => Self::payment([step], caller, placement),
                PaymentCall::FollowUp(id, it) => {
                    Self::payment([Asked::FollowUp(id, it)], caller, placement)
                }
            }),
            Call::ConfirmBlocks(confirmation) => match caller {
                Caller::Operator => Ok(Self::ConfirmBlocks(confirmation.into())),
                Caller::Member(member) if confirmation.member() == Some(member) => {
                    Ok(Self::ConfirmBlocks(Confirmation::Own(member).into()))
                }
                Caller::Member(_) => Err(Reply::Forbidden),
            },
            Call::ListMembers => Ok(Self::ListMembers),
            Call::Member(member, _) if !caller.acts_for(member) => Err(Reply::Forbidden),
            Call::Member(member, call) => Self::of_member(member, *call, config),
            Call::Status | Call::ChangeMachines(_) => {
                unreachable!("the node answers these itself")
            }
        }
    }

    fn of_member(member: MemberId, call: MemberCall, config: &Config) -> Result<Self, Reply> {
        let placement = &config.placement;
        Ok(match call {
            MemberCall::Position => {
                Self::Position(member.into(), PartitionId(member.get() % placement.partitions))
            }
            MemberCall::Accounts { after, limit } => {
                Self::query(Accounts::new(member, &after, limit, config)?)
            }
            MemberCall::Declines { span, after, limit } => {
                Self::query(Declines::new(member, span, &after, limit, config)?)
            }
            MemberCall::Holds { side, after, limit } => {
                Self::query(Holds::new(member, side, &after, limit, config)?)
            }
            MemberCall::Open(account) => {
                Self::OwnAccount(OwnAccountTask::open(member, account).into())
            }
            MemberCall::Block(account, seen) => {
                Self::OwnAccount(OwnAccountTask::block(member, account, seen, placement).into())
            }
            MemberCall::Unblock(account, seen) => {
                Self::OwnAccount(OwnAccountTask::unblock(member, account, seen, placement).into())
            }
        })
    }

    pub fn cost(&self, partitions: usize) -> Cost {
        let small = |work| Cost { size: 1, work, is_cheap_to_repeat: true };
        let bulky = |size| Cost { size, work: size, is_cheap_to_repeat: size == 1 };
        match self {
            Self::Payment(task) => {
                let task = task.unchecked();
                Cost { size: task.len(), ..small(task.legs()) }
            }
            Self::Open { results, .. } => {
                bulky(1 + results.unchecked().len() / OPENINGS_PER_WEIGHT)
            }
            Self::Proposal(task) => bulky(1 + task.len_in_bytes() / PROPOSAL_BYTES_PER_WEIGHT),
            Self::Position(..) | Self::ListMembers => {
                small(partitions.div_ceil(PARTITIONS_PER_WEIGHT))
            }
            Self::Operator(it) => it.task.cost(partitions),
            Self::Balance { .. }
            | Self::Query(_)
            | Self::LiveFeed(_)
            | Self::Admin(_)
            | Self::Funding(_)
            | Self::OwnAccount(_)
            | Self::ConfirmBlocks(_) => small(1),
        }
    }

    /// Whether a lookup shows what has become of its commands. Otherwise it must log them again to
    /// recover from a lost response.
    pub fn can_look_up_its_outcome(&self) -> bool {
        matches!(self, Self::Payment(_))
            || matches!(self, Self::Operator(it) if it.task.can_look_up_its_outcome())
    }

    fn query(query: impl HistoryQuery + Serialize + 'static) -> Self {
        Self::Query(Box::new(Sealed::from(query)))
    }

    /// Whether `test` holds for any partition that the task still needs.
    pub fn involves(&self, placement: &Placement, test: impl Fn(PartitionId) -> bool) -> bool {
        match self {
            Self::Payment(task) => task.unchecked().involves(placement, test),
            Self::Balance { partition, .. } => test(*partition),
            Self::Query(query) => query.involves(&test),
            Self::LiveFeed(feed) => feed.involves(&test),
            Self::Open { shares, .. } => shares.iter().any(|share| test(share.partition)),
            Self::Admin(_) | Self::ConfirmBlocks(_) | Self::ListMembers => {
                test(AuditLog::ADMIN_PARTITION)
            }
            Self::Proposal(task) => task.involves(test),
            Self::Funding(task) => task.unchecked().involves(test),
            Self::Position(_, partition) => test(*partition),
            Self::OwnAccount(task) => test(task.partition),
            Self::Operator(task) => task.involves(placement, &test),
        }
    }

    /// Sends the task's requests. It is safe to repeat at any step.
    pub fn start(&mut self, origin: CallRef, outbox: &mut Outbox) {
        match self {
            Self::Payment(task) => task.change(|it| it.start(origin, outbox)),
            &mut Self::Balance { account, partition } => {
                outbox.read(partition, origin, Query::Account(*account))
            }
            Self::Query(query) => query.start(origin, outbox),
            Self::LiveFeed(feed) => feed.start(origin, outbox),
            Self::Open { shares, batch, .. } => {
                for Share { partition, openings, .. } in shares {
                    outbox.log(*partition, Command::Open(origin, openings.to_vec(), ***batch));
                }
            }
            Self::Admin(task) => task.change(|it| it.start(origin, outbox)),
            Self::Proposal(task) => task.start(origin, outbox),
            Self::Funding(task) => task.change(|it| it.start(origin, outbox)),
            &mut Self::Position(member, partition) => {
                outbox.log(partition, Command::Position(origin, *member))
            }
            Self::ListMembers => {
                outbox.log(AuditLog::ADMIN_PARTITION, Command::ListMembers(origin))
            }
            Self::OwnAccount(task) => task.start(origin, outbox),
            Self::ConfirmBlocks(confirmation) => outbox
                .log(AuditLog::ADMIN_PARTITION, Command::ConfirmBlocks(origin, **confirmation)),
            Self::Operator(task) => task.start(origin, outbox),
        }
    }

    /// Returns the reply for a call that cannot finish.
    pub fn give_up(&mut self, reason: RetryReason) -> Reply {
        match self {
            Self::Payment(task) => task.change(|it| it.give_up(reason)),
            Self::Operator(it) => it.task.give_up(reason),
            _ => Reply::Retry(reason),
        }
    }

    /// Returns the reply to the caller, if this response completes the call.
    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        caller: Caller,
        outbox: &mut Outbox,
    ) -> Option<Reply> {
        match (self, response) {
            (Self::Payment(task), response) => {
                task.change(|it| it.on_response(response, origin, outbox))
            }
            (Self::Balance { .. }, Response::Account(_, account)) => Some(match account {
                Some(account) if caller.acts_for(account.member) => Reply::Account(account),
                Some(_) => Reply::Forbidden,
                None => Reply::UnknownAccount,
            }),
            (Self::Query(query), response) => query.on_response(response, origin, outbox),
            (Self::LiveFeed(feed), response) => feed.on_response(response, origin, outbox),
            (Self::Open { shares, results, .. }, Response::Opened(partition, opened)) => {
                for share in shares.extract_if(.., |share| share.partition == partition) {
                    results.change(|results| {
                        for (&place, &result) in share.places.iter().zip(&opened) {
                            results[place] = result;
                        }
                    });
                }
                shares.is_empty().then(|| Reply::Opened(results.change(std::mem::take)))
            }
            (Self::Proposal(task), response) => task.on_response(response, origin, outbox),
            (Self::Funding(task), response) => {
                task.change(|it| it.on_response(response, origin, outbox))
            }
            (Self::Position(..), Response::Position(position, time)) => {
                Some(MemberReply::Position(*position, time).into())
            }
            (Self::ListMembers, Response::Members(list)) => Some(Reply::Members(list)),
            (Self::OwnAccount(task), Response::ChangedOwn(it, revision)) => {
                task.change(|task| task.on_change(it, revision, origin, outbox))
            }
            (Self::ConfirmBlocks(_), Response::ChangedOwn(change, _)) => {
                let replayed = change != OwnChange::Made;
                Some(
                    MemberReply::Changed { replayed, block_revision: None, saved_at_standby: None }
                        .into(),
                )
            }
            (Self::Admin(task), response) => {
                task.change(|it| it.on_response(response, origin, outbox))
            }
            (Self::Operator(task), response) => task.on_response(response, origin, outbox),
            _ => None,
        }
    }
}
