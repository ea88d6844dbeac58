//! Heartbeats and failure detection: which peers are alive, and in which incarnation.
//! `ClusterView::send_heartbeats` puts the heartbeats together.

pub mod clock;
pub mod lost_time;
pub mod peers;
