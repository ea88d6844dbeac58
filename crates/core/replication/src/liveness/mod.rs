//! Heartbeats and failure detection: which peers are alive, in which incarnation, and what each
//! reports about its replicas. `ClusterView` sends the heartbeats and keeps the verdicts.

pub mod clock;
pub mod peers;
