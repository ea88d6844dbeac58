# 94 The disaster recovery drill

**Status:** A report on commit `38779a4`. It tests the command of [87](../decisions/87-offline-recovery-with-a-new-ledger-id.md) on real processes.

- `meridian drill recover` runs the real command at 40,000 transfers a second, and checks the answers in each ledger and across them.
- At full size, service was back 11.8 to 16.1 s after the command, against a limit of 60 s. Six runs had no violation.
- The process tests found one bug in the command: for a moment after a disaster, it said that there was nothing to recover.

## The problem
A recovery may lose acknowledged transfers, and the checker rightly calls that a violation. The drill must excuse exactly what the command
announced, and nothing else. The drill `restore` knows beforehand from when answers will be lost, so it strikes them out as they arrive.
Here only the command can say, and it says so afterwards.

| Option | What it would miss, or cost |
|---|---|
| Strike out answers from the moment that the drill cuts the link | It tests the drill's own guess. A `resend_since` that is too late would pass |
| Judge each ledger alone, with opening balances read after the recovery | A transfer that was lost from before `resend_since` would pass |
| Teach the checker about ledgers | Every rule would get an exception, in the code that must share no mistake with the product |
| **Keep the events, and judge them twice at the end** | The events stay in memory until the end, and the old ledger's are checked twice |

We chose the last. The old ledger's history is judged with all its answers. The whole history is then judged as if one ledger had served
it, with the answers from `resend_since` until the recovery taken as never given. If the command said that nothing can be lost, no answer is
struck out. The file of `--history` holds the whole history in that second form.

The members then look up the last 8,192 transfers from before `resend_since` and every later one, and send the later ones again. A lookup
that finds nothing counts as a lost transfer. At the end every account that moved is read, and every feed is read from its beginning.
The load's clients refuse an old ledger by themselves, so they would prove nothing about the old machines. A separate client with the old
cluster file questions those, and any answer but `retry` fails the drill.

## At full size
These are release builds of `38779a4` on an otherwise idle machine of 32 cores, with 30 million accounts and 40,000 transfers a second.
Each run had one disaster. Site A served alone for 5 s before it was lost.

| Disaster | Command to service, s | Whole outage, s | Sent again | Lost, and repaired | With another outcome | Emptied machines rejoin, s |
|---|---|---|---|---|---|---|
| Power loss | 16.1 | 22.5 | 0 | 0 | 0 | 54 |
| Power loss | 15.5 | 21.4 | 0 | 0 | 0 | 42 |
| Power loss | 13.2 | 18.9 | 0 | 0 | 0 | 40 |
| Lost holder | 11.8 | 13.6 | 320,420 | 213,415 | 47 | 37 |
| Lost holder | 13.9 | 15.6 | 322,878 | 212,519 | 41 | 47 |
| Lost holder | 12.0 | 13.7 | 341,291 | 208,205 | 11 | 47 |

No run had a violation or an unanswered request. The load's backlog took longer to drain than the outage lasted: p99 was back under 20 ms
25 to 30 s after the first fault. `resend_since` was about 3 s earlier than it had to be, which is why more was sent again than was lost.
The drill sends those transfers in no particular order and amid new ones, so a few meet another balance and get another outcome.

With 1 million accounts at 10,000 a second, on a busy machine and a development build, one run with both disasters took 3.3 and 13.2 s.
One run of `--disaster evicted` took 5.7 s. It lost none of the 25,134 transfers that it sent again. That variant has not run at full size,
and neither have both disasters in one run.

## The check can fail
Each error was planted in a copy, and the drill was run once at 400 transfers a second. It exited with 1 each time.

| Planted error | What the drill reported |
|---|---|
| `resend_since` is 3 s later than the survivors say | 1,114 violations, of P2, P4, lookups and feeds |
| The command says that nothing can be lost, although the holder is lost | 2,783 violations, of P2, P3, P4 and lookups |
| The questions for the old machines go to machines that serve | "the old machine b1: it gave a final answer" |

The third shows only that a final answer is noticed. A unit test in `load` shows that a violation inside the old ledger is not excused.

## What the process tests found
- **A status that was a moment old.** A node reports service until it has missed some heartbeats. Three tests ran the command straight after
  killing site A, and were told with exit status 0 that the ledger was serving. A person is too slow to meet this, and a script is not. The
  survivors must now report service for 2 s before the command believes them.
- **A backup read records from the machines that had been given up,** and then refused its own result. A client with the new cluster file
  also kept asking an old machine until it timed out. The check of the ledger ID in every answer ([88](../decisions/88-ordered-ledger-id-in-every-answer.md)) ended both.
- **An eviction outlives a recovery.** The evicted site serves, since it is all that is left. Once the other site has rejoined, the cluster
  waits for `meridian evict b --undo`. We left this as it is: the order is part of the ledger, and `meridian status` names it.

Two failures were the tests' own. One killed a3 70 ms after site A had taken the grant, before a partition had changed its voters, and the
cluster rightly waited. The other had a stand-in for `systemctl stop` that returned before the node had let go of its folder.

The tests failed, as they should, under each of four planted errors: sealing before the confirmation, never resuming an interrupted
recovery, taking a second disaster for the first one's unfinished recovery, and believing the first status again.
