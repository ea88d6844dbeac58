//! Asks the processor for memory that will be needed soon.
//!
//! A miss of the cache costs as much as hundreds of instructions, and a payment has dozens. So each pass first
//! asks for what all its requests will touch, and the misses overlap.

use prefetch_index::prefetch_index;
use smallvec::SmallVec;

/// A list that is usually short enough to lie on the stack, which is always in the cache.
pub(crate) type Few<T> = SmallVec<[T; FEW]>;
pub(crate) const FEW: usize = 128;

const LINE: usize = 64;
/// The processor notices a longer series of writes, and fetches the rest by itself.
const ROOM_MAX: usize = 4096;

/// Begins to load the value into the cache, and does not wait for it.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    let first = std::ptr::from_ref(value).addr();
    let span = size_of::<T>().saturating_sub(align_of::<T>().min(LINE));
    for line in 0..=span.div_ceil(LINE) {
        prefetch_address(first.wrapping_add(span.min(line * LINE)));
    }
}

/// The same for the room into which the list's next items will go, as far as it has room for that many.
///
/// A write to memory that is not in the cache does not stop the processor at once. But writes complete in
/// order, so a few of them soon hold up all the others.
#[inline]
pub(crate) fn prefetch_room<T>(list: &Vec<T>, items: usize) {
    let first = list.as_ptr_range().end.addr();
    let len = items.min(list.capacity() - list.len()) * size_of::<T>();
    (first & !(LINE - 1)..first + len.min(ROOM_MAX)).step_by(LINE).for_each(prefetch_address);
}

/// An empty list with room for this many items, which is on its way into the cache.
#[inline]
pub(crate) fn list_to_fill<T>(len: usize) -> Vec<T> {
    let list = Vec::with_capacity(len);
    prefetch_room(&list, len);
    list
}

#[inline(always)]
pub(crate) fn prefetch_address(address: usize) {
    // The library takes a place in a slice, which may lie outside it. That lets it reach any byte.
    let bytes: &[u8] = &[];
    prefetch_index(bytes, address.wrapping_sub(bytes.as_ptr().addr()));
}
