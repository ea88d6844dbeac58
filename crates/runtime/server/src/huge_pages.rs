//! Decides whether the memory that this process touches next gets huge pages.
//!
//! They make a busy node faster. But on a virtual machine whose host has yet to supply the memory, the first
//! touch of one stops its thread for milliseconds. So a node takes new ones only while it loads its accounts
//! or execution is busy, and keeps those that it has. See journal/decisions/292-huge-pages.md.

/// It does nothing if the user has given the allocator a setting. A failure only costs speed.
pub fn allow_huge_pages(is_allowed: bool) {
    if std::env::var_os("MIMALLOC_ALLOW_THP").is_none() {
        let _ = rustix::thread::disable_transparent_huge_pages(!is_allowed);
    }
}
