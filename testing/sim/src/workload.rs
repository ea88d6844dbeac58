//! The requests that clients make. A few accounts are near their limits, so most transfers contend
//! for funds. Mixed in are chains, repeats, reused IDs, callers who do not own the account, unknown
//! accounts, and amounts that overflow.

use ledger::{
    AccountId, Amount, Balance, MemberId, Opening, PartitionId, Placement, Transfer, TransferId,
};
use service::{Call, Caller, Chain};

use crate::admin_workload::AdminWorkload;
use crate::rng::SimRng;

const MEMBERS: u64 = 3;
const AMOUNT_MAX: u64 = 120;
/// Accounts opened during the run are numbered from here, and no transfer names them.
const LATE_ACCOUNTS: u64 = 1 << 40;
const SCRIPTED_ACCOUNTS: u64 = 1 << 30;
const UNKNOWN_ACCOUNT: u64 = u64::MAX;

pub struct Workload {
    pub admin: AdminWorkload,
    placement: Placement,
    contended: Vec<Opening>,
    /// The percentage of picks that go straight to the first of those accounts.
    hot_percent: u32,
    /// The percentage of transfers that credit an unknown account. They are declined by the
    /// vote of the credit's partition.
    unknown_credit_percent: u32,
    /// For each partition, two accounts with ample funds. Transfers between them probe whether the
    /// partition is serving.
    probes: Vec<[Opening; 2]>,
    /// The accounts that a script has opened for itself.
    scripted: Vec<Opening>,
    transfers: Vec<Transfer>,
    ids: u128,
    late_accounts: u64,
}

#[derive(Clone, Copy)]
enum RequestKind {
    Transfer,
    Chain,
    Repeat,
    OtherContent,
    Read,
    Open,
}

impl Workload {
    pub fn new(placement: Placement, rng: &mut SimRng) -> Self {
        let mut contended: Vec<_> = (1..=rng.within(3..=10))
            .map(|number| {
                let limit = rng.pick(&[0, 0, 50, 200]);
                opening(number, rng.within(-(limit as i64)..=200), limit)
            })
            .collect();
        if rng.percent(40) {
            contended.push(opening(11, i64::MAX - 100, 0));
            contended.push(opening(12, 100 - i64::MAX, Amount::MAX.get()));
        }
        let probes = placement.all().map(|partition| {
            let mut here =
                (1000..).filter(|&number| placement.of_account(account(number)) == partition);
            [(); 2].map(|()| opening(here.next().expect("numbers never run out"), 1 << 32, 0))
        });
        let probes = probes.collect();
        let (hot_percent, unknown_credit_percent) = (rng.pick(&[0, 50]), rng.pick(&[0, 0, 60]));
        Self {
            admin: AdminWorkload::default(),
            placement,
            contended,
            hot_percent,
            unknown_credit_percent,
            probes,
            scripted: Vec::new(),
            transfers: Vec::new(),
            ids: 0,
            late_accounts: LATE_ACCOUNTS,
        }
    }

    /// Turns on the admin operations, and adds an empty account that can be closed. Call it before
    /// the accounts are opened.
    pub fn add_operator(&mut self, rng: &mut SimRng) {
        self.admin.percent = rng.pick(&[3, 15]);
        self.contended.push(opening(13, 0, 0));
    }

    /// The accounts that exist before any transfer names them.
    pub fn openings(&self) -> Vec<Opening> {
        [self.contended.as_slice(), self.probes.as_flattened(), &self.scripted].concat()
    }

    pub fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.transfers.iter().copied()
    }

    /// Picks a transfer that was sent before. It is usually a recent one, since those are the ones
    /// that race, and sometimes one that is long decided.
    pub fn earlier_transfer(&self, rng: &mut SimRng) -> Option<Transfer> {
        let reach = rng.pick(&[2, 10, usize::MAX]);
        let lately = &self.transfers[self.transfers.len().saturating_sub(reach)..];
        (!lately.is_empty()).then(|| rng.pick(lately))
    }

    pub fn next(&mut self, rng: &mut SimRng) -> (Caller, Call) {
        use RequestKind::*;
        if self.admin.percent > 0 && rng.percent(self.admin.percent) {
            return self.admin.next(rng.pick(&self.contended), account(UNKNOWN_ACCOUNT), rng);
        }
        let kind = rng.weighted(&[
            (50, Transfer),
            (5, Chain),
            (12, Repeat),
            (6, OtherContent),
            (30, Read),
            (2, Open),
        ]);
        let transfer = match (kind, self.earlier_transfer(rng)) {
            (Read, _) => {
                let account = self.any_account(rng);
                return (self.caller(account, rng), Call::Balance(account));
            }
            (Chain, _) => return self.chain(rng),
            (Open, _) => return (Caller::Operator, self.late_openings(rng)),
            (Repeat, Some(earlier)) => earlier,
            (OtherContent, Some(earlier)) => self.transfer(earlier.id, rng),
            _ => {
                let id = self.new_id();
                self.transfer(id, rng)
            }
        };
        (self.caller(transfer.debit, rng), Call::Transfer(transfer))
    }

    /// Returns an account that only the script will use. The script must open it.
    pub fn script_opening(&mut self, balance: i64) -> Opening {
        let opening = opening(SCRIPTED_ACCOUNTS + self.scripted.len() as u64, balance, 0);
        self.scripted.push(opening);
        opening
    }

    pub fn script_transfer(&mut self, debit: AccountId, credit: AccountId, units: u64) -> Transfer {
        let transfer = Transfer::new(self.new_id(), debit, credit, amount(units));
        self.transfers.push(transfer.expect("the accounts differ"));
        self.transfers[self.transfers.len() - 1]
    }

    /// Returns debits of one account, or transfers that each debit the account that the last credited.
    /// Some reuse an earlier transfer's ID, with or without its content.
    fn chain(&mut self, rng: &mut SimRng) -> (Caller, Call) {
        let (payer, len) = (self.any_account(rng), rng.within(2..=6));
        let (is_passed_on, is_operators) = (self.ids % 5 >= 3, self.ids % 5 == 4);
        let mut transfers: Vec<Transfer> = Vec::new();
        while transfers.len() < len {
            let debit = transfers.last().filter(|_| is_passed_on).map_or(payer, |last| last.credit);
            let earlier = self.earlier_transfer(rng).filter(|_| rng.percent(20));
            let earlier = earlier.filter(|earlier| transfers.iter().all(|it| it.id != earlier.id));
            let id = earlier.map_or_else(|| self.new_id(), |earlier| earlier.id);
            let (credit, units) = (self.any_account(rng), rng.within(1..=AMOUNT_MAX));
            if let Some(earlier) = earlier.filter(|earlier| earlier.debit == debit) {
                transfers.push(earlier);
            } else if let Ok(transfer) = Transfer::new(id, debit, credit, amount(units)) {
                self.transfers.push(transfer);
                transfers.push(transfer);
            }
        }
        let chain = Chain::new(transfers).expect("the transfers form a chain");
        let caller = self.caller(payer, rng);
        (if is_operators { Caller::Operator } else { caller }, Call::Chain(chain))
    }

    /// Returns a transfer that has enough funds, and involves no other partition.
    pub fn probe_transfer(&mut self, partition: PartitionId) -> Transfer {
        self.probe_transfer_between(partition, partition)
    }

    /// Returns a transfer that has enough funds, and whose ID is in the same partition as its
    /// debit.
    pub fn probe_transfer_between(&mut self, from: PartitionId, to: PartitionId) -> Transfer {
        self.transfer_with_id_in_debit_partition(
            self.probes[from.index()][0].account,
            self.probe_account(to),
            1,
        )
    }

    /// Pays out of the account that a partition's probes credit.
    pub fn spend_probe_account(
        &mut self,
        from: PartitionId,
        to: PartitionId,
        units: u64,
    ) -> Transfer {
        self.transfer_with_id_in_debit_partition(
            self.probe_account(from),
            self.probes[to.index()][0].account,
            units,
        )
    }

    fn transfer_with_id_in_debit_partition(
        &mut self,
        debit: AccountId,
        credit: AccountId,
        units: u64,
    ) -> Transfer {
        loop {
            let id = self.new_id();
            if self.placement.of_id(id) == self.placement.of_account(debit) {
                let transfer =
                    Transfer::new(id, debit, credit, amount(units)).expect("the accounts differ");
                self.transfers.push(transfer);
                return transfer;
            }
        }
    }

    /// The account that the partition's probes credit.
    pub fn probe_account(&self, partition: PartitionId) -> AccountId {
        self.probes[partition.index()][1].account
    }

    fn new_id(&mut self) -> TransferId {
        self.ids += 1;
        TransferId(self.ids)
    }

    fn transfer(&mut self, id: TransferId, rng: &mut SimRng) -> Transfer {
        let most = if rng.percent(2) { Amount::MAX.get() } else { AMOUNT_MAX };
        let amount = amount(rng.within(1..=most));
        loop {
            let is_unknown = rng.percent(self.unknown_credit_percent);
            let credit = if is_unknown { account(UNKNOWN_ACCOUNT) } else { self.any_account(rng) };
            if let Ok(transfer) = Transfer::new(id, self.any_account(rng), credit, amount) {
                self.transfers.push(transfer);
                return transfer;
            }
        }
    }

    fn late_openings(&mut self, rng: &mut SimRng) -> Call {
        let first = self.late_accounts;
        self.late_accounts += rng.pick(&[1, 3, 12]);
        open_new_accounts(
            (first..self.late_accounts).map(|number| opening(number, 70, 0)).collect(),
        )
    }

    fn any_account(&self, rng: &mut SimRng) -> AccountId {
        if rng.percent(2) {
            account(UNKNOWN_ACCOUNT)
        } else if rng.percent(self.hot_percent) {
            self.contended[0].account
        } else {
            rng.pick(&self.contended).account
        }
    }

    fn caller(&self, account: AccountId, rng: &mut SimRng) -> Caller {
        let [owner, other_member] =
            [0, 1].map(|shift| Caller::Member(member(account.get() % MEMBERS + shift)));
        rng.weighted(&[(80, owner), (15, Caller::Operator), (5, other_member)])
    }
}

fn opening(number: u64, balance: i64, limit: u64) -> Opening {
    let limit = limit.try_into().expect("a valid limit");
    Opening::new(account(number), member(number % MEMBERS), Balance(balance), limit)
        .expect("within its limit")
}

pub fn account(number: u64) -> AccountId {
    number.try_into().expect("a valid account")
}

fn member(from_zero: u64) -> MemberId {
    (from_zero + 1).try_into().expect("a valid member")
}

pub fn amount(units: u64) -> Amount {
    units.try_into().expect("a valid amount")
}

/// No other batch has these accounts, so the first one's number serves as the batch's ID.
pub fn open_new_accounts(openings: Vec<Opening>) -> Call {
    let id = openings[0].account.get();
    let mut call = Call::open_accounts(openings);
    call.identify_openings(|| id);
    call
}
