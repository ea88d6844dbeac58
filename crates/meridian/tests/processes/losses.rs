//! Tests that no loss passes in silence: the runbook's procedures that give a history up, the consent
//! that `meridian recover` demands, and its list of doubtful transfers.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use config::Cluster;
use ledger::TransferId;
use replication::disk::{Entry, LogWrite};
use serde_json::{Value, json};
use store::offline;

use crate::backups::ELSEWHERE;
use crate::harness::{TestDir, https, until};
use crate::marks::{copy_aside, swap_with_copies};
use crate::recovery::{
    ask, await_a_wait_for, await_the_usual_voters, balance, contents, lab, pay, rejoin, start_lab,
    was_settled,
};

const ALL_BUT_A3: [&str; 6] = ["a1", "a2", "b1", "b2", "b3", "witness"];
/// The IDs of an invoice that was declined, of the credit that then funded it, and of its second attempt.
const INVOICE: u128 = 11;
const CREDIT: u128 = 12;
const AGAIN: u128 = 13;

fn on_each(dir: &TestDir, action: &str, nodes: &[&str]) {
    nodes.iter().for_each(|node| lab(dir, &[&format!("{action} {node}")]));
}

/// Leaves every node stopped. Only a3 has the invoice, because the other disks have been put back, and so has the mark.
fn lose_an_invoice_on_all_disks_but_one() -> TestDir {
    let dir = start_lab(2);
    let data = |node| dir.cluster().node(node).unwrap().data.clone();
    assert!(!was_settled(&dir, 1));
    dir.succeed("verify --cluster lab.json --wait 60");
    await_the_usual_voters(&dir);
    lab(&dir, &["kill all"]);
    for data in ALL_BUT_A3.map(data) {
        let copied =
            Command::new("cp").arg("-a").args([&data, &data.with_extension("old")]).status();
        assert!(copied.unwrap().success());
    }
    copy_aside(&dir, &["mark"]);
    lab(&dir, &["up"]);
    assert_eq!(pay(&dir, INVOICE, [3, 4], 1_100)["outcome"], "declined");
    assert_eq!(pay(&dir, CREDIT, [5, 3], 1_000)["outcome"], "settled");
    assert_eq!(pay(&dir, AGAIN, [3, 4], 1_100)["outcome"], "settled");
    dir.succeed("verify --cluster lab.json --wait 60");
    lab(&dir, &["kill all"]);
    for data in ALL_BUT_A3.map(data) {
        fs::remove_dir_all(&data)
            .and_then(|()| fs::rename(data.with_extension("old"), &data))
            .unwrap();
    }
    swap_with_copies(&dir, &["mark"]);
    dir
}

/// The ledger waits for a3, which starts without its volume. It is left stopped, with that volume back.
fn resume_without_the_disk_of_a3(dir: &TestDir) {
    on_each(dir, "start", &ALL_BUT_A3);
    await_a_wait_for(dir, "a3 to report");
    let data = dir.cluster().node("a3").unwrap().data.clone();
    let volume = data.with_extension("unmounted");
    fs::rename(&data, &volume).and_then(|()| fs::create_dir(&data)).unwrap();
    lab(dir, &["start a3"]);
    (2..=10).for_each(|id| assert!(!was_settled(dir, id)));
    lab(dir, &["kill a3"]);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(volume, &data)).unwrap();
}

/// Follows "Give a history up" in the runbook. A member that knows only the old ledger must be stopped.
#[track_caller]
fn give_up(dir: &TestDir, nodes: &[&str]) {
    Cluster { file: dir.path().join("old.json"), ..dir.cluster() }.save().unwrap();
    on_each(dir, "wipe", nodes);
    let report =
        dir.succeed("recover --announce-loss --yes --accept-loss --keep-unanswered --timeout 60 --cluster lab.json");
    assert!(report["verdict"].as_str().unwrap().contains("of any age may be LOST"), "{report}");

    let id = wire::text::of_id(TransferId(INVOICE));
    let resend = format!(
        "transfer --debit 3 --credit 4 --amount 1100 --id {id} --timeout 60 --cluster old.json"
    );
    let (_, answer) = dir.spawn(&resend).finish();
    assert_eq!([&answer["reason"], &answer["loss"]], ["ledger_changed", "unknown"], "{answer}");
    assert!(was_settled(dir, 1));
    rejoin(dir, &[]);
}

/// Follows docs/ledger-change.md, with enough money to pay twice.
fn pay_the_invoice_once(dir: &TestDir) {
    assert_eq!(pay(dir, INVOICE, [3, 999], 1)["outcome"], "declined");
    for (id, accounts, amount) in
        [(CREDIT, [5, 3], 1_000), (20, [6, 3], 1_000), (AGAIN, [3, 4], 1_100)]
    {
        assert_eq!(pay(dir, id, accounts, amount)["replayed"], false);
    }
    assert_eq!(pay(dir, INVOICE, [3, 4], 1_100)["outcome"], "conflict");
    assert_eq!(balance(dir, 4), 2_100);
}

#[test]
fn the_procedure_for_a_node_that_holds_lost_transfers_ends_with_a_new_ledger_id() {
    let dir = lose_an_invoice_on_all_disks_but_one();
    resume_without_the_disk_of_a3(&dir);
    lab(&dir, &["start a3"]);
    until(|| ask(&dir, "status")["waiting_for"].to_string().contains("a3 to be examined"));
    give_up(&dir, &["a3"]);
    assert!(was_settled(&dir, 10));
    pay_the_invoice_once(&dir);
}

#[test]
fn a_loss_is_announced_although_the_node_that_showed_it_was_emptied() {
    let dir = lose_an_invoice_on_all_disks_but_one();
    resume_without_the_disk_of_a3(&dir);
    lab(&dir, &["start a3"]);
    let says = |text| ask(&dir, "status")["waiting_for"].to_string().contains(text);
    until(|| says("are LOST from the ledger"));
    assert!(!was_settled(&dir, 30));
    lab(&dir, &["kill all", "wipe a3", "start all"]);
    assert!(was_settled(&dir, 10));
    until(|| says("--announce-loss"));
    until(|| {
        crate::monitoring::get(&dir, "b1", "/metrics").1.contains("\nmeridian_transfers_lost 1")
    });

    lab(&dir, &["kill all"]);
    let report = dir.succeed("recover --yes --accept-loss any --timeout 60 --cluster lab.json");
    assert!(report["verdict"].as_str().unwrap().contains("of any age may be LOST"), "{report}");
    rejoin(&dir, &[]);
    assert!(!says("LOST"));
}

/// The first segment of partition 0, unpacked.
fn first_segment(data: &Path) -> Vec<u8> {
    store::read_archive(data, ledger::PartitionId(0), 0..32 << 20).unwrap()
}

fn replace_first_segment(data: &Path, bytes: &[u8]) {
    let plain = data.join("archive/0/000000000000.segment");
    drop(fs::remove_file(plain.with_extension("packed")));
    fs::write(plain, bytes).unwrap();
}

/// Replaces the records that begin in this range with those of another history.
fn forge_archive(data: &Path, range: Range<usize>) {
    let (bytes, mut at) = (first_segment(data), 0);
    let mut forged = ledger::ArchiveBatch::at(ledger::ArchiveOffset(0));
    while at < range.end
        && let Ok((mut record, len)) = ledger::Record::decode(&bytes[at..], forged.end())
    {
        match &mut record {
            _ if at < range.start => {}
            ledger::Record::Decided(decision) => decision.transfer.id.0 ^= 2,
            // The backup's audit entry comes last, and would have another time.
            ledger::Record::Piece(piece) => {
                let mut fields = json!(piece);
                fields["bytes"][1][0] = json!(fields["bytes"][1][0].as_u64().unwrap() ^ 1);
                *piece = serde_json::from_value(fields).unwrap();
            }
            _ => {}
        }
        forged.push(&record);
        at += len;
    }
    replace_first_segment(data, &[&forged.bytes, &bytes[at..]].concat());
}

/// Starts a3 on its present disk once it needs a state transfer, and the others have other records from this offset on.
fn return_after_a_compaction(dir: &TestDir, fork: usize) {
    lab(dir, &["kill a3"]);
    let data = &dir.cluster().node("a3").unwrap().data.clone();
    let old = &data.with_extension("old");
    assert!(Command::new("cp").arg("-a").args([data, old]).status().unwrap().success());
    let mut own = first_segment(old);
    let end = own.len();
    if fork > 0 {
        // A power loss takes the records that no checkpoint has made durable.
        own.truncate(fork);
        replace_first_segment(old, &own);
    }
    lab(dir, &["up"]);
    // A draft does not count, since its node keeps the log until it is complete.
    let has_new_checkpoint = |node: &config::Node| {
        let files = ["0", "0.1"].map(|name| node.data.join("checkpoints").join(name));
        files.iter().flat_map(fs::metadata).any(|it| it.len() > 1 << 20)
    };
    let rows = String::from_iter((100..2_000_000).map(|account| format!("{account},7,5,0\n")));
    let accounts = format!("account,member,opening_balance,overdraft_limit\n{rows}");
    fs::write(dir.path().join("more.csv"), accounts).unwrap();
    dir.succeed("accounts import more.csv --cluster lab.json");
    until(|| dir.cluster().data_nodes().all(has_new_checkpoint));
    dir.succeed("verify --cluster lab.json --wait 60");
    lab(dir, &["kill all"]);
    // Its log may reach a little further than its archive.
    let forge_the_others = || {
        for node in dir.cluster().data_nodes().filter(|node| node.name != "a3") {
            forge_archive(&node.data, fork..end + 8192);
        }
    };
    forge_the_others();
    fs::remove_dir_all(data).and_then(|()| fs::rename(old, data)).unwrap();
    lab(dir, &["start all"]);
    let is_named =
        || ask(dir, "status")["waiting_for"].to_string().contains("a3 to be examined: transfers");
    until(is_named);
    assert!(first_segment(data).starts_with(&own));
    // A second forgery undoes the first, which `verify` would find.
    lab(dir, &["kill all"]);
    forge_the_others();
    lab(dir, &["start all"]);
    until(is_named);
}

/// A lab cannot revert a leader with its memory, so the test writes the records that the other history would have left.
/// A restore gives a3 a checkpoint that confirms its own, and so many openings make the others compact their logs.
#[test]
fn a_node_is_named_if_only_its_archive_shows_the_lost_transfer() {
    let dir = start_lab(1);
    assert!(!was_settled(&dir, 1));
    dir.succeed("backup take --to backups --cluster lab.json");
    lab(&dir, &["restore --from backups"]);
    return_after_a_compaction(&dir, 0);
    assert!(!was_settled(&dir, 2));
    give_up(&dir, &["a3"]);
}

/// No checkpoint confirms a3's records, so only the replay of its log can.
#[test]
fn a_node_is_named_if_only_the_replay_of_its_log_shows_the_lost_transfer() {
    let dir = start_lab(1);
    assert!(!was_settled(&dir, 1));
    dir.succeed("backup take --to backups --cluster lab.json");
    lab(&dir, &["restore --from backups"]);
    let restored = first_segment(&dir.cluster().node("a3").unwrap().data);
    dir.succeed("backup take --to later --cluster lab.json");
    dir.succeed("verify --cluster lab.json --wait 60");
    return_after_a_compaction(&dir, restored.len());
}

#[test]
fn a_restore_announces_the_loss_that_its_backup_followed() {
    let dir = lose_an_invoice_on_all_disks_but_one();
    resume_without_the_disk_of_a3(&dir);
    lab(&dir, &["start a3"]);
    until(|| ask(&dir, "status")["waiting_for"].to_string().contains("are LOST from the ledger"));
    assert!(!was_settled(&dir, 30));
    lab(&dir, &["wipe a3", "start a3"]);
    until(|| dir.spawn("backup take --to backups --cluster lab.json").finish().0 == Some(0));
    lab(&dir, &["restore --from backups"]);
    let file = fs::read_to_string(dir.path().join("lab.json")).unwrap();
    assert!(file.contains(r#""loss": "unknown""#), "{file}");
}

/// This host asks for no status, and so gets no record of the finding.
fn find_the_loss_unseen_after_a_backup(dir: &TestDir) {
    resume_without_the_disk_of_a3(dir);
    until(|| dir.spawn("backup take --to backups --cluster lab.json").finish().0 == Some(0));
    lab(dir, &["start a3"]);
    until(|| {
        crate::monitoring::get(dir, "b1", "/metrics").1.contains("\nmeridian_transfers_lost 1")
    });
}

/// Gives the stopped lab the folders `north` and `south`.
fn add_two_stores(dir: &TestDir) {
    let file = dir.path().join("lab.json");
    let stores = ["north", "south"].map(|name| {
        fs::create_dir(dir.path().join(name)).unwrap();
        json!({"name": name, "folder": dir.path().join(name)})
    });
    let mut cluster: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    cluster["history"] = json!({"keep_local": "1 GB", "stores": stores});
    fs::write(file, cluster.to_string()).unwrap();
}

#[test]
fn a_restore_announces_a_loss_that_only_an_object_store_knows_of() {
    let dir = lose_an_invoice_on_all_disks_but_one();
    add_two_stores(&dir);
    find_the_loss_unseen_after_a_backup(&dir);
    until(|| dir.path().join(format!("north/v1/{}/loss", dir.cluster().id)).exists());
    lab(&dir, &["restore --from backups"]);
    assert_eq!(dir.cluster().predecessor.unwrap().loss, config::Loss::Unknown);
}

/// Its stores' folders are relative to the cluster file, which the restore moves away.
#[test]
fn a_lab_that_is_restored_beside_sound_object_stores_announces_only_the_loss_since_its_backup() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 10 --partitions 1 --keep-local 2MB");
    dir.succeed("backup take --to backups --cluster lab.json");
    lab(&dir, &["restore --from backups"]);
    assert_ne!(dir.cluster().predecessor.unwrap().loss, config::Loss::Unknown);
}

#[test]
fn a_restore_does_not_take_a_silent_object_store_for_one_that_knows_of_no_loss() {
    let dir = start_lab(1);
    assert!(!was_settled(&dir, 1));
    dir.succeed("backup take --to backups --cluster lab.json");
    lab(&dir, &["down"]);
    add_two_stores(&dir);
    let restore = || {
        let report = dir.succeed(&format!(
            "restore --from backups --succeeds lab.json --rehearsal {ELSEWHERE}"
        ));
        let cluster = config::Cluster::load(&dir.path().join("new/cluster.json")).unwrap();
        fs::remove_dir_all(dir.path().join("new")).unwrap();
        (cluster.predecessor.unwrap().loss, report["unanswered_stores"].to_string())
    };
    let (loss, unanswered) = restore();
    assert!(loss != config::Loss::Unknown, "{unanswered}");

    fs::remove_dir_all(dir.path().join("south")).unwrap();
    let (loss, unanswered) = restore();
    assert_eq!(loss, config::Loss::Unknown);
    assert!(unanswered.contains("south") && !unanswered.contains("north"), "{unanswered}");
}

#[test]
fn a_restore_announces_a_loss_that_was_found_after_its_backup() {
    let dir = lose_an_invoice_on_all_disks_but_one();
    resume_without_the_disk_of_a3(&dir);
    let take =
        || until(|| dir.spawn("backup take --to backups --cluster lab.json").finish().0 == Some(0));
    take();
    lab(&dir, &["start a3"]);
    until(|| ask(&dir, "status")["waiting_for"].to_string().contains("are LOST from the ledger"));
    take();
    lab(&dir, &["kill all"]);
    let loss_after = |options: &str| {
        let (stopped, to) = (ALL_BUT_A3.join(","), crate::backups::ELSEWHERE);
        let restore = format!("restore --from backups --backup 1 --stopped a3,{stopped} {to}");
        let report = dir.succeed(&format!("{restore} {options}"));
        let restored = Cluster::load(report["restored"]["cluster"].as_str().unwrap().as_ref());
        let restored = restored.unwrap();
        fs::remove_dir_all(restored.directory()).unwrap();
        restored.predecessor.unwrap().loss
    };
    assert_eq!(loss_after("--new-authority --any-signer"), config::Loss::Unknown);
    fs::remove_dir_all(dir.path().join("backups/000002")).unwrap();
    assert_eq!(loss_after("--succeeds lab.json"), config::Loss::Unknown);
}

#[test]
fn the_procedure_for_two_histories_ends_with_a_new_ledger_id() {
    let dir = lose_an_invoice_on_all_disks_but_one();
    resume_without_the_disk_of_a3(&dir);
    lab(&dir, &["kill all", "start a3"]);
    until(|| ask(&dir, "status")["seen_by"] == "a3");
    lab(&dir, &["start all"]);
    await_a_wait_for(&dir, "choose between two histories");
    give_up(&dir, &["a3"]);
    assert!(was_settled(&dir, 10));
    pay_the_invoice_once(&dir);
}

#[test]
fn a_lone_site_replaces_its_witness_only_once_the_other_site_is_named_as_stopped() {
    let dir = start_lab(2);
    lose_site_b(&dir);
    lab(&dir, &["kill witness"]);
    await_a_wait_for(&dir, "contact with the witness");
    let old = dir.cluster().node("witness").unwrap().clone();
    let replace = format!("machines replace witness --at {}/{}", old.api, old.peer);
    until(|| {
        let report = ask(&dir, &replace);
        assert_eq!(dir.cluster().node("witness").unwrap().since, 0, "{report}");
        report.to_string().contains("--stopped b1,b2,b3")
    });
    dir.succeed(&format!("{replace} --stopped b1,b2,b3 --cluster lab.json"));
}

/// A file that stands in for the hypervisor's device.
pub fn vmclock(dir: &TestDir, name: &str) -> (std::path::PathBuf, fs::File) {
    let path = dir.path().join(name);
    let device = fs::File::create(&path).unwrap();
    device.write_all_at(&[&b"VCLK"[..], &[0; 21], &[1], &[0; 86]].concat(), 0).unwrap();
    (path, device)
}

fn lose_site_b(dir: &TestDir) {
    await_the_usual_voters(dir);
    lab(dir, &["kill b"]);
    let votes_alone = |partition: &Value| partition["voters"] == json!(["a1", "a2", "a3"]);
    until(|| ask(dir, "status")["partitions"].as_array().unwrap().iter().all(votes_alone));
}

#[test]
fn a_lone_sites_ledger_resumes_after_a_power_loss_that_damages_the_witnesss_last_write() {
    let dir = start_lab(2);
    lose_site_b(&dir);
    assert!(!was_settled(&dir, 1));
    lab(&dir, &["kill all"]);
    let log = fs::read_dir(dir.cluster().node("witness").unwrap().data.join("log")).unwrap();
    let last_sector = |file: std::path::PathBuf| {
        let number: u32 = file.file_name()?.to_str()?.strip_suffix(".wal")?.parse().ok()?;
        let is_written = |sector: &[u8]| sector[496..].starts_with(&number.to_le_bytes());
        Some((number, fs::read(&file).unwrap().chunks(512).rposition(is_written)?, file))
    };
    let (_, sector, file) = log.filter_map(|it| last_sector(it.unwrap().path())).max().unwrap();
    let file = fs::File::options().write(true).open(file).unwrap();
    file.write_all_at(&[0; 256], sector as u64 * 512).unwrap();
    lab(&dir, &["start all"]);
    assert!(was_settled(&dir, 1));
    await_the_usual_voters(&dir);
}

/// The device's other fields change all the time.
#[test]
fn a_node_and_the_witness_stop_once_the_hypervisor_calls_their_machine_a_copy() {
    let dir = start_lab(2);
    let (path, device) = vmclock(&dir, "one-machines-vmclock");
    let set = |offset, bytes: &[u8]| device.write_all_at(bytes, offset).unwrap();
    for (round, node) in [(1, "a2"), (2, "witness")] {
        let is_up = || {
            let status = ask(&dir, "status");
            status["nodes"]
                .as_array()
                .unwrap()
                .iter()
                .any(|it| it["name"] == node && it["up"] == true)
        };
        let has_stopped = || {
            let log = fs::read_to_string(dir.path().join(format!("logs/{node}.log"))).unwrap();
            log.contains("the hypervisor says that this machine has been cloned")
        };
        lab(&dir, &[&format!("kill {node}")]);
        until(|| !is_up());
        let mut start = dir.command(&format!("lab start {node} --dir ."));
        assert!(start.env("MERIDIAN_VMCLOCK", &path).output().unwrap().status.success());
        until(is_up);
        set(96, &[round]);
        assert!(!was_settled(&dir, round.into()) && !has_stopped());

        set(104, &[round]);
        until(|| has_stopped() && !is_up());
        until(|| dir.spawn(&format!("lab start {node} --dir .")).finish().0 == Some(0) && is_up());
        rejoin(&dir, &[]);
    }
}

/// Replaces a node's log with these entries and one more, which has the hash `branch`.
fn log_a_branch(data: &Path, shared: &[Entry], branch: u8) {
    let claim = offline::Claim::new(data).unwrap();
    let mut group = claim.read().unwrap().log.groups.remove(0);
    let &Entry { term, index, .. } = shared.last().unwrap();
    let forked =
        Entry { term, index: index + 1, context: vec![branch; 8].into(), ..Entry::default() };
    group.entries = [shared, &[forked]].concat();
    claim.write_log(LogWrite { node_state: None, groups: vec![group.into_write()] }).unwrap();
}

/// A lab cannot revert a process with its memory, so the test writes the logs that such a leader leaves.
#[test]
fn the_procedure_for_two_branches_ends_with_a_new_ledger_id() {
    let dir = start_lab(1);
    assert!(!was_settled(&dir, 1));
    dir.succeed("verify --cluster lab.json --wait 60");
    lab(&dir, &["pause all", "kill all"]);
    let cluster = dir.cluster();
    let logs = cluster
        .data_nodes()
        .map(|it| offline::read(&it.data).unwrap().log.groups.remove(0).entries);
    let shared = logs.max_by_key(|log| log.last().map(|it| (it.term, it.index))).unwrap();
    for node in cluster.data_nodes() {
        log_a_branch(&node.data, &shared, node.name.as_bytes()[0]);
    }
    lab(&dir, &["start all"]);
    await_a_wait_for(&dir, "to choose a branch");
    give_up(&dir, &["a"]);
}

#[test]
fn yes_accepts_neither_a_loss_nor_lost_machines_that_may_be_running() {
    let dir = start_lab(1);
    assert!(!was_settled(&dir, 1));
    dir.succeed("verify --cluster lab.json --wait 60");
    lab(&dir, &["kill all", "wipe witness"]);
    let before = contents(&dir.path().join("nodes"));
    let is_refused = |options: &str, advice: &str| {
        let (status, report) =
            dir.spawn(&format!("recover --lost a --yes {options} --cluster lab.json")).finish();
        assert!(
            status == Some(1) && report["message"].as_str().unwrap().ends_with(advice),
            "{report}"
        );
    };
    let dry_run = dir.succeed("recover --lost a --dry-run --cluster lab.json");
    let accept = format!("--accept-loss {}", dry_run["resend_since"].as_str().unwrap());
    is_refused("--accept-loss", "--stopped a1,a2,a3");
    is_refused("--accept-loss --stopped a1,a2", "--stopped a3");
    is_refused("--stopped a", &accept);
    is_refused("--stopped a --accept-loss 2999-01-01T00:00:00Z", &accept);
    is_refused(&format!("--stopped a --announce-loss {accept}"), "--accept-loss any");
    dir.refuse(
        "recover --lost a --yes --accept-loss yesterday --cluster lab.json",
        "a time in UTC",
    );
    assert_eq!(contents(&dir.path().join("nodes")), before);

    dir.succeed(&format!(
        "recover --lost a --stopped a --yes {accept} --keep-unanswered --timeout 60 --cluster lab.json"
    ));
    assert!(was_settled(&dir, 1));
}

/// Site A logs these requests but cannot commit them. Site B then serves alone, spends the money, declines the
/// invoice, which has these `terms`, settles the transfer `CREDIT`, and is destroyed with the witness.
fn lose_the_only_record_of_a_decline(terms: &str) -> TestDir {
    lose_a_decline(start_lab(1), terms)
}

/// The same in a lab that may have a standby, which then has the decline.
fn lose_a_decline(dir: TestDir, terms: &str) -> TestDir {
    assert!(!was_settled(&dir, 1));
    dir.succeed("verify --cluster lab.json --wait 60");
    let id = wire::text::of_id(TransferId(INVOICE));
    lab(&dir, &["pause a", "kill a"]);
    assert_eq!(pay(&dir, 2, [3, 5], 900)["outcome"], "settled");
    let invoice =
        format!("transfer --debit 3 --credit 4 --amount 900 --id {id} {terms} --timeout 60");
    assert_eq!(ask(&dir, &invoice)["outcome"], "declined");
    assert_eq!(pay(&dir, CREDIT, [6, 7], 50)["outcome"], "settled");
    dir.lab().await_standby().unwrap();
    lab(&dir, &["kill all", "wipe witness"]);

    let cluster = dir.cluster();
    let has_id = |id| {
        move |it: &ledger::Command| {
            it.payment().is_some_and(|it| it.widened().step.payment.id.0 == id)
        }
    };
    let at_b = ["b1", "b2"]
        .into_iter()
        .flat_map(|node| decoded(&log_of(&cluster, node).entries))
        .flat_map(|it| it.commands);
    let mut commands =
        Vec::from([INVOICE, CREDIT].map(|id| at_b.clone().find(has_id(id)).unwrap()));
    // A funding's reservation is decided again too, but is no bank's transfer.
    let transfer = ledger::Transfer::reservation(ledger::TransferId(!INVOICE));
    let ledger::StepRequest { origin, absent_below, .. } = commands[0].payment().unwrap().widened();
    let reservation = ledger::Request { transfer, origin, absent_below };
    commands.push(ledger::Command::Transfer(reservation));
    log_in_site_a(&cluster, commands);
    dir
}

fn log_of(cluster: &Cluster, node: &str) -> replication::disk::StoredGroup {
    offline::read(&cluster.node(node).unwrap().data).unwrap().log.groups.remove(0)
}

fn decoded(entries: &[Entry]) -> Vec<ledger::Entry> {
    let entries = entries.iter().filter(|it| !it.data.is_empty());
    entries.map(|it| node::entry::decode(&it.data, it.term, &[])).collect()
}

/// No test can cut a link at the very moment, so this writes the entry that site A would have.
fn log_in_site_a(cluster: &Cluster, commands: Vec<ledger::Command>) {
    let logs = ["a1", "a2", "a3"].into_iter().map(|node| (node, log_of(cluster, node)));
    let (leader, mut log) =
        logs.max_by_key(|(_, log)| log.entries.last().map(|it| (it.term, it.index))).unwrap();
    let epoch = decoded(&log.entries).last().unwrap().epoch.next();
    let data = node::entry::encode(&ledger::Entry { epoch, commands, ..Default::default() });
    let &Entry { term, index, .. } = log.entries.last().unwrap();
    log.entries.push(Entry {
        term,
        index: index + 1,
        context: vec![0; 8].into(),
        data,
        ..Entry::default()
    });
    let write = LogWrite { node_state: None, groups: vec![log.into_write()] };
    offline::Claim::new(&cluster.node(leader).unwrap().data).unwrap().write_log(write).unwrap();
}

const WITHOUT_B: &str =
    "recover --lost b --stopped b --yes --accept-loss --timeout 60 --cluster lab.json";

#[test]
fn a_recovery_without_the_witness_waits_for_the_senders_and_then_pays_only_what_was_settled() {
    for terms in ["", "--reference invoice-17"] {
        let dir = lose_the_only_record_of_a_decline(terms);
        let before = contents(&dir.path().join("nodes"));
        let questions = |options: &str| {
            let (status, report) = dir.spawn(&format!("{WITHOUT_B} {options}")).finish();
            assert_eq!(
                (status, &report["reason"]),
                (Some(1), &json!("answers_needed")),
                "{report}"
            );
            fs::read_to_string(dir.path().join(report["questions"].as_str().unwrap())).unwrap()
        };
        let invoice = wire::text::of_id(TransferId(INVOICE)).to_string();
        let asked = questions("");
        // As a spreadsheet saves it.
        let declined = asked.replace(&format!(",,{invoice}"), &format!(",Declined,{invoice}"));
        let declined = format!("\u{feff}{}", declined.replace(',', ";").replace('\n', "\r\n"));
        fs::write(dir.path().join("first.csv"), declined).unwrap();
        let rest = questions("--answers first.csv");
        assert!(asked.contains(&invoice) && !rest.contains(&invoice), "{asked}{rest}");
        assert_eq!(contents(&dir.path().join("nodes")), before);

        let keep = |row: &str| row.replacen(",,", ",settled,", 1) + "\n";
        fs::write(dir.path().join("rest.csv"), String::from_iter(rest.lines().map(keep))).unwrap();
        dir.succeed(&format!("{WITHOUT_B} --answers first.csv --answers rest.csv"));
        assert_eq!([3, 4, 7].map(|it| balance(&dir, it)), [1_000, 1_000, 1_050]);
        rejoin(&dir, &["b1", "b2", "b3"]);
        assert_eq!(pay(&dir, INVOICE, [3, 999], 1)["outcome"], "declined");
    }
}

#[test]
fn a_recovery_asks_nobody_about_a_decline_that_the_standby_has_and_does_not_pay_it() {
    for option in ["", "--keep-unanswered"] {
        let dir = start_lab(1);
        lab(&dir, &["up --standby"]);
        let dir = lose_a_decline(dir, "");
        let report = dir.succeed(&format!("{WITHOUT_B} --standby standby/lab.json {option}"));
        assert_eq!(report["doubtful"], json!([]));
        assert_eq!([3, 4, 5, 7].map(|it| balance(&dir, it)), [100, 1_000, 1_900, 1_050]);
        rejoin(&dir, &["b"]);
        let again = pay(&dir, INVOICE, [3, 4], 900);
        assert_eq!((&again["outcome"], &again["replayed"]), (&json!("declined"), &json!(true)));
    }
}

#[test]
fn a_recovery_that_is_told_not_to_wait_lists_the_declined_transfer_that_it_pays() {
    for terms in ["", "--reference invoice-17"] {
        let dir = lose_the_only_record_of_a_decline(terms);
        let report = dir.succeed(&format!("{WITHOUT_B} --keep-unanswered"));
        assert_eq!(balance(&dir, 4), 1_900);
        let row = |it: &Value| {
            format!("{},{}", it["id"].as_str().unwrap(), it["debit"].as_str().unwrap())
        };
        let mut doubtful = Vec::from_iter(report["doubtful"].as_array().unwrap().iter().map(row));
        doubtful.sort();
        let expected = [(INVOICE, 3), (CREDIT, 6)];
        assert_eq!(
            doubtful,
            expected.map(|(id, debit)| format!("{},{debit}", wire::text::of_id(TransferId(id))))
        );
        let list = dir.path().join(format!("doubtful-{}.csv", dir.cluster().id));
        let list = fs::read_to_string(list).unwrap();
        assert!(list.starts_with("id,debit,") && list.lines().count() == 3, "{list}");
        assert!(doubtful.iter().all(|row| list.contains(&format!("\n{row},0,"))), "{list}");
    }
}

#[test]
fn an_unanswered_opening_does_not_take_the_number_that_a_lost_site_gave_to_another_member() {
    for logged in [&[3][..], &[3, 2]] {
        let dir = start_lab(1);
        let operator = |request, body| {
            https(&dir.cluster(), service::Caller::Operator, "a1", request, &body).unwrap()
        };
        for member in logged {
            let id = uuid::Uuid::new_v4();
            let quota = json!({ "id": id, "action": "set_quota", "member": member, "quota": 9 });
            assert_eq!(operator("POST /v1/changes", quota).0, 200);
        }
        dir.succeed("verify --cluster lab.json --wait 60");
        lab(&dir, &["pause all", "kill all", "wipe witness"]);
        let opening = |&member: &u64| {
            let (member, account) = (member.try_into().unwrap(), 7777.try_into().unwrap());
            ledger::Command::OpenOwn(ledger::CallRef(0), ledger::OwnOpening { member, account })
        };
        log_in_site_a(&dir.cluster(), logged.iter().map(opening).collect());

        let (_, report) = dir.spawn(WITHOUT_B).finish();
        let file = dir.path().join(report["questions"].as_str().unwrap());
        let answer = |row: &str| {
            let told = if row.contains("member 2") { ",opened," } else { ",nothing," };
            row.replacen(",,", told, 1) + "\n"
        };
        let answers = String::from_iter(fs::read_to_string(file).unwrap().lines().map(answer));
        fs::write(dir.path().join("told.csv"), answers).unwrap();
        dir.succeed(&format!("{WITHOUT_B} --answers told.csv"));
        let (_, account) = operator("GET /v1/accounts/7777", Value::Null);
        assert_eq!(account["member"], json!(logged.get(1)), "{account}");
    }
}

mod known_issues {
    use super::*;

    /// The second start has the very disks and the mark of the first, after which the ledger had to resume.
    #[test]
    #[should_panic(expected = "the ledger has resumed without the transfer")]
    fn a_ledger_whose_disks_and_mark_have_gone_back_does_not_resume_without_a_transfer() {
        let dir = start_lab(1);
        lab(&dir, &["kill all"]);
        copy_aside(&dir, &["nodes", "mark"]);
        lab(&dir, &["up"]);
        assert!(!was_settled(&dir, 1));
        lab(&dir, &["kill all"]);
        swap_with_copies(&dir, &["nodes", "mark"]);
        lab(&dir, &["start all"]);
        let answer = pay(&dir, 1, [1, 2], 10);
        assert!(answer["replayed"] != false, "the ledger has resumed without the transfer");
    }

    #[test]
    #[should_panic(expected = "the recovery has paid a declined transfer")]
    fn a_recovery_pays_no_declined_transfer_although_its_sender_does_not_answer() {
        let dir = lose_the_only_record_of_a_decline("");
        dir.succeed(&format!("{WITHOUT_B} --keep-unanswered"));
        assert_eq!(balance(&dir, 4), 1_000, "the recovery has paid a declined transfer");
    }

    #[test]
    #[should_panic(expected = "the restore hides the loss")]
    fn a_restore_announces_a_loss_that_only_the_old_nodes_knew_of() {
        let dir = lose_an_invoice_on_all_disks_but_one();
        find_the_loss_unseen_after_a_backup(&dir);
        lab(&dir, &["restore --from backups"]);
        let loss = dir.cluster().predecessor.unwrap().loss;
        assert_eq!(loss, config::Loss::Unknown, "the restore hides the loss");
    }
}
