//! Asks the processor for memory that will be needed soon.
//!
//! A miss of the cache costs as much as hundreds of instructions, and a payment has dozens. So each pass first
//! asks for what all its requests will touch, and the misses overlap.

use prefetch_index::prefetch_index;

const LINE: usize = 64;

/// Begins to load the value into the cache, and does not wait for it.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    // The library takes a place in a slice, which may lie outside it. That lets it reach any byte.
    let bytes: &[u8] = &[];
    let first = std::ptr::from_ref(value).addr().wrapping_sub(bytes.as_ptr().addr());
    let span = size_of::<T>().saturating_sub(align_of::<T>().min(LINE));
    for line in 0..=span.div_ceil(LINE) {
        prefetch_index(bytes, first.wrapping_add(span.min(line * LINE)));
    }
}
