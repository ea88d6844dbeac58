//! Tests what the witness does for a site that serves alone: it keeps that site's transfers without being able to read
//! them, and hands the grant over if the site is lost.

use std::fs;
use std::process::Command;

use ledger::TransferId;
use replication::GroupId;
use replication::disk::LogRead;
use replication::offline::DiskSummary;
use serde_json::{Value, json};
use store::offline;

use crate::harness::{TestDir, until};
use crate::monitoring::get;
use crate::recovery::{
    SITE_A, ask, await_a_wait_for, await_site_a_serving_alone, balance, cut_the_link,
    give_no_final_answer, lab, never_evict, pay, rejoin, start_lab, start_lab_to_cut, was_settled,
};

/// A site that is killed at once may lack the last commits, which the test would then lose with the other.
pub fn lose_site_b(dir: &TestDir) {
    dir.succeed("verify --cluster lab.json --wait 60");
    lab(dir, &["kill b"]);
    await_site_a_serving_alone(dir);
}

#[track_caller]
pub fn await_protection(dir: &TestDir, field: &str, value: Value) {
    until(|| ask(dir, "status")["protection"][field] == value);
}

#[test]
fn a_holder_that_is_cut_off_from_the_witness_too_answers_nothing_and_later_follows_the_other_site()
{
    let dir = start_lab(2);
    let cluster = dir.cluster();
    never_evict(&dir);
    cut_the_link(&dir);
    await_protection(&dir, "automatic_handover", json!(true));
    assert!(!was_settled(&dir, 1));
    lab(&dir, &["cut a:witness"]);

    // Site B empties the account, and site A, which still has all its machines, must not spend it again.
    assert_eq!(pay(&dir, 3, [1, 3], 990)["outcome"], "settled");
    assert_eq!(ask(&dir, "status")["grant"], "b");
    give_no_final_answer(&cluster, &SITE_A);
    lab(&dir, &["heal"]);
    rejoin(&dir, &[]);

    lab(&dir, &["kill b"]);
    assert_eq!([1, 2, 3].map(|account| balance(&dir, account)), [0, 1_010, 1_990]);
    assert!(was_settled(&dir, 1));
    assert_eq!(dir.cluster().id, cluster.id);
}

#[test]
fn a_site_that_a_slow_link_has_left_alone_is_destroyed_and_nothing_is_lost() {
    let dir = start_lab(2);
    lab(&dir, &["degrade a:b --delay-ms 300"]);
    let mut ids = 1..;
    let holder = loop {
        assert_eq!(pay(&dir, ids.next().unwrap(), [1, 2], 1)["outcome"], "settled");
        if let Some(holder) = ask(&dir, "status")["grant"].as_str() {
            break holder.to_owned();
        }
    };
    await_protection(&dir, "automatic_handover", json!(true));
    let last = ids.next().unwrap();
    assert_eq!(pay(&dir, last, [1, 2], 1)["outcome"], "settled");
    lab(&dir, &[&format!("cut {holder}:all"), &format!("wipe {holder}")]);
    assert_eq!(balance(&dir, 2), 1_000 + last as i64);
}

#[test]
fn a_recovery_takes_the_transfers_of_a_destroyed_site_from_a_witness_that_has_restarted() {
    let dir = start_lab(2);
    lose_site_b(&dir);
    (1..=3).for_each(|id| assert!(!was_settled(&dir, id)));
    lab(&dir, &["kill witness", "start witness"]);
    assert!(!was_settled(&dir, 4));
    await_protection(&dir, "protected", json!(true));
    assert_eq!(ask(&dir, "status")["protection"]["automatic_handover"], false);
    lab(&dir, &["wipe a"]);

    let verdict = "No acknowledged transfer can be lost.";
    assert_eq!(dir.succeed("recover --lost a --dry-run --cluster lab.json")["verdict"], verdict);
    let report = dir.succeed("recover --lost a --yes --timeout 60 --cluster lab.json");
    assert_eq!(report["verdict"], verdict);
    assert!((1..=4).all(|id| was_settled(&dir, id)));
    rejoin(&dir, &["a"]);
}

#[test]
fn a_recovery_that_finds_the_witnesss_entries_damaged_asks_again_before_it_loses_them() {
    let dir = start_lab(1);
    lose_site_b(&dir);
    (1..=2).for_each(|id| assert!(!was_settled(&dir, id)));
    lab(&dir, &["kill all", "wipe a"]);
    let data = &dir.cluster().node("witness").unwrap().data.clone();
    let log = offline::read(data).unwrap().log.groups.remove(0);
    let mut entries = entries_of_witness(&dir);
    entries[0].data = entries[0].data.slice(1..);
    let groups = vec![replication::disk::StoredGroup { entries, ..log }.into_write()];
    let write = replication::disk::LogWrite { node_state: None, groups };
    offline::Claim::new(data).unwrap().write_log(write).unwrap();

    let (status, report) = dir.spawn("recover --lost a --yes --cluster lab.json").finish();
    assert_eq!((status, &report["may_lose_transfers"]), (Some(1), &json!(true)), "{report}");
    dir.succeed("recover --lost a --yes --accept-loss --timeout 60 --cluster lab.json");
    assert_ne!(dir.cluster().predecessor.unwrap().loss, config::Loss::Nothing);
    assert!(!was_settled(&dir, 2));
}

#[test]
fn a_waived_protection_shows_in_the_status_and_rules_a_handover_out() {
    let dir = start_lab_to_cut(2);
    until(|| ask(&dir, "status")["warnings"].to_string().contains("`witness_space_mib: 0`"));
    cut_the_link(&dir);
    assert!(!was_settled(&dir, 1));
    await_protection(&dir, "protected", json!(false));
    until(|| get(&dir, "a1", "/metrics").1.contains("\nmeridian_unprotected 1"));

    lab(&dir, &["kill a"]);
    await_a_wait_for(&dir, "the witness lacks entries");
    lab(&dir, &["start a"]);
    assert!(was_settled(&dir, 1));
}

/// The witness has the position of the transfer, and so shows that the site's disks are old.
#[test]
fn a_lone_site_whose_disks_go_back_does_not_spend_money_twice() {
    let dir = start_lab(1);
    lose_site_b(&dir);
    let cluster = dir.cluster();
    let disks = SITE_A.map(|name| &cluster.node(name).unwrap().data);
    lab(&dir, &["kill a"]);
    for data in disks {
        let copied =
            Command::new("cp").arg("-a").args([data, &data.with_extension("old")]).status();
        assert!(copied.unwrap().success());
    }
    lab(&dir, &["start a"]);
    assert_eq!(pay(&dir, 3, [1, 3], 1_000)["outcome"], "settled");

    // Without the witness nothing settles, although the other site is back.
    lab(&dir, &["cut witness:all", "start b"]);
    give_no_final_answer(&cluster, &SITE_A);
    lab(&dir, &["cut a:b", "kill a"]);
    for data in disks {
        fs::remove_dir_all(data)
            .and_then(|()| fs::rename(data.with_extension("old"), data))
            .unwrap();
    }
    lab(&dir, &["heal witness:a", "start a"]);
    let again = ask(&dir, "transfer --timeout 5 --debit 1 --credit 2 --amount 1000");
    assert_ne!(again["outcome"], "settled", "{again}");
}

/// Those of the first partition, which must be stopped.
fn entries_of_witness(dir: &TestDir) -> Vec<replication::disk::Entry> {
    let (data, group) = (dir.cluster().node("witness").unwrap().data.clone(), GroupId(0));
    let disk = DiskSummary::of(offline::read(&data).unwrap().log, &[], true, None);
    let from = disk.logs[&group].witness_entries.unwrap().after.index + 1;
    let read = LogRead { group, from, to: u64::MAX, bytes_max: usize::MAX };
    offline::read_entries(&data, &[read]).unwrap().remove(0)
}

/// A log masks its records, which anyone can undo. So the test reads them as the witness does, and first shows that
/// its search finds all it looks for in a data node's log.
#[test]
fn the_witnesss_disk_has_no_account_amount_or_id_in_the_clear() {
    const ACCOUNTS: [u64; 2] = [0x1122_3344_5566_7788, 0x2132_4354_6576_8798];
    const AMOUNT: u64 = 0x03a1_b2c3_d4e5;
    const ID: u128 = 0x9758_35de_1c97_46ce_8abc_0a17_23f5_6d01;
    let dir = TestDir::new();
    let rows = String::from_iter(ACCOUNTS.map(|account| format!("{account},7,{AMOUNT},0\n")));
    let accounts = format!("account,member,opening_balance,overdraft_limit\n{rows}");
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    lab(&dir, &["up --accounts accounts.csv --partitions 1"]);
    lose_site_b(&dir);
    assert_eq!(pay(&dir, ID, ACCOUNTS, AMOUNT as i64)["outcome"], "settled");
    lab(&dir, &["kill all"]);

    let forms_of = |number: u64| {
        let [varint, little] = [postcard::to_stdvec(&number).unwrap(), number.to_le_bytes().into()];
        vec![
            varint,
            little[..6].into(),
            number.to_be_bytes()[2..].into(),
            number.to_string().into(),
        ]
    };
    let text_of_id = wire::text::of_id(TransferId(ID)).to_string().into();
    let forms_of_id = vec![ID.to_le_bytes().into(), ID.to_be_bytes().into(), text_of_id];
    let secrets = [forms_of(ACCOUNTS[0]), forms_of(ACCOUNTS[1]), forms_of(AMOUNT), forms_of_id];
    let shows = |bytes: &[u8], forms: &Vec<Vec<u8>>| {
        forms.iter().any(|form| bytes.windows(form.len()).any(|part| part == form))
    };
    let data = |name| dir.cluster().node(name).unwrap().data.clone();
    let at_witness = entries_of_witness(&dir);
    let mut at_a1 = offline::read(&data("a1")).unwrap().log.groups.remove(0).entries;
    at_a1.retain(|entry| at_witness.iter().any(|sealed| sealed.index == entry.index));
    for secret in &secrets {
        assert!(at_a1.iter().any(|entry| shows(&entry.data, secret)), "{secret:x?}");
    }

    let log = offline::read(&data("witness")).unwrap().log;
    let entries = at_witness.iter().map(|entry| [&entry.context[..], &entry.data].concat());
    let states = log.groups.into_iter().map(|group| group.state).chain(log.node_state);
    let files = crate::recovery::contents(&data("witness")).into_keys().flat_map(fs::read);
    for bytes in entries.chain(states).chain(files) {
        assert!(!secrets.iter().any(|secret| shows(&bytes, secret)));
    }
}
