//! Asks whether this machine's wall clock is synchronized.
//!
//! A machine boots with the time of its battery's clock, or of its snapshot. Two locations can do so together, and
//! no comparison between their clocks would show it. See `node::clocks::synchronized` for what follows from the answer.

use std::io;
use std::path::Path;

use rtime_clock::adjtime::{Timex, adjtimex};

/// The environment variable that names a file. While it is set, the clock counts as synchronized once that file
/// exists, and the kernel is not asked.
pub const SYNCHRONIZED_VARIABLE: &str = "MERIDIAN_CLOCK_SYNCHRONIZED";
/// The kernel's bound on the clock's error, until a time daemon lowers it. `timedatectl` goes by this too, and not by
/// the flag `STA_UNSYNC`, which some daemons leave set.
const UNKNOWN_ERROR_US: i64 = 16_000_000;

pub fn is_clock_synchronized() -> io::Result<bool> {
    if let Some(file) = std::env::var_os(SYNCHRONIZED_VARIABLE) {
        return Path::new(&file).try_exists();
    }
    // A request without modes changes nothing, and needs no privilege.
    let mut state = Timex::new();
    adjtimex(&mut state)?;
    Ok(state.0.maxerror < UNKNOWN_ERROR_US)
}
