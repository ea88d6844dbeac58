# 1202 A release can be built from a profile of the labs

**Status:** Current.

`deploy/build.sh` builds a program that counts its branches, runs five short labs with it, and builds again from the counts. It needs only rustup's `llvm-tools`.
It saves about 8% of the nodes' CPU time.

## The gain

One pair each, on an idle 32-core EPYC, with the nodes of `ef954a39`. The same generator drove both, through `--program`. The training had 300,000 accounts, other seeds and lower rates.

| | `cargo build --release` | Guided |
|---|---|---|
| 40,000 plain a second, 3 million accounts, 15 s: µs for a transfer | 177.0 | 162.3 |
| ... p50, p99, ms | 5.9, 8.2 | 5.8, 8.1 |
| 40,000 confirmed a second, 30 million accounts, 40 and 30 s: µs for a payment | 311.9 | 289.9 |
| ... the leader's execution, percent of a core | 81 | 78 |

The probes were on in both unguided runs and off in both guided ones, and their cost was not measured, so 7 to 8% is an upper estimate. The host withheld 37 s of CPU from the last run.
Like runs of the plain benchmark differ by about 3%.

## The options

| Question | Option | Verdict |
|---|---|---|
| How the counts are saved | At exit | No. A lab kills its nodes, and `config::exit` skips the handler that writes them |
| | **In a mapped file,** with `%c` | Chosen. No source changes. At first it left "truncated profile data", because that mode cannot hold profiles of values. `-disable-vp` leaves them out, and with them the promotion of indirect calls |
| Where the profile is kept | In the repository | No. It names functions and hashes their shapes, so it decays with every change |
| | **Made anew by each build** | Chosen. Two builds of one commit therefore differ in their bytes, since counts depend on timing |
| Whether `deploy/release.sh` always uses it | Yes | Not yet. It took 7 min 39 s on 32 cores, and 92 minutes of CPU, which the test of the release would pay too. No suite has run against the guided program |
