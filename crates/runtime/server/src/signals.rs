//! Graceful shutdown on SIGTERM and SIGINT. The first signal makes the node hand its work over, and
//! a second ends the process at once. The signals with which operators usually ask a server to reload
//! are only logged. By default they would kill it, and systemd does not restart it after SIGHUP.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::Signals;
use signal_hook::low_level::{emulate_default_handler, exit, signal_name};

use crate::inbox::Inboxes;

/// The node keeps a shorter limit by itself, unless its thread is stuck.
const STOP_WITHIN: Duration = Duration::from_secs(10);

pub(crate) const IGNORED: [i32; 3] = [SIGHUP, SIGUSR1, SIGUSR2];

/// Set the flag before anyone can come to rely on this node. Until then there is nothing to hand
/// over.
pub(crate) fn watch(inbox: Arc<Inboxes>) -> io::Result<Arc<AtomicBool>> {
    let mut signals = Signals::new([SIGTERM, SIGINT].iter().chain(&IGNORED))?;
    let flag = Arc::new(AtomicBool::new(false));
    let has_started = flag.clone();
    crate::spawn("signals", move || {
        let mut signals = signals.forever().filter(|&signal| !ignore(signal));
        signals.next();
        if !has_started.load(Ordering::SeqCst) {
            exit(0);
        }
        inbox.give(node::Input::Stop);
        crate::spawn("deadline", || {
            std::thread::sleep(STOP_WITHIN);
            exit(2);
        });
        signals.for_each(|signal| drop(emulate_default_handler(signal)));
    });
    Ok(flag)
}

fn ignore(signal: i32) -> bool {
    let is_ignored = IGNORED.contains(&signal);
    if is_ignored {
        let signal = signal_name(signal);
        tracing::info!(signal, "ignored a signal; a node reads a new certificate by itself");
    }
    is_ignored
}
