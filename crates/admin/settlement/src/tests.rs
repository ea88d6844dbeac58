use model::{CutoffTotals, TransferId, Turnover};

use super::*;

/// From Python's `hashlib`.
const FIRST_ID: u128 = 0x9ebe442e8b1baaa26f05da8d00000000;

fn member() -> MemberId {
    7.try_into().unwrap()
}

fn totals(debits: i128, credits: i128) -> MemberTotals {
    let [debits, credits] = [debits, credits].map(|sum| Turnover { sum, count: 1 });
    MemberTotals { debits, credits, ..MemberTotals::default() }
}

fn fund(account: u64, amount: u64) -> Change {
    Change::Fund(account.try_into().unwrap(), amount.try_into().unwrap())
}

/// The line of a member that owes 500, and whose directory row has account 12.
fn after(log: &[(u128, Change, Option<Refusal>)]) -> Line {
    let mut attempts = Attempts::new(TransferId(0xc0ffee), member());
    log.iter().for_each(|it| attempts.note(TransferId(FIRST_ID + it.0), it.1, it.2));
    let at = SettlementAccount { agent: "ALFADEFFXXX".into(), account: 12.try_into().unwrap() };
    line(member(), totals(600, 100), Some(at), &attempts).unwrap()
}

#[test]
fn the_ids_never_change_and_the_next_is_used_only_after_a_refusal() {
    let refused = |number| (number, fund(12, 500), Some(Refusal::AccountBlocked));
    for (log, next) in [(vec![], 0), (vec![refused(0), refused(1)], 2), (vec![refused(1)], 0)] {
        assert_eq!(after(&log).due(), Some((TransferId(FIRST_ID + next), fund(12, 500))));
    }
}

#[test]
fn a_booking_counts_under_any_attempts_id_and_after_an_edit_of_the_directory() {
    let line = after(&[(3, fund(13, 500), None)]);
    assert!(matches!(line.state, State::Booked) && line.due().is_none());
    assert_eq!(line.at.unwrap().account.get(), 13);
}

#[test]
fn another_act_under_a_bookings_id_stops_that_member() {
    let done = |number, amount| (number, fund(12, amount), None);
    for log in [vec![done(0, 499)], vec![done(0, 500), done(1, 500)]] {
        let line = after(&log);
        assert!(matches!(line.state, State::Conflict) && line.due().is_none());
    }
}

#[test]
fn totals_that_are_missing_or_partial_or_do_not_add_up_give_no_report() {
    let report = |is_partial, net| {
        let members = [(member(), totals(0, net))].into();
        CutoffReport { totals: Some(CutoffTotals { is_partial, members }), ..Default::default() }
    };
    assert!(whole_totals(&report(false, 0)).is_ok());
    assert!(matches!(whole_totals(&CutoffReport::default()), Err(Error::PartialTotals(_))));
    assert!(matches!(whole_totals(&report(true, 0)), Err(Error::PartialTotals(_))));
    assert!(matches!(whole_totals(&report(false, 1)), Err(Error::Unbalanced(_))));
}
