//! Chooses the allocator, and stops it from returning freed memory to the operating system by itself.
//!
//! On a virtual machine the first access to a page can take 13 µs, because the host must map the
//! page too. An allocator that returns freed memory pays that cost repeatedly, at several
//! milliseconds for each megabyte. So a node decides for itself when it holds too much, on a thread that
//! no payment waits for: see `memory` in the server's crate.
//!
//! The allocator also asks for transparent huge pages, because each account that execution touches would
//! otherwise miss the TLB. [`server::allow_huge_pages`] says when it gets them.

use std::ffi::c_long;

use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_purge_delay, mi_option_remap_threshold,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// As a delay this is 35 years, and as a size a petabyte.
const NEVER: c_long = 1 << 40;

pub fn keep_what_is_freed() {
    // If purging were switched off altogether, the allocator would not note what it could return when asked.
    mimalloc::option_set(mi_option_purge_delay, NEVER);
    mimalloc::option_set(mi_option_arena_purge_immediate_size, NEVER);
    // A large buffer that grows would otherwise get fresh pages of its own, and lose them when it is freed.
    mimalloc::option_set(mi_option_remap_threshold, 0);
}
