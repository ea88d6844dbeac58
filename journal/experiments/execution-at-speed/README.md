# Execution at 250,000 a second

`threads.py` gave the tables in [231](../../decisions/231-one-cheaper-execution-thread.md) and [232](../../decisions/232-short-queues-in-an-overload.md). For each kind
of thread it prints the cores used on all nodes and by the busiest one, and then the figures that it lists in `FIGURES`.

```sh
python3 threads.py target/release/meridian bench --rate 250000 --seconds 6 --accounts 3000000
```

| Patch, on `31ca70d2` | What it tries | Result |
|---|---|---|
| `knobs.patch` | Variables for pacing execution's turns, its placement, the epochs' length, the pool and the concurrency limit | Two settings were kept |
| `table-crc.patch` | A feed's checksum from tables, without going through memory | The same digests, and no gain |
| `skip-links.patch` | Prefetching the skip links through the library's map | The same digests, and no gain |
