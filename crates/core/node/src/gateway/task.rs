//! The steps of each kind of call.
//!
//! A transfer is screened before anything is logged. First, does the caller own the debit account?
//! An owner never changes, so the ledger need not know callers, and a transfer answered `forbidden`
//! has left nothing behind that could settle later. Second, has the ID been decided? If so, a retry
//! writes nothing. Both are asked at once, since either replica may be on another machine; the
//! answers are heard in order.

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

/// So many openings take about the memory and the work of one transfer.
const OPENINGS_A_WEIGHT: usize = 8;

pub(super) enum Task {
    Transfer {
        transfer: Transfer,
        home: PartitionId,
        debit: PartitionId,
        credit: PartitionId,
        permitted: bool,
    },
    Balance {
        account: AccountId,
        partition: PartitionId,
    },
    Query(Box<dyn Query>),
    /// The openings whose results are still to come, and all the results so far.
    Open {
        shares: Vec<Share>,
        results: Vec<OpeningResult>,
        attribution: Box<Attribution>,
    },
    Office(AdminTask),
}

/// One partition's openings, and their places in the call.
pub(super) struct Share {
    partition: PartitionId,
    openings: Vec<Opening>,
    places: Vec<usize>,
}

pub(super) enum Step {
    Wait,
    /// The caller may hear this ID's ruling.
    Permitted(TransferId),
    Reply(Reply),
}

impl Task {
    /// Fails with the reply, if the call needs no work.
    pub fn new(call: Call, caller: Caller, config: &Config) -> Result<Self, Reply> {
        let placement = &config.placement;
        match call {
            Call::Transfer(transfer) => Ok(Self::Transfer {
                transfer,
                home: placement.of_id(transfer.id),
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
            Call::AdminOp(order) => Ok(Self::Office(AdminTask::order(order, placement))),
            Call::Cutoff(number) => Ok(Self::Office(AdminTask::cutoff(number, caller))),
            Call::Audit { after, limit } => Ok(Self::Office(AdminTask::audit(after, limit))),
            Call::Status | Call::ChangeMachines(_) => {
                unreachable!("the node answers these itself")
            }
        }
    }

    /// What the task counts for against the gateway's bound.
    pub fn weight(&self) -> usize {
        match self {
            Self::Open { results, .. } => 1 + results.len() / OPENINGS_A_WEIGHT,
            _ => 1,
        }
    }

    /// Openings come by the thousand, and are slow because the log is busy, not because they were
    /// lost.
    pub fn is_cheap_to_repeat(&self) -> bool {
        self.weight() == 1
    }

    pub fn transfer(&self) -> Option<Transfer> {
        match *self {
            Self::Transfer { transfer, .. } => Some(transfer),
            _ => None,
        }
    }

    pub fn involves(&self, test: impl Fn(PartitionId) -> bool) -> bool {
        match self {
            Self::Transfer { home, debit, credit, .. } => {
                test(*home) || test(*debit) || test(*credit)
            }
            Self::Balance { partition, .. } => test(*partition),
            Self::Query(query) => query.involves(&test),
            Self::Open { shares, .. } => shares.iter().any(|share| test(share.partition)),
            Self::Office(errand) => errand.involves(test),
        }
    }

    pub fn start(&self, origin: CallRef, mail: &mut Outbox) {
        match *self {
            Self::Transfer { transfer, home, debit, permitted, .. } => {
                if !permitted {
                    mail.ask(debit, origin, ReplicaRequest::Owner(transfer.debit));
                }
                mail.ask(home, origin, ReplicaRequest::Decision(transfer.id));
            }
            Self::Balance { account, partition } => {
                mail.work(partition, LeaderRequest::Read(origin, account))
            }
            Self::Query(ref query) => query.start(origin, mail),
            Self::Open { ref shares, ref attribution, .. } => {
                for share in shares {
                    mail.work(
                        share.partition,
                        LeaderRequest::Open(origin, share.openings.clone(), **attribution),
                    );
                }
            }
            Self::Office(ref errand) => errand.start(origin, mail),
        }
    }

    /// Whether this is the home's answer, and the caller is not yet known to have a right to it.
    pub fn is_early(&self, answer: &Response) -> bool {
        matches!(self, Self::Transfer { permitted: false, .. })
            && matches!(
                answer,
                Response::Undecided(_) | Response::Claimed(_) | Response::Decided(_)
            )
    }

    pub fn hear(
        &mut self,
        answer: Response,
        origin: CallRef,
        caller: Caller,
        mail: &mut Outbox,
    ) -> Step {
        match (self, answer) {
            (Self::Transfer { transfer, debit, permitted: permitted @ false, .. }, answer) => {
                let owner = match answer {
                    // Only a read can tell an unknown account from one that this replica has yet to
                    // hear of.
                    Response::Owner(None) if caller != Caller::Operator => {
                        mail.work(*debit, LeaderRequest::Read(origin, transfer.debit));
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
                &mut Self::Transfer { transfer, home, debit, credit, .. },
                Response::Undecided(searched),
            ) => {
                let request = Request { transfer, origin };
                let claim =
                    |position| LeaderRequest::Claim(request, ArchiveLookup::AbsentBelow(position));
                mail.work(home, searched.map_or(LeaderRequest::ClaimAgain(request), claim));
                mail.work(debit, LeaderRequest::Reserve(request));
                mail.work(credit, LeaderRequest::Expect(transfer.credit));
                Step::Wait
            }
            (&mut Self::Transfer { transfer, debit, .. }, Response::Claimed(holder))
                if holder == transfer =>
            {
                mail.work(debit, LeaderRequest::Reserve(Request { transfer, origin }));
                Step::Wait
            }
            (Self::Balance { .. }, Response::Account(account)) => Step::Reply(match account {
                Some(account) if caller.acts_for(account.member) => Reply::Account(account),
                Some(_) => Reply::Forbidden,
                None => Reply::UnknownAccount,
            }),
            (Self::Query(query), answer) => {
                query.hear(answer, origin, mail).map_or(Step::Wait, Step::Reply)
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
            (Self::Office(errand), Response::Office(report)) => {
                errand.hear(report, origin, mail).map_or(Step::Wait, Step::Reply)
            }
            // A late answer to an earlier step, or a rival's claim, whose ruling will come.
            _ => Step::Wait,
        }
    }
}

/// An operator may debit even an account that does not exist, and is then declined.
fn may_debit(caller: Caller, owner: Option<MemberId>) -> bool {
    owner.map_or(caller == Caller::Operator, |owner| caller.acts_for(owner))
}
