# 299 The time of the command line

**Status:** Current. It applies the patch of [239](239-the-time-of-the-clients.md).

These are medians in ms on a busy machine, with the lab's files in memory. The last two columns are single runs.

| | Transfer | Balance | Batch of 10 | 1,000 | 100,000 | 20,000 singly |
|---|---|---|---|---|---|---|
| Rust | 4.4 | 3.1 | 4.5 | 9.1 | 873 | 400 |
| Java | 5.0 | 4.3 | 5.8 | 13.1 | 1,100 | 679 |
| Python | 4.6 | 3.2 | 4.8 | 15.0 | 1,722 | 2,082 |
| Command line, before | 55 | 65 | 60 | 73 | 1,293 | |
| ... now | **17** | **16** | **15** | **27** | 1,220 | |

| Finding | Outcome |
|---|---|
| Most of a command's CPU went into gathering jitter, to seed TLS | `.cargo/config.toml` sets AWS-LC's own switch against that. By its `entropy_sources.c`, the seed then comes from the kernel, and the CPU's generator is mixed in. It chooses the same by itself on virtual machines that may be cloned. A build from outside the checkout misses the switch, and is only slower |
| `batch --dry-run` took 8.6 s for 100,000 rows, which is seven times as long as paying them | It makes 334 lookups at a time after a quick part, and takes **3.8 s.** Under a low rate limit it stays at 100. More would only queue, as a gateway runs 320 of one caller's reads. The rest needs a call that looks up many IDs |
| A list of 25,000 accounts takes 165 ms, and a page of a feed 24 | Kept |
| Python takes 83 µs for each single transfer, and 9 in a batch | Kept |
