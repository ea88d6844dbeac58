//! The load generator. It sends a workload to any cluster, records a history for the
//! checker, and measures the latencies.
//!
//! ```text
//!  Population -> Workload -> workers -> the cluster
//!                               |
//!                               +--> History (for the checker)  and  Timeline (the latencies)
//! ```
//!
//! The load is open loop: a request is sent when the schedule says, whatever has happened to the
//! earlier ones. It is timed from that instant until its final answer, so a stall counts against
//! every request that it delays. This avoids coordinated omission.

mod caps;
mod clock_sync;
mod confirmed;
mod connections;
mod distributed;
mod flood;
mod history;
mod http;
mod job;
mod latencies;
mod named_shapes;
mod operator;
mod pace;
mod payrolls;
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

pub use caps::set_caps;
pub use confirmed::{HoldFigures, Step, Term, holds_with_one_expiry};
pub use connections::Protocol;
pub use distributed::{Generators, Share, SharedSettings, join};
pub use flood::{Flood, FloodFigures};
pub use job::{InBatch, Job, Request};
pub use latencies::Latencies;
pub use named_shapes::{NAMED_SHAPE_ACCOUNTS_MIN, NAMED_SHAPES, NamedShape};
pub use operator::{Operator, OperatorTasks};
pub use pace::Pace;
pub use payrolls::Payrolls;
pub use population::{ACCOUNTS_MIN, Population};
pub use readers::Readers;
pub use recovery::Acknowledged;
pub use run::{Load, Recording};
pub use shape::{Group, Relation, Shape};
pub use storm::with_retry_storm;
pub use stream::Stream;
pub use timeline::Timeline;
pub use workload::Workload;
