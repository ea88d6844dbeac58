//! Tests `meridian verify` on healthy clusters, and on clusters whose files have been tampered
//! with.

use std::fmt::Write;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ledger::{ArchiveBatch, ArchiveOffset, Record};
use serde_json::{Value, json};
use service::Caller;

use crate::connection::Connection;
use crate::frozen::thaw;
use crate::harness::{LIGHT_LOAD, TestDir, until};

const NODES: [&str; 6] = ["a1", "a2", "a3", "b1", "b2", "b3"];
const VERIFY: &str = "verify --cluster lab.json --wait 60";
const SEGMENT: &str = "archive/0/000000000000.segment";
const PACKED_SEGMENT: &str = "archive/0/000000000000.packed";

/// Runs a verification that must exit with `status`, and returns its findings without their
/// messages.
#[track_caller]
fn findings(dir: &TestDir, words: &str, status: i32) -> Vec<Value> {
    let (exit, report) = dir.spawn(words).finish();
    assert_eq!(exit, Some(status), "{report:#}");
    let brief =
        |it: &Value| json!([it["kind"], it["nodes"], it["partition"], it["file"], it["accounts"]]);
    report["findings"].as_array().unwrap().iter().map(brief).collect()
}

#[track_caller]
fn assert_sound(dir: &TestDir) -> Value {
    let report = dir.succeed(VERIFY);
    assert_eq!((&report["verdict"], &report["total"]), (&json!("sound"), &json!("0")));
    assert!(
        report["partitions"].as_array().unwrap().iter().all(|it| it["agreeing"] == json!(NODES)),
        "{report:#}"
    );
    report
}

fn data(dir: &TestDir, node: &str) -> PathBuf {
    dir.cluster().node(node).unwrap().data.clone()
}

fn overwrite(path: &Path, offset: u64, bytes: &[u8]) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

fn flip(path: &Path, offset: u64) {
    overwrite(path, offset, &[fs::read(path).unwrap()[offset as usize] ^ 1]);
}

#[test]
fn a_healthy_cluster_is_sound_under_load_and_incomplete_while_a_site_is_down() {
    let dir = TestDir::with_lab();
    let load =
        dir.spawn(&format!("bench --cluster lab.json --seconds 10 {LIGHT_LOAD}")).under_way();
    assert_sound(&dir);
    dir.succeed("lab kill a --dir .");
    let (status, report) = dir.spawn(VERIFY).finish();
    assert_eq!(
        (status, &report["verdict"], &report["total"]),
        (Some(2), &json!("incomplete"), &json!("0"))
    );
    let missing: Vec<_> =
        report["not_checked"].as_array().unwrap().iter().map(|it| &it["node"]).collect();
    assert_eq!(missing, NODES[..3], "{report:#}");
    dir.succeed("lab up --dir .");
    assert_sound(&dir);
    let settled = load.keeps_the_promises()["verdict"]["checked"]["settled"].as_u64().unwrap();
    let report = assert_sound(&dir);
    let postings =
        report["partitions"].as_array().unwrap().iter().map(|it| it["postings"].as_u64().unwrap());
    assert!(postings.sum::<u64>() >= 2 * settled, "{report:#}");
    assert_eq!(dir.spawn("cutoff show --cluster lab.json").finish().1["reason"], "unknown_cutoff");
}

#[test]
fn replicas_that_cannot_keep_up_are_not_checked() {
    let dir = TestDir::with_lab();
    dir.succeed("lab cut b3:all --dir .");
    let (status, report) = dir.spawn("verify --cluster lab.json --wait 10").finish();
    assert_eq!((status, &report["not_checked"][0]["node"]), (Some(2), &json!("b3")), "{report:#}");
}

/// It may have been migrated, and evidence from two releases cannot be compared.
#[test]
fn a_node_that_has_restarted_gives_no_evidence_for_an_earlier_verification() {
    let dir = TestDir::with_lab();
    let ask = |begin| {
        let body = json!({ "id": 7, "begin": begin, "mb_per_s": 64 }).to_string();
        Connection::open(&dir.cluster(), Caller::Operator, "b3").send(
            "post",
            "/v1/verification",
            body,
        )
    };
    until(|| ask(false).status == 200);
    dir.succeed("lab stop b3 --dir .");
    dir.succeed("lab up --dir .");
    until(|| ask(true).status != 503);
    assert_eq!(ask(true).json()["reason"], "verification_interrupted");
    assert_sound(&dir);
}

/// A node repairs its archive from a peer within moments, so the same byte is flipped on every
/// node.
#[test]
fn a_flipped_byte_and_a_forged_record_in_an_archive_are_named() {
    let dir = TestDir::new();
    dir.succeed("lab up --dir . --sample 100 --partitions 1");
    assert_sound(&dir);
    let segment = |node: &str| data(&dir, node).join(SEGMENT);
    let (first, len) = Record::decode(&fs::read(segment("a1")).unwrap(), ArchiveOffset(0)).unwrap();

    dir.succeed("lab pause all --dir .");
    NODES.iter().for_each(|node| flip(&segment(node), len as u64 + 3));
    dir.succeed("lab resume all --dir .");
    let (status, report) = dir.spawn(VERIFY).finish();
    assert_eq!((status, report["findings"].as_array().unwrap().len()), (Some(1), 6), "{report:#}");
    for (finding, node) in report["findings"].as_array().unwrap().iter().zip(NODES) {
        let place = json!([finding["kind"], finding["nodes"], finding["file"], finding["offset"]]);
        assert_eq!(place, json!(["damaged_archive", [node], SEGMENT, len]));
    }
    crate::monitoring::await_failed(&dir, "verify", 1);
    flip(&segment("a1"), len as u64 + 3);
    until(|| dir.spawn(VERIFY).finish().0 == Some(0));
    crate::monitoring::await_failed(&dir, "verify", 0);

    let Record::Opened(mut opening) = first else { panic!("{first:?}") };
    opening.balance.0 ^= 1;
    let mut forged = ArchiveBatch::default();
    forged.push(&Record::Opened(opening));
    overwrite(&segment("b2"), 0, &forged.bytes);
    let found = findings(&dir, VERIFY, 1);
    assert_eq!(found[0], json!(["unproved", ["b2"], 0, null, [opening.account.to_string()]]));
    assert!(found.contains(&json!(["archives_differ", ["b2"], 0, "archive/0", []])), "{found:?}");
    assert!(found.iter().all(|it| it[1] == json!(["b2"])), "{found:?}");
}

/// A balance whose `postcard` encoding is seven bytes that are unlikely to occur elsewhere in a
/// checkpoint, so that the test can find it there.
const MARKED_BALANCE: u64 = 0x5a5a_1234_5678;

fn marked_bytes() -> Vec<u8> {
    (0..7)
        .map(|place| ((2 * MARKED_BALANCE) >> (7 * place)) as u8 & 0x7f | u8::from(place < 6) << 7)
        .collect()
}

/// Swaps the marked balance with the one that is a unit higher, and recomputes the file's checksums.
/// The sum is unchanged, because a node would not load the checkpoint otherwise.
fn forge_balances(path: &Path) {
    let mut bytes = uncompressed(path);
    let mut higher = marked_bytes();
    higher[0] ^= 2;
    let places = [marked_bytes(), higher]
        .map(|balance| bytes.windows(7).position(|it| it == balance).unwrap());
    bytes.swap(places[0], places[1]);
    write_with_valid_checksums(path, bytes);
}

/// Changes the marked balance alone, and recomputes the file's checksums.
fn flip_marked_balance(path: &Path) {
    let mut bytes = uncompressed(path);
    let at = bytes.windows(7).position(|it| it == marked_bytes()).unwrap();
    bytes[at] ^= 2;
    write_with_valid_checksums(path, bytes);
}

/// The file's streams in their uncompressed form, which a node reads too. The checksums are left blank.
fn uncompressed(path: &Path) -> Vec<u8> {
    let (file, mut plain) = (fs::read(path).unwrap(), Vec::new());
    let mut rest = &file[..];
    while let Some(tag) = rest.split_off(..4) {
        plain.extend(b"MRD\x01");
        loop {
            let len = u32::from_le_bytes(*rest.split_off(..8).unwrap().first_chunk().unwrap());
            let mut payload = rest.split_off(..len as usize).unwrap().to_vec();
            if tag == b"MRD\x02" && len > 0 {
                payload = zstd::decode_all(&payload[..]).unwrap();
            }
            plain.extend([(payload.len() as u32).to_le_bytes(), [0; 4]].as_flattened());
            plain.extend(payload);
            if len == 0 {
                break;
            }
        }
    }
    plain
}

fn write_with_valid_checksums(path: &Path, mut bytes: Vec<u8>) {
    let (mut at, mut checksum) = (4, 0);
    while at < bytes.len() {
        let len = u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap()) as usize;
        let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
        [&bytes[at..at + 4], &bytes[at + 8..at + 8 + len]]
            .iter()
            .for_each(|part| hasher.update(part));
        checksum = hasher.finalize();
        bytes[at + 4..at + 8].copy_from_slice(&checksum.to_le_bytes());
        // An empty frame ends a stream, and the next begins with a tag.
        (at, checksum) = if len == 0 { (at + 12, 0) } else { (at + 8 + len, checksum) };
    }
    fs::write(path, bytes).unwrap();
}

/// The test needs two million accounts in one partition to make every node write a checkpoint.
#[test]
fn a_flipped_byte_in_a_checkpoint_and_a_replica_that_has_diverged_are_named() {
    let dir = TestDir::new();
    let mut accounts =
        format!("account,member,opening_balance,overdraft_limit\n1,1,{MARKED_BALANCE},0\n");
    writeln!(accounts, "2,1,{},0", MARKED_BALANCE + 1).unwrap();
    (3..=2_000_000).for_each(|account| writeln!(accounts, "{account},1,5,0").unwrap());
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv --partitions 1");
    let checkpoint = |node: &str| data(&dir, node).join("checkpoints/0");
    until(|| NODES.iter().all(|node| checkpoint(node).exists()));
    let offline = format!("verify --data {}", data(&dir, "a3").display());
    dir.refuse(&offline, "its node is running");

    flip(&checkpoint("b1"), 1_000_000);
    let (status, report) = dir.spawn(VERIFY).finish();
    let finding = &report["findings"][0];
    assert_eq!(
        (status, &finding["nodes"], &finding["file"]),
        (Some(1), &json!(["b1"]), &json!("checkpoints/0"))
    );
    assert!((700_000..=1_000_000).contains(&finding["offset"].as_u64().unwrap()), "{report:#}");
    flip(&checkpoint("b1"), 1_000_000);

    dir.succeed("lab kill a3 --dir .");
    assert_eq!(findings(&dir, &offline, 0), Vec::<Value>::new());
    flip(&data(&dir, "a3").join(PACKED_SEGMENT), 100_000);
    let damaged = json!(["damaged_archive", ["a3"], 0, PACKED_SEGMENT, []]);
    assert_eq!(findings(&dir, &offline, 1), [damaged]);
    flip(&data(&dir, "a3").join(PACKED_SEGMENT), 100_000);
    let sound = fs::read(checkpoint("a3")).unwrap();
    flip_marked_balance(&checkpoint("a3"));
    assert_eq!(findings(&dir, &offline, 1)[0], json!(["unproved", ["a3"], 0, null, ["1"]]));
    fs::write(checkpoint("a3"), sound).unwrap();
    forge_balances(&checkpoint("a3"));
    let unproved = json!(["unproved", ["a3"], 0, null, ["1", "2"]]);
    assert_eq!(findings(&dir, &offline, 1)[0], unproved);

    dir.succeed("lab up --dir .");
    let found = findings(&dir, VERIFY, 1);
    assert!(
        found.contains(&unproved)
            && found.contains(&json!(["accounts_differ", ["a3"], 0, null, ["1", "2"]]))
    );
    assert!(found.iter().all(|it| it[1] == json!(["a3"])), "{found:?}");

    dir.succeed("lab kill a3 --dir .");
    dir.succeed("lab wipe a3 --dir .");
    dir.succeed("lab up --dir .");
    assert_sound(&dir);
}

#[test]
fn a_funding_that_has_a_transfers_id_is_named() {
    let dir = thaw("aa855f65/unswitched.tar.xz");
    dir.succeed("lab up --dir .");
    let report = dir.succeed("verify --cluster lab.json");
    assert_eq!(report["fundings_with_a_transfers_id"], json!([crate::upgrade::SHARED_ID]));
}
