use std::cell::Cell;

use futures_util::{FutureExt, Stream};
use model::{AuditAction, AuditEntry, Cutoff, CutoffTotals, Timestamp, TransferId, Turnover};

use super::*;
use crate::audit_log::AuditLog;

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
fn an_id_that_another_kind_of_act_has_leads_to_one_that_no_member_can_guess() {
    /// The last 32 bits of two more hashes, from Python's `hashlib`.
    const JUMPS: [u128; 2] = [0x35c8837e, 0x9d1e1fee];
    let unblock = |number, refusal| (number, Change::Unblock(90.try_into().unwrap()), refusal);
    let refusal = Some(Refusal::AccountBlocked);
    for (log, next) in [
        (vec![unblock(0, None)], JUMPS[0]),
        (vec![unblock(0, refusal)], 1),
        (vec![unblock(0, None), (JUMPS[0], fund(12, 500), refusal)], JUMPS[0] + 1),
        (vec![unblock(0, None), unblock(JUMPS[0], None)], JUMPS[1]),
    ] {
        assert_eq!(after(&log).due(), Some((TransferId(FIRST_ID + next), fund(12, 500))));
    }
    let booked = after(&[unblock(0, None), (JUMPS[0], fund(12, 500), None)]);
    assert!(matches!(booked.state, State::Booked));
}

#[test]
fn a_net_that_no_funding_can_move_concerns_only_its_own_member() {
    let at = SettlementAccount { agent: "ALFADEFFXXX".into(), account: 12.try_into().unwrap() };
    let attempts = Attempts::new(TransferId(0xc0ffee), member());
    let line = line(member(), totals(1 << 63, 0), Some(at), &attempts).unwrap();
    assert!(matches!(line.state, State::TooLarge) && line.due().is_none());
}

#[test]
fn a_booking_counts_under_any_attempts_id_and_after_an_edit_of_the_directory() {
    let line = after(&[(3, fund(13, 500), None)]);
    assert!(matches!(line.state, State::Booked) && line.due().is_none());
    assert_eq!(line.at.unwrap().account.get(), 13);
}

#[test]
fn another_funding_under_a_bookings_id_stops_that_member() {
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

/// Entry N is from second N, but the oldest have no time. Cut-off 1 is booked in the entry after its own, and
/// once more in the last.
struct Log {
    cutoff_entry: u64,
    entries_read: Cell<u64>,
}

impl Log {
    const LEN: u64 = 100_000;

    fn read(&self, number: u64) -> AuditEntry {
        self.entries_read.update(|it| it + 1);
        let funded =
            |id| AuditAction::Changed { id: TransferId(id), change: fund(12, 500), refusal: None };
        let action = match number.checked_sub(self.cutoff_entry) {
            Some(0) => AuditAction::CutOff { id: TransferId(0xc0ffee), cutoff: CutoffNumber(1) },
            Some(1) => funded(FIRST_ID),
            _ if number == Self::LEN => funded(FIRST_ID + 1),
            _ => funded(number.into()),
        };
        let recorded = (number > 1_500).then_some(Timestamp(number * 1_000));
        AuditEntry { number, attribution: Default::default(), action, recorded, approval: None }
    }
}

impl AuditLog for Log {
    async fn entry_after(&self, number: u64) -> Result<Option<AuditEntry>, AdminError> {
        Ok((number < Self::LEN).then(|| self.read(number + 1)))
    }

    fn pages_after(&self, number: u64) -> impl Stream<Item = Result<Vec<AuditEntry>, AdminError>> {
        stream::iter(number + 1..=Self::LEN).map(|it| Ok(vec![self.read(it)]))
    }
}

/// Checks that both bookings are found, and returns how many entries that took.
fn entries_read(cutoff_entry: u64, asked_at_second: u64) -> u64 {
    let log = Log { cutoff_entry, entries_read: Cell::new(0) };
    let asked_at_unix_ms = asked_at_second * 1_000;
    let cutoff = Cutoff { number: CutoffNumber(1), asked_at_unix_ms, ..Default::default() };
    let attempts = attempts::read(&log, &cutoff, [member()].into_iter()).now_or_never().unwrap();
    let booked = Vec::from_iter(attempts.unwrap()[&member()].done().iter().map(|it| it.0.0));
    assert_eq!(booked, [FIRST_ID, FIRST_ID + 1], "{cutoff_entry} at {asked_at_second}");
    log.entries_read.get()
}

#[test]
fn the_audit_log_before_the_cutoff_is_not_read() {
    for entry in [2_000, 63_999, 64_000, 64_001, 99_990] {
        let needless = entries_read(entry, entry + 1) - (Log::LEN - entry);
        assert!(needless < 1_100, "{needless} entries before number {entry}");
    }
}

#[test]
fn every_booking_is_found_whatever_time_the_cutoff_has() {
    for entry in [1, 1_000, 64_000] {
        for asked_at_second in [0, entry, entry + 3, entry + 5_000, 10 * Log::LEN] {
            entries_read(entry, asked_at_second);
        }
    }
}
