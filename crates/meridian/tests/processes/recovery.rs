//! Tests `meridian recover` in a lab: when it refuses to run, which transfers it keeps, and what
//! the machines that it gave up can still do.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use client::{BackupClient, Endpoint};
use config::{Cluster, Loss};
use ledger::{PartitionId, Transfer, TransferId};
use serde_json::{Value, json};
use service::{Call, Caller, Reply};

use crate::harness::{LIGHT_LOAD, PATIENCE, Room, https, until};

const ACCOUNTS: u64 = 12;
const OPENING_BALANCE: i64 = 1_000;
const SITE_A: [&str; 3] = ["a1", "a2", "a3"];
const POWER_LOSS_WITHOUT_A1: [&str; 5] =
    ["kill all", "start a2", "start a3", "start b", "start witness"];
/// How long the tests send calls to old machines. If a restarted site were going to serve, it would
/// do so well within this time.
const QUESTIONING: Duration = Duration::from_secs(4);

/// Starts a lab in which every account belongs to member 7, and has no overdraft limit to draw on.
fn room(partitions: u16) -> Room {
    let room = Room::new();
    let rows: String =
        (1..=ACCOUNTS).map(|account| format!("{account},7,{OPENING_BALANCE},0\n")).collect();
    let accounts = format!("account,member,opening_balance,overdraft_limit\n{rows}");
    fs::write(room.folder().join("accounts.csv"), accounts).unwrap();
    lab(&room, &[&format!("up --accounts accounts.csv --partitions {partitions}")]);
    room
}

fn lab(room: &Room, actions: &[&str]) {
    for action in actions {
        room.succeed(&format!("lab {action} --dir ."));
    }
}

/// Runs a command, and returns its report whatever its exit status.
fn ask(room: &Room, words: &str) -> Value {
    room.spawn(&format!("{words} --cluster lab.json")).finish().1
}

fn pay(room: &Room, id: u128, [debit, credit]: [u64; 2], amount: i64) -> Value {
    let id = wire::text::of_id(TransferId(id));
    ask(
        room,
        &format!(
            "transfer --timeout 60 --debit {debit} --credit {credit} --amount {amount} --id {id}"
        ),
    )
}

/// Sends a transfer of 10 from account 1 to account 2, and returns whether this ID had been settled
/// before.
#[track_caller]
fn was_settled(room: &Room, id: u128) -> bool {
    let before = balance(room, 1);
    let answer = pay(room, id, [1, 2], 10);
    assert_eq!(answer["outcome"], "settled", "{answer}");
    let was_settled = balance(room, 1) == before;
    assert_eq!(answer["replayed"], was_settled);
    was_settled
}

fn balance(room: &Room, account: u64) -> i64 {
    ask(room, &format!("balance {account} --timeout 60"))["balance"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap()
}

#[track_caller]
fn balances(room: &Room) -> Vec<i64> {
    let balances: Vec<_> = (1..=ACCOUNTS).map(|account| balance(room, account)).collect();
    assert_eq!(balances.iter().sum::<i64>(), ACCOUNTS as i64 * OPENING_BALANCE, "{balances:?}");
    balances
}

/// Waits until every partition's voters are site A's three nodes. Before that, site A cannot
/// survive the loss of a machine.
fn await_site_a_serving_alone(room: &Room) {
    until(|| {
        let status = ask(room, "status");
        let mut partitions = status["partitions"].as_array().into_iter().flatten();
        status["mode"] == "degraded" && partitions.all(|it| it["voters"] == json!(SITE_A))
    });
}

/// Runs a recovery. Asserts that the new ledger ID is greater than the old one, and that the new
/// ledger names the old one as its predecessor.
#[track_caller]
fn recover(room: &Room, lost: &str) -> Value {
    let old = room.cluster().id;
    let report =
        room.succeed(&format!("recover --lost {lost} --yes --timeout 60 --cluster lab.json"));
    let new = room.cluster();
    assert_eq!(
        (&report["recovered"], &report["ledger"]),
        (&json!(true), &json!(new.id)),
        "{report}"
    );
    assert!(new.id > old && new.predecessor.unwrap().ledger == old, "{report}");
    report
}

#[track_caller]
fn is_refused(room: &Room, lost: &str, why: &str) {
    let (status, report) =
        room.spawn(&format!("recover --lost {lost} --yes --cluster lab.json")).finish();
    assert_eq!((status, &report["sealed"]), (Some(1), &json!(false)), "{report}");
    assert!(report["message"].as_str().unwrap().contains(why), "{report}");
}

#[track_caller]
fn finds_nothing_to_recover(room: &Room, lost: &str) {
    let (cluster, running) = (room.cluster(), room.lab().running().unwrap());
    let report = room.succeed(&format!("recover --lost {lost} --yes --cluster lab.json"));
    assert_eq!(report["recovered"], false, "{report}");
    assert_eq!((room.cluster(), room.lab().running().unwrap()), (cluster, running));
}

/// Empties the lost machines and waits until they have rejoined. All six replicas must then agree.
#[track_caller]
fn rejoin(room: &Room, lost: &[&str]) {
    lost.iter().for_each(|target| lab(room, &[&format!("wipe {target}")]));
    lab(room, &["up"]);
    let report = room.succeed("verify --cluster lab.json --wait 60");
    assert_eq!(
        (&report["verdict"], &report["total"]),
        (&json!("sound"), &json!("0")),
        "{report:#}"
    );
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

fn endpoint(cluster: &Cluster, node: &str) -> Endpoint {
    Endpoint::new(cluster, cluster.node(node).unwrap(), Caller::Operator).unwrap()
}

/// Asserts that `nodes` answer every call with `retry`. It calls them as a member would that has
/// not heard of the recovery, and so still has the `old` cluster file.
#[track_caller]
fn give_no_final_answer(old: &Cluster, nodes: &[&str]) {
    let ask = |node, call| block_on(endpoint(old, node).ask(call, PATIENCE));
    until(|| nodes.iter().all(|node| matches!(ask(node, Call::Status), Ok(Reply::Status(_)))));
    let [debit, credit] = [1, 2].map(|number| number.try_into().unwrap());
    let transfer =
        |id| Transfer::new(TransferId(id), debit, credit, 10.try_into().unwrap()).unwrap();
    let calls = [1, 2, 99].map(|id| Call::Transfer(transfer(id)));
    let calls = [&calls[..], &[Call::Balance(debit), Call::Lookup(TransferId(2))]].concat();
    let began = Instant::now();
    std::thread::scope(|scope| {
        for (node, call) in nodes.iter().flat_map(|node| calls.iter().map(move |call| (node, call)))
        {
            scope.spawn(move || {
                while began.elapsed() < QUESTIONING {
                    let reply = ask(node, call.clone());
                    assert!(
                        matches!(reply, Ok(Reply::Retry(_))),
                        "{node} answered {call:?} with {reply:?}"
                    );
                    std::thread::sleep(QUESTIONING / 20);
                }
            });
        }
    });
}

/// Returns the checksum of every file under `path`. Directories are listed too, so that a new empty
/// one counts as a change.
pub fn contents(path: &Path) -> BTreeMap<PathBuf, Option<u32>> {
    let Ok(entries) = fs::read_dir(path) else {
        return [(path.to_owned(), Some(crc32fast::hash(&fs::read(path).unwrap())))].into();
    };
    entries
        .flat_map(|entry| contents(&entry.unwrap().path()))
        .chain([(path.to_owned(), None)])
        .collect()
}

#[test]
fn a_survivor_with_a_damaged_checkpoint_is_reported_before_anything_is_sealed() {
    let room = room(1);
    assert!(!was_settled(&room, 1));
    room.succeed("backup take --to backups --cluster lab.json");
    // A restore gives every replica a checkpoint.
    lab(&room, &["restore --from backups", "kill all"]);
    let file = room.cluster().node("a2").unwrap().data.join("checkpoints/0");
    let mut bytes = fs::read(&file).unwrap();
    *bytes.iter_mut().nth_back(11).unwrap() ^= 1;
    fs::write(&file, bytes).unwrap();

    let before = contents(&room.folder().join("nodes"));
    for complaint in ["on a2", "checkpoints/0", "name this machine as lost"] {
        room.refuse("recover --lost a1 --yes --cluster lab.json", complaint);
    }
    assert_eq!(contents(&room.folder().join("nodes")), before);
    recover(&room, "a1,a2");
    assert!(was_settled(&room, 1));
}

#[test]
fn a_dry_run_and_a_declined_confirmation_change_nothing() {
    let room = room(6);
    assert!(!was_settled(&room, 1));
    let everything = || ["nodes", "lab.json"].map(|name| contents(&room.folder().join(name)));
    // A running node writes to its disk by itself. A paused one does not, but it still has its data
    // directory locked.
    for survivors in ["pause all", "kill all"] {
        lab(&room, &POWER_LOSS_WITHOUT_A1);
        lab(&room, &[survivors]);
        let (before, running) = (everything(), room.lab().running().unwrap());

        let report = room.succeed("recover --lost a1 --dry-run --cluster lab.json");
        assert_eq!((&report["dry_run"], &report["recovered"]), (&json!(true), &json!(false)));
        assert_eq!(report["verdict"], "No acknowledged transfer can be lost.");
        let (status, report) = room.spawn("recover --lost a1 --cluster lab.json").finish();
        assert_eq!((status, &report["reason"]), (Some(1), &json!("not_confirmed")));
        assert_eq!((everything(), room.lab().running().unwrap()), (before, running));
    }
    lab(&room, &["up"]);
    assert!(was_settled(&room, 1));
}

#[test]
fn a_voter_that_stays_down_after_a_power_loss_is_given_up_with_no_loss_and_so_it_is_a_second_time()
{
    let room = room(6);
    finds_nothing_to_recover(&room, "a1");
    for id in [1, 2] {
        assert!(!was_settled(&room, id));
        let (old, before) = (room.cluster(), balances(&room));
        lab(&room, &POWER_LOSS_WITHOUT_A1);
        until(|| ask(&room, "status")["mode"] == "unavailable");
        is_refused(&room, "a", "a2 still answers");
        room.refuse("recover --lost c1 --cluster lab.json --yes", "no node named");
        assert_eq!(room.cluster().id, old.id);

        let report = recover(&room, "a1");
        assert_eq!(
            (&report["lost"], &report["may_lose_transfers"]),
            (&json!(["a1"]), &json!(false))
        );
        assert_eq!(balances(&room), before);
        assert!((1..=id).all(|id| was_settled(&room, id)));
        finds_nothing_to_recover(&room, "a1");

        lab(&room, &["start a1"]);
        give_no_final_answer(&old, &["a1"]);
        rejoin(&room, &["a1"]);
    }
}

#[test]
fn a_machine_that_was_given_up_can_be_removed_and_the_command_then_does_nothing() {
    let room = room(6);
    lab(&room, &POWER_LOSS_WITHOUT_A1);
    recover(&room, "a1");
    lab(&room, &["add a4", "remove a1"]);
    let cluster = room.cluster();
    room.refuse("recover --lost a1 --cluster lab.json --yes", "no node named");
    assert_eq!(room.cluster(), cluster);
    rejoin(&room, &[]);
}

#[test]
fn too_few_survivors_are_refused_until_an_empty_machine_makes_up_the_number() {
    let room = room(6);
    assert!(!was_settled(&room, 1));
    // Site B must have caught up in order to serve alone, so after these reads b1 has the transfer.
    lab(&room, &["kill a"]);
    let before = balances(&room);
    lab(&room, &["kill b2", "kill b3"]);
    until(|| ask(&room, "status")["mode"] == "unavailable");
    is_refused(&room, "a,b2,b3", "too few");

    lab(&room, &["wipe b2"]);
    assert_eq!(recover(&room, "a,b3")["may_lose_transfers"], true);
    assert_eq!(balances(&room), before);
    assert!(was_settled(&room, 1) && !was_settled(&room, 2));
    rejoin(&room, &["a", "b3"]);
}

#[test]
fn a_lost_holder_takes_its_own_transfers_with_it_and_its_machines_never_serve_again() {
    let room = room(6);
    assert!(!was_settled(&room, 1));
    let (old, in_both_sites) = (room.cluster(), balances(&room));
    // A node records the time up to which it has caught up only after it has run for a second.
    until(|| old.data_nodes().all(|node| node.data.join("up-to-date").exists()));
    // Site A serves alone, and is lost before site B has received its transfer.
    lab(&room, &["cut a:b"]);
    await_site_a_serving_alone(&room);
    let paid_at = UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(!was_settled(&room, 2));
    lab(&room, &["kill a", "cut a:witness"]);

    let report = recover(&room, "a");
    assert!(report["verdict"].as_str().unwrap().contains("LOST"), "{report}");
    let loss = room.cluster().predecessor.unwrap().loss;
    assert!(
        matches!(loss, Loss::Since(time) if time <= paid_at),
        "{loss}, and one was lost at {paid_at}"
    );
    assert_eq!(report["resend_since"], json!(loss.resend_since()));
    assert_eq!(balances(&room), in_both_sites);

    // Site A is restarted while its links are still cut. Account 1 is then emptied at site B, and
    // must not be able to spend the same money at site A.
    lab(&room, &["start a"]);
    assert_eq!(pay(&room, 3, [1, 3], in_both_sites[0])["outcome"], "settled");
    let emptied = balances(&room);
    give_no_final_answer(&old, &SITE_A);
    lab(&room, &["heal"]);
    give_no_final_answer(&old, &SITE_A);
    assert_eq!(balances(&room), emptied);
    assert_eq!(pay(&room, 4, [3, 1], in_both_sites[0])["outcome"], "settled");

    // Site A's nodes rejoin with empty disks, and can then serve alone.
    rejoin(&room, &["a"]);
    lab(&room, &["kill b"]);
    assert_eq!(balances(&room), in_both_sites);
    assert!(was_settled(&room, 1) && !was_settled(&room, 2));
}

/// Site B has been recovered and is serving. Site A then returns, and waits for site B. An operator
/// with the old cluster file must not be able to recover site A too.
#[test]
fn an_old_cluster_file_cannot_found_a_second_ledger_beside_the_one_that_serves() {
    let room = room(1);
    lab(&room, &["cut a:b"]);
    await_site_a_serving_alone(&room);
    lab(&room, &["kill a", "heal"]);
    let old = room.cluster().id;
    recover(&room, "a");
    lab(&room, &["start a"]);
    Cluster { id: old, predecessor: None, ..room.cluster() }.save().unwrap();
    is_refused(&room, "b,witness", "has replaced the one in this cluster file");
}

#[test]
fn an_old_cluster_file_gets_the_verdict_on_the_present_disaster() {
    let room = room(1);
    let old = Cluster { file: room.folder().join("old.json"), ..room.cluster() };
    old.save().unwrap();
    lab(&room, &["kill all"]);
    assert_eq!(recover(&room, "a1")["may_lose_transfers"], false);
    rejoin(&room, &["a1"]);
    lab(&room, &["cut a:b"]);
    await_site_a_serving_alone(&room);
    lab(&room, &["kill a"]);
    let report = room.succeed("recover --lost a --dry-run --cluster old.json");
    assert_eq!(
        (&report["may_lose_transfers"], &report["old_ledger"]),
        (&json!(true), &json!(room.cluster().id))
    );
    assert_eq!(Cluster::load(&old.file).unwrap().id, old.id);
}

#[test]
fn a_cursor_is_refused_or_goes_on_correctly_after_a_recovery_that_lost_transfers() {
    let room = room(6);
    let get = |path: String| {
        https(&room.cluster(), Caller::Operator, "b1", &format!("GET /v1/{path}"), &Value::Null)
            .unwrap()
    };
    let statement = |cursor: &str| get(format!("accounts/1/statement?limit=1&cursor={cursor}"));
    let feed = |cursor: &str| get(format!("members/7/feed?after={cursor}"));
    let next = |page: &Value| page["next"].as_str().unwrap().to_owned();
    let end_of_feed = |postings| {
        let page = || ask(&room, "feed --member 7 --timeout 60");
        until(|| page()["postings"].as_array().unwrap().len() == postings);
        next(&page())
    };
    let is_lost = |(status, problem): (u16, Value)| {
        assert_eq!((status, &problem["reason"]), (409, &json!("cursor_lost")), "{problem}");
    };

    assert!(!was_settled(&room, 1) && !was_settled(&room, 2));
    let (in_statement, kept) = (next(&statement("").1), end_of_feed(4));
    room.succeed("verify --cluster lab.json --wait 60");
    lab(&room, &["kill b"]);
    assert!(!was_settled(&room, 3));
    let given_up = end_of_feed(6);
    lab(&room, &["kill a"]);
    recover(&room, "a");

    is_lost(statement(&in_statement));
    is_lost(feed(&given_up));
    // New records now have the archive offsets of those that were lost. The old cursor must still
    // be refused, or its reader would skip them.
    (4..=6).for_each(|id| assert!(!was_settled(&room, id)));
    end_of_feed(10);
    is_lost(feed(&given_up));
    until(|| feed(&kept).1["postings"].as_array().unwrap().len() == 6);
    let after = next(&statement("").1);
    assert_eq!(statement(&after).0, 200);

    room.succeed("backup take --to backups --cluster lab.json");
    lab(&room, &["restore --from backups"]);
    is_lost(statement(&after));
    is_lost(statement(&in_statement));
    assert_eq!(statement(&next(&statement("").1)).0, 200);
}

#[test]
fn a_backup_takes_nothing_from_machines_that_were_given_up() {
    let room = room(6);
    let old = room.cluster();
    lab(&room, &["kill b"]);
    (1..=20).for_each(|id| assert!(!was_settled(&room, id)));
    room.succeed("backup take --to given-up --cluster lab.json");
    lab(&room, &["kill a", "start b"]);
    recover(&room, "a");
    (21..=40).for_each(|id| assert!(!was_settled(&room, id)));

    // The old machines' backup snapshots have the same numbers as the survivors' next ones, and
    // their records have the same offsets, so a backup could confuse the two.
    lab(&room, &["start a"]);
    until(|| {
        SITE_A.iter().all(|node| block_on(endpoint(&old, node).ask(Call::Status, PATIENCE)).is_ok())
    });
    room.succeed("backup take --to backups --cluster lab.json");
    for node in SITE_A {
        let mut line = BackupClient::new(endpoint(&room.cluster(), node));
        assert!(block_on(line.snapshot(PartitionId(1))).is_err(), "{node} gave a snapshot");
    }
    let before = balances(&room);
    lab(&room, &["restore --from backups"]);
    assert_eq!(balances(&room), before);
    assert!(was_settled(&room, 40) && !was_settled(&room, 20));
}

/// The partitions' logs at the evicted site end at different moments, and the recovered books must
/// still balance.
#[test]
fn an_evicted_site_that_kept_up_takes_over_when_the_holder_is_lost_under_load() {
    let room = room(6);
    assert!(!was_settled(&room, 1));
    let load =
        room.spawn(&format!("bench --cluster lab.json --seconds 600 {LIGHT_LOAD}")).under_way();
    room.succeed("evict b --cluster lab.json");
    await_site_a_serving_alone(&room);
    room.succeed("verify --cluster lab.json --wait 60");
    lab(&room, &["kill a"]);
    drop(load);

    assert_eq!(recover(&room, "a")["grant"], "b");
    assert!(was_settled(&room, 1) && !was_settled(&room, 2));
    room.succeed("backup take --to backups --cluster lab.json");
    // The eviction of site B is still in force after the recovery, so it must be undone.
    lab(&room, &["wipe a", "start a"]);
    room.succeed("evict b --undo --cluster lab.json");
    rejoin(&room, &[]);
}

/// b1's volume has committed transfers that b2 and b3 never saw, and it is not mounted during the
/// recovery. When it is mounted afterwards, it must not affect the new ledger.
fn mount_a_survivors_volume_late(partitions: u16) {
    let room = room(partitions);
    let (old, half) = (room.cluster(), ACCOUNTS / 2);
    let (data, volume) = (&old.node("b1").unwrap().data, &room.folder().join("volume"));
    room.succeed("verify --cluster lab.json --wait 60");
    lab(&room, &["cut a:b"]);
    await_site_a_serving_alone(&room);
    // This election gives the old ledger's logs the same Raft term as the new ledger's will have.
    lab(&room, &["kill a1", "heal a:b1"]);
    for account in 1..=half {
        assert_eq!(
            pay(&room, 100 + u128::from(account), [account, account + half], 900)["outcome"],
            "settled"
        );
    }
    until(|| {
        let status = ask(&room, "status");
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["name"] == "b1" && it["entries_behind"] == 0)
    });
    lab(&room, &["kill a", "kill witness", "kill b1"]);
    fs::rename(data, volume).unwrap();
    lab(&room, &["heal", "start b1", "wipe witness"]);

    assert_eq!(recover(&room, "a")["may_lose_transfers"], true);
    (1..=20).for_each(|id| assert!(!was_settled(&room, id)));
    let emptied = ACCOUNTS;
    assert_eq!(pay(&room, 200, [emptied, 3], OPENING_BALANCE)["outcome"], "settled");
    let before = balances(&room);

    lab(&room, &["kill b1"]);
    fs::remove_dir_all(data).unwrap();
    fs::rename(volume, data).unwrap();
    // The node refuses to start with the new cluster file. With the old one it starts, but no peer
    // accepts it.
    room.refuse("node --cluster lab.json --name b1", &old.id.to_string());
    lab(&room, &["start b1"]);
    give_no_final_answer(&old, &["b1"]);
    assert_eq!(pay(&room, 201, [emptied, 4], 900)["outcome"], "declined");
    assert_eq!(balances(&room), before);
    rejoin(&room, &["b1", "a", "witness"]);
    assert_eq!(balances(&room), before);
}

#[test]
fn a_survivors_old_volume_does_not_join_the_recovered_ledger_of_one_partition() {
    mount_a_survivors_volume_late(1);
}

#[test]
fn a_survivors_old_volume_does_not_join_the_recovered_ledger_of_six_partitions() {
    mount_a_survivors_volume_late(6);
}

#[test]
fn a_replacement_that_only_the_lost_machines_knew_of_rejoins_the_recovered_ledger() {
    let room = room(6);
    assert!(!was_settled(&room, 1));
    room.succeed("verify --cluster lab.json --wait 60");
    lab(&room, &["kill b"]);
    await_site_a_serving_alone(&room);
    lab(&room, &["replace a3", "kill a", "wipe witness", "start b"]);
    let replacement = room.cluster().node("a3").unwrap().api.clone();

    recover(&room, "a");
    rejoin(&room, &["a", "witness"]);
    room.succeed("machines refresh --cluster lab.json");
    assert_eq!(room.cluster().node("a3").unwrap().api, replacement);
    lab(&room, &["kill b"]);
    assert!(was_settled(&room, 1));
}
