//! The net debit cap (P14), exact across partitions, without a lock or a further message.
//!
//! Each partition has a *slice* of a capped member's headroom: see `books::caps`. The slices add up to the headroom.
//!
//! 1. A partition names a member as *short* if its slice might not cover all that the epoch would draw from it there.
//! 2. If none is short, every debit fits, and the cap is not tested again. Otherwise the member is *pooled*, and its debits
//!    become *bids*. They stay undecided in this pass, and go to every partition with the slices.
//! 3. Every partition resolves the bids alike, and evens the slices out: see `pool`.
//!
//! Invariant: slices choose only the pass in which a debit is decided, and never whether the cap lets it through.

use model::{MemberId, PartitionId, PaymentStep, StepAction};

use crate::books::account_table::RowNumber;
use crate::messages::caps::{Bid, BidKind, CapVotes, Place, Pool};
use crate::messages::{Credits, Quote, Requests, Verdicts, Votes};
use crate::passes::ordered::{Tally, next_quote};
use crate::passes::transfers::CreditRows;
use crate::{Books, Divergence, Entry, Intent, Map, PaymentRequest};

// The first pass.
impl Books {
    pub(super) fn vote_on_caps(
        &self,
        entry: &Entry,
        requests: &[&Requests],
        credit_rows: &CreditRows,
        votes: &mut [Votes],
    ) {
        let ordered = || requests.iter().flat_map(|it| &it.debits).map(|it| it.transfer);
        let debit_rows = self.accounts.find_all(ordered().map(|it| it.debit));
        let mut demand = self.demand_of(entry);
        // An ordered debit may spend its batch's credits, so the account's funds do not bound it.
        for (transfer, row) in ordered().zip(&debit_rows) {
            if let Some(member) = self.capped_owner(*row) {
                *demand.entry(member).or_default() += transfer.amount.wide();
            }
        }
        // A slice below zero is short without any demand. The others add up to more than the headroom then.
        self.state
            .caps
            .watched()
            .into_iter()
            .for_each(|member| _ = demand.entry(member).or_default());
        demand.retain(|&member, demand| self.slice(member).is_some_and(|slice| slice < *demand));
        let mut short = Vec::from_iter(demand.into_keys());
        short.sort_unstable();

        let mut rows = [&credit_rows.transfers, &credit_rows.legs, &debit_rows].map(|it| it.iter());
        for (requests, votes) in requests.iter().zip(votes) {
            let legs = requests.steps.as_ref().map_or(0, |it| it.legs.len());
            let lists = [
                (Place::Credit as fn(_) -> _, requests.credits.len()),
                (Place::Leg, legs),
                (Place::Debit, requests.debits.len()),
            ];
            let mut owners = Vec::new();
            for ((place, len), rows) in lists.into_iter().zip(&mut rows) {
                let owner = |(at, row): (_, &_)| Some((place(at), self.capped_owner(*row)?));
                owners.extend(rows.take(len).enumerate().filter_map(owner));
            }
            if !(short.is_empty() && owners.is_empty()) {
                votes.caps = Some(CapVotes { short: short.clone(), owners }.into());
            }
        }
    }

    /// The most that the entry's own debits could take from each member's slice. A post takes nothing, because
    /// its hold has.
    fn demand_of(&self, entry: &Entry) -> Map<MemberId, i128> {
        let own = entry.commands.iter().filter(|it| !it.is_ordered());
        let debits = own.filter_map(|command| match command.payment()? {
            PaymentRequest::Plain(it) => Some((it.transfer.debit, it.transfer.amount)),
            PaymentRequest::Step(it) if it.step.ends_a_hold() => None,
            PaymentRequest::Step(it) => Some((it.step.payment.debit, it.step.payment.legs.total())),
        });
        let rows = self.accounts.find_all(debits.clone().map(|(account, _)| account));
        let capacity = rows.len().min(self.state.caps.len());
        let mut demand = Map::with_capacity_and_hasher(capacity, Default::default());
        for ((_, amount), row) in debits.zip(rows) {
            // One that its account cannot cover would pool the member for nothing.
            if let Some(row) = row.map(|row| self.accounts.row(row))
                && self.state.caps.of(row.member).is_some()
                && amount.wide() <= row.balance.spendable(row.limit)
            {
                *demand.entry(row.member).or_default() += amount.wide();
            }
        }
        demand
    }

    fn capped_owner(&self, row: Option<RowNumber>) -> Option<MemberId> {
        let member = self.accounts.row(row?).member;
        self.state.caps.of(member).map(|_| member)
    }
}

/// The bids of this partition's entry, while the second pass gathers them.
pub(super) struct Bidding {
    /// It is sorted.
    pooled: Vec<MemberId>,
    bids: Vec<Bid>,
    /// For each partition.
    stakes: Vec<Vec<(usize, Place)>>,
    /// Whether an ordered row has made a bid. Every later one then does, because it may spend that row's credit.
    has_ordered: bool,
    sites_key: [u8; 16],
}

/// A transfer, a pay, a hold or a return whose key is new, and which nothing bars or pauses.
pub(super) struct Bidder<'a> {
    /// Its place in the entry.
    pub command: usize,
    pub step: PaymentStep,
    pub is_plain: bool,
    /// Whether it is chained to a bid.
    pub is_chained: bool,
    pub row: Option<RowNumber>,
    pub credits: Credits,
    pub home: PartitionId,
    pub legs: &'a [PartitionId],
    /// Only an ordered row has one.
    pub debit: Option<PartitionId>,
}

impl Bidding {
    /// It is `None` unless some member is pooled.
    pub fn begin(books: &mut Books, votes: &[&Votes]) -> Option<Self> {
        let short = votes.iter().flat_map(|it| &it.caps).flat_map(|it| &it.short);
        let mut pooled = Vec::from_iter(short.copied());
        pooled.sort_unstable();
        pooled.dedup();
        books.state.caps.watch_only(&pooled);
        (!pooled.is_empty()).then(|| {
            let stakes = vec![Vec::new(); votes.len()];
            Self {
                pooled,
                bids: Vec::new(),
                stakes,
                has_ordered: false,
                sites_key: books.placement().sites_key(),
            }
        })
    }

    fn has(&self, member: &MemberId) -> bool {
        self.pooled.binary_search(member).is_ok()
    }

    /// Whether a debit from this account of this partition makes a bid.
    #[inline]
    pub fn wants(&self, books: &Books, row: Option<RowNumber>) -> bool {
        row.is_some_and(|row| self.has(&books.accounts.row(row).member))
    }
}

// The second pass.
impl Books {
    /// Makes a bid of the request if its member is pooled, or if it is ordered and pays one that is. Returns whether it
    /// has. None of the request's verdicts may have been added yet.
    pub(super) fn bid(
        &self,
        bidding: &mut Bidding,
        bidder: Bidder,
        (votes, tally): (&[&Votes], &mut Tally),
        verdicts: &[Verdicts],
    ) -> Result<bool, Divergence> {
        let Bidder { command, ref step, is_plain, is_chained, row, credits, home, legs, debit } =
            bidder;
        let owner = |voter: usize, place| votes[voter].caps.as_ref()?.owner_at(place);
        let (number, account) = (bidding.bids.len(), step.payment.debit);
        let is_hold = matches!(step.action, StepAction::Hold(..));
        // Each leg's partition, the place of its verdict there, and its amount.
        let payees = step.payment.legs.as_slice().iter().zip(legs).enumerate();
        let payees = payees.map(|(at, (leg, to))| {
            let earlier = legs[..at].iter().filter(|it| *it == to).count();
            let place = match (is_plain, &verdicts[to.index()]) {
                (true, it) => Place::Credit(it.credits.len()),
                (false, it) => {
                    Place::Leg(it.steps.as_ref().map_or(0, |it| it.legs.len()) + earlier)
                }
            };
            (to.index(), place, leg.amount)
        });
        let (member, (payer, credits), kind) = match next_quote(debit, votes, verdicts)?.zip(debit)
        {
            Some(((voter, quote), payer)) => {
                let place = Place::Debit(verdicts[voter].debits.len());
                let member = owner(voter, place).filter(|it| bidding.has(it));
                // A later row may spend the headroom that this one brings.
                let gain = |(to, place, amount)| {
                    let payee = owner(to, place).filter(|it| bidding.has(it))?;
                    (!is_hold && Some(payee) != member).then_some((payee, amount))
                };
                let gains = Vec::from_iter(payees.clone().filter_map(gain));
                if quote == Quote::Paused
                    || member.is_none() && gains.is_empty() && !bidding.has_ordered
                {
                    return Ok(false);
                }
                bidding.has_ordered = true;
                bidding.stakes[voter].push((number, place));
                let legs = step.payment.legs.as_slice().to_vec();
                let ballot = self.ballot_of_bid(step, (quote, credits), tally);
                (member, ballot, BidKind::Ordered { payer, legs, is_hold, gains })
            }
            None => {
                let row = self.accounts.confirm(row, account);
                let Some(row) = row.filter(|_| bidding.wants(self, row)) else { return Ok(false) };
                let kind = if is_hold { BidKind::Hold { free_slots: 0 } } else { BidKind::Payment };
                (Some(self.accounts.row(row).member), self.own_ballot(step, row, credits)?, kind)
            }
        };

        let mut outgoing = 0;
        for (to, place, amount) in payees {
            bidding.stakes[to].push((number, place));
            if is_hold || owner(to, place) != member {
                outgoing += amount.wide();
            }
        }
        let key = match (is_plain, &verdicts[home.index()]) {
            (true, it) => Place::Id(it.ids.len()),
            (false, it) => Place::Key(it.steps.as_ref().map_or(0, |it| it.keys.len())),
        };
        bidding.stakes[home.index()].push((number, key));
        bidding.stakes[self.id().index()].push((number, Place::Command(command)));
        bidding.bids.push(Bid {
            member,
            account,
            amount: step.payment.legs.total(),
            outgoing,
            payer,
            credits,
            is_chained,
            key: Intent::Payment(*step).key(bidding.sites_key),
            kind,
        });
        Ok(true)
    }

    /// What is known of a debit from an account of this partition.
    fn own_ballot(
        &self,
        step: &PaymentStep,
        row: RowNumber,
        credits: Credits,
    ) -> Result<(Quote, Credits), Divergence> {
        // Only a false lookup can make the ID of an open hold seem new.
        let key = step.expires_if_held_at(self.time()).map(|expires| (expires, step.payment.id));
        let is_open = key.map(|key| self.hold(key)).transpose()?.flatten().is_some();
        let credits =
            if is_open && credits == Credits::Accept { Credits::Postpone } else { credits };
        Ok((self.quote_of_step(step, Some(row)), credits))
    }

    /// Ends the second pass, whose other holds have taken their slots and whose endings have freed headroom.
    pub(super) fn send_pool(&self, bidding: Bidding, verdicts: &mut [Verdicts]) {
        let Bidding { pooled, mut bids, stakes, .. } = bidding;
        for Bid { member, kind, .. } in &mut bids {
            if let (Some(member), BidKind::Hold { free_slots }) = (member, kind) {
                *free_slots = self.state.payments.holds.free_slots_for(*member);
            }
        }
        let slices =
            Vec::from_iter(pooled.into_iter().map(|it| (it, self.slice(it).unwrap_or_default())));
        for (verdicts, stakes) in verdicts.iter_mut().zip(stakes) {
            verdicts.pool =
                Some(Pool { slices: slices.clone(), bids: bids.clone(), stakes }.into());
        }
    }
}
