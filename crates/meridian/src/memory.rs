//! Configures the allocator never to return freed memory to the operating system.
//!
//! On a virtual machine the first access to a page can take 13 µs, because the host must map the
//! page too. An allocator that returns freed memory pays that cost repeatedly, at several
//! milliseconds for each megabyte.
//!
//! The allocator also asks for transparent huge pages, because each account that execution touches would
//! otherwise miss the TLB. [`server::allow_huge_pages`] says when it gets them.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY: &str = "MIMALLOC_PURGE_DELAY";
const NEVER: &str = "-1";

/// Re-executes the program with mimalloc's purging disabled, unless the user has set a purge delay.
///
/// The allocator reads its settings from the environment before `main`, and has no safe API to
/// change them. A failure to re-execute is ignored, since it only costs speed.
pub fn disable_purging() {
    let mut arguments = env::args_os();
    if let (None, Ok(program), Some(name)) =
        (env::var_os(PURGE_DELAY), env::current_exe(), arguments.next())
    {
        let _ = Command::new(program).arg0(name).args(arguments).env(PURGE_DELAY, NEVER).exec();
    }
}
