# 1492. A day's seal is made outside the ledger, from the feeds

**Status:** accepted.

`verify` said "sound" and gave an auditor nothing to keep, and only its holder could check a backup. `meridian seal make` now signs a hash of each member's postings and of the audit log.
It is a client, so no transfer pays for it. [The manual](../../docs/settlement.md#seal-a-day) has the commands and the encodings.

## What is hashed

| Option | For | Against |
|---|---|---|
| A hash chain in the log | Always current | Every transfer pays, and it proves nothing against whoever holds the disks until a hash is sent out |
| The feed, in its order | Little memory | The order between accounts differs from one reading to the next |
| A sum of the postings' hashes | No order, and little memory | Sums of 256 bits can be made to collide |
| Each account's chain since its opening | One seal covers everything | The house must keep 30 million chains from day to day, and a member its own |
| **Each account's chain for one period, and the hash of the seal before** | A day is checked from that day's postings | To check earlier days, one needs their seals. Anyone may supply them, since the chain vouches for them |

An audit entry is hashed as the API's JSON, and not as its stored bytes, so that an auditor need not trust our program. The price is that a field which is ever added to an old kind of entry must be left out of the hash.
A frozen hash over 27 entries of all kinds guards that. That hash comes from this code. The frozen hashes of postings and cut-offs come from Python.
A short Python script, which used only HTTP and OpenSSL, also got the same hashes on a lab: of four members, of 202,186 audit entries of four kinds, and of the seal. It had the same author as the code.

## The details
- **A chain's beginning takes `--first`.** Otherwise a mistyped `--dir` would quietly begin a second chain.
- **`make` checks the seal before against the audit log,** which it reads anyway. So the chain cannot go on from a cut-off that a restore has lost.
- **A kept cursor stops before the first page with a later posting.** A feed reports a cut-off as complete only at its end, so each run reads to there, and the next reads some of that again.
- **Sums by counterparty list every account first.** The alternative, to keep each pair of payer and credited account until the owners are known, grows with the postings.

## Times

A build of the test profile, on a lab with 140 members and 140,000 accounts, on a machine with a load average of 140 to 170 on 32 cores. So these are mostly waits for the nodes.
An operator had sent the transfers, so each has an audit entry too.

| Command | Time | Its own CPU time |
|---|---|---|
| `make`, on a lab of two accounts | 0.11 s | 0.01 s |
| `make`, for 400,000 postings and 202,000 audit entries | 11 s, and 25 to 35 s on another lab | 3 s |
| `check` of the same, as an operator | 11 s | 3 s |
| `check`, as a member with about 2,900 postings | 0.12 s | 0.02 s |

**The worst gap was the audit log,** which was read one page after another. Its entries are numbered without gaps, so eight pages are now in flight. Two runs each, in turn, with 200,000 entries:

| | One page at a time | Eight |
|---|---|---|
| `settlement report` | 7.7 and 6.4 s | 2.4 and 3.6 s |
| `seal make` | 35 and 25 s | 28 and 21 s |

Nothing was run at full size. At 7 µs of CPU for a posting and its share of the log, a whole day at 40,000 transfers a second would take up to 13 core-hours (calculated), and the commands have two worker threads.
Both commands read the audit log from its first entry every time.
