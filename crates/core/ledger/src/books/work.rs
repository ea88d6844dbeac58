//! Counts the slots and rows that the tables of holds visit, for the test that guards the cost of a step.

#[cfg(test)]
thread_local!(pub(crate) static VISITS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

#[inline(always)]
pub(crate) fn count(_visits: usize) {
    #[cfg(test)]
    VISITS.set(VISITS.get() + _visits);
}
