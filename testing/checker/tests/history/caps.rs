//! Tests the checks of caps and of stopped debits. Member 7 has accounts 1 and 3, and member 8 has account 2.

use meridian_checker::Promise::{P14, P15};

use crate::scenario::{breaks, passes};

fn capped(lines: &str) -> String {
    format!("whole ledger\n1-5 op o1 cap 7 50 => done\n{lines}")
}

#[test]
fn p14_two_accounts_of_one_member_pass_its_cap_together() {
    let with = |second: &str| capped(&format!("10-20 7@a t1 1>2 30 => settled\n11-21 7@b t2 {second}"));
    passes(&with("3>2 20 => settled"));
    passes(&with("3>2 21 => over-cap"));
    passes(&with("3>1 900 => settled"));
    breaks(&[P14], &with("3>2 21 => settled"));
    breaks(&[P14], &with("3>2 20 => over-cap"));
    breaks(&[P14], &with("3>1 900 => over-cap"));
}

#[test]
fn p14_a_credit_may_count_once_it_is_sent_and_must_once_it_is_answered() {
    for credit in ["8@a t2 2>1 10 => settled", "op o2 fund 3 10 => done"] {
        let with = |last: &str| capped(&format!("10-15 7@a t1 1>2 50 => settled\n30-40 {credit}\n{last}"));
        passes(&with("20-30 7@a t3 3>2 10 => settled"));
        passes(&with("40-50 7@a t3 3>2 10 => over-cap"));
        breaks(&[P14], &with("20-29 7@a t3 3>2 10 => settled"));
        breaks(&[P14], &with("41-50 7@a t3 3>2 10 => over-cap"));
    }
}

#[test]
fn p14_a_cap_binds_between_its_answer_and_the_sending_of_the_next() {
    let with = |change: &str, last: &str| capped(&format!("10-15 7@a t1 1>2 50 => settled\n30-40 op o2 {change} => done\n{last}"));
    for change in ["cap 7 51", "uncap 7"] {
        passes(&with(change, "20-30 7@a t2 3>2 1 => settled"));
        passes(&with(change, "40-50 7@a t2 3>2 1 => over-cap"));
        breaks(&[P14], &with(change, "20-29 7@a t2 3>2 1 => settled"));
        breaks(&[P14], &with(change, "41-50 7@a t2 3>2 1 => over-cap"));
    }
    passes(&with("cap 7 0", "50-60 7@a t2 3>1 1 => settled"));
    breaks(&[P14], &capped("10-15 7@a t1 1>2 50 => settled\n20-25 8@a t2 2>1 5 => over-cap"));
}

#[test]
fn a_history_of_a_part_of_the_ledger_does_not_show_a_net_debit() {
    passes("1-5 op o1 cap 7 50 => done\n10-15 7@a t1 1>2 60 => settled\n20-25 7@a t2 3>2 1 => over-cap");
}

#[test]
fn p15_a_stop_binds_every_debit_that_is_sent_after_its_answer_and_no_credit() {
    let with = |lines: &str| format!("1-5 7@a t1 1>2 5 => settled\n20-30 op o1 stop 7 => done\n60-70 op o2 resume 7 => done\n{lines}");
    passes(&with("30-40 7@a t2 1>2 5 => settled\n50-60 7@a t3 1>2 5 => settled\n40-45 8@a t4 2>1 5 => settled"));
    passes(&with("10-20 7@a t2 1>2 5 => stopped\n70-80 7@a t3 1>2 5 => stopped"));
    for wrong in ["31-59 op@a t2 1>3 5 => settled", "10-19 7@a t2 1>2 5 => stopped", "71-80 7@a t2 1>2 5 => stopped", "40-45 8@a t2 2>1 5 => stopped"] {
        breaks(&[P15], &with(wrong));
    }
}
