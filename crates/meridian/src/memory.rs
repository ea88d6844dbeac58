//! The allocator, told to keep the memory that it has.
//!
//! On a virtual machine the first touch of a page can take 13 µs, since the host must find it too.
//! An allocator that gives freed memory back makes us pay that again and again, several
//! milliseconds a megabyte.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY: &str = "MIMALLOC_PURGE_DELAY";
const NEVER: &str = "-1";

/// The allocator reads its settings before `main`, and has no safe way to change them. So unless
/// the user has chosen a delay, the program starts over, in the same process. If it cannot, it is
/// only slower.
pub fn keep_what_is_freed() {
    let mut arguments = env::args_os();
    if let (None, Ok(program), Some(name)) =
        (env::var_os(PURGE_DELAY), env::current_exe(), arguments.next())
    {
        let _ = Command::new(program).arg0(name).args(arguments).env(PURGE_DELAY, NEVER).exec();
    }
}
