//! A member's day: its position, its accounts and its declines. And the house's: withdrawals, and the
//! totals of the cut-offs.

use meridian_ledger::AccountStatus::{self, Blocked, Open};
use meridian_ledger::DeclineReason::{AccountBlocked, InsufficientFunds, UnknownAccount};
use meridian_ledger::OwnChange::{
    self, AlreadyMade, Made, MemberSuspended, NotEnabled, NotYours, OverQuota, PartitionFull, Stale,
};
use meridian_ledger::StepOutcome::{Declined, Settled};
use meridian_ledger::{
    AccountsCursor, AdminAction, Balance, CallRef, Change, Command, DeclinesRequest,
    DeclinesScanResult, Event, Legs, LivePosition, MemberId, MemberSums, Opening, OwnBlock,
    OwnOpening, PartitionId, Quota, Refusal, Scan, ScanResult, TimeSpan, Timestamp,
};

use crate::bank::{ADMIN, Bank, DEDUP_WINDOW, Phase, account, transfer};
use crate::payments::{POST, amount, give_back, hold, pay, switch};
use crate::proofs::judge;
use crate::replica::reload;

fn member(number: u64) -> MemberId {
    number.try_into().unwrap()
}

impl Bank {
    /// Has an operator open empty accounts in one partition, each for its member.
    fn import(&mut self, partition: PartitionId, members: impl Iterator<Item = u64>) -> Vec<u64> {
        let numbers = (100..).filter(|&number| self.partition_of(number) == partition);
        let open = |(number, owner)| {
            Opening::new(account(number), member(owner), Balance(0), Default::default()).unwrap()
        };
        let openings = Vec::from_iter(numbers.zip(members).map(open));
        self.queue(partition, Command::Open(CallRef(0), openings.clone(), Default::default()));
        self.run_epoch();
        openings.iter().map(|it| it.account.get()).collect()
    }

    pub fn own_changes(
        &mut self,
        partition: PartitionId,
        commands: Vec<Command>,
    ) -> Vec<OwnChange> {
        let before = self.replica(partition).events.len();
        commands.into_iter().for_each(|command| self.queue(partition, command));
        self.run_epoch();
        let result =
            |it: &Event| if let Event::ChangedOwn(_, it, _) = *it { Some(it) } else { None };
        self.replica(partition).events[before..].iter().filter_map(result).collect()
    }

    /// Each of these members asks for an account, in one epoch.
    fn open_own(&mut self, wishes: &[(u64, u64)]) -> Vec<OwnChange> {
        self.own_changes(
            ADMIN,
            wishes.iter().map(|&(owner, number)| own_opening(owner, number)).collect(),
        )
    }

    fn block_own(&mut self, owner: u64, number: u64, revision: u32) -> OwnChange {
        let request = OwnBlock { member: member(owner), account: account(number), revision };
        self.own_changes(self.partition_of(number), vec![Command::BlockOwn(CallRef(0), request)])[0]
    }

    fn status(&self, number: u64) -> Option<AccountStatus> {
        Some(self.replica(self.partition_of(number)).partition().account(account(number))?.status)
    }

    fn declines(
        &self,
        payer: u64,
        span: TimeSpan,
        from: Option<u64>,
    ) -> Option<DeclinesScanResult> {
        let replica = self.replica(self.partition_of(payer));
        let request = DeclinesRequest { member: member(payer), span, from, limit: 7 };
        match replica.scan(Scan::Declines(replica.partition().plan_declines(request))) {
            ScanResult::Declines(page) => Some(page),
            other => panic!("the result is {other:?}"),
        }
    }
}

pub fn own_opening(owner: u64, number: u64) -> Command {
    Command::OpenOwn(CallRef(0), OwnOpening { member: member(owner), account: account(number) })
}

#[test]
fn p4_a_live_position_has_every_acknowledged_step_and_no_half_of_one() {
    let mut bank = Bank::with_payments(&[(100, 7), (0, 0)]);
    let other = bank.import(PartitionId(3), [1].into_iter())[0];
    bank.change(50, Change::SetLimit(account(other), 20.try_into().unwrap()));
    for step in [pay(1, 1, &[(other, 30), (2, 1)]), hold(2, 1, &[(2, 9)])] {
        bank.send_step(bank.first(step));
    }
    // The steps are answered, but the credit to the member's other account has not been posted.
    let verdicts = Phase::Verdicts.of(bank.commit_epoch());
    bank.queue(PartitionId(2), Command::Position(CallRef(5), member(1)));
    bank.send(&[transfer(3, other, 1, 10)]);
    bank.commit_epoch();
    bank.exchange_only(|hop| (hop.to, hop.step) != (PartitionId(3), verdicts));
    assert_eq!((bank.balance(1), bank.balance(other)), (69, 0));
    bank.exchange();
    let sums = MemberSums { balance: 99, opening_balance: 100, held: 9, overdraft_limit: 27 };
    let position = LivePosition { sums, ..LivePosition::default() };
    let answer = Event::Position(CallRef(5), position.into(), Timestamp(0));
    assert_eq!(bank.replica(PartitionId(2)).events.last(), Some(&answer));
}

#[test]
fn a_members_accounts_are_listed_once_each_however_they_are_spread_also_after_a_restart() {
    let mut bank = Bank::with(&[]);
    let owner = |row: u64| if row % 1_500 == 1_023 { 2 } else { 1 };
    let numbers = bank.import(ADMIN, (0..120_000).map(owner));
    let live = bank.replica(ADMIN).partition();
    for partition in [live, &reload(live.image())] {
        for (asker, limit, calls) in [(1, 1_000, 120), (2, 1, 80), (2, 1_000, 2), (3, 1, 1)] {
            let (mut listed, mut cursor, mut pages) =
                (Vec::new(), Some(AccountsCursor::default()), 0);
            while let Some(from) = cursor {
                let page = partition.accounts_of(member(asker), from, limit);
                listed.extend(page.accounts.iter().map(|it| it.id.get()));
                (cursor, pages) = (page.next, pages + 1);
            }
            let own = (0..).zip(&numbers).filter(|&(row, _)| owner(row) == asker);
            assert_eq!((listed, pages), (own.map(|(_, &number)| number).collect(), calls));
        }
    }
}

#[test]
fn a_member_opens_exactly_its_quota_over_all_partitions_and_a_repeat_costs_none() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    assert_eq!(bank.open_own(&[(1, 10)]), [OverQuota]);
    bank.change(50, Change::SetQuota(member(1), 3));
    bank.change(51, Change::SetQuota(member(2), 3));
    let wishes = [(1, 10), (1, 10), (2, 10), (1, 2), (1, 1), (1, 11), (1, 12), (1, 13)];
    let results = [Made, AlreadyMade, NotYours, NotYours, AlreadyMade, Made, Made, OverQuota];
    assert_eq!(bank.open_own(&wishes), results);
    assert_eq!(bank.open_own(&[(1, 12), (1, 13)]), [AlreadyMade, OverQuota]);
    assert_eq!(bank.replica(ADMIN).partition().quota(member(1)), Quota { allowed: 3, used: 3 });
    // Another partition would count the quota a second time.
    assert_eq!(bank.own_changes(PartitionId(1), vec![own_opening(1, 13)]), [NotEnabled]);
    assert_eq!(bank.status(13), None);

    assert_eq!(bank.begin(pay(1, 10, &[(1, 1)])), Declined(InsufficientFunds));
    assert_eq!(bank.begin(pay(2, 1, &[(10, 1)])), Settled);
    bank.change(52, Change::Suspend(member(2)));
    assert_eq!(bank.open_own(&[(2, 20)]), [MemberSuspended]);
    bank.finish();
}

#[test]
fn members_cannot_open_their_way_into_more_positions_than_a_cutoff_can_report() {
    let mut bank = Bank::with_payments(&[]);
    bank.import(PartitionId(1), 3..(1 << 17) / 4 + 2);
    let second = (4..).find(|&it| bank.partition_of(it) == PartitionId(1)).unwrap();
    (1..=2).for_each(|it| _ = bank.change(it.into(), Change::SetQuota(member(it), 9)));
    assert_eq!(bank.open_own(&[(1, 1), (2, second), (1, second)]), [Made, PartitionFull, Made]);
}

#[test]
fn a_late_copy_of_a_members_unblock_does_not_lift_its_next_block() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    assert_eq!(
        [bank.block_own(2, 1, 1), bank.block_own(1, 9, 1)],
        [NotYours, OwnChange::UnknownAccount]
    );
    assert_eq!([1, 1, 2, 3].map(|it| bank.block_own(1, 1, it)), [Made, AlreadyMade, Made, Made]);
    assert_eq!([2, 0, 6, u32::MAX].map(|it| bank.block_own(1, 1, it)), [Stale(3); 4]);
    assert_eq!(bank.begin(transfer(1, 1, 2, 5).into()), Declined(AccountBlocked));
    assert_eq!((bank.block_own(1, 1, 4), bank.begin(transfer(2, 1, 2, 5).into())), (Made, Settled));
}

#[test]
fn an_account_is_blocked_until_both_its_member_and_an_operator_have_lifted_their_blocks() {
    for moves in 0..1 << 6 {
        let (mut bank, mut revision, mut by_operator) = (Bank::with_payments(&[(0, 0)]), 0, false);
        for turn in 0..6 {
            if moves >> turn & 1 == 1 {
                revision += 1;
                assert_eq!(bank.block_own(1, 1, revision), Made);
            } else {
                by_operator ^= true;
                bank.change(
                    turn,
                    if by_operator { Change::Block } else { Change::Unblock }(account(1)),
                );
            }
            let is_blocked = by_operator || revision % 2 == 1;
            assert_eq!(bank.status(1), Some(if is_blocked { Blocked } else { Open }));
        }
    }
}

#[test]
fn a_post_is_stopped_by_an_operator_or_by_the_payees_block_and_by_no_other_members() {
    // The payer, the payee, and the account that takes the fee.
    for (number, by_operator) in (1..=3).flat_map(|it| [0, 1, 2].map(|how| (it, how))) {
        let mut bank = Bank::with_payments(&[(100, 0), (0, 0), (0, 0)]);
        bank.begin(hold(1, 1, &[(2, 60), (3, 5)]));
        assert_eq!(bank.block_own(number, number, 1), Made);
        match by_operator {
            1 => _ = bank.change(9, Change::Block(account(number))),
            2 => _ = bank.change(9, Change::Suspend(member(number))),
            _ => {}
        }
        let is_stopped = by_operator > 0 || number == 2;
        let expected = if is_stopped { Declined(AccountBlocked) } else { Settled };
        assert_eq!(bank.follow(1, POST), Ok(expected), "{number} {by_operator}");
        assert_eq!(bank.begin(hold(2, 1, &[(2, 1), (3, 1)])), Declined(AccountBlocked));
    }
}

#[test]
fn one_member_cannot_take_every_slot_for_blocks() {
    const SHARE: usize = 16 * DEDUP_WINDOW / 2;
    let mut bank = Bank::with_payments(&[]);
    let numbers = bank.import(ADMIN, [1; SHARE + 1].into_iter().chain([2]));
    numbers[..SHARE].iter().for_each(|&it| assert_eq!(bank.block_own(1, it, 1), Made));
    assert_eq!(bank.block_own(1, numbers[SHARE], 1), PartitionFull);
    assert_eq!(
        [bank.block_own(1, numbers[0], 2), bank.block_own(2, numbers[SHARE + 1], 1)],
        [Made; 2]
    );
}

#[test]
fn a_members_declines_are_listed_by_time_and_page_by_page() {
    let mut bank = Bank::with_payments(&[(0, 0), (0, 0)]);
    // Two declines share each time, from 1 to 150.
    for id in 2..302 {
        bank.set_time(id / 2);
        bank.submit(transfer(id.into(), 1, 2, 5));
    }
    for (from, to) in [(0, 999), (1, 2), (8, 9), (100, 140), (150, 151), (151, 999), (9, 9), (9, 3)]
    {
        let span = TimeSpan { from: Timestamp(from), to: Some(Timestamp(to)) };
        let next = |page: &DeclinesScanResult| bank.declines(1, span, Some(page.next?));
        let pages = std::iter::successors(bank.declines(1, span, None), next);
        let ids = pages.flat_map(|page| page.declines).map(|it| it.key.id.0 as u64);
        assert_eq!(Vec::from_iter(ids), Vec::from_iter((2 * from).max(2)..(2 * to).min(302)));
    }
    assert_eq!(bank.declines(1, TimeSpan::default(), Some(u64::MAX)).unwrap().declines, []);
    assert_eq!(bank.declines(2, TimeSpan::default(), None).unwrap().declines, []);
}

#[test]
fn a_declined_step_is_listed_only_for_the_member_that_it_would_have_debited() {
    let mut bank = Bank::with_payments(&[(100, 0), (0, 0)]);
    bank.begin(pay(11, 1, &[(2, 5), (9, 1)]));
    bank.begin(pay(12, 1, &[(2, 5)]));
    bank.begin(hold(13, 1, &[(2, 5)]));
    bank.change(3, Change::Block(account(2)));
    bank.follow(13, POST).unwrap();
    bank.follow(12, give_back(1, 5)).unwrap();
    let listed = [1, 2].map(|payer| {
        let declines = bank.declines(payer, TimeSpan::default(), None).unwrap().declines;
        Vec::from_iter(declines.iter().map(|it| (it.key.id.0, it.key.number, it.reason)))
    });
    let of_payer = [(11, 0, UnknownAccount), (13, 1, AccountBlocked)];
    assert_eq!(listed, [&of_payer[..], &[(12, 2, AccountBlocked)]]);
}

#[test]
fn a_fundings_reservation_is_no_members_decline() {
    let reservation = meridian_ledger::Transfer::reservation(meridian_ledger::TransferId(9));
    let (mut bank, owner) = (Bank::with_payments(&[]), member(1));
    let opening = Opening::new(reservation.debit, owner, Balance(0), Default::default()).unwrap();
    let partition = bank.placement.of_account(reservation.debit);
    bank.queue(partition, Command::Open(CallRef(0), vec![opening], Default::default()));
    bank.finish();
    assert!(bank.submit(reservation).is_some());
    assert!(
        !bank
            .archive(partition)
            .iter()
            .any(|it| matches!(it, meridian_ledger::Record::Declined(..)))
    );
}

#[test]
fn p3_a_withdrawal_takes_only_available_funds_and_takes_them_once() {
    let mut bank = Bank::with_payments(&[(100, 10), (0, 0)]);
    bank.begin(hold(1, 1, &[(2, 60)]));
    let withdraw = |units| Change::Withdraw(account(1), amount(units));
    assert_eq!(bank.change(50, withdraw(51)), Some(Refusal::InsufficientFunds));
    assert_eq!([51, 51, 52].map(|id| bank.change(id, withdraw(25))), [None; 3]);
    bank.send_verify(1);
    assert_eq!((bank.follow(1, POST), bank.funds(1)), (Ok(Settled), (-10, 0)));
    assert_eq!(judge(&mut bank, |_| {}), (vec![], Legs::default()));
    bank.finish();
}

#[test]
fn a_cutoff_has_each_members_totals_since_the_one_before_and_says_if_some_are_missing() {
    let mut bank = Bank::under(meridian_ledger::Rules::V2, &[(100, 0), (0, 0)]);
    let cut_off = |bank: &mut Bank, id| {
        bank.send_op(id, AdminAction::CutOff);
        bank.finish();
    };
    cut_off(&mut bank, 51);
    bank.submit(transfer(1, 1, 2, 1));
    bank.queue(ADMIN, switch());
    bank.run_epoch();
    bank.submit(transfer(2, 1, 2, 1));
    cut_off(&mut bank, 52);
    bank.begin(pay(3, 1, &[(2, 30), (2, 4)]));
    bank.follow(3, give_back(1, 5)).unwrap();
    bank.begin(hold(4, 1, &[(2, 9)]));
    bank.change(60, Change::Fund(account(2), amount(8)));
    bank.change(61, Change::Withdraw(account(2), amount(10)));
    cut_off(&mut bank, 53);

    let listed = bank.replica(ADMIN).cutoffs();
    assert_eq!(
        Vec::from_iter(listed.iter().map(|it| Some(it.totals.as_ref()?.is_partial))),
        [None, Some(true), Some(false)]
    );
    let members = listed[2].totals.as_ref().unwrap().members.values();
    let rows = members
        .map(|it| (it.net(), it.debits.sum, it.debits.count, it.credits.count, it.issued, it.held));
    assert_eq!(Vec::from_iter(rows), [(-29, 34, 2, 1, 0, 9), (29, 5, 1, 2, -2, 0)]);
    assert_eq!([bank.positions(2), bank.positions(3)], [Some(vec![98, 2]), Some(vec![69, 29])]);
}

#[test]
fn none_of_these_changes_is_made_before_the_switch() {
    let mut bank = Bank::under(meridian_ledger::Rules::V2, &[(100, 0)]);
    let changes = [Change::Withdraw(account(1), amount(1)), Change::SetQuota(member(1), 1)];
    (1..)
        .zip(changes)
        .for_each(|(id, it)| assert_eq!(bank.change(id, it), Some(Refusal::NotEnabled)));
    assert_eq!([bank.open_own(&[(1, 9)])[0], bank.block_own(1, 1, 1)], [NotEnabled; 2]);
}
