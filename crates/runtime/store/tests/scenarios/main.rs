//! Scenarios of a store on real files. A crash is a dropped store, and a power loss is that and
//! then what the scenario does to the bytes that were never synced.

mod archive;
mod backfill;
mod books;
mod checkpoints;
mod failing_disk;
mod fallbacks;
mod fetching;
mod folder;
mod forgeries;
mod fuzzing;
mod given_up;
mod log;
mod log_files;
mod machine;
mod migration;
mod moving;
mod offline;
mod offloading;
mod packed;
mod salvage;
mod tears;
mod unknown_formats;
mod unreadable;
mod verifying;
mod wire;
mod witness;
