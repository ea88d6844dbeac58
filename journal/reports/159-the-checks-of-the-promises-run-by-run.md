# 159 The checks of the promises, run by run

**Status:** A report on the commits from `dbf7b8c` to `e81f8728`. [testing/audit.md](../../testing/audit.md) has the latest results, and says what is checked.

All but the last section were on that page or in the list of promises, and only their links have changed. Words such as "now" and "open" refer to the time of `b0e286f4`.
**Every review and test was made by a model.** A "reviewing model" or a "testing model" below is a model that wrote none of the code.

## The check of `b0e286f4`

**Of 46 runs, 45 passed, none failed and one was not made.** No run was found to have lost an acknowledged transfer without a warning, or to have given a member a wrong answer.
That is evidence, and not proof. Such runs also passed on earlier commits that had serious bugs, which [testing models](#what-testing-models-found) and [readers of the code](#bugs-that-were-found) then found.
This commit has [known issues](../../docs/known-issues.md) too, and no run showed any of them. [The list](#each-promise-on-b0e286f4) says which promises they break.

To repeat the runs on one machine, which takes about two hours:

```sh
cargo build --release && testing/check_promises.py
```

These runs used the release build, and a reviewing model who wrote none of the code made them. Each started new faults for 120 s, and each was made once, six at a time. **The machine was overloaded,** with a load average of
79 on 32 cores, and 147 at its peak. The labs were on a RAM disk, where an fsync costs nothing, so the runs do not show what the log's second fsync does to any time limit.

| Run | Seed | Calls | With three machines in a site | Seed | Calls | With six |
|---|---|---|---|---|---|---|
| `attack` | 65004 | | Passed | | | |
| `accidents` | 65005 | 558,740 | Passed | 65006 | 191,280 | Passed |
| `upkeep` | 65002 | 543,097 | Passed, with all 94 planted errors | 65003 | 300,740 | Passed |
| `disks` | 65007 | 532,897 | Passed | 65008 | 231,435 | Passed |
| `outages` | 65009 | 612,590 | Passed | 65010 | 490,611 | Passed |
| `disasters` | 65000 | 357,479 | Passed, with all 94 planted errors | 65001 | 189,141 | Passed |
| `random_changes` | 65011 | | Passed | 65012 | | Passed |
| `random_faults` | 65013 | | Passed | 65014 | | Passed |
| `frozen-leader` | 65015 | 134,889 | Passed | 65016 | 137,696 | Passed |
| `last-writes` | 65017 | 202,171 | Passed | 65018 | 181,791 | Passed |
| `last-writes-one` | 65019 | 207,673 | Passed | 65020 | 177,318 | Passed |
| `last-writes-blind` | 65021 | 215,010 | Passed | 65022 | 213,349 | Passed |
| `empty-volumes` | 65023 | 215,548 | Passed | 65024 | 143,719 | Passed |
| `bad-checkpoint` | 65025 | 226,585 | Passed | 65026 | 237,409 | Passed |
| `partial-cuts` | 65027 | 85,794 | Passed | 65028 | 79,225 | Passed |
| `overlap` | 65029 | 151,682 | Passed | 65030 | 139,584 | Passed |
| `overlap-disk` | 65031 | 143,225 | Passed | 65032 | 133,112 | Passed |
| `old-site` | 65033 | 127,013 | Passed | 65034 | 128,485 | Passed |
| `long-pause` | 65035 | 84,590 | Passed | 65036 | 88,931 | Passed |
| `leader-change` | 65037 | 98,926 | Passed | 65038 | 91,170 | Passed |
| `storm` | 65039 | 109,022 | Passed | 65040 | 101,767 | Passed |
| `table` | 65041 | 251,296 | Passed | 65042 | 249,028 | Passed |
| `short` | 65043 | 22,686 | Passed | 65044 | 22,554 | Passed |

`suites`, which repeats parts of `./test.sh`, was left to CI. Each run of `disasters` got as far as three recoveries, and two of those six warned of a loss.
The checkers were those of `6a87ae98`, whose audit can also kill a recovery while it stores its plan.

No run clones or reverts a machine with its memory, corrupts memory, sets a clock wrong, congests a link or uses a second admin host. None can therefore show the known issues that need those, or test the fixes for them.

### The first review's reproductions

The review of `eb8aab4` left 76 scripts that each show a bug on real processes. On this commit, 71 found their bug gone, and none found it still there. Five did not reach their situation:

| Bug | Why not | An adapted copy |
|---|---|---|
| security-2 | Its forged append has an older format | The nodes count the false witness as up, and ignore the append. With a data node's key, the same append creates money |
| security-8 | A restore beside a running cluster now needs `--rehearsal` | No restored file is readable by other users |
| storage-2 | It reads files that the node deletes meanwhile | Nothing is lost or set aside |
| storage-4 | It kills the witness first, and the ledger now rightly waits | With the witness losing power together with site A, all 100 transfers are served |
| operations-1 | In two runs, it did not kill site A in the middle of site B's copy | One that only lists more did, and the transfer was kept |

The script for security-7 passes for the wrong reason, because its forgery has outdated checksums. A copy with the right ones is refused for its signature.

### The simulator and the plants

The 6,400 random seeds of `./test.sh` passed, and so did 6,000 new ones with three machines in a site and 600 with six. We have not run the 100,000 of each that we aimed for.

All 109 plants were run, with 10 random runs each instead of 2,000, so chance caught only 11 of the 17 baseline plants, and missed ten of the listed branches. **The run failed,** and not only for that reason.
One plant escaped its script, which is [promises-14](../bugs/promises-14-a-script-no-longer-reached-its-situation.md), and is now caught. The script of another caught it in 19 of 20 runs. With seed 18 that script does not reach its situation, with or without the plant, and says so.

### What testing models found

A testing model checked the list on `80f43bbf`, with a recorder and a checker of their own, which are not in the repository. Six random runs had up to four faults at once, among them power cuts that drop unsynced writes, slow and failing
disks, and wrong clocks. They recorded 294,328 calls. The testing model also made 22 recoveries under load, and many single experiments. The load average was 130 to 280, so no limit in milliseconds was judged.

- **Two bugs were new,** and both have since been fixed. A jump of the monotonic clock put settlement times ahead ([ledger-35](../bugs/ledger-35-a-jump-of-the-monotonic-clock-moves-the-time.md)), and short stalls of the witness kept a site from voting ([liveness-37](../bugs/liveness-37-stalls-of-the-witness-restart-the-hold-down.md)).
- **Ten known bugs were reproduced.** [security-50](../bugs/security-50-superseded-misses-a-rotation-at-another-host.md) has since been fixed. The others are open: [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md), [promises-4](../bugs/promises-4-recovery-pays-a-declined-transfer.md), [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md), [operations-4](../bugs/operations-4-one-fast-clock-falsifies-the-time-to-resend-from.md), [clients-36](../bugs/clients-36-an-ordered-batch-passes-a-row-in-doubt.md), [security-25](../bugs/security-25-revocations-in-a-row-stop-the-ledger.md), [liveness-4](../bugs/liveness-4-a-site-with-very-slow-disks.md), [liveness-32](../bugs/liveness-32-each-short-flap-costs-a-pause.md) and [storage-13](../bugs/storage-13-the-audit-log-stays-in-memory.md).
- Without those triggers, every rule on answers held. Three random runs raised false alarms: two because the checker did not count a timer's jump as a wrong clock, and one because `lab.json` had an old process ID.

**Other testing models found serious bugs on real processes, which the whole check had never found.** A site on old disks spent the same money twice ([replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [replication-62](../bugs/replication-62-a-site-serves-on-after-the-release-of-its-grant.md)). After a congested link, a recovery lost transfers
from before the time that it named ([operations-86](../bugs/operations-86-a-congested-link-falsifies-the-time-to-resend-from.md)), and behind such a link a revoked certificate still moved money ([security-56](../bugs/security-56-a-revoked-certificate-works-behind-a-congested-link.md)). Two clients reported a replaced ledger's outcomes ([clients-45](../bugs/clients-45-a-run-of-transfers-reports-a-replaced-ledger.md)).
Those are fixed in `b0e286f4`, apart from one case of replication-61. The testing models also found smaller bugs, of which [liveness-38](../bugs/liveness-38-one-congested-machine-stops-the-ledger.md), [operations-80](../bugs/operations-80-add-at-a-second-host-revokes-the-new-machine.md) and [security-54](../bugs/security-54-a-revocation-by-name-misses-a-fast-hosts-certificate.md) are open.

## Earlier results

### The check of `d242304d`

It made only 21 runs, with the seeds from 63000 on. All of them passed.

### The check of `ca7e470c`

Of 46 runs, with the seeds from 61000 on and a load average of 34 to 165, **45 passed, none failed and `suites` was not made.** No run showed [storage-39](../bugs/storage-39-a-lost-disk-counted-again-once-its-log-grew.md) or [operations-49](../bugs/operations-49-fallbacks-outlast-a-closed-grant.md), which that commit had, and which are now fixed.

#### Further runs by hand

Eight more runs on `ca7e470c` used throwaway scenarios, with the traffic and the checker of `promise-check`. Four passed: logs that were cut short in a power loss (seed 61100), and two recoveries in a row (61102, 61104 and 61105). **Four failed.**

| Faults | Seed | What went wrong |
|---|---|---|
| A dead machine is removed while the other site serves alone, and then it and its neighbour are replaced | 61101 | The scenario started the removed machine, which exited as it must, and the record was not judged |
| The same, with that corrected | 61101 | Every rule on answers held, but the checker took two running nodes for ended, because `machines remove` had written old process IDs back to `lab.json` |
| Two recoveries in a row, while the other site is still behind | 61103, 61106 | **The second verdict was that transfers of any age may be lost,** although the survivors were intact. That is [operations-52](../bugs/operations-52-a-second-recovery-states-no-time.md), which broke promise R3. Every transfer that both sites had saved was kept. In 61103 the scenario also raised a false alarm |

We repeated the last case on `99f1d6eb`, which has the fix, with the seeds 61103, 61106, 61107 and 61108. All four passed. In three, the second verdict named a true time, and in the fourth it rightly said that nothing could be lost.

### The check of `8a77a27b`

Of 46 runs, with the seeds from 59000 on and a load average of 42 to 188, **45 passed, none failed and `suites` was not made.** They used the optimized development build, and 18 of them checked `2d9984a6` instead.

### The check of `1d2c90ad`

Of 46 runs, with the seeds from 48136 on and a load average of 55 to 290, **35 passed, 5 failed and 6 were not made.** All five failures came while the load average was mostly above 190.

| Run | Seed | What went wrong |
|---|---|---|
| `accidents-3`, `upkeep-3`, `table-3`, `table-6` | 48141, 48138, 48177, 48178 | A site that had returned took 96 to 111 s to vote again, where 90 s are allowed. It must first stay caught up for up to 32 s without a break, and every data node logged stalls of up to 0.2 to 1.2 s |
| `upkeep-3`, in the same run | 48138 | The planted error in the rate limit was missed, because reads were too slow to exceed the allowance |
| `disasters-3` | 48136 | The background load had not begun when the first disaster struck, which is the [known false alarm](../../testing/audit.md#open) |

Those five, and the five scenarios that were not made, passed in the three whole checks since. That does not cancel a failure.

### The check of `77d8d37`

It checked that commit's product code, with the seeds from 21400 on and a load average of 55 to 125. **Of 43 runs, 40 passed.** The other three were faults of the checkers, which have been corrected,
and [read by a second reviewing model](123-review-of-the-tests-that-the-fixes-changed.md#later-changes).

| Run | Seed | What went wrong |
|---|---|---|
| `disasters-3` | 21400 | No rule was broken, but the planted error in the rate limit was missed, because the allowance grew during outages. The limit must now hold in every period |
| `random_faults-3` | 21413 | It injected no fault, because it waited for a line of progress that the bench had skipped |
| `empty-volumes-6` | 21424 | It demanded a wait that was not due. A vote had just moved, so it had emptied two voters and a learner. It now confirms the voters first |

### The check of `8aa8e2c`

Of 43 runs, 32 passed, with a load average of 100 to 370. The failures showed three bugs, and none of the three has been seen in the checks since.

- Transfers settled while the cluster should have waited. That was probably [replication-7](../bugs/replication-7-a-partition-went-on-beside-a-waiting-one.md).
- Transfers settled, and no read was answered for up to two minutes: [liveness-10](../bugs/liveness-10-starved-machines-queue-epochs.md).
- The leadership went back and forth while one link stayed cut: [liveness-6](../bugs/liveness-6-the-leadership-bounced.md).

In the other failures a wait ran out, or the planted error in the rate limit was missed.

### Earlier runs on separate machines

These checked `dbf7b8c`, and have not been repeated.

| Run | Size | Result |
|---|---|---|
| Separate machines, with ten true power losses: of one machine, of each site, and of everything, also with one machine staying down | 2,328,313 calls, beside 19 million transfers at 40,000 a second | No rule was broken |
| The same with six machines in each site | 1,826,906 calls, beside 4.8 million transfers at 10,000 a second | No rule was broken |

Disaster recoveries, network faults, old disks and maintenance were last run on *separate* machines with the earlier commit protocol. The audit does not measure
speed; see [Performance](../../docs/performance.md).

**Can the checker fail?** It plants errors in a clean record, one at a time, and must catch each. In a run on `85905f3`
we also made `fsync` do nothing, and a single power loss then broke 11 of its rules.

Journal report [120](120-audit-of-the-epoch-commit.md) has the runs on `dbf7b8c`. [105](105-audit-after-the-witness-rule.md) and
[103](103-audit-run-by-run.md) have the earlier ones, including those that failed.

## A promise that was withdrawn

**One promise was withdrawn because the audit broke it.** The documents used to say that the ID of a lost transfer is unused after a recovery. In fact
the new ledger completes any attempt that had reached the survivors, so a transfer that was `declined` in the old ledger can be `settled` in the new one
without being resent. The witness's record now prevents that. If the witness is lost too, the system still behaves that way, because [the alternative would discard acknowledged transfers](../decisions/97-recovery-keeps-undecided-requests.md).
A second reviewing model agreed, and [replaced the rule](103-audit-run-by-run.md#a-rule-that-was-replaced) with those above on lost IDs, on
cancellations, and on what both sites saved.

## Bugs that were found

[Report 103](103-audit-run-by-run.md#what-was-found) lists every bug that the audits and code reviews found, with the commit that fixed
it. The serious ones included lost transfers, a stale read, a statement that lacked an acknowledged debit, and an ID that could settle twice. Ten of the
bugs were in an earlier form of disaster recovery, `declare-lost`, which we replaced with `meridian recover` for that reason.

## Each promise on `b0e286f4`

Of 122 promises, **69 held, 39 are broken, 3 were given up and 11 were not checked.** Many held only in the part that their row names. Open bugs with a test break 30, and our own measurements of speed break 9.
Where a row names other checks too (`drill`, `bench`, `sim`, `process` or `./test.sh`), they were not run for this list. The machine was starved of CPU, so no limit in milliseconds was judged.
"The testing model" made [a separate check](#what-testing-models-found) of the earlier commit `80f43bbf`. A row says where only that check covered something, which does not count as a result for `b0e286f4`.

The known issues are those that the README listed then. No row covers these, which are open too: [ledger-20](../bugs/ledger-20-a-corrupt-machine-halts-a-healthy-one.md), [ledger-21](../bugs/ledger-21-a-wrong-result-is-logged.md), [liveness-26](../bugs/liveness-26-the-witness-does-not-hear-of-a-change-of-voters.md), [membership-37](../bugs/membership-37-two-hosts-replace-one-machine-at-once.md), [operations-80](../bugs/operations-80-add-at-a-second-host-revokes-the-new-machine.md), [security-25](../bugs/security-25-revocations-in-a-row-stop-the-ledger.md) and [security-51](../bugs/security-51-a-fast-clock-at-a-restore-revokes-later-certificates.md).
Nor does one cover the time that p99 takes to recover from a cut, for which [`drill link-cut` failed twice](131-cost-of-the-last-fixes.md#the-link-is-cut).

A few rows were corrected afterwards, as their bugs were fixed.

| ID | Result |
|---|---|
| B1 | not checked: far fewer accounts |
| B2 | **BROKEN (own report):** on `6a87ae98`, which has the same code, [the slowest transfer took 30 to 41 ms](131-cost-of-the-last-fixes.md#no-fault) in three benchmarks. The runs of this check measured no time |
| B3 | held |
| B4 | **BROKEN (known issue):** [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [clients-1](../bugs/clients-1-paying-into-an-obsolete-site.md), [operations-67](../bugs/operations-67-recoveries-with-different-witnesses.md). Held in the runs |
| B5 | **BROKEN (known issue):** [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). Held in the runs |
| B6 | held |
| B7 | held |
| B8 | **BROKEN (known issue):** [promises-4](../bugs/promises-4-recovery-pays-a-declined-transfer.md), [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). Held in the runs |
| B9 | held |
| B10 | **BROKEN (known issue):** [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md), [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). Held in the runs |
| B11 | **BROKEN (known issue):** [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md). Held in the runs. A site that has the grant but reaches no witness refuses transfers and reads |
| B12 | not checked at that rate: the hot account took 1,000 debits a second. The testing model reached 21,304 in batches, on `80f43bbf` only, and did not measure the other transfers |
| B13 | not checked at that size. No stale balance was served after freezes. The testing model saw none in a catch-up of 2 million transfers, on `80f43bbf` only |
| B14 | held, with up to 80,000 resent in each storm |
| B15 | **BROKEN (known issue):** [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md), [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md), [promises-4](../bugs/promises-4-recovery-pays-a-declined-transfer.md), [operations-4](../bugs/operations-4-one-fast-clock-falsifies-the-time-to-resend-from.md). Held in the runs |
| B16 | held |
| C1 | **BROKEN (known issue):** [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). Held in the runs |
| C2 | **BROKEN (known issue):** [promises-4](../bugs/promises-4-recovery-pays-a-declined-transfer.md), [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). Held in the runs |
| C3 | held |
| C4 | **BROKEN (known issue):** [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md), [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). Held in the runs |
| C5 | **BROKEN (known issue):** [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md). Held in the runs. A site that has the grant but reaches no witness refuses transfers and reads |
| C6 | held |
| C7 | **BROKEN (known issue):** [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). Held in the runs |
| C8 | held for timeouts and clients. The testing model checked wrong clocks and jumps of the timers, on `80f43bbf` only |
| C9 | Held in the runs. [membership-24](../bugs/membership-24-a-move-leaves-only-fallbacks-that-lack-a-transfer.md), [operations-49](../bugs/operations-49-fallbacks-outlast-a-closed-grant.md), [operations-50](../bugs/operations-50-a-leftover-fallback-looks-like-a-second-history.md) and [operations-91](../bugs/operations-91-one-grant-covers-two-outages.md) broke it, and are fixed |
| C10 | **BROKEN (known issue):** [liveness-38](../bugs/liveness-38-one-congested-machine-stops-the-ledger.md). A link that is lost to congestion, and not cut, needs an operator. Held in the runs, which congest no link |
| A1 | held |
| A2 | held |
| A3 | **BROKEN (known issue):** [promises-4](../bugs/promises-4-recovery-pays-a-declined-transfer.md). Held in the runs |
| A4 | held |
| A5 | held for a few hundred thousand IDs. The testing model checked 2 million, on `80f43bbf` only |
| A6 | held |
| A7 | held |
| A8 | held. [clients-36](../bugs/clients-36-an-ordered-batch-passes-a-row-in-doubt.md) broke it, and is fixed |
| A9 | held; the limits were not checked. The testing model checked the 15 s, on `80f43bbf` only |
| A10 | held |
| A11 | held for transfers and reads. The testing model checked 11 kinds of call and the pings, on `80f43bbf` only |
| T1 | held |
| T2 | held |
| T3 | held |
| T4 | held with right clocks. The testing model checked a wrong wall clock, on `80f43bbf` only, where it held. A jump of the monotonic clock broke it there: [ledger-35](../bugs/ledger-35-a-jump-of-the-monotonic-clock-moves-the-time.md), which is fixed |
| T5 | held |
| Q1 | held |
| Q2 | held |
| Q3 | held |
| Q4 | held |
| Q5 | held |
| Q6 | **BROKEN (own report):** a light load gave a median delay of 15 ms, and the document now says "a few tens" (X5). The runs checked only the idle feed, which held |
| Q7 | held |
| Q8 | held |
| Q9 | held |
| Q10 | held |
| Q11 | held |
| M1 | held |
| M2 | held |
| M3 | held |
| M4 | held |
| M5 | held, apart from "before". The testing model checked that, on `80f43bbf` only |
| M6 | held |
| F1 | **BROKEN (known issue):** [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md). Held in the runs |
| F2 | **BROKEN (own report):** [liveness-29](../bugs/liveness-29-drills-miss-their-limits-while-a-node-returns.md), which is open. On `80f43bbf`, [one `drill leader-kill` of three](130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md#a-leader-is-killed) paused for 54 ms while the node caught up. Service held in the runs, which did not check the limit |
| F3 | service held; the limit was not checked. A cut broke the limit on processes: [liveness-28](../bugs/liveness-28-a-cut-off-machine-holds-its-calls.md), which is fixed |
| F4 | **BROKEN (own report):** [liveness-29](../bugs/liveness-29-drills-miss-their-limits-while-a-node-returns.md), which is open. On `d242304d`, [one `drill site-loss`](129-cost-of-the-fixes-in-a-restart-and-a-failover.md#site-b-is-killed) of the nine since the fixes paused for 301 ms while the site rejoined. Service held in the runs, which did not check the limit |
| F5 | **BROKEN (known issue):** [liveness-32](../bugs/liveness-32-each-short-flap-costs-a-pause.md). Service held |
| F6 | held for the witness's death; resets and the 100 ms were not checked. The testing model's resets caused no wrong answer, on `80f43bbf` only |
| F7 | **BROKEN (known issue):** [liveness-4](../bugs/liveness-4-a-site-with-very-slow-disks.md). Not checked in the runs. Also broken on processes by [liveness-27](../bugs/liveness-27-a-bad-disk-stops-a-neighbours-feeds.md), which is fixed |
| F8 | **BROKEN (known issue):** [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md). Not checked in the runs |
| F9 | **BROKEN (known issue):** [replication-41](../bugs/replication-41-a-voter-and-the-leaders-wait-for-each-other.md). Held in the runs |
| F10 | held |
| F11 | **GIVEN UP** to fix [replication-1](../bugs/replication-1-power-loss-without-one-machine.md), for B5 and B15. The cluster waits, and serves once the machine is back |
| F12 | held |
| F13 | held |
| F14 | **GIVEN UP** for the loss of the witness, to fix [replication-6](../bugs/replication-6-the-side-without-the-witness-settled.md), for B11. Transfers and reads are refused until a witness runs, even an empty one. The rest held |
| F15 | **GIVEN UP** while the witness is down, to fix [replication-6](../bugs/replication-6-the-side-without-the-witness-settled.md), for B11. Service returned when it was started, even on an empty disk |
| F16 | **BROKEN (known issue):** [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md). The witness must also have missed the end of that time, or lost its disk. Held in the runs |
| F17 | **BROKEN (known issue):** [storage-4](../bugs/storage-4-one-flipped-bit-discards-every-log.md), [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md), [replication-20](../bugs/replication-20-the-ledger-adopts-a-lost-topology.md), [replication-22](../bugs/replication-22-a-node-deleted-the-only-lost-commits.md). Held in the runs |
| F18 | **BROKEN (known issue):** [promises-2](../bugs/promises-2-a-node-with-lost-commits-waited-silently.md). A healthy node can be taken for one with another history, and then needs an operator. Held in the runs. [liveness-37](../bugs/liveness-37-stalls-of-the-witness-restart-the-hold-down.md) broke it on `80f43bbf`, and is fixed. It was also BROKEN on a starved machine on `1d2c90ad` |
| F19 | **BROKEN (known issue):** [membership-8](../bugs/membership-8-witness-cloned-with-its-memory.md), [replication-5](../bugs/replication-5-reverted-machine-votes-at-once.md), [replication-18](../bugs/replication-18-a-reverted-leader-reuses-its-term.md), [replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md). Held in the runs |
| F20 | not checked: no run overloads a node on purpose, or measures a queue. It held for the testing model with 200,000 calls at once, on `80f43bbf` only |
| R1 | held |
| R2 | Held in the runs. The time is a settlement time, so [wrong clocks](../bugs/operations-4-one-fast-clock-falsifies-the-time-to-resend-from.md) cannot make it too late |
| R3 | held for the disasters that the runs reached. [operations-52](../bugs/operations-52-a-second-recovery-states-no-time.md) broke it on `ca7e470c`, and is fixed |
| R4 | held |
| R5 | held |
| R6 | held |
| R7 | Held in the runs, which kill the command. Two runs must [reach a machine in common](../bugs/operations-67-recoveries-with-different-witnesses.md) |
| R8 | held; the time was not checked. The testing model's service returned within 16 s with a small archive, on `80f43bbf` only |
| R9 | held |
| R10 | held |
| R11 | held |
| R12 | held; the interruption was not checked. The testing model checked it 24 times, on `80f43bbf` only |
| R13 | held |
| R14 | held |
| O1 | held; upgrades not checked |
| O2 | held for the exit status. The testing model checked the third of a second and the calls in flight, on `80f43bbf` only |
| O3 | **BROKEN (own report):** the drill [missed its limits](../../docs/performance.md) before the fixes, and no speed work has been done since. The runs of this check measured no time |
| O4 | held; the refusals were not checked. The testing model checked six, on `80f43bbf` only |
| O5 | held |
| O6 | **BROKEN (own report):** `drill replace-machine` [missed its limit](../../docs/performance.md) before the fixes, and no speed work has been done since. The runs of this check measured no time |
| O7 | **BROKEN (known issue):** [replication-20](../bugs/replication-20-the-ledger-adopts-a-lost-topology.md). Held in the runs. **GIVEN UP** while one site serves alone, to fix [membership-24](../bugs/membership-24-a-move-leaves-only-fallbacks-that-lack-a-transfer.md), for C9. operations.md promised that a dead machine's replicas move then, so that its site can return. Such machines must now be replaced |
| O8 | not checked: no run has two releases |
| O9 | held |
| O10 | **BROKEN (known issue):** [storage-4](../bugs/storage-4-one-flipped-bit-discards-every-log.md), [storage-46](../bugs/storage-46-the-scrub-falls-behind.md). Held for the damage that was tried |
| O11 | held for `/readyz`; the alerts were not checked |
| O12 | not checked: the run `suites` was left to CI |
| S1 | held |
| S2 | held |
| S3 | held for the witness's disk and the metrics; leading and copying were not checked |
| S4 | **BROKEN (known issue):** [security-54](../bugs/security-54-a-revocation-by-name-misses-a-fast-hosts-certificate.md). Held in the runs. [security-29](../bugs/security-29-an-empty-witness-confirms-a-stale-site.md), [security-42](../bugs/security-42-the-voters-resumed-without-a-revocation.md), [security-43](../bugs/security-43-one-read-proved-only-one-partitions-quorum.md), [security-50](../bugs/security-50-superseded-misses-a-rotation-at-another-host.md) and [security-56](../bugs/security-56-a-revoked-certificate-works-behind-a-congested-link.md) broke it too, and are fixed |
| S5 | held; expiry was not checked. The testing model checked it, on `80f43bbf` only |
| S6 | held within that margin; the flood was not checked. The testing model checked the limit with no margin, and a flood, on `80f43bbf` only |
| S7 | held for those. The testing model checked idle clients, on `80f43bbf` only |
| S8 | held; exhausting memory was not tried. The testing model tried one way, on `80f43bbf` only |
| S9 | not checked: the run `suites` was left to CI |
| L1 | not checked: the run `suites` was left to CI. It held for the testing model's Python client, apart from the wait for a rate limit, which was not tried, on `80f43bbf` only |
| L2 | not checked: the run `suites` was left to CI. The failover held for the testing model's Python client, on `80f43bbf` only |
| L3 | not checked: the run `suites` was left to CI. It held for the testing model's Python client, on `80f43bbf` only. [clients-36](../bugs/clients-36-an-ordered-batch-passes-a-row-in-doubt.md) broke it earlier, and is fixed in the clients |
| L4 | not checked: the run `suites` was left to CI. It held for the testing model's Python client, on `80f43bbf` only. Another testing model broke it there in Python and Java: [clients-45](../bugs/clients-45-a-run-of-transfers-reports-a-replaced-ledger.md), which is fixed |
| N1 | **BROKEN (own report):** on `6a87ae98`, which has the same code, [all three benchmarks](131-cost-of-the-last-fixes.md#no-fault) had a p99.9 of 22 ms. On `b828204b`, [one had 256 ms](130-cost-of-the-fixes-in-a-cut-link-and-a-killed-leader.md#no-fault). The runs of this check measured no time |
| N2 | **BROKEN (own report):** it was [missed](../../docs/performance.md) before the fixes, and no speed work has been done since. The runs of this check measured no time |
| N3 | **BROKEN (own report):** it was [missed](../../docs/performance.md) before the fixes, and no speed work has been done since. The runs of this check measured no time |
| N4 | **BROKEN (known issue):** [storage-13](../bugs/storage-13-the-audit-log-stays-in-memory.md). Not checked in the runs. It was BROKEN (own report) on `eb8aab4` too |

## Changes to the checker at `e81f8728`

A model that wrote none of the code compared [the merged checker](../decisions/158-one-go-checker.md) with its sources at `d1827beb`. Every scenario, rule, limit and planted error was there. Three things were weaker, and were restored:

- The steady traffic had moved from HTTP/1.1 to HTTP/2.
- The four answers that are planted in a period of refusal could be caught for another reason: the period lasted for one call, so it might hold no read or no new transfer.
- The time that is moved back by 5 s was planted on the very last debit, which can follow a longer silence. `long-pause` missed it for that reason.

The dense traffic's ordered transfers keep their sequential IDs, which were random.

One gap was older than the merge. A part whose driver ran out of time skipped its last resends, its last cut-off and the second reading of the feeds, and passed. The record of `upkeep` with seed 1799403054 breaks the rule
that was added for that. Its planted error has not been run. The other parts that ran before that rule had read their feeds again.

These runs on `e81f8728`, with three machines in a site, tested the new rules.

| Run | Seed | Seconds | Calls | Result |
|---|---|---|---|---|
| `upgrade` | 91001 | 90 | 429,661 | Passed, with 8 planted errors |
| `short` | 91002 | | 231,290 | Passed, with 37 planted errors |
| `disasters` | 91003 | 150 | 466,723 | Passed, with 100 planted errors. No recovery lost anything |
| `upkeep` | 91004 | 60 | 369,531 | No rule was broken, but **a new planted error made the checker panic.** With that corrected, all 100 were caught in the same record |
| `attack` | 91005 | | | Passed |
| `disasters` | 91006 | 240 | 1,360,652 | Passed, with 38 planted errors. Six recoveries lost 2,772 acknowledged requests between them, each after a warning |

## The checks of `e81f8728` and `be87fd9d`

These runs used optimized builds and new seeds. Each started new faults for 120 s, and was made once. **The machine was overloaded,** with a load average of
38 to 280 on 32 cores. The labs were on a RAM disk, where an fsync costs nothing. `upgrade` began on `d1827beb`.

### The last commits

These had three machines in a site. No errors were planted in their records.

| Run | Seed | Calls | On `be87fd9d` | Seed | Calls | On `01b4d939`, shortly before |
|---|---|---|---|---|---|---|
| `accidents` | 93003 | 733,603 | Passed | 92003 | 523,595 | Passed |
| `disasters` | 93001 | 682,558 | Passed | 92001 | 410,074 | Passed |
| `upkeep` | 93002 | 736,965 | Passed | 92002 | 400,654 | Passed |
| `upgrade` | 93004 | 1,028,963 | **Failed** | 92004 | 550,807 | Passed |
| `table` |  |  | Not made | 92005 | 3,233,024 | Passed |

**`upgrade` failed because of a bug in the product,** which is open. A `meridian verify` of the older program ran across the migration, and said `NOT SOUND` of a sound cluster ([promises-15](../bugs/promises-15-a-verification-spans-a-migration.md)).
Every other rule held in that run.

### Every scenario, on `e81f8728`

| Run | Seed | Calls | With three machines in a site | Seed | Calls | With six |
|---|---|---|---|---|---|---|
| `attack` | 1799403056 |  | **Failed** |  |  |  |
| `accidents` | 1799403057 | 272,479 | Passed | 1799403058 | 341,264 | Passed |
| `upkeep` | 1799403054 | 467,901 | **Failed** | 1799403055 | 252,657 | Passed |
| `disks` | 1799403059 | 342,841 | Passed | 1799403060 | 278,868 | Passed |
| `outages` | 1799403061 | 425,229 | Passed | 1799403062 | 384,991 | Passed |
| `disasters` | 1799403052 | 305,516 | **Failed** | 1799403053 | 142,726 | Passed |
| `random_changes` | 1799403063 | 403,485 | Passed | 1799403064 | 321,497 | Passed |
| `random_faults` | 1799403065 |  | Passed |  |  | Not made |
| `frozen-leader` | 1799403067 | 1,107,229 | Passed |  |  | Not made |
| `last-writes` | 1799403069 | 1,313,228 | Passed |  |  | Not made |
| `last-writes-one` | 1799403071 | 1,637,759 | Passed |  |  | Not made |
| `last-writes-blind` | 1799403073 | 1,503,857 | Passed |  |  | Not made |
| `empty-volumes` | 1799403075 | 1,583,976 | Passed |  |  | Not made |
| `bad-checkpoint` | 1799403077 | 3,644,115 | Passed |  |  | Not made |
| `partial-cuts` | 1799403079 | 1,031,522 | Passed |  |  | Not made |
| `overlap` | 1799403081 | 1,591,770 | Passed |  |  | Not made |
| `overlap-disk` | 1799403083 | 1,448,443 | Passed |  |  | Not made |
| `old-site` | 1799403085 | 1,466,242 | Passed |  |  | Not made |
| `long-pause` | 1799403087 | 786,659 | **Failed** |  |  | Not made |
| `leader-change` | 1799403089 | 2,815,568 | Passed |  |  | Not made |
| `storm` | 1799403091 | 1,271,437 | Passed |  |  | Not made |
| `table` | 1799403093 | 1,506,862 | **Failed** |  |  | Not made |
| `short` | 1799403095 | 196,445 | Passed |  |  | Not made |
| `upgrade` | 91001 | 429,661 | Passed |  |  | Not made |

There was no time for the runs that were not made, nor for `suites`, which repeats parts of `./test.sh`. This `upgrade` lasted 90 s. With three machines, the runs from `attack` to `empty-volumes` used the checker of `d52f3069`,
which has no rules for A12, Q13 and M7.

| Failed run | What happened | Cause |
|---|---|---|
| `table` | After the twelfth of its twenty situations, a site that had returned did not vote again within 90 s | [The product, on a starved machine](../../testing/audit.md#open). At a load average of 145, stalls of up to 280 ms broke the contact at least four times, and the site must stay caught up for 32 s |
| `disasters` | One ledger's background load had no answer to judge | [The known false alarm](../../testing/audit.md#open). At a load average of about 200, the bench took over 7 s to start, and a disaster came first |
| `upkeep` | A planted error was missed | The machine and the checker. At a load average of 200 to 250, the driver ran out of time amid its last resends, and read no feed again. No rule noticed that, and one was added |
| `long-pause` | A planted error was missed | The checker. It moved a time back by 5 s after 6 s without traffic, which is no error. Planted amid the traffic of the same record, it is caught |
| `attack` | No attack covered `POST /v1/upgrade` | The checker. With that attack added, the run passed (seed 91005) |

**Can the checker fail?** It plants errors in a clean record, one at a time, and must catch each. It caught all 100 in a record of `upkeep`, 38 in one of `disasters`, 37 in one of `long-pause` and 8 in one of
`upgrade`. [The report](159-the-checks-of-the-promises-run-by-run.md#changes-to-the-checker-at-e81f8728) lists the runs that were made for that.
