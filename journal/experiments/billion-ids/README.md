# A billion random IDs in the index alone

[Decision 1302](../../decisions/1302-index-entries-of-eight-bytes.md) has the results. `scale.rs` needs the store's private modules, so add it to `crates/runtime/store/src/archive/index/mod.rs`:

```rust
#[cfg(test)]
#[path = "../../../../../../journal/experiments/billion-ids/scale.rs"]
mod scale;
```

Also set `Reaper::STEP_GAP` in `files.rs` to zero, or the deleted runs pile up. The six indexes take 11 GB, and each up to 1.3 GB more while it is filled.

```sh
run() { cargo test --release -p meridian-store --lib -- --ignored --nocapture "$1"; }
for p in 0 1 2 3 4 5; do DIR=/dev/shm/ids PARTITION=$p IDS=166720000 run scale::fill; done
DIR=/dev/shm/ids FILTER_MIB=512 run scale::look_up
```
