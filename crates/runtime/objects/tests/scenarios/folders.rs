//! Folders as stores, and the mistakes that can be made in naming them.

use std::fs;
use std::path::Path;
use std::process::Command;

use meridian_objects::{Backend, CONTENT_LEN, Deadlines, Key, Location, Stores, digest};
use tempfile::TempDir;

use crate::contract::Pair;
use crate::{BRIEF, PATIENT, SERIES, assert_says, segment, stores};

pub fn folder(name: &str, path: &Path) -> Backend {
    Backend::open(name, Location::Folder(path.into())).unwrap()
}

fn two_folders() -> (TempDir, Pair) {
    let dir = TempDir::new().unwrap();
    let folders = ["a", "b, 100% Zürich"].map(|name| dir.path().join(name));
    folders.iter().for_each(|it| fs::create_dir(it).unwrap());
    let stores = stores([folder("a", &folders[0]), folder("b", &folders[1])], PATIENT);
    (dir, Pair { stores, folders })
}

crate::contract::tests!(two_folders);

/// The hash was computed from the format's description, with Python's `hmac` and `cryptography`.
#[test]
fn an_objects_name_and_bytes_never_change() {
    let (_dir, Pair { stores, folders: [a, _] }) = two_folders();
    let bytes: Vec<_> = (0..CONTENT_LEN).map(|at| (at % 251) as u8).collect();
    stores.upload(SERIES.name(1234), &bytes).unwrap();
    let file = a.join("v1/00000000-0000-0000-0000-000000000001/003/000000001/000000001234");
    let hash = digest(&fs::read(file).unwrap()).map(|byte| format!("{byte:02x}")).concat();
    assert_eq!(hash, "c322835964714e42b32fffeb0ba9da2bc9d23aaa82064c9f4ceeacde89e14ded");
}

#[test]
fn several_nodes_may_upload_one_segment_at_once() {
    let ((_dir, Pair { stores, .. }), bytes) = (two_folders(), segment(0));
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| stores.upload(SERIES.name(0), &bytes).unwrap());
        }
    });
    assert_eq!(stores.mend(SERIES.name(0)), Ok(0));
}

#[test]
fn one_folder_under_two_names_is_not_two_copies() {
    let (dir, Pair { stores: proper, folders: [a, _] }) = two_folders();
    let link = dir.path().join("link");
    std::os::unix::fs::symlink(&a, &link).unwrap();
    proper.upload(SERIES.name(0), &segment(0)).unwrap();
    let stores = stores([folder("a", &a), folder("b", &link)], PATIENT);
    assert_says(stores.upload(SERIES.name(1), &segment(1)), "store b has the label");
    assert_says(stores.probe(SERIES.name(0)), "store b has the label");
}

#[test]
fn another_key_reads_nothing_and_replaces_nothing() {
    let ((_dir, Pair { stores, folders: [a, b] }), name) = (two_folders(), SERIES.name(0));
    stores.upload(name, &segment(0)).unwrap();
    let backends = vec![folder("a", &a), folder("b", &b)];
    let stranger = Stores::new(backends, Key::derive(&[8; 16]), PATIENT).unwrap();
    assert!(stranger.read(name, 0..8).is_err());
    assert_says(stranger.upload(name, &segment(1)), "has the label");
    assert_eq!(stores.mend(name), Ok(0));
}

#[test]
fn a_folder_that_is_not_mounted_is_not_created_and_works_once_it_is() {
    let ((_dir, pair), name) = (two_folders(), SERIES.name(0));
    fs::remove_dir(&pair.folders[1]).unwrap();
    let stores = stores([folder("a", &pair.folders[0]), folder("b", &pair.folders[1])], PATIENT);
    assert_says(stores.upload(name, &segment(0)), "is it mounted?");
    assert!(!pair.folders[1].exists() && !pair.files(name)[0].exists());
    fs::create_dir(&pair.folders[1]).unwrap();
    stores.upload(name, &segment(0)).unwrap();
}

/// Opening a pipe that has no writer blocks in the kernel, as a dead NFS mount does.
#[test]
fn a_folder_that_hangs_cannot_take_the_threads_of_the_other() {
    let ((_dir, pair), name) = (two_folders(), SERIES.name(0));
    let (bytes, [pipe, _]) = (segment(0), pair.files(name));
    pair.stores.upload(name, &bytes).unwrap();
    fs::remove_file(&pipe).unwrap();
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let [a, b] = &pair.folders;
    // With this hedge, all the readers are stuck in `a` before the first has it demoted.
    let stores =
        stores([folder("a", a), folder("b", b)], Deadlines { hedge: 100 * BRIEF, ..PATIENT });
    std::thread::scope(|scope| {
        for _ in 0..200 {
            scope.spawn(|| assert_eq!(stores.read(name, 8..16).unwrap(), bytes[8..16]));
        }
    });
}

#[test]
fn a_list_of_stores_that_cannot_work_is_refused() {
    let open = |backends| Stores::new(backends, Key::derive(&[7; 16]), PATIENT);
    let (_dir, Pair { folders: [a, b], .. }) = two_folders();
    assert_says(open(Vec::new()), "at least one");
    assert_says(open(vec![folder("a", &a), folder("a", &b)]), "a different name");
    assert_says(Backend::open("a", Location::Folder("old".into())), "an absolute path");
}

#[test]
fn a_folder_may_be_named_through_a_parent() {
    let dir = tempfile::tempdir().unwrap();
    ["data", "store"].into_iter().for_each(|it| fs::create_dir(dir.path().join(it)).unwrap());
    let location = meridian_objects::Location::Folder(dir.path().join("data/../store"));
    let backend = meridian_objects::Backend::open("a", location).unwrap();
    crate::stores([backend], crate::PATIENT).upload(SERIES.name(0), &segment(0)).unwrap();
    assert!(dir.path().join("store/label").exists());
}

/// A restore makes the directories as the operator, and the nodes must be able to write in them.
#[test]
fn a_new_directory_is_open_to_whoever_can_write_to_the_folder() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
    let (_dir, Pair { stores, folders: [a, _] }) = two_folders();
    // Only root can give it away.
    let _ = chown(&a, Some(4711), Some(4711));
    fs::set_permissions(&a, fs::Permissions::from_mode(0o770)).unwrap();
    stores.upload(SERIES.name(1), &vec![0; CONTENT_LEN as usize]).unwrap();
    let access = |it: &Path| fs::metadata(it).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let object = a.join(SERIES.name(1).to_string());
    assert_eq!(access(object.parent().unwrap()), access(&a));
    // The operator's umask must not hide the object either.
    assert_eq!(access(&object), (access(&a).0, access(&a).1, 0o100_640));
}

#[test]
fn a_store_can_neither_read_nor_invent_nor_move_a_copy_of_the_policy() {
    let directory = tempfile::tempdir().unwrap();
    let folder = Backend::open("a", Location::Folder(directory.path().into())).unwrap();
    let (stores, [one, other]) = (stores([folder], PATIENT), [1, 2].map(uuid::Uuid::from_u128));
    let file = |ledger| directory.path().join(format!("v1/{ledger}/policy"));
    assert_eq!(stores.policies(one), []);
    for ledger in [one, one, other] {
        stores
            .update_policy(ledger, |found| [found.unwrap_or_default(), b"secret"].concat())
            .unwrap();
    }
    assert_eq!(stores.policies(one), [Ok(b"secretsecret".to_vec())]);

    let sealed = std::fs::read(file(one)).unwrap();
    assert!(!sealed.windows(6).any(|it| it == b"secret"));
    for forged in [sealed, b"{}".to_vec()] {
        std::fs::write(file(other), forged).unwrap();
        assert!(matches!(stores.policies(other)[..], [Err(_)]));
    }
    stores.update_policy(other, |found| found.unwrap_or(b"anew").to_vec()).unwrap();
    assert_eq!(stores.policies(other), [Ok(b"anew".to_vec())]);
}
