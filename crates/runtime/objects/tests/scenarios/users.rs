//! Folders that several users share: a restore writes as the operator, and the nodes as themselves.
//!
//! Only root can act as other users. For anyone else, all of them are the same one.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::thread;

use meridian_objects::{Fault, Stores};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};
use tempfile::TempDir;

use crate::folders::folder;
use crate::{PATIENT, SERIES, assert_says, segment, stores};

const NODES: u32 = 64_711;
const OPERATOR: u32 = 64_712;
const ADMINS: u32 = 64_713;

/// The store's threads inherit the user of the thread that opens it.
fn as_user(user: u32, group: u32, path: &Path, work: impl FnOnce(Stores) + Send) {
    thread::scope(|scope| {
        scope.spawn(|| {
            if geteuid().is_root() {
                let (uid, gid) = (Uid::from_raw(user), Gid::from_raw(user));
                set_thread_groups(&[Gid::from_raw(group)]).unwrap();
                set_thread_res_gid(gid, gid, gid).unwrap();
                set_thread_res_uid(uid, uid, uid).unwrap();
            }
            work(stores([folder("a", path)], PATIENT));
        });
    });
}

fn folder_of(owner: u32, group: u32, mode: u32) -> TempDir {
    // Other users may be unable to enter `TMPDIR`.
    let dir = TempDir::new_in("/tmp").unwrap();
    let _ = chown(dir.path(), Some(owner), Some(group));
    fs::set_permissions(dir.path(), Permissions::from_mode(mode)).unwrap();
    dir
}

#[test]
fn the_nodes_read_and_upload_after_a_restore_by_another_user() {
    for (owner, group, mode) in
        [(NODES, ADMINS, 0o2770), (NODES, ADMINS, 0o775), (OPERATOR, NODES, 0o770)]
    {
        let (dir, bytes) = (folder_of(owner, group, mode), segment(0));
        as_user(OPERATOR, ADMINS, dir.path(), |it| it.upload(SERIES.name(0), &bytes).unwrap());
        let inner = dir.path().join("v1");
        let has_acls = rustix::fs::getxattr(&inner, "system.posix_acl_access", &mut [0; 99])
            != Err(rustix::io::Errno::NOTSUP);
        let is_closed = mode & 0o007 == 0;
        assert!(is_closed || fs::metadata(inner).unwrap().mode() & 0o002 == 0);
        as_user(NODES, NODES, dir.path(), |stores| {
            assert_eq!(stores.read(SERIES.name(0), 0..8).unwrap(), bytes[..8]);
            if is_closed || has_acls {
                stores.upload(SERIES.name(1), &bytes).unwrap();
            }
        });
    }
}

#[test]
fn an_object_that_may_not_be_read_is_not_called_damaged() {
    let (dir, name) = (folder_of(NODES, NODES, 0o700), SERIES.name(0));
    as_user(NODES, NODES, dir.path(), |stores| {
        stores.upload(name, &segment(0)).unwrap();
        let file = dir.path().join(name.to_string());
        fs::set_permissions(file, Permissions::from_mode(0o000)).unwrap();
        let faults = stores.inspect(name, &["a".into()]).faults;
        assert!(matches!(faults[..], [(_, Fault::Refused(_))]), "{faults:?}");
        assert_says(stores.mend(name), "store a refused");
    });
}

#[test]
fn the_users_in_a_folders_default_access_list_keep_their_access() {
    assert_is_shared(&folder_of(0, 0, 0o700), &[NODES, OPERATOR]);
}

#[test]
fn a_default_access_list_that_names_only_the_operator_does_not_shut_the_nodes_out() {
    assert_is_shared(&folder_of(NODES, 0, 0o700), &[OPERATOR]);
    assert_is_shared(&folder_of(0, NODES, 0o770), &[OPERATOR]);
}

/// Names these users in the folder's access lists, and lets first the operator and then the nodes upload.
fn assert_is_shared(dir: &TempDir, named: &[u32]) {
    let mut entries = [1, 4, 16, 32].map(|tag| (tag, u32::MAX)).to_vec();
    entries.extend(named.iter().map(|&user| (2, user)));
    entries.sort_unstable();
    let entry =
        |(tag, id): (u8, u32)| [[tag, 0, if tag == 32 { 0 } else { 7 }, 0], id.to_le_bytes()];
    let mut list = Vec::from(2_u32.to_le_bytes());
    list.extend(entries.into_iter().flat_map(entry).flatten());
    for name in ["system.posix_acl_access", "system.posix_acl_default"] {
        match rustix::fs::setxattr(dir.path(), name, &list, rustix::fs::XattrFlags::empty()) {
            Err(rustix::io::Errno::NOTSUP) => return,
            result => result.unwrap(),
        }
    }
    for (number, user) in [(0, OPERATOR), (1, NODES)] {
        as_user(user, user, dir.path(), |stores| {
            stores.upload(SERIES.name(number), &segment(0)).unwrap();
            stores.probe(SERIES.name(0)).unwrap();
        });
    }
}
