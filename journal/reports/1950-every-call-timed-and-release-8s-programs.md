# 1950. Every call timed, and release 8's programs against release 9

A model that wrote none of the product used commit 6b0b29d6 as a member and as an operator. It found no wrong answer.

## Times

The lab had 300,120 accounts with scattered numbers. Of its 120 members, one had 95,661 accounts and the smallest about 200. It had 986,000 postings, 50,391 open holds and 16,826 declines, with random IDs.
An operator had sent those 560,000 payments, **so each has an audit entry,** which a bank's own payments do not.

The load average was 150 to 550 on 32 cores, so only gross gaps show. A figure is the least of five tries, or of one to three for the long calls, in ms. A plain transfer just before each try took 5 to 30 ms, and now and then more.
The command's figures include its start, which takes about 17 ms of CPU time. A dash means not timed.

| Call | HTTP/1.1 | Command | Python | Java |
|---|---|---|---|---|
| A transfer | 6 | 40 | 6 | 25 |
| A batch of 1 | 12 | 61 | 9 | 24 |
| A batch of 1,000 | 45 | 67 | 40 | 64 |
| ... ordered | 30 | 73 | 44 | 71 |
| ... ordered, with references and holds | 54 | 111 | 86 | 49 |
| ... and all from one account | 38 | 73 | - | - |
| An ordered batch of 20,000 | - | - | 772 | 1,568 |
| `batch --dry-run` of 1,000 | - | 276 | - | - |
| A hold, post, void and return | 8, 11, 10, 6 | 62, 54, 36, 53 | 8, 8, 6, 5 | 18, 15, 14, 9 |
| A lookup | 15 | 39 | 12 | 26 |
| A balance | 6 | 74 | 4 | 33 |
| The largest member's position | 16 | 72 | 5 | 21 |
| A statement's first 1,000 of 98,573 | 42, or 20 as CSV | 61 | 27 | 50 |
| ... a page near its end, by cursor and by time | 29, 33 | 47, - | - | - |
| ... all of it | 3,051 | 3,130, or 3,054 as CSV | 10,458 | 5,326 |
| ... searched by reference | - | 2,517 | - | - |
| A feed's first page, of the largest and of the smallest member | 17, 33 | 62, 102 | 17, - | 29, - |
| ... all 400,000 to 470,000 postings | 7,242 | - | 13,090 | 7,693 |
| 5,408 declines | 584 | 667, or 700 for a search | 1,167 | 444 |
| 16,231 holds | 276 | 346 | 889 | 446 |
| The smallest member's 36 holds | 14 | 70 | - | - |
| 95,661 accounts | 2,122 | 3,264 | 3,596 | 2,539 |
| All members' positions | 32 | 70 | - | - |
| Taking a cut-off, and reading one | 40, 11 | 53, 43 | -, 8 | -, 15 |
| The status | 1 | 53 | - | - |
| Importing 1, 1,000 and 20,000 accounts | - | 40, 33, 111 | - | - |
| **`settlement report`, and `book` for 120 members** | - | **4,500 to 8,500, and 12,054** | - | - |
| **`seal make`, of half a million postings** | - | **19,202 and 39,727** | - | - |
| **... of a period with hardly any** | - | **10,365** | - | - |
| `seal check`, as the largest and as the smallest member | - | 5,467, 77 | - | - |
| **`audit`, all of it** | - | **27,636** | - | - |

Python's long reads and the seals ran at the same time, and the smallest member's `seal check` then took 4.2 s. Python used 11 µs of CPU time for a posting, Java 5 to 10, and the command 4.

Every step's outcome was checked. So were the busiest account's balance and the IDs in its statement, the search's count, and the counts of holds, declines and accounts, against what had been sent. Two feeds added up to their cut-off.

## The worst gap: a settlement read every earlier day

`report` and `book` read the audit log from its first entry, although every booking follows the cut-off's entry. They now bisect the log by the entries' times, and begin shortly before the cut-off was asked for.
The time is only a hint. If the reading does not meet the cut-off's entry, it begins again from the first, so a wrong clock cannot hide a booking.

Three runs each, in turn, with equal output. The new program was a build of the test profile.

| `settlement report` | Before | After |
|---|---|---|
| Of the latest cut-off | 4.5, 6.0 and 4.8 s | 0.19, 0.20 and 0.17 s |
| Of one in the middle of the log | 4.7, 4.9 and 4.5 s | 3.3, 2.4 and 2.8 s |

A ledger whose operators seldom act gains little. One test counts the entries that are read, and failed without the search. Another gives the cut-off wrong times, and failed without the second reading.

## Gaps that are left

- **`seal make` reads the whole audit log, and lists every account, even for an empty period.** It could continue the hash from the seal before, but would then no longer check that seal against the log.
- **`meridian audit` reads one page at a time, and prints nothing until it has them all.** Here that was 262 MB of JSON. `--after` and `--limit` avoid it.
- A page of declines took 96 ms, where a page of postings, holds or accounts took 10 to 40.

## Release 8's programs

The programs and documents are those of commit aa855f65, and the labs are of release 9.

| What ran | Result |
|---|---|
| Its integration guide, with its own command as the client | The same output |
| The guide and its sequel on a change of ledger, with the new command | Stops after the restore, with `debit_paused`. With `members confirm-blocks --all` added, the same output |
| The sequel, with its own command | Stops at `backup take`, which cannot read the new format |
| Its 18 tests of the Python and Java examples, with its own clients | 14 pass, among them all with a failing site |
| ... a bank after a restore, in both languages | Paused payments are unknown after the timeout. Those clients cannot confirm blocks |
| ... the confirmed payment, in both languages | The unblock gets `ledger_required`, because the example begins with a first contact. With a stored ledger ID, the Python client's succeeds |
| About 50 commands and 30 HTTP requests, compared with its own lab | No field, metric or exit status has gone, but for its `backup take` |
| The help of 103 commands | No command, option or default has gone |
| The names of the drills, and the JSON of `bench` and `drill leader-kill` | All there. Both runs were small, had no violation, and missed their time limits on this machine |

All three breaks are intended. The changelog had the pause and the unblock, and only the upgrade guide had the backup.
