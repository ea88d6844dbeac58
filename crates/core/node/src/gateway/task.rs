//! The steps of each kind of call.
//!
//! Two checks come before anything is logged for a transfer:
//!
//! - The caller must own the debit account. An owner never changes, so the gateway can check this
//!   and the ledger need not know about callers. A transfer that is answered `forbidden` has left
//!   nothing behind that could settle later.
//! - If the ID has been decided already, the stored decision is the answer, so a retry writes
//!   nothing.
//!
//! Both requests are sent at once, since either replica may be on another machine. The response
//! about the ID is held back until the caller is permitted. Otherwise a member could learn the
//! outcome of another member's transfer.

use ledger::{
    AccountId, ArchiveLookup, Attribution, CallRef, MemberId, Opening, OpeningResult, PartitionId,
    Request, Transfer, TransferId,
};
use service::{Call, Caller, Reply};

use super::queries::{Feed, Lookup, Query, Statement};
use crate::Config;
use crate::admin::AdminTask;
use crate::message::{LeaderRequest, ReplicaRequest, Response};
use crate::outbox::Outbox;

/// This many account openings take about as much memory and work as one transfer.
const OPENINGS_PER_WEIGHT: usize = 8;

pub(super) enum Task {
    Transfer {
        transfer: Transfer,
        id_partition: PartitionId,
        debit: PartitionId,
        credit: PartitionId,
        /// Whether the caller is known to be allowed to debit the account.
        permitted: bool,
    },
    Balance {
        account: AccountId,
        partition: PartitionId,
    },
    Query(Box<dyn Query>),
    /// Opens accounts. `shares` holds the openings whose results have yet to come, and `results`
    /// has a slot for every opening of the call.
    Open {
        shares: Vec<Share>,
        results: Vec<OpeningResult>,
        attribution: Box<Attribution>,
    },
    Admin(AdminTask),
}

/// One partition's openings, and their indexes in the call.
pub(super) struct Share {
    partition: PartitionId,
    openings: Vec<Opening>,
    places: Vec<usize>,
}

/// What the gateway must do after a task has taken a response.
pub(super) enum Step {
    Wait,
    /// The caller may debit the account, so the call may now be told the decision for this ID.
    Permitted(TransferId),
    Reply(Reply),
}

impl Task {
    /// Returns the reply as the error, if the call can be answered without any work.
    pub fn new(call: Call, caller: Caller, config: &Config) -> Result<Self, Reply> {
        let placement = &config.placement;
        match call {
            Call::Transfer(transfer) => Ok(Self::Transfer {
                transfer,
                id_partition: placement.of_id(transfer.id),
                debit: placement.of_account(transfer.debit),
                credit: placement.of_account(transfer.credit),
                permitted: false,
            }),
            Call::Balance(account) => {
                Ok(Self::Balance { account, partition: placement.of_account(account) })
            }
            Call::Lookup(id) => Ok(Self::Query(Box::new(Lookup::new(id, caller, *placement)))),
            Call::Feed(query) => Ok(Self::Query(Box::new(Feed::new(query, caller, *placement)?))),
            Call::Statement(query) => {
                Ok(Self::Query(Box::new(Statement::new(*query, caller, config)?)))
            }
            Call::OpenAccounts(..) | Call::AdminOp(_) | Call::Audit { .. }
                if caller != Caller::Operator =>
            {
                Err(Reply::Forbidden)
            }
            Call::OpenAccounts(openings, _) if openings.is_empty() => {
                Err(Reply::Opened(Vec::new()))
            }
            Call::OpenAccounts(openings, attribution) => {
                let empty =
                    |partition| Share { partition, openings: Vec::new(), places: Vec::new() };
                let mut shares: Vec<_> = placement.all().map(empty).collect();
                for (place, &opening) in openings.iter().enumerate() {
                    let share = &mut shares[placement.of_account(opening.account).index()];
                    share.openings.push(opening);
                    share.places.push(place);
                }
                shares.retain(|share| !share.openings.is_empty());
                Ok(Self::Open {
                    shares,
                    results: vec![OpeningResult::Conflict; openings.len()],
                    attribution: attribution.into(),
                })
            }
            Call::AdminOp(op) => Ok(Self::Admin(AdminTask::op(op, placement))),
            Call::Cutoff(number) => Ok(Self::Admin(AdminTask::cutoff(number, caller))),
            Call::Audit { after, limit } => Ok(Self::Admin(AdminTask::audit(after, limit))),
            Call::Status | Call::ChangeMachines(_) => {
                unreachable!("the node answers these itself")
            }
        }
    }

    /// Returns how many calls the task counts as, against the gateway's limits.
    pub fn weight(&self) -> usize {
        match self {
            Self::Open { results, .. } => 1 + results.len() / OPENINGS_PER_WEIGHT,
            _ => 1,
        }
    }

    /// Whether the task is retried when it has had no response. A large batch of openings is not,
    /// since it is usually slow because the log is busy, and a retry would add to that.
    pub fn is_cheap_to_repeat(&self) -> bool {
        self.weight() == 1
    }

    pub fn transfer(&self) -> Option<Transfer> {
        match *self {
            Self::Transfer { transfer, .. } => Some(transfer),
            _ => None,
        }
    }

    /// Whether `test` holds for any partition that the task still needs.
    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        match self {
            Self::Transfer { id_partition, debit, credit, .. } => {
                test(*id_partition) || test(*debit) || test(*credit)
            }
            Self::Balance { partition, .. } => test(*partition),
            Self::Query(query) => query.involves(&test),
            Self::Open { shares, .. } => shares.iter().any(|share| test(share.partition)),
            Self::Admin(task) => task.involves(test),
        }
    }

    /// Sends the task's requests. It is safe to repeat at any step.
    pub fn start(&self, origin: CallRef, outbox: &mut Outbox) {
        match *self {
            Self::Transfer { transfer, id_partition, debit, permitted, .. } => {
                if !permitted {
                    outbox.send_to_replica(debit, origin, ReplicaRequest::Owner(transfer.debit));
                }
                outbox.send_to_replica(id_partition, origin, ReplicaRequest::Decision(transfer.id));
            }
            Self::Balance { account, partition } => {
                outbox.send_to_leader(partition, LeaderRequest::Read(origin, account))
            }
            Self::Query(ref query) => query.start(origin, outbox),
            Self::Open { ref shares, ref attribution, .. } => {
                for share in shares {
                    outbox.send_to_leader(
                        share.partition,
                        LeaderRequest::Open(origin, share.openings.clone(), **attribution),
                    );
                }
            }
            Self::Admin(ref task) => task.start(origin, outbox),
        }
    }

    /// Whether this is a response about the ID, and the caller is not yet known to be permitted.
    pub fn is_early(&self, response: &Response) -> bool {
        matches!(self, Self::Transfer { permitted: false, .. })
            && matches!(
                response,
                Response::Undecided(_) | Response::Claimed(_) | Response::Decided(_)
            )
    }

    pub fn on_response(
        &mut self,
        response: Response,
        origin: CallRef,
        caller: Caller,
        outbox: &mut Outbox,
    ) -> Step {
        match (self, response) {
            (Self::Transfer { transfer, debit, permitted: permitted @ false, .. }, response) => {
                let owner = match response {
                    // The replica may be behind. Only a linearizable read can show that the account
                    // does not exist.
                    Response::Owner(None) if caller != Caller::Operator => {
                        outbox.send_to_leader(*debit, LeaderRequest::Read(origin, transfer.debit));
                        return Step::Wait;
                    }
                    Response::Owner(owner) => owner,
                    Response::Account(account) => account.map(|account| account.member),
                    _ => return Step::Wait,
                };
                *permitted = may_debit(caller, owner);
                if *permitted {
                    Step::Permitted(transfer.id)
                } else {
                    Step::Reply(Reply::Forbidden)
                }
            }
            (
                &mut Self::Transfer { transfer, id_partition, debit, credit, .. },
                Response::Undecided(searched),
            ) => {
                let request = Request { transfer, origin };
                let claim =
                    |position| LeaderRequest::Claim(request, ArchiveLookup::AbsentBelow(position));
                outbox.send_to_leader(
                    id_partition,
                    searched.map_or(LeaderRequest::ClaimAgain(request), claim),
                );
                outbox.send_to_leader(debit, LeaderRequest::Reserve(request));
                outbox.send_to_leader(credit, LeaderRequest::Expect(transfer.credit));
                Step::Wait
            }
            (&mut Self::Transfer { transfer, debit, .. }, Response::Claimed(holder))
                if holder == transfer =>
            {
                outbox.send_to_leader(debit, LeaderRequest::Reserve(Request { transfer, origin }));
                Step::Wait
            }
            (Self::Balance { .. }, Response::Account(account)) => Step::Reply(match account {
                Some(account) if caller.acts_for(account.member) => Reply::Account(account),
                Some(_) => Reply::Forbidden,
                None => Reply::UnknownAccount,
            }),
            (Self::Query(query), response) => {
                query.on_response(response, origin, outbox).map_or(Step::Wait, Step::Reply)
            }
            (Self::Open { shares, results, .. }, Response::Opened(partition, opened)) => {
                for share in shares.extract_if(.., |share| share.partition == partition) {
                    share
                        .places
                        .iter()
                        .zip(&opened)
                        .for_each(|(&place, &result)| results[place] = result);
                }
                if shares.is_empty() {
                    Step::Reply(Reply::Opened(std::mem::take(results)))
                } else {
                    Step::Wait
                }
            }
            (Self::Admin(task), Response::Admin(result)) => {
                task.on_response(result, origin, outbox).map_or(Step::Wait, Step::Reply)
            }
            // This is a late response to an earlier step, or else a different transfer has claimed
            // the ID and its decision will follow.
            _ => Step::Wait,
        }
    }
}

/// Whether the caller may debit an account with this owner. An operator may even name an account
/// that does not exist, and the transfer is then declined.
fn may_debit(caller: Caller, owner: Option<MemberId>) -> bool {
    owner.map_or(caller == Caller::Operator, |owner| caller.acts_for(owner))
}
