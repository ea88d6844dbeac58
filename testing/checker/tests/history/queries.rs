//! Tests that the checker detects each way in which a lookup or a feed can be wrong.

use meridian_checker::Promise::{Feeds, Lookups};
use meridian_checker::{Event, read_lines, write_line};

use crate::scenario::{breaks, events, passes};

const PAID: &str = "10-20 7@a t1 1>2 60 => settled\n";

#[test]
fn a_lookup_may_find_nothing_only_until_the_id_is_known_to_be_taken() {
    passes(&format!("{PAID} 19-30 7 finds t1 nothing"));
    breaks(&[Lookups], &format!("{PAID} 21-30 7 finds t1 nothing"));
    let unanswered = "10-20 7@a t1 1>2 60 => silence \n 40-50 7 finds t1 nothing \n";
    passes(unanswered);
    breaks(&[Lookups], &format!("{unanswered} 25-30 8 finds t1 1>2 60 settled"));
    breaks(&[Lookups], &format!("{unanswered} 30 feed 8 t1 2<1 60 = 60"));
}

#[test]
fn a_lookup_tells_the_content_and_the_outcome_that_the_payer_was_told() {
    passes(&format!("{PAID} 12-15 8 finds t1 1>2 60 settled"));
    breaks(&[Lookups], &format!("{PAID} 21-30 8 finds t1 1>2 61 settled"));
    breaks(&[Lookups], &format!("{PAID} 21-30 8 finds t1 1>2 60 no-funds"));
}

#[test]
fn a_lookup_never_brings_a_transfer_about() {
    breaks(&[Lookups], "1-5 7 finds t1 1>2 60 settled");
    breaks(&[Lookups], &format!("{PAID} 1-5 7 finds t1 1>2 60 settled"));
}

#[test]
fn only_the_two_members_and_operators_see_a_transfer() {
    for party in ["7", "8", "op"] {
        passes(&format!("{PAID} 21-30 {party} finds t1 1>2 60 settled"));
        breaks(&[Lookups], &format!("{PAID} 21-30 {party} finds t1 forbidden"));
    }
    passes(&format!("{PAID} 21-30 9 finds t1 forbidden"));
    breaks(&[Lookups], &format!("{PAID} 21-30 9 finds t1 1>2 60 settled"));
}

#[test]
fn the_payee_does_not_see_a_decline() {
    let declined = "10-20 7@a t1 1>2 600 => no-funds\n";
    for party in ["7", "op"] {
        passes(&format!("{declined} 21-30 {party} finds t1 1>2 600 no-funds"));
        breaks(&[Lookups], &format!("{declined} 21-30 {party} finds t1 forbidden"));
    }
    passes(&format!("{declined} 21-30 8 finds t1 forbidden"));
    breaks(&[Lookups], &format!("{declined} 21-30 8 finds t1 1>2 600 no-funds"));
}

const PAID_THRICE: &str = "
    10-20 7@a t1 1>2 60 => settled
    21-30 7@a t2 1>2 10 => settled
    31-40 7@a t3 1>2 5 => settled
    50 feed 8 t1 2<1 60 = 60
";

#[test]
fn a_feed_has_no_gap_and_no_repeat() {
    let (second, third) = ("51 feed 8 t2 2<1 10 = 70\n", "52 feed 8 t3 2<1 5 = 75\n");
    assert_eq!(passes(&format!("{PAID_THRICE}{second}{third} 60 feed 8 ends")).checked.postings, 3);
    breaks(&[Feeds], &format!("{PAID_THRICE}{third}"));
    breaks(&[Feeds], &format!("{PAID_THRICE}{second} 52 feed 8 t2 2<1 10 = 70"));
    breaks(&[Feeds], &format!("{PAID_THRICE}{second} 52 feed 8 t2 2<1 10 = 80"));
    breaks(&[Feeds], &format!("{PAID_THRICE}{second} 49 feed 8 t3 2<1 5 = 75"));
}

#[test]
fn a_feed_may_be_behind_until_it_is_read_to_its_end() {
    passes(PAID_THRICE);
    breaks(&[Feeds], &format!("{PAID_THRICE} 60 feed 8 ends"));
    breaks(&[Feeds], "10-20 7@a t1 1>2 60 => silence \n 50 feed 8 t1 2<1 60 = 60 \n 60 feed 7 ends");
}

#[test]
fn a_feed_shows_only_its_own_members_postings_of_transfers_that_settled() {
    breaks(&[Feeds], &format!("{PAID} 50 feed 7 t1 2<1 60 = 60"));
    breaks(&[Feeds], &format!("{PAID} 50 feed 8 t1 2<3 60 = 60"));
    breaks(&[Feeds], &format!("{PAID} 5 feed 8 t1 2<1 60 = 60"));
    breaks(&[Feeds], "50 feed 8 t1 2<1 60 = 60");
    breaks(&[Feeds], "10-20 7@a t1 1>2 600 => no-funds \n 50 feed 8 t1 2<1 600 = 600");
}

#[test]
fn both_legs_are_in_one_cutoff_and_none_comes_after_its_cutoff_was_complete() {
    passes(&format!("{PAID} 40 feed 8 completes 1 \n 50 feed 8 t1 2<1 60 = 60 in 2"));
    breaks(&[Feeds], &format!("{PAID} 40 feed 8 completes 1 \n 50 feed 8 t1 2<1 60 = 60 in 1"));
    passes(&format!("{PAID} 50 feed 7 t1 1<2 -60 = 40 in 2 \n 50 feed 8 t1 2<1 60 = 60 in 2"));
    breaks(&[Feeds], &format!("{PAID} 50 feed 7 t1 1<2 -60 = 40 in 1 \n 50 feed 8 t1 2<1 60 = 60 in 2"));
}

#[test]
fn lookups_and_pages_survive_as_json_lines() {
    let scenario = "1-2 7 finds t1 nothing \n 1-2 op finds t1 1>2 6 no-funds \n 3 feed 7 t1 1<2 -6 = 4 \n 4 feed 7 ends";
    let mut text = Vec::new();
    events(scenario).iter().for_each(|event| write_line(event, &mut text).unwrap());
    assert_eq!(read_lines(&text[..]).collect::<Result<Vec<Event>, _>>().unwrap(), events(scenario));
}
