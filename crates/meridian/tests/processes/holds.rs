//! Holds, references, linked legs and returns, and a member's and the house's day, on a real cluster.

use std::fs;

use client::{Batch, Client, PaymentAnswer, Terms};
use ledger::{StepOutcome, Transfer, TransferId};
use serde_json::{Value, json};
use service::{Caller, Cursor, FeedQuery};

use crate::frozen::thaw;
use crate::harness::{TestDir, https, https_once, member, until};
use crate::recovery;

fn id(number: u64) -> String {
    format!("00000000-0000-4000-8000-{number:012}")
}

/// Member 7 has accounts 12 and 13, member 8 has 34, and member 9 takes its fees in 90.
fn lab() -> TestDir {
    let dir = TestDir::new();
    let accounts = "account,member,opening_balance,overdraft_limit\n\
                    12,7,1000,0\n13,7,50,20\n34,8,0,0\n90,9,0,0\n";
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    dir
}

/// The values of these fields, with spaces between them.
fn fields(json: &Value, names: &str) -> String {
    let text = |name| json[name].as_str().map_or_else(|| json[name].to_string(), Into::into);
    names.split(' ').map(text).collect::<Vec<_>>().join(" ")
}

fn rows(list: &Value, names: &str) -> Vec<String> {
    list.as_array().unwrap().iter().map(|it| fields(it, names)).collect()
}

impl TestDir {
    /// Odd members call site A, and the others site B.
    fn ask(&self, caller: Caller, request: &str, body: Value) -> (u16, Value) {
        let node = if caller.member().is_some_and(|it| it.get() % 2 == 1) { "a2" } else { "b1" };
        https(&self.cluster(), caller, node, request, &body).unwrap()
    }

    fn get(&self, number: u64, path: &str) -> Value {
        let (status, answer) = self.ask(member(number), &format!("GET {path}"), Value::Null);
        assert_eq!(status, 200, "{path}: {answer}");
        answer
    }

    /// Member 7 sends 100 from account 12 to account 34, unless the terms say otherwise.
    fn pay(&self, number: u64, terms: Value) -> Value {
        let mut body = json!({ "id": id(number), "debit": "12", "credit": "34", "amount": "100" });
        body.as_object_mut().unwrap().extend(terms.as_object().unwrap().clone());
        self.ask(member(7), "POST /v1/transfers", body).1
    }

    /// Returns the status, the outcome and the reason.
    fn follow(&self, caller: u64, number: u64, step: &str, body: Value) -> String {
        let request = format!("POST /v1/transfers/{}/{step}", id(number));
        let (status, answer) = self.ask(member(caller), &request, body);
        format!("{status} {}", fields(&answer, "outcome reason"))
    }

    /// Returns the exit status, and these fields of the report.
    fn run(&self, words: &str, names: &str) -> String {
        let (status, report) = self.spawn(&format!("{words} --cluster lab.json")).finish();
        format!("{} {}", status.unwrap(), fields(&report, names))
    }

    /// Follows `next` to the end, two items at a time.
    fn pages(&self, number: u64, path: &str, list: &str) -> Value {
        let (mut items, mut after) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = after {
            let page = self.get(number, &format!("{path}limit=2&after={cursor}"));
            assert!(page[list].as_array().unwrap().len() <= 2);
            items.extend(page[list].as_array().unwrap().clone());
            after = page["next"].as_str().map(Into::into);
        }
        items.into()
    }
}

#[test]
fn open_holds_are_listed_once_for_each_side_although_a_site_is_lost_between_the_pages() {
    let dir = lab();
    let fee = json!([{ "debit": "12", "credit": "90", "amount": "1" }]);
    for number in 1..=7 {
        dir.pay(
            number,
            json!({ "hold_seconds": 600, "amount": number.to_string(), "linked": fee }),
        );
    }
    dir.pay(8, json!({ "hold_seconds": 600, "debit": "13", "amount": "8" }));
    assert_eq!(dir.follow(8, 1, "post", Value::Null), "200 settled null");
    assert_eq!(dir.follow(8, 2, "void", Value::Null), "200 voided null");
    let sorted = |list: &Value| {
        let mut all = rows(list, "transfer account amount");
        all.sort();
        all
    };
    let expected = |account, amount: fn(u64) -> u64| {
        (3..=7).map(move |number| format!("{} {account} {}", id(number), amount(number)))
    };
    let paying = expected(12, |it| it + 1).chain([format!("{} 13 8", id(8))]);
    assert_eq!(sorted(&dir.pages(7, "/v1/members/7/holds?", "holds")), Vec::from_iter(paying));
    let fees = dir.pages(9, "/v1/members/9/holds?side=payee&", "holds");
    assert_eq!(sorted(&fees), Vec::from_iter(expected(90, |_| 1)));
    assert_eq!(dir.run("holds 7 --side payee --timeout 60", "holds next"), "0 [] null");

    let mut first = dir.get(8, "/v1/members/8/holds?side=payee&limit=2");
    let cursor = first["next"].as_str().unwrap().to_owned();
    for (caller, query, refusal) in [
        (7, "side=payee".into(), "403 forbidden"),
        (8, "side=both".into(), "400 invalid_side"),
        (8, format!("side=payer&after={cursor}"), "400 invalid_cursor"),
    ] {
        let (status, answer) =
            dir.ask(member(caller), &format!("GET /v1/members/8/holds?{query}"), Value::Null);
        assert_eq!(format!("{status} {}", fields(&answer, "reason")), refusal);
    }
    dir.succeed("lab kill b --dir .");
    let rest = dir
        .succeed(&format!("holds 8 --side payee --after={cursor} --cluster lab.json --timeout 60"));
    first["holds"].as_array_mut().unwrap().extend(rest["holds"].as_array().unwrap().clone());
    let paid = expected(34, |it| it).chain([format!("{} 34 8", id(8))]);
    assert_eq!(sorted(&first["holds"]), Vec::from_iter(paid));
}

/// So many holds are listed on a scanning thread, and the payments keep the replicas in the middle of epochs.
#[test]
fn a_large_members_holds_are_listed_whole_while_payments_go_on() {
    const HOLDS: u64 = 3_000;
    let dir = lab();
    dir.succeed(&format!(
        "accounts set-limit 12 --limit 1000000 --id {} --cluster lab.json",
        id(0xffff)
    ));
    let send = |numbers: std::ops::Range<u64>, hold: Option<u32>| {
        let row = |number| json!({ "id": id(number), "debit": "12", "credit": "34", "amount": "1", "hold_seconds": hold });
        let batch = json!({ "transfers": Vec::from_iter(numbers.map(row)) });
        dir.ask(member(7), "POST /v1/transfers/batch", batch).1
    };
    for first in (1..HOLDS).step_by(1_000) {
        let is_held = |it: &Value| it["outcome"] == "held";
        until(|| {
            send(first..first + 1_000, Some(3_600))["results"]
                .as_array()
                .unwrap()
                .iter()
                .all(is_held)
        });
    }
    std::thread::scope(|scope| {
        let reader = scope.spawn(|| {
            for _ in 0..40 {
                let (mut listed, mut after) = (0, Some(String::new()));
                while let Some(cursor) = after {
                    let page =
                        dir.get(7, &format!("/v1/members/7/holds?limit=1000&after={cursor}"));
                    listed += page["holds"].as_array().unwrap().len() as u64;
                    after = page["next"].as_str().map(Into::into);
                }
                assert_eq!(listed, HOLDS);
            }
        });
        for first in (100_000..).step_by(100).take_while(|_| !reader.is_finished()) {
            send(first..first + 100, None);
        }
    });
}

#[test]
fn postings_and_declines_are_found_by_a_prefix_of_their_reference_or_an_end_to_end_id() {
    let dir = lab();
    // The third is what a gateway makes of the `EndToEndId` E2E-1.
    let references = ["INV-1", "inv-2", "vtKlPkw_KRFDY_dJoCJraYjdo8okkqlUEXq", "INV-4", "AN INV"];
    for (number, reference) in (1..).zip(references) {
        dir.pay(number, json!({ "reference": reference }));
        dir.pay(10 + number, json!({ "reference": reference, "amount": "5000" }));
    }
    dir.pay(6, json!({}));
    let found = |words: &str, list| {
        let report = dir.succeed(&format!("{words} --member 7 --cluster lab.json --timeout 60"));
        rows(&report[list], "transfer")
    };
    assert_eq!(found("statement 12 --reference INV", "postings"), [4, 1].map(id));
    assert_eq!(found("statement 12 --end-to-end-id E2E-1 --limit 1", "postings"), [id(3)]);
    assert_eq!(found("declines --reference INV", "declines"), [11, 14].map(id));
    assert_eq!(found("declines --end-to-end-id E2E-1", "declines"), [id(13)]);
}

#[test]
fn p10_a_hold_is_posted_voided_or_expires_exactly_once_and_both_feeds_tell() {
    let dir = lab();
    let hold = |seconds| json!({ "hold_seconds": seconds, "reference": "INV 7" });
    let held = [1, 2].map(|number| dir.pay(number, hold(600)));
    assert_eq!(fields(&held[0], "outcome replayed"), "held false");
    assert_eq!(
        fields(&dir.pay(1, hold(600)), "expires replayed"),
        fields(&held[0], "expires") + " true"
    );
    assert_eq!(
        [&dir.pay(1, hold(601))["outcome"], &dir.pay(1, json!({}))["outcome"]],
        ["conflict"; 2]
    );
    assert_eq!(fields(&dir.get(7, "/v1/accounts/12"), "balance held available"), "1000 200 800");
    until(|| dir.get(7, "/v1/status")["holds"] == json!({ "open": 2, "overdue_ms": 0 }));
    assert_eq!(dir.pay(9, json!({ "amount": "801" }))["reason"], "insufficient_funds");

    let part = |amount: &str| json!({ "amount": amount });
    for (caller, number, step, body, expected) in [
        (7, 1, "void", Value::Null, "403 forbidden forbidden"),
        (8, 1, "post", part("101"), "400 invalid exceeds_hold"),
        (8, 1, "void", json!({ "code": "no" }), "400 invalid bad_code"),
        (8, 77, "post", Value::Null, "400 invalid unknown_transfer"),
        (8, 9, "post", Value::Null, "403 forbidden forbidden"),
        (8, 1, "post", part("60"), "200 settled null"),
        (8, 1, "post", part("60"), "200 settled null"),
        (8, 1, "post", Value::Null, "409 conflict id_already_used"),
        (8, 1, "void", Value::Null, "409 conflict id_already_used"),
        (8, 2, "void", json!({ "code": "AC04" }), "200 voided null"),
        (8, 2, "post", Value::Null, "409 conflict id_already_used"),
    ] {
        assert_eq!(dir.follow(caller, number, step, body), expected, "{step} of {number}");
    }
    assert_eq!(dir.pay(3, hold(1))["outcome"], "held");
    until(|| dir.get(8, &format!("/v1/transfers/{}", id(3)))["state"] == "expired");
    assert_eq!(dir.follow(8, 3, "post", Value::Null), "200 expired null");
    assert_eq!(fields(&dir.get(7, "/v1/accounts/12"), "balance held available"), "940 0 940");
    // A program that knows no holds finds in a lookup what its posting says.
    let posting = &dir.get(8, "/v1/accounts/34/statement")["postings"][0];
    assert_eq!(
        fields(&dir.get(8, &format!("/v1/transfers/{}", id(1))), "outcome amount time"),
        format!("settled {}", fields(posting, "amount time"))
    );

    for (number, change) in [(7, "-60"), (8, "60")] {
        let feed = || dir.get(number, &format!("/v1/members/{number}/feed"));
        until(|| rows(&feed()["notices"], "outcome").len() == 5);
        let expected = ["held null", "held null", "voided AC04", "held null", "expired null"];
        assert_eq!(rows(&feed()["notices"], "outcome code"), expected);
        assert_eq!(
            rows(&feed()["postings"], "amount step reference"),
            [format!("{change} 1 INV 7")]
        );
    }
    dir.succeed("verify --cluster lab.json");
}

#[test]
fn p11_p12_p13_fees_settle_with_their_payment_and_returns_never_exceed_it() {
    let dir = lab();
    let fee =
        |debit: &str, credit: &str| json!([{ "debit": debit, "credit": credit, "amount": "5" }]);
    for (terms, reason) in [
        (json!({ "linked": fee("13", "90") }), "bad_legs"),
        (json!({ "linked": fee("12", "12") }), "bad_legs"),
        (json!({ "reference": "x".repeat(36) }), "bad_reference"),
        (json!({ "reference": "a\u{1b}[2J" }), "bad_reference"),
        (json!({ "hold_seconds": 0 }), "bad_time"),
        (json!({ "deadline": "tomorrow" }), "bad_time"),
    ] {
        assert_eq!(fields(&dir.pay(1, terms), "outcome reason"), format!("invalid {reason}"));
    }
    assert_eq!(dir.pay(2, json!({ "linked": fee("12", "91") }))["reason"], "unknown_account");
    assert_eq!(
        dir.pay(3, json!({ "deadline": "2001-01-01T01:00:00+01:00" }))["reason"],
        "deadline_passed"
    );
    let terms = json!({ "linked": fee("12", "90"), "reference": "=SUM(1,\"2\")" });
    assert_eq!(dir.pay(1, terms)["outcome"], "settled");
    assert_eq!(dir.get(9, "/v1/accounts/90")["balance"], "5");

    let back = |number, amount: &str| json!({ "return_id": id(number), "amount": amount });
    for (caller, body, expected) in [
        (9, back(1, "5"), "403 forbidden forbidden"),
        (8, back(1, "70"), "200 settled null"),
        (8, back(1, "70"), "200 settled null"),
        (8, back(1, "30"), "409 conflict id_already_used"),
        (8, back(2, "31"), "400 invalid exceeds_original"),
        (8, back(2, "30"), "200 settled null"),
    ] {
        assert_eq!(dir.follow(caller, 1, "returns", body), expected);
    }
    let found = dir.get(9, &format!("/v1/transfers/{}", id(1)));
    assert_eq!(
        rows(&found["steps"], "step kind amount"),
        ["0 pay 100", "2 return 70", "3 return 30"]
    );
    assert_eq!(fields(&found, "state returned"), "settled 100");

    let csv = |more: &str| {
        let request = format!("GET /v1/accounts/34/statement?format=csv{more}");
        https_once(&dir.cluster(), member(8), "a1", &request, "").unwrap().1
    };
    let (narrow, wide) = (csv(""), csv("&columns=all"));
    assert_eq!(Vec::from_iter(narrow.lines().map(|it| it.split(',').count())), [8; 4], "{narrow}");
    assert!(wide.ends_with(",0,0,\"'=SUM(1,\"\"2\"\")\",,\n"), "{wide}");
    let declines = dir.pages(7, "/v1/members/7/declines?", "declines");
    assert_eq!(rows(&declines, "total reason"), ["105 unknown_account", "100 deadline_passed"]);
    dir.succeed("verify --cluster lab.json");
}

#[test]
fn a_member_and_the_house_run_their_day_from_the_command_line() {
    let dir = lab();
    let pay = |number, more: &str| {
        format!(
            "transfer --debit 12 --credit 34 --amount 100 --member 7 --id {} {more}",
            id(number)
        )
    };
    // A script's empty variable must not turn a hold into a payment.
    let slip = pay(1, "--reference --hold-seconds=600 --cluster lab.json");
    dir.refuse(&slip, "looks like an option");
    let (first, second) = (id(1), id(2));
    for (words, names, expected) in [
        (pay(1, "--hold-seconds 600 --linked 90:5 --reference A"), "outcome", "0 held"),
        (pay(2, "--hold-seconds 600"), "outcome", "0 held"),
        (pay(3, "--hold-seconds 600"), "outcome", "0 held"),
        (format!("post {first} --amount 1 --member 8"), "reason", "1 bad_legs"),
        (format!("lookup {first} --member 9"), "outcome state", "0 held held"),
        // The payer cannot cancel its hold in this way.
        ("accounts block 12 --member 7".into(), "block_revision", "0 1"),
        (format!("post {first} --member 8"), "outcome amount", "0 settled 100"),
        ("accounts unblock 12 --member 7".into(), "block_revision", "0 2"),
        (format!("void {second} --code AC04 --member 8"), "outcome", "0 voided"),
        (format!("return {first} --amount 30 --return-id {second} --member 8"), "step", "0 2"),
        (format!("lookup {first} --member 7"), "state returned reference", "0 settled 30 A"),
        ("position --member 7".into(), "balance held available", "0 975 100 895"),
        ("position 8 --member 7".into(), "reason", "1 forbidden"),
        (
            format!("accounts withdraw 12 --amount 826 --id {}", id(10)),
            "reason",
            "1 insufficient_funds",
        ),
        (format!("accounts withdraw 12 --amount 25 --id {}", id(11)), "outcome", "0 done"),
        ("accounts open 14 --member 7".into(), "reason", "1 over_quota"),
        ("members set-quota 7 --accounts 1".into(), "outcome", "0 done"),
        ("accounts open 34 --member 7".into(), "reason", "1 account_taken"),
        ("accounts open 14 --member 7".into(), "replayed", "0 false"),
        ("accounts open 14 --member 7".into(), "replayed", "0 true"),
        ("accounts open 15 --member 7".into(), "reason", "1 over_quota"),
        ("accounts block 34 --member 7".into(), "reason", "1 forbidden"),
        ("accounts block 13 --member 7".into(), "block_revision", "0 1"),
        ("accounts block 13".into(), "outcome", "0 done"),
        ("accounts unblock 13 --member 7".into(), "block_revision", "0 2"),
        ("balance 13".into(), "status", "0 blocked"),
        ("accounts unblock 13".into(), "outcome", "0 done"),
        ("accounts list --member 7".into(), "quota quota_used next", "0 1 1 null"),
    ] {
        assert_eq!(dir.run(&words, names), expected, "{words}");
    }

    // A block needs no revision, and a late copy of the earlier unblock does not lift it.
    let own = |step: &str, body| {
        dir.ask(member(7), &format!("POST /v1/members/7/accounts/13/{step}"), body).1
    };
    assert_eq!(fields(&own("block", Value::Null), "block_revision replayed"), "3 false");
    assert_eq!(fields(&own("block", Value::Null), "block_revision replayed"), "5 true");
    assert_eq!(own("unblock", json!({ "block_revision": 1 }))["reason"], "stale_revision");
    let mut accounts =
        rows(&dir.pages(7, "/v1/members/7/accounts?", "accounts"), "account held status");
    accounts.sort();
    assert_eq!(accounts, ["12 100 open", "13 0 blocked", "14 0 open"]);

    dir.succeed("cutoff take --cluster lab.json");
    dir.succeed("cutoff take --cluster lab.json");
    let listed = dir.succeed("cutoff list --cluster lab.json");
    let totals = |place: usize| {
        rows(&listed["cutoffs"][place]["positions"], "net debits debit_count credits issued held")
    };
    assert_eq!(totals(0), ["-75 105 2 30 -25 100", "70 30 1 100 0 0", "5 0 0 5 0 0"]);
    assert_eq!(totals(1)[0], "0 0 0 0 0 100");
    let own = dir.get(8, "/v1/cutoffs?after=1");
    assert_eq!(rows(&own["cutoffs"][0]["positions"], "member"), ["8"]);

    // Four postings: two legs, the return and the withdrawal. The span takes the return alone.
    let all = dir.get(7, "/v1/accounts/12/statement");
    let times = rows(&all["postings"], "time");
    let span = format!("--from {} --to {}", times[1], times[0]);
    let day = dir.succeed(&format!("statement 12 {span} --member 7 --cluster lab.json"));
    assert_eq!(
        (rows(&day["postings"], "amount"), fields(&day, "opening_balance final")),
        (vec!["30".into()], "895 true".into())
    );
    assert_eq!(dir.run("statement 12 --to 2999-01-01T00:00:00Z", "final"), "0 false");
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed("backup check backups --cluster lab.json");
}

#[test]
fn a_batch_file_holds_and_declines_as_its_columns_say() {
    let dir = lab();
    let rows =
        [",600", "2020-01-01T00:00:00Z,600", "2020-01-01T00:00:00Z,", "2200-01-01T00:00:00Z,", ","];
    let rows =
        (1..).zip(rows).map(|(number, terms)| format!("{},12,34,{number},{terms}\n", id(number)));
    let file = format!("id,debit,credit,amount,Deadline,Hold seconds\n{}", String::from_iter(rows));
    fs::write(dir.path().join("file.csv"), file).unwrap();
    // A call that a busy machine makes the command repeat is answered as a replay.
    let sums = || {
        let (status, report) =
            dir.spawn("batch file.csv --total 15 --member 7 --cluster lab.json").finish();
        let sum = |fate: &str| fields(&report["summary"][fate], "sum").parse::<u64>().unwrap();
        let paid = sum("new") + sum("replayed") + sum("resent");
        (status, [sum("held") + sum("held_before"), sum("declined"), paid], sum("held"))
    };
    let (status, first, _) = sums();
    assert_eq!((status, first), (Some(1), [1, 5, 9]));
    assert_eq!(sums(), (Some(1), first, 0));
    assert_eq!(fields(&dir.get(7, "/v1/accounts/12"), "balance held"), "991 1");
}

#[test]
fn an_ordered_payroll_with_references_keeps_its_order_and_its_declines_are_listed_once() {
    let dir = lab();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client =
        |number| Client::first_contact(&dir.cluster(), member(number), Default::default()).unwrap();
    // Every third is a plain transfer and every third a hold. The funds last for the first 100.
    let step = |number: u32| {
        let [debit, credit] = [12, 34].map(|it: u64| it.try_into().unwrap());
        let transfer =
            Transfer::new(TransferId(number.into()), debit, credit, 10.try_into().unwrap());
        let terms = match number % 3 {
            0 => Terms::default(),
            1 => Terms { reference: format!("pay {number}").parse().unwrap(), ..Terms::default() },
            _ => Terms { hold: 600.try_into().ok(), ..Terms::default() },
        };
        terms.first_step(transfer.unwrap()).unwrap()
    };
    let (payer, batch) =
        (client(7), Batch { transfers: (0..130).map(step).collect(), ordered: true });
    for _ in 0..2 {
        for (number, answer) in
            runtime.block_on(payer.pay_batch(&batch)).unwrap().iter().enumerate()
        {
            let Ok(PaymentAnswer::Decided { result, .. }) = answer else { panic!("{answer:?}") };
            assert_eq!(matches!(result.outcome, StepOutcome::Declined(_)), number >= 100);
            assert_eq!(result.outcome == StepOutcome::Held, number < 100 && number % 3 == 2);
        }
    }

    // The live feed must send a page that has only a notice, without waiting for its keepalive.
    let query = FeedQuery { member: 8.try_into().unwrap(), after: Cursor::default(), limit: 1 };
    let (mut follower, mut seen) = (client(8).follow(query), [0; 2]);
    while seen[0] + seen[1] < 100 {
        let page = runtime.block_on(follower.next()).unwrap();
        seen = [seen[0] + page.notices.len(), seen[1] + page.postings.len()];
    }
    assert_eq!(seen, [33, 67]);

    let file = format!(
        "id,debit,credit,amount,reference\n{},13,34,1,\"May, 1\"\n{},13,34,1,\n",
        id(1),
        id(2)
    );
    fs::write(dir.path().join("file.csv"), file).unwrap();
    for (options, fate) in [("--references", "new"), ("--references --dry-run", "replayed")] {
        let report =
            dir.succeed(&format!("batch file.csv {options} --member 7 --cluster lab.json"));
        assert_eq!(report["summary"][fate]["rows"], 2);
    }
    assert_eq!(dir.get(8, &format!("/v1/transfers/{}", id(1)))["reference"], "May, 1");

    // A second account's declines lie in another list, and must be merged by time.
    for number in 200..206 {
        dir.pay(number, json!({ "debit": if number % 2 == 0 { "13" } else { "12" } }));
    }
    let declines = dir.pages(7, "/v1/members/7/declines?", "declines");
    let ids = rows(&declines, "transfer");
    assert_eq!((ids.len(), &ids[30..]), (36, &Vec::from_iter((200..206).map(id))[..]));
    let from = fields(&declines[32], "time");
    let later = dir.succeed(&format!("declines --from {from} --member 7 --cluster lab.json"));
    assert_eq!(rows(&later["declines"], "transfer"), ids[32..]);
}

#[test]
fn a_migrated_ledger_takes_every_call_at_once_and_returns_an_earlier_releases_transfer() {
    let dir = thaw("d1827beb/young.tar.xz");
    dir.succeed("lab up --dir .");
    let operator = |request: &str, body| dir.ask(Caller::Operator, request, body).1;
    let statement = operator("GET /v1/accounts/1/statement", Value::Null);
    let is_credit = |it: &&Value| it["funding"] == false && !fields(it, "amount").starts_with('-');
    let old = statement["postings"].as_array().unwrap().iter().find(is_credit).unwrap();
    let (path, payer) =
        (format!("/v1/transfers/{}", fields(old, "transfer")), &old["counterparty"]);
    let hold =
        json!({ "id": id(1), "debit": "1", "credit": payer, "amount": "1", "hold_seconds": 9 });
    let requests = [
        (format!("POST {path}/returns"), json!({ "return_id": id(1), "amount": "1" })),
        ("POST /v1/transfers".into(), hold),
        (
            "POST /v1/changes".into(),
            json!({ "id": id(2), "action": "withdraw", "account": "1", "amount": "1" }),
        ),
        (
            "POST /v1/changes".into(),
            json!({ "id": id(3), "action": "set_quota", "member": 1, "quota": 1 }),
        ),
        ("POST /v1/members/1/accounts".into(), json!({ "account": "987654" })),
        ("POST /v1/members/1/accounts/987654/block".into(), Value::Null),
        ("GET /v1/members/1/position".into(), Value::Null),
        ("GET /v1/members/1/accounts".into(), Value::Null),
        ("GET /v1/members/1/declines".into(), Value::Null),
        ("GET /v1/accounts/1/statement?from=2001-01-01T00:00:00Z".into(), Value::Null),
        ("GET /v1/cutoffs".into(), Value::Null),
    ];
    for (request, body) in &requests {
        let text = if body.is_null() { String::new() } else { body.to_string() };
        let (mut may_have_run, mut answer) = (false, Value::Null);
        until(|| {
            let (status, reply) =
                https_once(&dir.cluster(), Caller::Operator, "b1", request, &text).unwrap();
            answer = serde_json::from_str(&reply).unwrap();
            may_have_run |= answer["reason"] == "outcome_unknown";
            assert!(status == 200 || status == 503, "{request}: {answer}");
            status == 200
        });
        assert!(
            answer["reason"].is_null() && (answer["replayed"] != true || may_have_run),
            "{request}: {answer}"
        );
    }
    assert_eq!(operator(&format!("GET {path}"), Value::Null)["returned"], "1");
    let log = || fs::read_to_string(dir.lab().log_file("b1")).unwrap();
    let acts = [
        "hold_seconds=9",
        "act=\"step\" operator=operator",
        "act=\"own_account\" operator=operator",
    ];
    until(|| acts.iter().all(|act| log().contains(act)));
    dir.succeed("verify --cluster lab.json");
}

/// Three holds are open and a payment has been returned in part when `disaster` changes the ledger.
fn holds_and_returns_outlast(disaster: impl FnOnce(&TestDir)) {
    let dir = lab();
    let back = |number, amount: &str| json!({ "return_id": id(number), "amount": amount });
    let hold = |seconds| json!({ "hold_seconds": seconds, "reference": "INV 7" });
    assert_eq!(dir.pay(1, json!({}))["outcome"], "settled");
    assert_eq!(dir.follow(8, 1, "returns", back(1, "70")), "200 settled null");
    dir.succeed("cutoff take --cluster lab.json");
    recovery::await_the_usual_voters(&dir);
    let held = [(2, 3_600), (3, 3_600), (4, 5)].map(|(number, it)| dir.pay(number, hold(it)));
    let old_ledger = dir.cluster().id;
    disaster(&dir);
    assert_ne!(dir.cluster().id, old_ledger);

    until(|| dir.get(8, &format!("/v1/transfers/{}", id(4)))["state"] == "expired");
    assert_eq!(fields(&dir.get(7, "/v1/accounts/12"), "balance held available"), "970 200 770");
    let again = dir.pay(2, hold(3_600));
    assert_eq!(fields(&again, "expires replayed"), fields(&held[0], "expires") + " true");
    for (number, step, body, expected) in [
        (1, "returns", back(1, "70"), "200 settled null"),
        (1, "returns", back(1, "30"), "409 conflict id_already_used"),
        (1, "returns", back(2, "31"), "400 invalid exceeds_original"),
        (1, "returns", back(2, "30"), "200 settled null"),
        (2, "post", json!({ "amount": "60" }), "200 settled null"),
        (3, "void", Value::Null, "200 voided null"),
        (4, "post", Value::Null, "200 expired null"),
    ] {
        assert_eq!(dir.follow(8, number, step, body), expected, "{step} of {number}");
    }
    assert_eq!(fields(&dir.get(7, "/v1/accounts/12"), "balance held available"), "940 0 940");
    dir.succeed("verify --cluster lab.json --wait 60");
}

#[test]
fn open_holds_and_returns_outlast_a_restore() {
    holds_and_returns_outlast(|dir| {
        dir.succeed("backup take --to backups --cluster lab.json");
        // The restore loses this, so the hold is open again.
        assert_eq!(dir.follow(8, 3, "post", Value::Null), "200 settled null");
        dir.succeed("lab restore --from backups --dir .");
    });
}

#[test]
fn open_holds_and_returns_outlast_a_recovery() {
    holds_and_returns_outlast(|dir| {
        recovery::lab(dir, &["kill all"]);
        let lost = "--lost a --stopped a";
        dir.succeed(&format!(
            "recover {lost} --yes --accept-loss --keep-unanswered --timeout 60 --cluster lab.json"
        ));
        recovery::rejoin(dir, &["a"]);
    });
}
