//! Lets root work in a data directory with no more rights than its owner has.
//!
//! The owner can put a link in place of any file at any moment, so no check of a path lasts. Instead the
//! work is done by a thread that has become the owner, and the kernel keeps it out of all other files.
//! On Linux each thread has its own credentials, and the threads that it starts inherit them.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// The group that owns nothing, by convention.
const NO_GROUP: u32 = 65_534;

#[derive(Clone, Copy)]
pub struct Owner {
    pub user: u32,
    group: u32,
}

impl Owner {
    /// `None` unless this process is root's, and the directory is another user's.
    pub fn to_become_for(dir: &Path) -> io::Result<Option<Self>> {
        let metadata = fs_err::metadata(dir)?;
        // `chown USER` leaves a directory in root's group, which that user is not in.
        let group = if metadata.gid() == 0 { NO_GROUP } else { metadata.gid() };
        let user = metadata.uid();
        Ok((geteuid().is_root() && user != 0).then_some(Self { user, group }))
    }

    /// Call it only on a thread that ends with the work. The real and the saved user stay root, so that
    /// the owner can neither signal nor trace the thread.
    pub fn become_on_this_thread(self) -> io::Result<()> {
        set_thread_groups(&[])?;
        set_thread_res_gid(None, Gid::from_raw(self.group), None)?;
        Ok(set_thread_res_uid(None, Uid::from_raw(self.user), None)?)
    }
}

/// Does the work on a thread of its own, which has no more rights than the directory's owner if that exists.
pub fn as_owner_of<T: Send>(dir: &Path, work: impl FnOnce() -> T + Send) -> io::Result<T> {
    let owner = if dir.try_exists()? { Owner::to_become_for(dir)? } else { None };
    let work = || owner.map(Owner::become_on_this_thread).transpose().map(|_| work());
    std::thread::scope(|scope| crate::partitions::join(scope.spawn(work)))
}
