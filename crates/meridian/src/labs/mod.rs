//! The boundary between the product's commands and the test tools.
//!
//! Invariant: without the Cargo feature `lab`, which is how the server is packaged, the program links no lab,
//! no load generator and no fake disk. It hands whatever needs one to the program `meridian-lab`.

#[cfg(not(feature = "lab"))]
mod apart;
#[cfg(feature = "lab")]
mod linked;
#[cfg(feature = "lab")]
mod machines;

use std::sync::Arc;

use anyhow::Result;
use config::Cluster;
use console::Switches;
use server::Service;

#[cfg(not(feature = "lab"))]
pub use self::apart::{Args, hand_over, machines_of, run};
#[cfg(feature = "lab")]
pub use self::linked::{Shape, bring_up, delay, program};
#[cfg(feature = "lab")]
pub use self::machines::machines_of;

/// Names the program that a lab's nodes run, if that is not the one that starts them.
pub const NODE_PROGRAM: &str = "MERIDIAN_LAB_PROGRAM";

/// A lab's processes, which a command reaches without a shell.
pub trait Machines: Sync {
    fn cluster(&self) -> Result<Cluster>;
    fn service(&self, name: &str) -> Result<Box<dyn Service + Sync + '_>>;
    fn switches(&self) -> Arc<dyn Switches>;
}
