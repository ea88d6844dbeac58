//! Exits a process whose other threads may be in a TLS handshake.
//!
//! A normal exit frees the TLS library's random number generator, and a handshake on another thread
//! then aborts the process. A supervisor would see a crash instead of the exit status.

use std::io::{self, Write};

/// Flushes stdout, and exits without running any library's exit handlers.
pub fn exit(status: i32) -> ! {
    let _ = io::stdout().flush();
    signal_hook::low_level::exit(status)
}

#[cfg(test)]
mod tests {
    use std::process::{self, Command, Stdio};
    use std::{env, thread};

    const IS_CHILD: &str = "MERIDIAN_TEST_EXIT";
    const STATUS: i32 = 42;

    /// Stands in for the TLS library, whose abort takes a rare race.
    struct AbortsWhenFreed;

    impl Drop for AbortsWhenFreed {
        fn drop(&mut self) {
            process::abort();
        }
    }

    #[test]
    fn a_process_ends_with_its_status_and_runs_no_clean_up() {
        if env::var_os(IS_CHILD).is_some() {
            thread_local!(static LIBRARY: AbortsWhenFreed = const { AbortsWhenFreed });
            LIBRARY.with(|_| super::exit(STATUS));
        }
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().expect("a test's thread has its name")]);
        assert_eq!(
            child.env(IS_CHILD, "1").stdout(Stdio::null()).status().unwrap().code(),
            Some(STATUS)
        );
    }
}
