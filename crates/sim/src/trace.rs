//! The account that a run gives of itself: a trace to read, and a tally to count.

use crate::tally::Tally;

/// Each level includes the ones before it.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub enum Detail {
    #[default]
    Nothing,
    /// Faults, elections, grants and changes of voters.
    Story,
    Calls,
    /// Every message and disk job.
    Everything,
}

#[derive(Default)]
pub struct Trace {
    pub detail: Detail,
    pub lines: Vec<String>,
    pub tally: Tally,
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
