//! Spares a node's busy threads the first access to a page of memory.
//!
//! On a virtual machine the first access to a page can take 13 µs, because the host must map the
//! page too. An allocator that returns freed memory pays that cost repeatedly, at several
//! milliseconds for each megabyte. So ours keeps what is freed, and a thread of its own touches the
//! memory that will be handed out next.

use std::hint::black_box;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY: &str = "MIMALLOC_PURGE_DELAY";
const NEVER: &str = "-1";
const PAGE_LEN: usize = 4 << 10;
const BLOCK_LEN: usize = 4 << 20;
/// The reserve is a quarter of the memory in use, so a small node has hardly any.
const RESERVE_DIVISOR: usize = 4;
const RESERVE_MAX: usize = 192 << 20;
/// Even an import fills only a small part of the reserve in this time.
const WARM_EVERY: Duration = Duration::from_millis(50);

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

/// Keeps a reserve of free memory that has been touched, for as long as the process runs.
pub fn keep_a_warm_reserve() -> std::io::Result<()> {
    let work = || {
        while let Some(resident) = resident_len() {
            warm(RESERVE_MAX.min(resident / RESERVE_DIVISOR));
            thread::sleep(WARM_EVERY);
        }
    };
    thread::Builder::new().name("warm-memory".into()).spawn(work).map(drop)
}

/// The allocator hands out its lowest free memory, so these blocks are what other threads would get
/// next. The first are warm already, and are free again within microseconds.
fn warm(len: usize) {
    let blocks: Vec<_> =
        (0..len / BLOCK_LEN).map(|_| Vec::<u8>::with_capacity(BLOCK_LEN)).collect();
    for mut block in blocks {
        block.spare_capacity_mut().iter_mut().step_by(PAGE_LEN).for_each(|byte| _ = byte.write(0));
        black_box(block);
    }
}

fn resident_len() -> Option<usize> {
    let pages =
        fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse::<usize>().ok()?;
    Some(pages * PAGE_LEN)
}
