//! Tests that the checker detects each way in which a settlement time can be wrong.

use meridian_checker::Promise::Times;
use meridian_checker::{Event, read_lines, write_line};

use crate::scenario::{breaks, events, passes};

const PAID: &str = "10-20 7@a t1 1>2 60 => settled time 500\n";

#[test]
fn a_replay_a_lookup_and_both_legs_show_the_time_of_the_first_answer() {
    let sightings = [
        "30-40 7@b t1 1>2 60 => settled again",
        "30-40 8 finds t1 1>2 60 settled",
        "50 feed 7 t1 1<2 -60 = 40",
        "50 feed 8 t1 2<1 60 = 60",
    ];
    for sighting in sightings {
        assert_eq!(passes(&format!("{PAID}{sighting} time 500")).checked.times_compared, 1);
        breaks(&[Times], &format!("{PAID}{sighting} time 501"));
        breaks(&[Times], &format!("{PAID}{sighting} time 499"));
    }
}

#[test]
fn both_legs_have_one_time_even_if_the_payer_was_never_answered() {
    let debit = "10-20 7@a t1 1>2 60 => silence \n 50 feed 7 t1 1<2 -60 = 40 time 500 \n";
    passes(&format!("{debit} 50 feed 8 t1 2<1 60 = 60 time 500"));
    breaks(&[Times], &format!("{debit} 50 feed 8 t1 2<1 60 = 60 time 501"));
}

#[test]
fn a_transfer_sent_after_another_was_acknowledged_has_no_earlier_time() {
    passes(&format!("{PAID} 21-30 7@b t2 3>2 5 => settled time 500"));
    breaks(&[Times], &format!("{PAID} 21-30 7@b t2 3>2 5 => settled time 499"));
    breaks(&[Times], &format!("{PAID} 21-30 7@b t2 1>2 900 => no-funds time 499"));
    let between = "15-40 7@a t3 3>2 5 => settled time 450\n";
    breaks(&[Times], &format!("{PAID}{between} 21-30 7@b t2 3>2 5 => settled time 400"));
}

#[test]
fn a_transfer_that_was_first_sent_earlier_may_have_an_earlier_time() {
    passes(&format!("{PAID} 19-30 7@b t2 3>2 5 => settled time 499"));
    passes(&format!("{PAID} 5-6 7@b t2 3>2 5 => retry \n 21-30 7@b t2 3>2 5 => settled again time 499"));
}

#[test]
fn an_accounts_postings_never_go_back_in_time() {
    let both = format!("{PAID} 10-20 7@a t2 3>2 5 => settled time 499 \n");
    passes(&format!("{both} 50 feed 8 t2 2<3 5 = 5 time 499 \n 51 feed 8 t1 2<1 60 = 65 time 500"));
    breaks(&[Times], &format!("{both} 50 feed 8 t1 2<1 60 = 60 time 500 \n 51 feed 8 t2 2<3 5 = 65 time 499"));
}

#[test]
fn times_survive_as_json_lines() {
    let scenario = format!("{PAID} 1-2 7@a t2 1>2 900 => no-funds time 3 \n 1-2 op finds t1 1>2 6 settled time 4 \n 3 feed 7 t1 1<2 -6 = 4 time 5");
    let mut text = Vec::new();
    events(&scenario).iter().for_each(|event| write_line(event, &mut text).unwrap());
    assert_eq!(read_lines(&text[..]).collect::<Result<Vec<Event>, _>>().unwrap(), events(&scenario));
}
