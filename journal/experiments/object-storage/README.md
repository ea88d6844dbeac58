# Old history in object storage: the storage layer

These patches begin [decision 163](../../decisions/163-old-history-in-object-storage.md), which lists what remains. They are not in the product, because
no node calls them yet, and because code that deletes history needs a review first. They have had none, and have never run in a cluster.

| Patch | What it adds |
|---|---|
| 0001 | The crate `objects`: encrypted segments in folders or S3, with uploads, ranged reads, failover and refills |
| 0002 | In `store`: the watermark, `upload` and `offload`, and reading old records for lookups, scans, `verify`, backups, state transfer and the index |

They were made on `01b4d939`, and the store has changed since, so expect conflicts. They leave `Cargo.lock` out, so the first build changes it.

```sh
git am -3 journal/experiments/object-storage/*.patch
GOBIN=$PWD/target/tools/bin go install github.com/versity/versitygw/cmd/versitygw@v1.8.0
VERSITYGW=$PWD/target/tools/bin/versitygw cargo test -p meridian-objects -p meridian-store -- --include-ignored --test-threads 4
```

## What passes

- The 24 tests of `objects`, on folders, on stores that fail on demand, and on S3. Six of them start versitygw on loopback, and are ignored by default.
- All 155 tests of `store`. The ten in `offloading.rs` are new, and use segments of the real size.
- Clippy on those two crates, and `cargo deny check licenses bans sources`. The other crates' tests have not been run with the patches.

Eleven bugs were planted, one at a time, and a test caught each:

- One key for all objects; one nonce for all blocks; a conflict taken for damage; a read-back that is not compared; no limit on a store's requests.
- An unreadable old record noted as damage; a scrub that begins below the watermark; one queue for old and recent lookups.
- A segment's last record left unchecked; deletion by the newest checkpoint file; a start that keeps a watermark beyond its checkpoint.

A crash is tested only by arranging the files that it would leave. No test cuts the power, so none shows that the fsyncs are in the right places.
