//! The one judgement of health: which part of the commit's path is slow, and what to remove.
//!
//! Counting entries cannot tell, because a voter for which every commit waits is never behind. So
//! each node times its own parts of the path, and its heartbeats carry the readings.
//!
//! | Who decides | What | When |
//! |---|---|---|
//! | A data node | It is *sidelined*, and gives up its leaderships, its vote and its clients | It is slow, and most nodes are far faster |
//! | The witness | A site is evicted, and the other serves alone | Commits stay over the operators' threshold for about a second, no node explains that, and the other site would be far faster |
//!
//! Each decision has one owner, so nodes cannot disagree about it. Slowness is always judged against
//! the rest, so a stall or an overload that all share changes nothing.
//!
//! Invariant: a verdict is only a preference, as an operator's drain or eviction is. It does nothing
//! that a false suspicion of failure could not do, so a wrong one costs time and never an answer.
//!
//! | Module | What it holds |
//! |---|---|
//! | `gauge` | Turns samples of a delay into a reading |
//! | `report` | One node's readings, and the gauges that they come from |
//! | `verdict` | Who stands out, given every node's report |
//! | `spell` | How long a verdict has held |
//! | `probation` | How long a removal lasts |
//!
//! `cluster_view::health` takes the samples and applies the verdicts. See "Slow parts" in
//! docs/design/replication.md.

pub mod gauge;
pub mod probation;
pub mod report;
pub mod spell;
pub mod verdict;
