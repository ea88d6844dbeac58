# 290 Speed and long history at full size, run by run

**Status:** Current. Each series had a fresh 32-core AMD EPYC virtual machine, and the first two used [this script](../experiments/series/README.md). Runs had 30 million accounts and 40,000 transfers a second
unless a row says otherwise. None that finished had a violation. Times are in ms. *Stolen* is the CPU time, in seconds, that the hypervisor withheld during the whole command. *Late* is 20 ms or more.

## History and payments at `84b283f9`

The rows are in the order of the runs. None had an election, a removal or an unanswered request.

| Command; accounts | Seed | Stolen | p50 | p99 | Worst 10 s | Slowest | Late | Floor p50, p99.9 | CPU, µs |
|---|---|---|---|---|---|---|---|---|---|
| `long-history`, 720 s; 3 million | 2496785472 | 33 | 5.54 | 9.78 | 25.6 | 52.9 | 100,977 | 3.02, 26.4 | 170 |
| `cold-history` | 14087593 | 4 | 6.26 | 16.2 | 105 | 187 | 16,930 | 3.13, 106 | 203 |
| `object-store-down`, 90 s | 4012279161 | 1 | 5.66 | 10.5 | 19.8 | 44.1 | 15,831 | 3.04, 24.8 | 175 |
| 100,000/s, ordered IDs, 40 s; 300,000 | 1514758137 | 1 | 6.26 | 8.74 | 9.36 | 21.4 | 15 | 3.10, 6.1 | 85 |
| ... with `--keep-local 200MB` | 2458896352 | 0 | 6.01 | 13.4 | 29.1 | 43.1 | 26,581 | 3.07, 30.2 | 83 |
| `--confirmed`, 20,000/s, 8 s; 2 million | 3805237133 | 0 | 7.29 | 10.8 | | 23.7 | 13 | 3.08, 6.5 | 441 |
| ... 30,000/s | 1702926041 | 0 | 8.60 | 13.4 | | 23.8 | 25 | 3.25, 7.8 | 331 |
| ... 40,000/s | 1441218509 | 0 | 11.2 | **27.0** | | 57.7 | 8,948 | 3.26, 8.7 | 272 |
| `healthy`, 60 s | 77428392 | 1 | 10.6 | 28.3 | 47.7 | 83.5 | 100,009 | 2.95, 7.4 | 109 |

- `long-history` and `healthy` passed. In the first, a node's peaks in each third were 1,422, 1,459 and 1,396 MB of disk; 98, 102 and 102 of index; and 897, 906 and 912 of memory.
- **Object stores cost the tail.** In `long-history`, `object-store-down` and the run with `--keep-local`, the three longest stalls were each a `write_burst` of 41 to 53 ms, and the floor stalled too.
  The lab's stores write to the nodes' disk. We do not know whether their writes or the nodes' deletions are the cause.
- **`cold-history` missed two limits.** p99 was 7.83 on the empty ledger, **12.9** with ordered IDs and **16.0** beside the flood, where 1.2 times the first is allowed. A random ID cost 3.0 reads, and 5,231 a second
  were answered of the 5,940 that the disks allow. Refusals had a p99 of 11.0. The stall of 187 came before the disks were limited.
- **`object-store-down` failed:** "status never showed the oldest records leaving the disks". Store a was wiped at 30 s and whole at 42.5, and the drill gave up at 102.5, before it had stopped the stores.
  We did not analyse or repeat it. The drill's own length is about nine minutes, so 90 s may be too short for a first deletion with 30 million accounts. That is a guess.
- **Confirmed payments missed at every rate.** The table has the holds. At the three rates, p99 was 16.4, 19.8 and **40.9** for posts; 16.4, just under 20 and **49.7** for voids; and **59.6, 65.1 and 273** to the feed.

## `e5269fec` against `5a08ca92`

The rows are in the order of the runs, and *old* is `5a08ca92`. Runs lasted 30 s; at 250,000/s, 15 s; at 2,000/s, 10 s on a million accounts; `--confirmed`, 10 s on 2 million; and `--machines`, 5 s on a million.

| Run | Seed | Stolen | Answered a second | p50 | p99 | p99.9 | Slowest | Late | Floor p50, p99.9 | CPU, µs | Elections, removals |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Old | 895508692 | 582 | 39,954 | 7.56 | 40.3 | 58.4 | 95.3 | 249,478 | 3.62, 22.4 | 227 | |
| Old, 250,000 | 4186929624 | 37 | 209,676 | 296 | 8,329 | 10,464 | 11,802 | 3,716,549 | 5.46, 35.1 | 75 | 12, 3 |
| New | 1194985474 | 2 | 39,982 | 5.82 | 8.36 | 11.2 | 17.2 | 0 | 3.11, 7.7 | 174 | |
| ... 250,000 | 1453214264 | 302 | 246,120 | 225 | **6,365** | 8,496 | 9,650 | 3,704,564 | 9.34, 68.9 | 51 | |
| ... 2,000 | 1932729304 | 0 | 1,983 | 5.50 | 8.09 | 10.0 | 17.6 | 0 | 2.96, 5.1 | 1,453 | |
| ... `--confirmed` | 428628555 | 15 | 39,841 | 26.0 | **97.6** | 148 | 249 | 308,367 | 3.85, 10.1 | 281 | |
| Old | 2690993455 | 34 | 39,922 | 5.96 | 137 | 326 | 357 | 39,531 | 3.13, 293 | 211 | |
| Old, 250,000 | 2449185000 | 24 | 223,369 | 240 | 8,619 | 10,705 | 11,950 | 3,723,667 | 5.42, 109 | 71 | 6, 1 |
| New | 2138885301 | 4 | 40,066 | 5.96 | 8.77 | 11.6 | 17.9 | 0 | 3.12, 5.6 | 177 | |
| ... 250,000 | 4018331239 | 75 | **129,637** | 4,124 | **15,117** | 16,826 | 18,043 | 3,447,609 | 8.82, 606 | 69 | |
| ... 2,000 | 4236794968 | 0 | 1,983 | 5.54 | 7.99 | 9.68 | 12.1 | 0 | 2.96, 5.3 | 1,473 | |
| ... `--confirmed` | 2097912841 | 1 | 39,937 | 12.5 | **47.5** | 57.9 | 70.2 | 39,959 | 3.28, 8.0 | 275 | |
| ... `link-cut` | | 27 | **Unfinished** | | | | | | | | Unknown |
| ... `leader-kill` | | 7 | **Unfinished** | | | | | | | | Unknown |
| ... `power-loss` | 2335700457 | 12 | 39,990 | 5.98 | 7,176 | 8,298 | 8,620 | 352,204 | 3.10, 60.5 | 198 | 12, 4 |
| ... `overload`, 16 s, a million accounts | 3094754769 | 0 | 132,249 | 34.7 | 290 | 531 | 1,034 | 1,613,351 | 3.13, 9.6 | 68 | |
| New | 2873876311 | 0 | 40,034 | 5.51 | 7.24 | 8.61 | 13.3 | 0 | 2.98, 4.7 | 166 | |
| ... 250,000 | 879002408 | 1 | 249,054 | 11.4 | **37.6** | 398 | 463 | 605,963 | 3.71, 31.2 | 54 | |
| ... 2,000 | 3717730071 | 0 | 2,001 | 5.22 | 7.08 | 8.44 | 12.3 | 0 | 2.83, 4.2 | 1,337 | |
| ... `--confirmed` | 3049528412 | 0 | 40,038 | 9.65 | 15.3 | 18.6 | 23.4 | 129 | 3.17, 8.2 | 263 | |
| Old, `--machines 6` | 2529872640 | 0 | 39,860 | 11.6 | 16.7 | 21.2 | 26.7 | 322 | 3.13, 6.1 | 348 | |
| New, `--machines 6` | 3976296230 | 0 | 39,977 | 10.2 | 14.4 | 15.7 | 18.6 | 0 | 3.07, 5.2 | 287 | |
| Old, `--machines 12` | 3831112626 | 0 | 39,491 | 46.8 | 75.6 | 86.5 | 101 | 199,370 | 3.34, 8.3 | 495 | |
| New, `--machines 12` | 1372160470 | 0 | 39,815 | 27.5 | **37.8** | 41.4 | 50.6 | 193,536 | 3.34, 7.1 | 456 | |
| New, `--machines 6`, 150,000 | 2946067174 | 0 | 149,624 | 18.0 | **26.9** | 30.6 | 46.1 | 207,697 | 3.40, 8.2 | 100 | |

- **The tails of the long runs do not compare the commits.** At 40,000/s the host was busy in both old runs, and quiet in all three new ones. [230](230-the-redesigned-node-at-full-size.md) has a quiet run of older code: a p99 of 7.4, and 206 µs.
- The second new run at 250,000/s was worse than either old one. Its floor's p99.9 was 606, and we cannot tell whether the host or the nodes slowed the disk.
- **`link-cut` and `leader-kill` have no verdict.** We gave them a timeout of 90 s, which was too short and ended them while they read the accounts back. At 66 s, the second one's status was "normal: b2, b3, witness to catch up".
- `power-loss` passed, with service 5.12 s after the start and a gap of 7.09 s.
- **`overload` missed.** It answered 357,695 a second of 500,325, but refusals had a p50 of 0.67 and a p99 of **528**. So the last rule of [232](../decisions/232-short-queues-in-an-overload.md) does not always prevent slow refusals.
- **All three runs of `--confirmed` missed.** p99 was 139, 86.0 and 22.8 for posts; 139, 88.9 and 22.9 for voids; and 7,884, 5,600 and 72.6 to the feed.
- **Not run, for lack of time:** the old commit's third round; 100,000 to 225,000/s; `--machines 6` at 250,000/s; and the gray drills. The rule for evicting a site changed after `e5269fec`.

## Returning nodes and slow parts at `8f84143f`

| Drill | Result |
|---|---|
| `rolling-restart`; `site-loss` | Passed, with gaps of 11 and 36. The second was calm after 1 s |
| `replace-machine` | **Missed:** a worst second of 22.4 |
| `rejoin`, 24 million behind | **Missed:** 75 s, a worst second of 185, a p99 of 24, and a lab of 70 GB |
| `healthy`, 40 s, a million accounts, seed 471396248 | No election or removal |
| `stutter`, seed 3; `lossy-link`, seed 1; `slow-site`; `thin-link`; each on 300,000 accounts | Passed. `slow_ms` of 400, 300, 200 and 400; gaps of 34, 148, 156 and 18 |

## Rates, machines and shapes at `4b8f2b14`

One run each, on a million accounts unless a row says otherwise. In the five rows with an asterisk, 199 s were stolen in 57.

| Run | p50 | p99 | CPU, µs | Also |
|---|---|---|---|---|
| 250,000/s; 30 million | 28 | **758** | 60 | Floor p99.9 of 42 |
| 200,000/s; 30 million | 9.8 | 15.7 | 63 | |
| 150,000/s; 30 million | 10.6 | **107** | 72 | Floor p99.9 of 131, on a busy host |
| 250,000/s; 3 million | 10.4 | 18.8 | 52 | |
| 40,000/s | 5.7 | 7.7 | 168 | 1.86 floors |
| `standing-orders` | | **20.0** | | |
| `overload` | 37 | | | 362,000/s of 500,000. Refusals 0.7 and 3.7 |
| 2,000/s* | 5.3 | 7.2 | 1,364 | Floor 2.8 |
| `--machines 6`* | 9.9 | 14.1 | 282 | Floor 3.1 |
| `--machines 12`* | 27.3 | **38.1** | 451 | Floor 3.3 |
| `--machines 6`, 150,000/s* | 62 | **533** | 97 | **137,507/s,** floor 7.3 |
| `--machines 6`, 250,000/s* | 4,161 | **9,625** | 115 | **75,912/s,** floor 12.3 |
| The contract, HTTP/1.1 | 5.7 | 9.0 | 185 | |
| `payroll`, HTTP/2 | 13.9 | **22.1** | 142 | |
| `payroll` | 10.9 | 17.4 | 115 | |
| `direct-debits`, HTTP/2 | 9.8 | 14.8 | 73 | |
| `standing-orders`, HTTP/2 | 6.8 | **21.3** | 132 | |
| `ticket-sale`, HTTP/2 | 5.8 | 19.9 | 186 | |
| `benefits` | 5.3 | 7.3 | 127 | |
| Go's client, single transfers, on its own lab | 6.0 | 17.7 | | |
| ... cold HTTP/1.1 pools | 908 | **1,496** | | **Failed,** with 71,485 errors: [clients-85](../bugs/clients-85-large-cold-pools-displace-their-own-handshakes.md) |
