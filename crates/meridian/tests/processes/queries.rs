//! Tests lookups, feeds and statements.

use std::fs;
use std::io::{BufRead, BufReader};
use std::time::SystemTime;

use client::{Client, Options, TransferAnswer};
use config::{Cluster, Site};
use ledger::{Timestamp, Transfer};
use serde_json::{Value, json};
use service::{Caller, Cursor, FeedQuery};

use crate::harness::{TestDir, https, https_once, https_stream};

const ACCOUNTS: &str = "\
account,member,opening_balance,overdraft_limit
1,7,1000,0
2,8,50,0
3,8,0,0
4,9,0,0
";

struct Banks {
    dir: TestDir,
    cluster: Cluster,
}

fn member(number: u64) -> Caller {
    Caller::Member(number.try_into().unwrap())
}

fn id(number: u64) -> String {
    format!("975835de-1c97-46ce-8000-{number:012}")
}

fn column(page: &Value, name: &str) -> Vec<String> {
    page["postings"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it[name].as_str().unwrap().to_owned())
        .collect()
}

impl Banks {
    fn open() -> Self {
        let dir = TestDir::new();
        fs::write(dir.path().join("accounts.csv"), ACCOUNTS).unwrap();
        dir.succeed("lab up --dir . --accounts accounts.csv");
        Self { cluster: dir.cluster(), dir }
    }

    fn run(&self, words: &str) -> Value {
        self.dir.succeed(&format!("{words} --cluster lab.json --timeout 60"))
    }

    /// Sends a transfer whose ID is derived from its amount.
    fn pay(&self, debit: u64, credit: u64, amount: u64) {
        let [debit, credit, units] = [debit, credit, amount].map(|number| number.to_string());
        let body = json!({ "id": id(amount), "debit": debit, "credit": credit, "amount": units });
        assert_eq!(
            https(&self.cluster, Caller::Operator, "b1", "POST /v1/transfers", &body).unwrap().0,
            200
        );
    }

    fn get(&self, caller: u64, node: &str, path: &str) -> (u16, Value) {
        https(&self.cluster, member(caller), node, &format!("GET /v1/{path}"), &Value::Null)
            .unwrap()
    }

    fn refusal(&self, caller: u64, path: &str) -> String {
        let (status, problem) = self.get(caller, "b2", path);
        format!("{status} {}", problem["reason"].as_str().unwrap())
    }
}

#[test]
fn a_lookup_shows_a_transfer_to_its_two_members_and_executes_nothing() {
    let banks = Banks::open();
    let path = |amount| format!("transfers/{}", id(amount));
    assert_eq!(banks.refusal(7, &path(30)), "404 unknown_transfer");
    banks.pay(1, 2, 30);
    banks.pay(1, 2, 5_000);
    let time = &column(&banks.run("statement 2"), "time")[0];
    let step = json!({
        "step": 0, "kind": "pay", "amount": "30", "outcome": "settled", "reason": null, "time": time,
        "return_id": null, "code": null,
    });
    let settled = json!({
        "id": id(30), "debit": "1", "credit": "2", "amount": "30", "outcome": "settled", "reason": null, "time": time,
        "reference": null, "deadline": null, "hold_seconds": null, "expires": null, "linked": [],
        "state": "settled", "steps": [step], "returned": "0",
    });
    assert_eq!(banks.get(7, "a1", &path(30)), (200, settled.clone()));
    assert_eq!(banks.get(8, "b3", &path(30)), (200, settled.clone()));
    assert_eq!(banks.run(&format!("lookup {}", id(30))), settled);
    assert_eq!(banks.get(7, "a2", &path(5_000)).1["reason"], "insufficient_funds");
    assert_eq!(banks.refusal(8, &path(5_000)), "403 forbidden", "the payee has seen a decline");
    assert_eq!(banks.refusal(9, &path(30)), "403 forbidden");
    assert_eq!(banks.refusal(7, "transfers/30"), "400 invalid_id");
    assert_eq!(
        banks.dir.spawn(&format!("lookup {} --cluster lab.json", id(31))).finish().0,
        Some(1)
    );
    assert_eq!(banks.get(7, "a1", "accounts/1").1["balance"], "970");
}

#[test]
fn a_cursor_works_at_the_other_site_and_after_a_restart_but_not_for_another_member() {
    let banks = Banks::open();
    (1..=20).for_each(|amount| banks.pay(1, 2 + amount % 2, amount));
    let cutoff = banks.run("cutoff take");
    let (mut amounts, mut cursor) = (Vec::<i64>::new(), String::new());
    for (turn, node) in ["a1", "b2", "a3", "b1"].into_iter().cycle().enumerate() {
        if turn == 2 {
            banks.dir.succeed("lab down --dir .");
            banks.dir.succeed("lab up --dir . --accounts accounts.csv");
        }
        let (_, page) = banks.get(8, node, &format!("members/8/feed?after={cursor}&limit=3"));
        assert!(column(&page, "amount").len() <= 3);
        amounts.extend(column(&page, "amount").iter().map(|amount| amount.parse::<i64>().unwrap()));
        cursor = page["next"].as_str().unwrap().to_owned();
        if page["complete_through"] == "1" {
            break;
        }
    }
    amounts.sort_unstable();
    assert_eq!(amounts, Vec::from_iter(1..=20));
    let position =
        cutoff["positions"].as_array().unwrap().iter().find(|it| it["member"] == 8).unwrap();
    assert_eq!(position["balance"], (50 + amounts.iter().sum::<i64>()).to_string());
    assert_eq!(banks.run(&format!("feed --member 8 --after {cursor}"))["postings"], json!([]));

    assert_eq!(banks.refusal(7, "members/8/feed"), "403 forbidden");
    assert_eq!(banks.refusal(7, &format!("members/7/feed?after={cursor}")), "400 invalid_cursor");
    assert_eq!(
        banks.refusal(8, &format!("accounts/2/statement?cursor={cursor}")),
        "400 invalid_cursor"
    );
    for hostile in [&cursor[1..], &cursor[..8], "%00", "%FF%FF", &"A".repeat(20_000)] {
        assert_eq!(
            banks.refusal(8, &format!("members/8/feed?after={hostile}")),
            "400 invalid_cursor"
        );
    }
    assert_eq!(banks.refusal(8, &format!("members/8/feed?afer={cursor}")), "400 invalid_parameter");
}

#[test]
fn a_live_feed_misses_nothing_when_its_site_is_lost() {
    let banks = Banks::open();
    let options = Options { site: Some(Site::A), deadline: crate::harness::TIMEOUT };
    let query = FeedQuery { member: 8.try_into().unwrap(), after: Cursor::default(), limit: 100 };
    let mut follower =
        Client::first_contact(&banks.cluster, member(8), options).unwrap().follow(query);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut next_balances = || loop {
        let page = runtime.block_on(follower.next()).unwrap();
        if !page.postings.is_empty() {
            break page.postings.iter().map(|posting| posting.balance.0).collect::<Vec<_>>();
        }
    };
    banks.pay(1, 2, 1);
    assert_eq!(next_balances(), [51]);
    banks.dir.succeed("lab kill a --dir .");
    banks.pay(1, 2, 2);
    assert_eq!(next_balances(), [53]);

    // The same feed works over HTTP, as server-sent events. A reader that reconnects sends the ID
    // of the last event that it received.
    let events = |last: &str| {
        let headers = format!("accept: text/event-stream\r\nlast-event-id: {last}\r\n");
        let stream =
            https_stream(&banks.cluster, member(8), "b2", "GET /v1/members/8/feed", &headers, "");
        let mut lines = BufReader::new(stream.unwrap()).lines().map(Result::unwrap);
        let pages = std::iter::from_fn(move || {
            let page = lines.find_map(|line| line.strip_prefix("data: ")?.parse::<Value>().ok())?;
            // A reader must have the whole page before it learns the cursor that skips it.
            assert_eq!(lines.next()?.strip_prefix("id: "), page["next"].as_str());
            Some(page)
        });
        pages.filter(|page| page["postings"] != json!([]))
    };
    let mut live = events("");
    let mut page = live.next().unwrap();
    if column(&page, "balance") == ["51"] {
        page = live.next().unwrap();
    }
    banks.pay(1, 2, 3);
    assert_eq!(column(&live.next().unwrap(), "balance"), ["56"]);
    assert_eq!(column(&events(page["next"].as_str().unwrap()).next().unwrap(), "balance"), ["56"]);
}

#[test]
fn a_transfer_has_one_settlement_time_wherever_it_is_shown_even_after_a_power_loss() {
    let banks = Banks::open();
    let bank = || Client::first_contact(&banks.cluster, member(7), Options::default()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let submit = |amount: u64| {
        let [debit, credit] = [1, 4].map(|account: u64| account.try_into().unwrap());
        let id = wire::text::id(&id(amount)).unwrap();
        let transfer = Transfer::new(id, debit, credit, amount.try_into().unwrap()).unwrap();
        match runtime.block_on(async { bank().transfer(transfer).await }).unwrap() {
            TransferAnswer::Settled { time, .. } | TransferAnswer::Declined { time, .. } => time,
            other => panic!("{other:?}"),
        }
    };
    let now = || Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let (before, settled, declined, after) = (now(), submit(10), submit(5_000), now());
    // All nodes read this machine's clock. The minute allows for its being adjusted.
    assert!(before.0 - 60_000 < settled.0 && settled <= declined && declined.0 < after.0 + 60_000);
    banks.run("accounts fund 4 --amount 100");

    banks.dir.succeed("lab kill all --dir .");
    banks.dir.succeed("lab up --dir .");
    assert_eq!((submit(10), submit(5_000)), (settled, declined));
    let text = api::admin_json::time(settled.0);
    let replay = banks.run(&format!("transfer --debit 1 --credit 4 --amount 10 --id {}", id(10)));
    assert_eq!((&replay["time"], &replay["replayed"]), (&json!(text), &json!(true)));
    assert_eq!(banks.get(9, "b2", &format!("transfers/{}", id(10))).1["time"], text);
    assert_eq!(column(&banks.run("statement 1"), "time"), [&*text]);
    assert_eq!(column(&banks.get(7, "a2", "members/7/feed").1, "time"), [&*text]);

    let later = api::admin_json::time(submit(20).0);
    let times = column(&banks.run("statement 4"), "time");
    let [newest, funding, oldest] = &times[..] else { panic!("{times:?}") };
    assert!(*oldest == text && oldest <= funding && funding < newest && *newest == later);
}

#[test]
fn a_statement_is_current_and_adds_up_between_any_two_cutoffs() {
    let banks = Banks::open();
    banks.pay(1, 2, 10);
    banks.run("cutoff take");
    banks.pay(1, 2, 20);
    banks.pay(2, 4, 5);
    banks.run("accounts fund 2 --amount 100");
    banks.run("cutoff take");
    banks.pay(2, 1, 7);

    let (_, first) = banks.get(8, "a1", "accounts/2/statement?limit=3");
    assert_eq!(column(&first, "amount"), ["-7", "100", "-5"]);
    assert_eq!(column(&first, "balance"), ["168", "175", "75"]);
    let cursor = first["next"].as_str().unwrap();
    let (_, last) = banks.get(8, "b3", &format!("accounts/2/statement?cursor={cursor}"));
    assert_eq!(column(&last, "balance"), ["80", "60"]);
    assert_eq!((&last["next"], &last["opening_balance"]), (&Value::Null, &json!("50")));

    let day = banks.run("statement 2 --member 8 --after-cutoff 1 --through-cutoff 2");
    assert_eq!(column(&day, "balance"), ["175", "75", "80"]);
    assert_eq!(
        (&day["opening_balance"], &day["postings"][0]["funding"]),
        (&json!("60"), &json!(true))
    );
    let request = "GET /v1/accounts/2/statement?through_cutoff=1&format=csv";
    let csv = format!(
        "transfer,account,amount,balance,cutoff,funding,counterparty,time\n{},2,10,60,1,false,1,{}\n",
        id(10),
        column(&last, "time")[1]
    );
    assert_eq!(https_once(&banks.cluster, member(8), "b1", request, "").unwrap(), (200, csv));

    assert_eq!(banks.refusal(7, "accounts/2/statement"), "403 forbidden");
    assert_eq!(
        banks.refusal(7, &format!("accounts/1/statement?cursor={cursor}")),
        "400 invalid_cursor"
    );
    assert_eq!(banks.refusal(8, "accounts/99/statement"), "404 unknown_account");
    assert_eq!(banks.refusal(8, "accounts/2/statement?through_cutoff=3"), "404 unknown_cutoff");
    assert_eq!(
        banks.refusal(8, "accounts/2/statement?after_cutoff=2&through_cutoff=1"),
        "400 invalid_period"
    );
}
