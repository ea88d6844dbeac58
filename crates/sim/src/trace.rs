//! The account that a run gives of itself: a trace to read, and a tally to count.

use std::io::{self, Write};
use std::mem;
use std::sync::{Arc, Mutex};

use tracing::subscriber::DefaultGuard;

use crate::tally::Tally;

/// Each level includes the ones before it.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub enum Detail {
    #[default]
    Nothing,
    /// Faults, elections, grants and changes of voters.
    Story,
    /// The nodes' own logs, and every call and reply.
    Calls,
    /// Every message and disk job.
    Everything,
}

#[derive(Default)]
pub struct Trace {
    pub detail: Detail,
    pub lines: Vec<String>,
    pub tally: Tally,
    node_log: NodeLog,
}

#[derive(Clone, Default)]
struct NodeLog(Arc<Mutex<Vec<u8>>>);

impl Trace {
    /// What nodes log on this thread is kept for as long as the guard lives.
    pub fn begin(detail: Detail) -> (Self, Option<DefaultGuard>) {
        let trace = Self { detail, ..Self::default() };
        let log = trace.node_log.clone();
        let subscriber = || {
            let plain = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
            plain.with_max_level(tracing::Level::DEBUG).with_writer(move || log.clone()).finish()
        };
        (trace, (detail >= Detail::Calls).then(|| tracing::subscriber::set_default(subscriber())))
    }

    pub fn take_node_log(&self) -> String {
        let bytes = mem::take(&mut *self.node_log.0.lock().expect("writing never panics"));
        String::from_utf8_lossy(&bytes).into_owned()
    }
}

impl Write for NodeLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().expect("writing never panics").write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Adds a line to a world's trace, if the run is traced in that much detail.
macro_rules! say {
    ($world:expr, $detail:ident, $($what:tt)+) => {
        if $crate::trace::Detail::$detail <= $world.trace.detail {
            let line = format!("{:10.3} ms  {}", $world.now.as_secs_f64() * 1e3, format_args!($($what)+));
            $world.trace.lines.push(line);
        }
    };
}

pub(crate) use say;
