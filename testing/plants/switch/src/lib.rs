//! The two calls that the suite writes into its copy of the source. No crate of the product depends
//! on this one.
//!
//! Plants and branches are numbered by their places in the suite's lists.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The environment variable that turns a plant on from the start of a process, such as a test.
pub const VARIABLE: &str = "MERIDIAN_PLANT";
const NONE: usize = usize::MAX;

static PLANT: LazyLock<AtomicUsize> = LazyLock::new(|| {
    std::env::var(VARIABLE).map_or(NONE, |number| number.parse().expect("a plant's number")).into()
});

thread_local! {
    static REACHED: RefCell<BTreeSet<usize>> = const { RefCell::new(BTreeSet::new()) };
}

/// Turns one plant on for all threads, and every other one off.
pub fn select(plant: Option<usize>) {
    PLANT.store(plant.unwrap_or(NONE), Ordering::Relaxed);
}

pub fn is_on(plant: usize) -> bool {
    PLANT.load(Ordering::Relaxed) == plant
}

pub fn reach(branch: usize) {
    REACHED.with_borrow_mut(|reached| reached.insert(branch));
}

/// Returns the branches that this thread has reached since it last asked.
pub fn take_reached() -> BTreeSet<usize> {
    REACHED.take()
}
