//! Takes the steps of docs/ledger-change.md after a restore, in the cases that its example leaves out.
//!
//! Member 7 owes member 8 an invoice of 30, which must end up paid exactly once. Each test quotes the
//! words that call for its decisive step, so it also fails if the manual loses them.

use std::io;

use serde_json::{Value, json};
use uuid::Uuid;

use crate::backups::{TAKE, three_banks};
use crate::harness::{TestDir, https, https_stream, member, until};

const MANUAL: &str = include_str!("../../../../docs/ledger-change.md");
const PAYER: u64 = 7;
const PAYEE: u64 = 8;

#[track_caller]
fn the_manual_says(words: &str) {
    let manual = Vec::from_iter(MANUAL.split_whitespace()).join(" ");
    assert!(manual.contains(words), "docs/ledger-change.md no longer says: {words}");
}

fn attempt() -> Value {
    json!({ "id": Uuid::new_v4(), "debit": "1", "credit": "2", "amount": "30" })
}

fn hold() -> Value {
    let mut hold = attempt();
    hold["hold_seconds"] = 3600.into();
    hold
}

fn path_of(payment: &Value) -> String {
    format!("/v1/transfers/{}", payment["id"].as_str().unwrap())
}

struct Banks(TestDir);

impl Banks {
    fn call(&self, bank: u64, request: &str, body: &Value) -> Value {
        https(&self.0.cluster(), member(bank), "a1", request, body).unwrap().1
    }

    fn send(&self, payment: &Value) -> Value {
        self.call(PAYER, "POST /v1/transfers", payment)["outcome"].take()
    }

    fn use_up(&self, payment: &Value) -> Value {
        self.send(&json!({ "id": payment["id"], "debit": "1", "credit": "999", "amount": "1" }))
    }

    fn state_of(&self, payment: &Value) -> Value {
        self.call(PAYER, &format!("GET {}", path_of(payment)), &Value::Null)["state"].take()
    }

    fn end(&self, hold: &Value, step: &str) -> Value {
        self.call(PAYEE, &format!("POST {}/{step}", path_of(hold)), &json!({}))["outcome"].take()
    }

    fn give_back(&self, payment: &Value, id: u128, amount: &str) -> Value {
        let body = json!({ "return_id": Uuid::from_u128(id), "amount": amount });
        self.call(PAYEE, &format!("POST {}/returns", path_of(payment)), &body)["outcome"].take()
    }

    fn decline_a_return(&self, payment: &Value, id: u128, amount: &str) {
        self.block();
        assert_eq!(self.give_back(payment, id, amount), "declined");
        self.unblock();
    }

    fn payees_account(&self) -> Value {
        self.call(PAYEE, "GET /v1/accounts/2", &Value::Null)
    }

    /// Waits until the payer's feed has so many `notices` or `postings` of this payment, and returns them.
    fn read_feed(&self, payment: &Value, kind: &str, count: usize) -> Vec<Value> {
        let mut items = Vec::new();
        until(|| {
            let mut page = self.call(PAYER, "GET /v1/members/7/feed", &Value::Null);
            items = serde_json::from_value::<Vec<Value>>(page[kind].take()).unwrap_or_default();
            items.retain(|it| it["transfer"] == payment["id"]);
            items.len() == count
        });
        items
    }

    fn block(&self) {
        self.call(PAYEE, "POST /v1/members/8/accounts/2/block", &json!({}));
    }

    fn unblock(&self) {
        let body = json!({ "block_revision": self.payees_account()["block_revision"] });
        self.call(PAYEE, "POST /v1/members/8/accounts/2/unblock", &body);
    }

    /// Restores a backup that lacks what `meanwhile` does, and returns the time from which to resend.
    fn lose(&self, meanwhile: impl FnOnce()) -> String {
        let header = format!("meridian-ledger: {}\r\n", self.0.cluster().id);
        self.0.succeed(TAKE);
        meanwhile();
        self.expect_paid_once();
        self.restore();
        let cluster = self.0.cluster();
        let stream = https_stream(&cluster, member(PAYER), "a1", "GET /livez", &header, "");
        let response = io::read_to_string(stream.unwrap()).unwrap();
        let refusal: Value =
            serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        refusal["resend_since"].as_str().unwrap().to_owned()
    }

    fn restore(&self) {
        self.0.succeed("lab restore --from backups --dir .");
    }

    #[track_caller]
    fn expect_paid_once(&self) {
        assert_eq!(self.payees_account()["balance"], "30", "the invoice is not paid exactly once");
    }
}

#[test]
fn a_late_copy_of_a_transfer_that_got_conflict_does_not_settle_beside_its_replacement() {
    let (banks, first, second) = (Banks(three_banks()), attempt(), attempt());
    let unpayable = json!({ "id": first["id"], "debit": "1", "credit": "3", "amount": "500" });
    banks.lose(|| {
        let outcomes = [&unpayable, &first, &second].map(|it| banks.send(it));
        assert_eq!(outcomes, ["declined", "conflict", "settled"]);
    });
    the_manual_says("is affected whatever its age, and so is one that got `conflict`");
    banks.use_up(&first);
    banks.send(&second);

    banks.send(&first);
    banks.expect_paid_once();
}

#[test]
fn a_lost_unblock_does_not_decline_a_resent_payment() {
    let (banks, payment) = (Banks(three_banks()), attempt());
    banks.block();
    banks.lose(|| {
        banks.unblock();
        banks.send(&payment);
    });
    the_manual_says("Lift it again at once, with the `block_revision` that you have just read");
    the_manual_says(
        "If the operator has confirmed for the payees instead, first ask whether they have",
    );
    banks.unblock();
    banks.send(&payment);
    banks.expect_paid_once();
}

#[test]
fn a_resent_post_whose_decline_was_lost_does_not_settle_beside_the_holds_replacement() {
    let (banks, hold, replacement) = (Banks(three_banks()), hold(), attempt());
    assert_eq!(banks.send(&hold), "held");
    let mut end = Value::Null;
    let since = banks.lose(|| {
        banks.block();
        assert_eq!(banks.end(&hold, "post"), "declined");
        banks.unblock();
        banks.send(&replacement);
        end = banks.read_feed(&hold, "notices", 2).remove(1);
    });
    the_manual_says("A hold is affected if its end is");
    let to_the_second = |time: &str| time[.."2000-01-01T00:00:00".len()].to_owned();
    assert!(to_the_second(end["time"].as_str().unwrap()) >= to_the_second(&since), "{end} {since}");
    assert_eq!([banks.use_up(&hold), banks.state_of(&hold)], ["conflict", "held"]);

    banks.end(&hold, "post");
    assert_eq!(banks.state_of(&hold), "settled");
    banks.use_up(&replacement);

    banks.send(&replacement);
    banks.expect_paid_once();
}

#[test]
fn a_hold_whose_void_was_lost_spares_only_the_later_attempt_that_is_still_wanted() {
    let (banks, hold, given_up, wanted) = (Banks(three_banks()), hold(), attempt(), attempt());
    assert_eq!(banks.send(&hold), "held");
    banks.lose(|| {
        assert_eq!(banks.end(&hold, "void"), "voided");
        banks.block();
        assert_eq!(banks.send(&given_up), "declined");
        banks.unblock();
        banks.send(&wanted);
    });
    assert_eq!([banks.use_up(&hold), banks.state_of(&hold)], ["conflict", "held"]);
    the_manual_says("use up the later attempts that you had given up");
    banks.use_up(&given_up);
    the_manual_says("nor use up the one that you want paid until the hold has ended");
    assert_eq!([banks.end(&hold, "void"), banks.state_of(&hold)], ["voided"; 2]);
    banks.send(&wanted);

    banks.send(&given_up);
    banks.expect_paid_once();
}

#[test]
fn a_hold_that_was_posted_in_part_and_the_payment_of_its_rest_are_both_resent() {
    let (banks, hold, mut rest) = (Banks(three_banks()), hold(), attempt());
    rest["amount"] = "10".into();
    let pay = || {
        banks.send(&hold);
        banks.call(PAYEE, &format!("POST {}/post", path_of(&hold)), &json!({ "amount": "20" }));
        banks.send(&rest);
    };
    banks.lose(pay);
    the_manual_says("is not replaced merely because it was returned or posted only in part");
    pay();
    banks.expect_paid_once();
}

#[test]
fn a_resent_return_can_take_the_key_of_another_so_the_amounts_must_be_compared() {
    let (banks, mut payment) = (Banks(three_banks()), attempt());
    payment["amount"] = "33".into();
    banks.send(&payment);
    let give_back = |id, amount| banks.give_back(&payment, id, amount);
    let settle_two = || assert_eq!([give_back(1, "1"), give_back(2, "2")], ["settled"; 2]);
    let decline_a_third = || banks.decline_a_return(&payment, 3, "1");
    let read_postings = || {
        Vec::from_iter(banks.read_feed(&payment, "postings", 3).iter().map(|it| {
            let key = ["transfer", "step", "leg", "account"].map(|name| it[name].clone());
            (key, it["amount"].as_str().unwrap().parse::<i64>().unwrap())
        }))
    };
    let mut books = Vec::new();
    banks.lose(|| {
        settle_two();
        decline_a_third();
        books = read_postings();
    });
    decline_a_third();
    settle_two();

    the_manual_says("by [their key](payments.md#reading) and their amount");
    the_manual_says("and a return by its `return_id` too");
    let postings = read_postings();
    let has_a_new_amount =
        |(key, amount): &_| books.iter().any(|it| it.0 == *key && it.1 != *amount);
    assert!(postings.iter().any(has_a_new_amount), "{books:?} {postings:?}");
    banks.expect_paid_once();
}

#[test]
fn a_return_whose_post_was_lost_is_used_up_once_that_has_been_resent() {
    let (banks, mut hold) = (Banks(three_banks()), hold());
    hold["amount"] = "35".into();
    assert_eq!(banks.send(&hold), "held");
    banks.lose(|| {
        banks.end(&hold, "post");
        banks.decline_a_return(&hold, 1, "5");
        banks.give_back(&hold, 2, "5");
    });
    assert_eq!(banks.give_back(&hold, 1, "1"), "invalid");
    the_manual_says("use it up in step 4, once the payment has settled again");
    banks.end(&hold, "post");
    banks.decline_a_return(&hold, 1, "1");
    banks.give_back(&hold, 2, "5");

    banks.give_back(&hold, 1, "5");
    banks.expect_paid_once();
}

#[test]
fn a_settled_transfer_that_was_paid_anew_after_one_change_is_used_up_after_the_next() {
    let (banks, first, anew) = (Banks(three_banks()), attempt(), attempt());
    banks.lose(|| assert_eq!(banks.send(&first), "settled"));
    banks.block();
    assert_eq!(banks.send(&first), "declined");
    banks.unblock();
    the_manual_says("record that you have given it up, even if your books have it as settled");
    assert_eq!(banks.send(&anew), "settled");

    banks.restore();
    assert_eq!(banks.use_up(&first), "declined");
    banks.send(&anew);

    banks.send(&first);
    banks.expect_paid_once();
}

/// The payee voids the hold here. One that expires during the outage answers in the same way.
#[test]
fn a_hold_that_ends_before_its_lost_post_is_resent_is_paid_anew() {
    let (banks, hold) = (Banks(three_banks()), hold());
    assert_eq!(banks.send(&hold), "held");
    banks.lose(|| assert_eq!(banks.end(&hold, "post"), "settled"));
    assert_eq!(banks.end(&hold, "void"), "voided");
    assert_eq!([banks.send(&hold), banks.state_of(&hold)], ["held", "voided"]);
    the_manual_says("or its lookup's `state` is `declined`, `voided` or `expired`");
    banks.send(&attempt());

    banks.end(&hold, "post");
    banks.expect_paid_once();
}

#[test]
fn a_returned_payment_whose_resend_is_declined_is_not_paid_anew_beside_its_successor() {
    let (banks, returned, successor) = (Banks(three_banks()), attempt(), attempt());
    banks.lose(|| {
        banks.send(&returned);
        assert_eq!(banks.give_back(&returned, 1, "30"), "settled");
        banks.send(&successor);
    });
    banks.block();
    assert_eq!(banks.send(&returned), "declined");
    banks.unblock();
    the_manual_says("Pay only what you still owe: leave out what had been returned");
    banks.give_back(&returned, 1, "30");
    banks.send(&successor);
    banks.expect_paid_once();
}
