//! Splits an entry into one message for each partition. It depends on no state, so it runs an epoch ahead.
//!
//! Placement takes a keyed hash, so each request is placed once, and the second pass follows the same routes.

use model::{LinkedLegs, PartitionId, Payment, Placement, Transfer};

use crate::cache::list_to_fill;
use crate::messages::lists::ShortList;
use crate::messages::receipt::ReceiptChecksums;
use crate::messages::steps::{LegRequest, StepRequests, StepVerdicts};
use crate::messages::{Debit, DebitTerms, Requests, Verdicts};
use crate::passes::position;
use crate::{Command, Entry, PaymentRequest, Request};

/// Where an entry's requests have gone, in the order of its commands.
#[derive(Debug)]
pub(crate) struct Routes {
    pub transfers: Vec<Route>,
    pub steps: Vec<StepRoute>,
    /// For each partition. A list that has this room never moves.
    counts: Vec<Counts>,
}

/// The partitions other than its log's that a transfer involves. They need not differ.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Route {
    pub id: PartitionId,
    pub credit: PartitionId,
    /// Only an ordered transfer has one. Any other is logged in its debit's partition.
    pub debit: Option<PartitionId>,
}

/// Likewise for a step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StepRoute {
    pub home: PartitionId,
    pub debit: Option<PartitionId>,
    legs: [PartitionId; LinkedLegs::LEN_MAX],
    len: u8,
}

#[derive(Clone, Copy, Debug, Default)]
struct Counts {
    ids: usize,
    credits: usize,
    keys: usize,
    legs: usize,
}

impl StepRoute {
    fn of(payment: &Payment, is_ordered: bool, placement: &Placement) -> Self {
        let home = placement.of_id(payment.id);
        let debit = is_ordered.then(|| placement.of_account(payment.debit));
        let mut route = Self { home, debit, legs: [home; _], len: 0 };
        for partition in payment.credit_partitions(*placement) {
            route.legs[usize::from(route.len)] = partition;
            route.len += 1;
        }
        route
    }

    /// The partition of each leg's account.
    pub fn legs(&self) -> &[PartitionId] {
        &self.legs[..self.len.into()]
    }
}

impl Routes {
    fn of(entry: &Entry, placement: &Placement) -> Self {
        let step_count = entry.commands.iter().filter_map(Command::step).count();
        let mut transfers = Vec::with_capacity(entry.commands.len() - step_count);
        let mut steps = Vec::with_capacity(step_count);
        let mut counts = vec![Counts::default(); placement.all().count()];
        for command in &entry.commands {
            match command.payment() {
                Some(PaymentRequest::Plain(Request { transfer, .. })) => {
                    let id = placement.of_id(transfer.id);
                    let credit = placement.of_account(transfer.credit);
                    let debit = command.is_ordered().then(|| placement.of_account(transfer.debit));
                    counts[id.index()].ids += 1;
                    counts[credit.index()].credits += 1;
                    transfers.push(Route { id, credit, debit });
                }
                Some(PaymentRequest::Step(request)) => {
                    let route =
                        StepRoute::of(&request.step.payment, command.is_ordered(), placement);
                    counts[route.home.index()].keys += 1;
                    route.legs().iter().for_each(|partition| counts[partition.index()].legs += 1);
                    steps.push(route);
                }
                None => {}
            }
        }
        Self { transfers, steps, counts }
    }

    pub fn has_ordered_steps(&self) -> bool {
        self.steps.iter().any(|route| route.debit.is_some())
    }

    fn empty_requests(&self) -> Vec<Requests> {
        let empty = |&Counts { ids, credits, keys, legs }| Requests {
            ids: list_to_fill(ids),
            credits: list_to_fill(credits),
            steps: (keys + legs > 0).then(|| {
                let (keys, legs) = (list_to_fill(keys), list_to_fill(legs));
                StepRequests { keys, legs, ..StepRequests::default() }
            }),
            ..Requests::default()
        };
        self.counts.iter().map(empty).collect()
    }

    pub fn empty_verdicts(&self) -> Vec<Verdicts> {
        let empty = |&Counts { ids, credits, keys, legs }| Verdicts {
            ids: Vec::with_capacity(ids),
            credits: Vec::with_capacity(credits),
            steps: (keys + legs > 0).then(|| {
                let (keys, legs) = (ShortList::with_capacity(keys), ShortList::with_capacity(legs));
                StepVerdicts { keys, legs, ..StepVerdicts::default() }
            }),
            ..Verdicts::default()
        };
        self.counts.iter().map(empty).collect()
    }
}

pub(crate) fn split(entry: &Entry, placement: &Placement) -> (Vec<Requests>, Routes) {
    let routes = Routes::of(entry, placement);
    let mut messages = routes.empty_requests();
    let (mut of_transfers, mut of_steps) = (routes.transfers.iter(), routes.steps.iter());
    let has_terms = routes.has_ordered_steps();
    let ask_for_quote = |message: &mut Requests, transfer, step| {
        message.debits.push(Debit { transfer, credits_before: message.credits.len() });
        if has_terms {
            let legs_before = message.steps.as_ref().map_or(0, |steps| steps.legs.len());
            message.terms.push(DebitTerms { step, legs_before });
        }
    };
    for command in &entry.commands {
        if let Some(&request @ Request { transfer, .. }) = command.request() {
            let &Route { id, credit, debit } = of_transfers.next().expect("it has been routed");
            if let Some(debit) = debit {
                ask_for_quote(&mut messages[debit.index()], transfer, None);
            }
            messages[id.index()].ids.push(request);
            messages[credit.index()].credits.push(transfer);
        } else if let Some(request) = command.step() {
            let route = of_steps.next().expect("it has been routed");
            if let Some(debit) = route.debit {
                let Payment { id, debit: payer, legs, .. } = request.step.payment;
                let whole = Transfer::unchecked(id, payer, legs.first().credit, legs.total());
                ask_for_quote(&mut messages[debit.index()], whole, Some(request.step));
            }
            messages[route.home.index()].steps.get_or_insert_default().keys.push(*request);
            for (place, partition) in (0..).zip(route.legs()) {
                let steps = messages[partition.index()].steps.get_or_insert_default();
                steps.legs.push(LegRequest { step: request.step, place });
            }
        } else if let Command::Position(_, member) = *command {
            position::route(member, &mut messages);
        } else if let Command::OpenOwn(_, opening) = *command {
            let message = &mut messages[placement.of_account(opening.account).index()];
            message.steps.get_or_insert_default().openings.push(opening);
        }
    }
    messages[PartitionId::ADMIN.index()].receipts = ReceiptChecksums::of(&entry.receipts);
    (messages, routes)
}
