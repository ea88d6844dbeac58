# Measuring the packed archive

[Decision 1300](../../decisions/1300-packed-archive.md) has the results. Both programs take plain segments, such as `meridian bench --keep DIR` leaves with release `aa855f65`.

| File | Measures | To run it |
|---|---|---|
| `codec.rs` | Bytes, and the time to pack and unpack | Copy it to `crates/runtime/store/examples`, and correct its `#[path]` |
| `reads.rs` | Statements, feeds and retries, in a plain archive and in a packed copy | Add it as a test module, as [for the index](../billion-ids/README.md). `PLAIN` names a directory with `archive/0`, and `PACKED` an empty one |
