//! What a run reports about itself: a readable trace, and the coverage counters.

use std::cell::RefCell;
use std::io::{self, Write};
use std::mem;
use std::sync::LazyLock;

use tracing::Level;
use tracing::dispatcher::{self, DefaultGuard, Dispatch};

use crate::coverage::Coverage;

/// How much a trace includes. Each level includes the levels before it.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub enum Detail {
    #[default]
    Nothing,
    /// Faults, elections, grants and changes of voters.
    Events,
    /// The nodes' own logs, and every call and reply.
    Calls,
    /// Every message and disk job.
    Everything,
}

#[derive(Default)]
pub struct Trace {
    pub detail: Detail,
    pub lines: Vec<String>,
    pub coverage: Coverage,
    /// They are kept only if the run writes a sample.
    pub messages: Option<crate::samples::Messages>,
}

thread_local! {
    /// What the nodes in this thread's run have logged, or `None` if their logs are not traced.
    static NODE_LOG: RefCell<Option<Vec<u8>>> = const { RefCell::new(None) };
}

/// The one subscriber that all runs share. `tracing` caches across threads whether a log statement
/// is enabled, so with one subscriber for each run, one run could silence another's logs.
static LOGGER: LazyLock<Dispatch> = LazyLock::new(|| {
    let plain = tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false);
    plain.with_max_level(Level::DEBUG).with_writer(|| NodeLog).finish().into()
});

struct NodeLog;

impl Trace {
    /// Starts a trace. What the nodes log on this thread goes to it for as long as the guard lives.
    pub fn begin(detail: Detail) -> (Self, DefaultGuard) {
        NODE_LOG.set((detail >= Detail::Calls).then(Vec::new));
        (Self { detail, ..Self::default() }, dispatcher::set_default(&LOGGER))
    }
}

pub fn take_node_log() -> String {
    let bytes = NODE_LOG.with_borrow_mut(|log| log.as_mut().map(mem::take));
    String::from_utf8(bytes.unwrap_or_default()).expect("logs are text")
}

impl Write for NodeLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        NODE_LOG.with_borrow_mut(|log| log.as_mut().map_or(Ok(bytes.len()), |log| log.write(bytes)))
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
