//! Keeps what is made in a folder open to the folder's owner and group. A restore writes there as the
//! operator, and the nodes must go on reading and writing as themselves.

use std::os::fd::BorrowedFd;
use std::path::Path;

use rustix::fs::{Gid, Mode, Uid, XattrFlags, fchmod, fchown, fgetxattr, fsetxattr, fstat, stat};

/// The bits of the folder's mode that are inherited.
pub const OF_DIRECTORY: u32 = 0o3777;
pub const OF_OBJECT: u32 = 0o644;
const ACL: &str = "system.posix_acl_access";
/// Linux's limit for any extended attribute.
const ACL_BYTES_MAX: usize = 64 << 10;
const SET_GROUP_ID: u32 = 0o2000;

/// Does what the user and the mount allow. Some mounts have no owners, and only root can give a file away.
pub fn inherit(new: BorrowedFd, folder: &Path, bits: u32) {
    let (Ok(folder), Ok(made)) = (stat(folder), fstat(new)) else { return };
    let (uid, gid, mode) = (folder.st_uid, folder.st_gid, (folder.st_mode | 0o700) & bits);
    // A hardened service may not set the bit for the group's ID.
    let set_mode = |mode: u32| {
        let _ = fchmod(new, Mode::from_raw_mode(mode))
            .or_else(|_| fchmod(new, Mode::from_raw_mode(mode & !SET_GROUP_ID)));
    };
    let has_group = made.st_gid == gid || fchown(new, None, Some(Gid::from_raw(gid))).is_ok();
    let has_owner = made.st_uid == uid || fchown(new, Some(Uid::from_raw(uid)), None).is_ok();
    // The folder's default list has already said who may do what, but it meant the folder's owner and group.
    let mut inherited = vec![0; ACL_BYTES_MAX];
    if let Ok(len) = fgetxattr(new, ACL, &mut inherited[..]) {
        if !(has_owner && has_group) {
            let _ = fsetxattr(new, ACL, &naming(&inherited[..len], uid, gid), XattrFlags::empty());
        }
        return;
    }
    // Whoever the folder lets in must at least be able to read. The objects are encrypted.
    let mode = if has_owner { mode } else { mode | 0o055 & bits };
    let has_owner = has_owner || uid == 0;
    let [owner, group, other] = [6, 3, 0].map(|shift| mode >> shift & 0o7);
    let own_group = if has_group { group } else { other };
    let mode = mode & !0o070 | own_group << 3;
    set_mode(mode);
    if has_owner && has_group {
        return;
    }
    let acl = acl([owner, own_group, other], (uid, owner), (gid, group));
    if fsetxattr(new, ACL, &acl, XattrFlags::empty()).is_err() {
        // They count as others here. Those may write only if the folder itself lets no others in.
        let lacking = if has_owner { group } else { owner };
        let is_closed = folder.st_mode & 0o001 == 0;
        set_mode(mode | if is_closed { lacking } else { lacking & 0o5 });
    }
}

/// A POSIX access list as Linux takes it: the mode's three parts, and one more user and group.
fn acl([owner, own_group, other]: [u32; 3], user: (u32, u32), group: (u32, u32)) -> Vec<u8> {
    const VERSION: u32 = 2;
    const NOBODY: u32 = u32::MAX;
    let mask = own_group | user.1 | group.1;
    let entries =
        [(NOBODY, owner), user, (NOBODY, own_group), group, (NOBODY, mask), (NOBODY, other)];
    let mut bytes = Vec::from(VERSION.to_le_bytes());
    // In this order, the entries' tags are the powers of two.
    for (place, (id, permissions)) in entries.into_iter().enumerate() {
        bytes.extend((1_u16 << place).to_le_bytes());
        bytes.extend((permissions as u16).to_le_bytes());
        bytes.extend(id.to_le_bytes());
    }
    bytes
}

/// The access list, in which this user also has the owner's rights and this group the owning group's, unless it
/// names them already.
fn naming(acl: &[u8], user: u32, group: u32) -> Vec<u8> {
    const OWNER: u8 = 1;
    const OWNING_GROUP: u8 = 4;
    let (version, entries) = acl.as_rchunks::<8>();
    let key = |&[tag, _, _, _, id @ ..]: &[u8; 8]| (tag, u32::from_le_bytes(id));
    let named = entries.iter().filter_map(|&[tag, _, rights, ..]| {
        let [a, b, c, d] = match tag {
            OWNER => user.to_le_bytes(),
            OWNING_GROUP => group.to_le_bytes(),
            _ => return None,
        };
        Some([tag << 1, 0, rights, 0, a, b, c, d])
    });
    let mut entries = Vec::from_iter(entries.iter().copied().chain(named));
    entries.sort_by_key(key);
    entries.dedup_by_key(|it| key(it));
    [version, entries.as_flattened()].concat()
}
