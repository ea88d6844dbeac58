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
/// Some versions of ntpd mean to set both errors to 16 s as they start, but give the kernel 16 microseconds. They do
/// so before any time server has answered. NTPsec 1.2.0 to 1.2.4 are among them.
const NTPD_FIRST_ERROR_US: i64 = 16;
/// The kernel adds this to the maximum error once a second.
const ERROR_GROWTH_US: i64 = 500;

pub fn is_clock_synchronized() -> io::Result<bool> {
    if let Some(file) = std::env::var_os(SYNCHRONIZED_VARIABLE) {
        return Path::new(&file).try_exists();
    }
    // A request without modes changes nothing, and needs no privilege.
    let mut state = Timex::new();
    adjtimex(&mut state)?;
    Ok(shows_synchronization(state.0.maxerror, state.0.esterror))
}

/// A synchronized clock can have ntpd's first figures by chance, but only until its daemon's next update.
fn shows_synchronization(maximum_error_us: i64, estimated_error_us: i64) -> bool {
    let has_only_started = estimated_error_us == NTPD_FIRST_ERROR_US
        && maximum_error_us % ERROR_GROWTH_US == NTPD_FIRST_ERROR_US;
    maximum_error_us < UNKNOWN_ERROR_US && !has_only_started
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_not_synchronized_just_because_ntpd_has_started() {
        assert!(!shows_synchronization(16_000_000, 16_000_000));
        for seconds in [0, 1, 3_600] {
            assert!(!shows_synchronization(16 + 500 * seconds, 16));
        }
        assert!(shows_synchronization(12_345, 16));
        assert!(shows_synchronization(12_516, 230));
    }
}
