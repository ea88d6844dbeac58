//! The contract workload, sent open loop to any cluster, recorded for the checker, and timed.
//!
//! ```text
//!  Population -> Workload -> lanes -> the cluster
//!                              |
//!                              +--> Book (the history)  and  Timeline (the latencies)
//! ```
//! A request leaves when the schedule says, whatever the answers do, and is timed from that instant
//! until its final answer. So a stall counts against every request that it held up.

mod clock_sync;
mod connections;
mod distributed;
mod flood;
mod history;
mod latencies;
mod operator;
mod pace;
mod population;
mod readers;
mod recovery;
mod restore;
mod retries;
mod run;
mod shape;
mod storm;
mod stream;
mod timeline;
mod timer;
mod worker;
mod workload;

pub use distributed::{Generators, Share, SharedSettings, join};
pub use flood::{Flood, FloodFigures};
pub use latencies::Latencies;
pub use operator::{Operator, OperatorTasks};
pub use pace::Pace;
pub use population::{ACCOUNTS_MIN, Population};
pub use readers::Readers;
pub use recovery::Acknowledged;
pub use run::{Load, Recording};
pub use shape::Shape;
pub use storm::with_retry_storm;
pub use stream::Stream;
pub use timeline::Timeline;
pub use workload::{Job, Workload};
