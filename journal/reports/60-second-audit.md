# 60 The second audit: early acknowledgement under faults

**Status:** A report. [80](80-third-audit.md) is the next audit.

- A second reviewing model rebuilt the independent checker in Go, and aimed its traffic at the instant after an acknowledgement.
- The four fault plans ran again on separate machines, with no violation.
- Reading found three bugs in early acknowledgement that no random run had met: an incomplete statement, and two panics of a deposed leader.

**Problem.** Since [33](33-first-audit-power-loss.md), transfers are answered after one round ([35](../decisions/35-acknowledge-after-one-raft-round.md)), checkpoints
and the ID index were rewritten, and there are lookups, feeds, statements, cut-offs and changes. Their authors also wrote their checks.
A second reviewing model, who wrote none of it, rebuilt the first one's driver as `audit/`. [testing/audit.md](../../testing/audit.md), at that commit, had
the promises and the counts.

## Choices
- **Bounds, not a search.** A general linearizability checker must search among the transfers in flight, and an outage leaves
  hundreds on one account. We bound each balance by what was sent and what was acknowledged, and shape the traffic so that the bounds
  meet: two reads in three have one right answer. We did not try Porcupine.
- **Aim at the instant after an answer.** In each of twelve rings one sum goes round, so every payment spends a credit that was only just
  acknowledged. Changes and huge credits are kept to a few a second in each partition: each opens a fence, and while one is open
  nothing is answered in one round.
- **Do not wait for a frozen node.** With only a 2 s time-out, every worker would soon be waiting on it, just when the traffic matters.
  A request that is silent for 300 ms goes to the other site too.

## Can it fail?
All 49 errors planted in a record are caught, each by the rule meant for it. That shows only that the rules work. To test the aim, we
built a node whose new leader serves reads and debits without waiting for its fence. One run of 120 s found 5 stale reads in 85,786,
and 1 false decline in 46,310. So the aim is good enough, but only just: a short run proves little.

The first reviewing model's checker once flagged two declines as false, and that record is lost. It did leave unanswered debits out of P6's
sum, which would explain them; we cannot say that it does. The new one counts such a debit as possibly settled, and never deletes a record.

## What reading found
Neither bug had shown in any random run, inside or outside. Both came from one question: the fence stops a leader from foreseeing
*credits* beyond an echo, so what of the debits' *endings*, which it had since learnt to foresee too?

- **A statement lacked an acknowledged debit.** It begins with a balance read, which ends once the leader holds the ending. If that came
  behind the echo of an open fence, the next leader could close the same fence without it, and serve the statement's second step.
- **A deposed leader panicked.** A late route can bring it the ending of a reservation that only its successor knows of.

Each got a script that failed with 20 seeds of 20. Our first fix, for the panic alone, was to pass over an ending that fits no
reservation. It hid a broken invariant and left the first bug. The second is the rule that credits already had: nothing is foreseen beyond
an echo. A successor's mark precedes its own votes, so both scripts pass with 200 seeds. One case remained: see the last section.

We also looked for, and did not find: a ruling foreseen that differs from the one made, a credit that a chain of new leaders loses
track of, a read that goes back in time, and a stack of checkpoints that a crash leaves wrongly joined.

## What running found
Two of 1,185 closings were refused for `debits_in_flight` after the last debit was acknowledged, each just after a leader was cut off.
Either the change joined an open fence ([52](../decisions/52-idempotent-admin-operations.md)), or a resent debit held funds a second time. The record cannot say which.
Once, with no fault, a lower limit was refused so. A debit had been told `conflict` 35 ms before, and such a one can hold funds until it is chased.

On separate machines we repeated the four plans of [33](33-first-audit-power-loss.md) at `6e26038`, with the same rates and seeds, once each.
Their hosts were busy, so these times compare with nothing else.

| Run | Transfers of the bench | Reviewing model's IDs | Violations | Median | Slowest transfer |
|---|---|---|---|---|---|
| Power | 11,995,112 | 194,999 | 0 | 27 ms | 11.2 s |
| Network | 11,598,999 | 194,806 | 0 | 30 ms | 1.3 s |
| Disks | 13,604,826 | 234,613 | 0 | 26 ms | 12.5 s |
| Unclean | 6,799,916 | 115,119 | 0 | 30 ms | 1.1 s |

In each of seven cuts one site alone answered new IDs. The node with the full disk printed its reason and then aborted, with no word of a panic;
the last section says why. Without `fsync`, the reviewing model's checker saw one acknowledged transfer done anew, and ours 245 violations. Five of the
six nodes then panicked within a second of starting, so little more could go wrong.

The first reviewing model's 204 probes with bad input and attacks pass. So do 250 starts on a damaged folder, though that folder was too small to have a checkpoint.

## Changes to tests since `7a9ad1c`
| Change | As strict? |
|---|---|
| `audit_outcome` takes two durable votes for a durable ruling (`4348fbf`) | Yes. The log must later make that very ruling. For a parked debit it looks at the entry that asked and not the one that voted, but every entry is checked as it commits. |
| The fake disk cuts back an archive at an override (`eeec67d`) | Yes, and it adds a check. But seed 44633 passes because the *fake* changed; only the store's own stories test the real fix. |
| The store's story of a lost history became six | Yes. The stop is still required for confirmed bytes; for the others, stopping was the bug. |
| The lost-log story, and the test of a failover's log | Both are new, and can fail. The second checks two chains of events and not one order, rightly, as a grant can arrive first. Their earlier drafts were never committed, so we could not compare. |
| A connection's allowance became a member's share | Stricter for reads. No test now fills one connection with 16,384 uncollected calls and looks at the refusal. |
| The OpenAPI test moved to a real cluster | Stricter, except that an optional field which is never served now passes. |
| The checkers allow for changed limits and statuses | The same where no operator acts. The simulator's last look uses the highest limit, but each posting is now held to the one in force. |
| The index's damage story, and `carry` in the ledger's stories | Equivalent. |

## Once more, after the last fixes
A third reviewing model read the last changes, and repeated the plans once each, with new seeds. The machines differ, so the times compare with nothing else.

| Run | Commit | Seed | Transfers of the bench | Violations | Median | Slowest transfer |
|---|---|---|---|---|---|---|
| Power | `9fe973c` | 101 | 11,997,428 | 0 | 12 ms | 7.9 s |
| Network | `9fe973c` | 102 | 11,600,361 | 0 | 13 ms | 1.4 s |
| Disks | `9fe973c` | 103 | 13,599,762 | 0 | 12 ms | 7.0 s |
| Unclean | `9fe973c` | 104 | 6,801,270 | 0 | 14 ms | 0.6 s |
| Power | `55ede56` | 105 | 12,004,425 | 0 | 11 ms | 5.5 s |
| Network | `55ede56` | 106 | 11,600,609 | 0 | 13 ms | 1.3 s |

At `9fe973c` the simulator's first 100,000 seeds pass, with the three that `6e26038` was to fix. The run without `fsync` was not repeated,
nor were the disks and unclean plans at `55ede56`.

**The panic was only half fixed.** A successor also commits its predecessor's last entries, and *their* votes go out before its mark. So the
deposed leader could hear the ending of a debit that it had logged and never applied, with no echo before it. None of those runs or seeds met
this; a new script panicked with 20 seeds of 20. Such a delivery acknowledges more than the leader has posted, which proves that it has a
successor, so it now drops it (`55ede56`). The script then passes with 200 seeds, every script with 10, and so do 20,000 random seeds.
The reviewing model wrote that fix, and a maintainer read it.

**The abort.** The TLS library frees its random generator at exit, and a peer's handshake on another thread then aborted. Slowing the exit
showed it 2 times of 2, and 0 of 2 after `9fe973c`, which skips the clean-up. There is no regression test. The full disk now ended with status 2.
A demo or benchmark that is interrupted still exits in the ordinary way.

**Nothing else was found** in the feed's running checksum (`6e26038`) or a cut-off site's early refusal (`a8d0288`), which touches only calls that
have not started. Running several clusters at once in the tests (`c91a54b`) changes no assertion or limit. Two cautions remain. After an override,
a cursor that the feed has not yet grown past is not checked, and still gets `complete_through`. And two labs that start at the same instant
could, rarely, draw the same ports, which would fail a test and never pass one.
