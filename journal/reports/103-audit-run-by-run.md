# 103 The audits run by run, and every bug that they found

**Status:** A report on the commits from `85905f3` to `5bdac22`. [testing/audit.md](../../testing/audit.md) says what is checked today, and what is still open.

- This is the text of `testing/audit.md` as it stood at `84165ad`, with only its links changed. Words such as "latest" and "open" refer to that time.
- It has the faults and the counts of each run, the rule that was replaced, and the table of the bugs that were found and fixed.
- No transfer was lost without a warning, and none took effect twice. Most of the serious bugs were found by reading the code, and not by a run.

## The summary at that time

Reviewing models who wrote none of the code listed what the documents promise, and tested it from outside with a driver and a checker of their
own, [`testing/blackbox/`](../../testing/blackbox). **No transfer was lost without a warning, and none took effect twice.** One finding of this audit is
[still open](#open): a witness that restarts during a cut may not restore service. One rule was broken and then [replaced](#a-rule-that-was-replaced), because the
promise behind it was withdrawn.

That is evidence and no proof: such runs also passed earlier commits that had [serious bugs](#what-was-found), most of which only reading
found. The journal has the history: [33](33-first-audit-power-loss.md), [60](60-second-audit.md),
[80](80-third-audit.md), [82](82-fourth-audit.md) and [95](95-fifth-audit.md).

## The latest audit

A second reviewing model repeated the whole check after the last fixes, with [the new rules](#a-rule-that-was-replaced) on recoveries. Two more fixes
came after `d2a20a4`, so the lab's runs were made again on `8f3d52a`, with the same seed. **One rule was broken there, and is [open](#open).**

| Run | Faults on `d2a20a4` | Calls | Rules broken | Faults on `8f3d52a` | Calls | Rules broken |
|---|---|---|---|---|---|---|
| Lab: accidents | 41 | 567,966 | None | 39 | 414,538 | None |
| Lab: upkeep | 21 | 535,602 | None | 19 | 365,704 | None |
| Lab: disks | 36 | 479,119 | None | 34 | 358,660 | None |
| Lab: disasters | 9 recoveries | 384,159 | None | 8 recoveries | 354,782 | **A needless warning** |
| Lab: attacks | 859 checks | | None | 859 checks | | None |
| Separate machines | A site served alone and lost power, and then the survivors lost power | 661,947 | None | Not run | | |

On both commits the checker caught all 72 errors that it planted in the record of `upkeep`, and all 36 in that of `disasters`. After the true
power loss, the command named a time 3.5 s before the cut. All 3,309 orders that were acknowledged between that time and the cut were kept,
and all 2,581 cancellations that were not `forbidden` meant what the guide says.

The reviewing model also tried the rows of [failures.md](../../docs/failures.md#two-faults) that wait, on a quiet lab, with each part crashed or frozen. That
corrected two rows, and found the other open item.

A third reviewing model, who also wrote none of the code, made the lab's five runs once on `8f3d52a`, with the same seed and at nearly the same time.
They broke no rule in 1,330,392 calls and the attacks, and the checker caught all 108 planted errors. That does not clear the needless warning
in the table, which depends on timing that the seed does not fix. It was [fixed afterwards](#what-was-found).

### The run before it

It applied every rule of [the table below](#the-promises), and new ones for [recoveries](../../docs/recovery.md) and the ledger ID. It used the
optimised development build on busy machines, at a few thousand transfers a second, so it says nothing of speed.

| Run | Commit | Faults | Calls | Rules broken |
|---|---|---|---|---|
| Lab: accidents, 180 s | `88fbdd1` | 38 faults, as before | 298,681 | None |
| Lab: upkeep, 180 s | `88fbdd1` | 18 jobs. In one, a site and the witness were destroyed, and the ledger was recovered | 288,448 | None |
| Lab: disks, 180 s | `88fbdd1` | 19 faults, with 33 earlier disks and 2 empty ones: two at once, or the witness's during a cut | 296,266 | None |
| Lab: disasters, 180 s | `88fbdd1` | 8 recoveries of six kinds, with the command killed 14 times | 313,985 | The replaced one |
| Lab: attacks | `88fbdd1` | 859 checks on a quiet cluster | | None |
| Separate machines | `38779a4` | A true power loss of all seven, after which one was given up | 709,256 | None |
| Separate machines | `38779a4` | A site served alone and lost power, and then the survivors lost power | 762,601 | The replaced one |
| Separate machines | `19324e0` | A site served alone and lost power | 351,291 | The replaced one |

On separate machines, the survivors' folders were copied to one machine, converted there by `meridian recover --shell`, and copied back.
The checker caught all 72 errors that it planted in the record of `upkeep`, and all 26 in that of `disasters`. The counts below are from
the lab's runs.

| Promise | How it is tested | Judged |
|---|---|---|
| Every answer names its ledger | The header of each answer and stream. The ID changes only in a recovery or a restore, and it grows. | 1,054,483 answers |
| A request that names another ledger does nothing | It must get 412, and the record must make sense without it. Some of these requests are never sent again. | 1,094,723 checks |
| A 412 says what may be lost | `loss` and `resend_since` are what the command printed, or `unknown` for any other ledger. | 100,431 answers |
| A recovery keeps what it said it would | Recent orders are looked up before anything is sent again. Every ID of the run is repeated at the end. | 8,343 recent orders |
| It warns only where [the table](../../docs/recovery.md#2-see-what-would-be-lost) says so | Four kinds of disaster must be called lossless. | 6 recoveries |
| P1 to P7 hold in each ledger, and across them | Without the lost orders, the record must be one history. The lost part is judged with its own ledger. | every recovery |
| Sending again takes effect once | A kept order must be a replay, and a lost one is decided anew. Balances and feeds must be exact. | 544 lost orders |
| The ID of a lost order is free (withdrawn since) | The new ledger has the old result or none. | **broken in 3 of 805** |
| A dry run changes nothing | Every file of every disk is hashed before and after. | 5 dry runs |
| The command can be killed | It is killed as it seals, writes the ID, converts or starts, up to three times in a row. | 17 kills |
| Old machines give no final answer | They start with their old disks, and get new transfers and old calls, with the old ledger's ID or none. So does a survivor that gets back a disk from before. | 4,774 answers |
| Cursors | A feed's goes on exactly, or is refused, and then only if it is from after the time. A statement's is refused. | 7 and 9 refusals |
| P7, for two disks at once | Every rule, while any two machines get empty disks or any that they ever had. | 19 faults |

### A rule that was replaced

The documents promised that the ID of a lost transfer is free after a recovery, and it was not. The survivors may have begun an attempt at
that ID just as they were cut off, and the new ledger finishes it. So a transfer that was `declined` in the old ledger was `settled` in the
new one, though nobody had sent it again. We also saw a settled ID held by a rival transfer, a closing that became a refusal, and a cut-off
with the same number and other positions. It happened to between one and four orders in each of five losses of a site that served alone.

**The system still behaves so.** The authors [withdrew the promise](../decisions/97-recovery-keeps-undecided-requests.md), because
keeping it would mean discarding acknowledged transfers that the survivors hold. A second reviewing model, who wrote neither the system nor the
rule, agreed, and replaced the rule with these. Each has planted errors.

| Promise | How it is tested |
|---|---|
| An ID is free, or holds a transfer that was really sent | Whatever the new ledger holds must have been sent under that ID to the old one, and not refused. |
| Its outcome has a cause, and never changes | Every later answer must be a replay of it. Without the old answers, P1 to P7 must explain it. |
| What both sites saved is kept, even after the named time | Every answer from before the link was cut must keep its outcome, up to the last that a survivor gave. |
| A cancellation is final | From the first 412, members use up the IDs of half of their recent trades. After `declined` the transfer must never settle, and after `conflict` a lookup must give the outcome. |

## The last audit at full size

It checked `85905f3`, and found no rule broken. That release had an override, `declare-lost`, which `meridian recover` has replaced, so what
this section says of the override is history. Its runs on separate machines have not been repeated since.

Each run was made once, on the release build, with a new seed. Backups and `meridian verify` ran all through each but the attacks.

| Run | Faults | Calls |
|---|---|---|
| Power, 300 s | 14 true power losses: of machines, of a site, of the witness, and four of everything | 1,924,695 |
| Network, 290 s | The link cut both ways and each way, a site cut from all, a machine cut off, and pauses | 2,088,356 |
| Disks, 340 s | Power losses followed by old and empty disks, a whole site's and the witness's too | 2,151,263 |
| Unclean, 170 s | One-way cuts, a crawling disk, clocks moved by half an hour, and a full disk | 1,191,956 |
| Lossy, 130 s | Up to 20% of packets lost, others doubled or reordered, and two power losses | 676,175 |
| Upkeep, 320 s | SIGTERM to each and to all, two drains, an eviction, and a site and the witness declared lost, amid power losses | 2,104,305 |
| Machines, 320 s | A node replaced while it still ran, the witness replaced, one added and one removed, amid power losses and a cut. The old ones were started again | 1,798,054 |
| Lab: accidents, 180 s | 33 faults: leaders and sites killed, paused, cut off, wiped and rolled back | 1,511,788 |
| Lab: upkeep, 180 s | 27 jobs, many with an accident in the middle: stops, drains, evictions, 6 replacements, and 2 each of additions, removals, overrides and new certificates | 1,384,731 |
| Lab: attacks | 696 probes | |

The first seven ran on separate machines, beside `meridian bench` at 40,000 transfers a second over 3 million accounts. Its own checker
found no violation in those 74,799,615 transfers.

**Can the checker fail?** It caught all 72 errors that it planted in the lab's upkeep record, at least one for each of its rules on a
record. With `fsync` made to do nothing, one power loss broke 11 of its rules, and failed `meridian check` too.

### The promises

Every row was kept. The counts are over the runs of this section, amid their faults. Probes are made on a quiet lab, and restores after each run.

| Promise | How it is tested | Judged |
|---|---|---|
| P1, acknowledged is saved | IDs are asked again 2 to 6 s later and at the end, and must be replays. Every node must end with the exact balances. | 2,810,158 IDs |
| P2, at most once | One ID at both sites at once, for two amounts, and from two members. One outcome, and every conflict true. | 9,163,231 answers |
| P3, money and limits | Bounds at each settlement, read and posting, on accounts near their limits and near 2^63. Each cut-off adds up to zero. | 12,917,690 |
| P4, reads | A read follows an acknowledgement at once, at the other site. Porcupine must find one order for each account's reads and transfers. | 1,191,727 reads |
| P5, one side serves | IDs first sent within a cut are answered by one site, and by the one that has the witness. | 16 cuts |
| P6, no false decline | Its formula, on each decline. Rings of accounts spend each credit the instant that it is acknowledged. | 703,462 declines |
| P7, faults cost only time | Every ID gets a final answer, the cluster returns to `normal` by itself, and no node panics. | every run |
| The answers | Status and fields; a decline's reason is true; a refusal leaves the ID free. | 15,239,223 |
| Batches | Repeats and conflicts within one, in both modes. A ring's whole lap in one batch must settle. | 221,353 answers |
| Owners only | Other members debit, read, look up, and ask for feeds and statements. | 378,651 |
| Lookups | Never "unknown" after the answer, and always the true transfer and outcome. | 430,740 calls |
| Feeds | Each page from the other site, and all again at the end: no gap, no repeat, running balances, `complete_through`. | 3,881,298 postings, twice |
| The live feed | The same rules. It goes on at the other site from `Last-Event-ID`, over both versions of HTTP. | 2,024,188 postings |
| Statements | The first page has all that was acknowledged. A period between cut-offs matches the feed exactly. | 223,516; 73,954 as CSV |
| Cut-offs | All that was acknowledged before, nothing sent after, both legs together, postings add up to positions, and it never changes. | 3,952 |
| Changes | Blocks, limits, fundings and suspensions under fire, and closings the instant that an account is emptied. No refusal is excused. | 41,517 outcomes |
| The audit log | Each order once, with its outcome, in order. | 45,469 orders |
| Rate limits | One member reads at four times its limit, and gets 429 with `Retry-After`. A rate on transfers binds a batch too, and nothing else. | 54 nodes; 6 probes |
| Revocation | A revoked certificate keeps trying every node: new, restored, and with empty and old disks. | 297,750 tries |
| Rotation | Both of a member's certificates work until one is revoked, which ends its stream. A node with its old key is shut out, and takes up the new one as it runs. | 39 probes; 2 under load |
| SIGTERM | All of the above, while nodes stop. On separate machines each exit status is read. | 15 exits, all with 0 |
| Drain and evict | From the command's return to its undoing, the node or site serves no call, through restarts and an empty disk. `/readyz` says so. | 146,094 calls; 7 probes |
| Changes of machines | All of the above. A machine that has gone serves nobody; started again, it is told so and exits with 2. | 12,332 calls to old addresses |
| The override, now gone | Losing the witness and a site loses nothing. Losing the site that served alone frees its ID, and its cursors get `cursor_lost`. | 3 under load; 12 probes |
| A backup's contents | Restored, it has all that was acknowledged before it began, nothing sent after it ended, and no half of a transfer. The books add up. | 22 of 243 backups, half with `--fill a1,b1` |
| Restored IDs | One that is known has the outcome that its member was told, and replays it. The others are free. | 262,947 IDs |
| Restored cursors | A feed's goes on to exactly the restored feed, or is refused, and then only if it is from after the backup began. A statement's is refused. | 2,354 and 4,471 |
| Old nodes cannot join | A node of another restore starts with the same name, address and authority. | 13 |
| `backup check` | Each file of two backups is spoilt in turn. It must say so, and `restore` must write nothing. | 57 probes |
| `verify` | Never "unsound" amid faults, and "sound" once they end. It names a flipped bit, and a replica with another history under good checksums. | 118 runs; 13 probes |
| Damaged disks | A node starts with a flipped bit, a zeroed sector or a short file, and gets ready by itself. | 30 probes |
| Fixed limits | Heads, bodies and connections just past their limits, and a body that never comes. | 14 probes |
| A hostile member | Extreme and malformed input, every operator's route, the peers' port, and a client that never reads. An operator's bad orders too. | 324 probes |
| Strangers | No certificate, a node's, or another cluster's, at both ports and every operator's route. Thousands of idle connections. | 122 probes |

### Drills and benchmarks

The authors ran [every drill](86-drills-on-the-audited-commit.md) and [the benchmarks](104-performance-run-by-run.md) on `85905f3`, over 30 million accounts,
with no violation. Every drill passed but `overload`, which missed its aims of speed. 100,000 seeds of the simulator passed too.

## What was found

These were all fixed. The gravest are in bold. Ten were in the override, which was later replaced for that reason.

| | Bug | Found by | Fix |
|---|---|---|---|
| 1 | **A statement could lack an acknowledged debit,** if its leader died while a fence was open | reading | `95dc7c1` |
| 2 | A deposed leader could panic on the end of a debit that its successor had begun | reading | `95dc7c1` |
| 3 | A change was refused with `debits_in_flight` though every debit had had its answer | a run | `a25a98d` |
| 4 | The node with the full disk aborted, where it should exit with 2 | a run | `9fe973c` |
| 5 | Two log lines misled about what a node was waiting for | a run | `4cf60c1` |
| 6 | A deposed leader could still panic, on a debit that it had logged itself | reading | `55ede56` |
| 7 | **A restore could give a transfer another outcome** than its member had been told | reading | `ccfc62b` |
| 8 | An override could race with the end of a move, and count on a replica that had left | reading | `b820c5f` |
| 9 | The cluster took a new machine at a founder's address, and logged that for good | an attack | `9b60142` |
| 10 | `drain` returned before the nodes turned callers away, and they stood in during a hand-over | a run | `208475e` |
| 11 | A drained node took calls in the first moment after a start | a run | `4a9a445` |
| 12 | A replica that had moved away and come back never caught up, as a late acknowledgement was counted | the simulator | `f9efa7b` |
| 13 | **Transfers were lost** in a cut, if a replica had replayed an override after a move and kept the wrong voters | reading | `3bf3b1b` |
| 14 | **A read was stale,** after a replica had moved away and come back | reading | `90ce92d` |
| 15 | A newcomer panicked at every start, if the witness and all its site's members had once been declared lost | reading | `2989d37` |
| 16 | A removal never ended, if the spare died as a move began, or two machines of a site were down | reading | `f470158`, `0ab65e8` |
| 17 | Moving the leader of partition 0 wasted its first hand-over | reading | `57a1b10` |
| 18 | **A repair took records from a node that was declared lost,** so that a settled ID could settle again | reading | `b116362` |
| 19 | No backup could be taken while such a node ran | reading | `b116362` |
| 20 | A lost machine's unheard declaration made every survivor fence itself | reading | `6521a97` |
| 21 | **A forgotten grant displaced the one in use** as the witness restarted, which broke P1 and stopped the cluster | reading | `9bfad18` |
| 22 | **Transfers were acknowledged on two nodes with no grant,** once two machines of a site and the witness were declared lost | reading | `37bf8b3` |
| 23 | **Transfers were lost** when an unheard declaration took effect after the named site had come back and served | reading | `b4a73a0` |
| 24 | `declare-lost` timed out on a machine that was being removed | reading | `51f580a` |
| 25 | After an override, a statement's cursor got `invalid_cursor` where `cursor_lost` is promised | an attack, and a run | `1c553ae` |
| 26 | An HTTP/1.1 head just over the limit was served, and a long URL got 414 | an attack, and reading | `9117e44` |
| 27 | Under overload a call could wait 1.5 s for its turn, and expired calls used up their caller's turns | a drill | `3c1662b` |
| 28 | `--via` silently ignored a misspelt name | reading | `336c630` |

The first audit found five more: a returning node that stayed behind (`6867d77`); a flipped bit that aborted every start, strangers who
could close either port, and a witness that could copy the ledger (all `eb68af8`); and a sound log taken for damaged (`ff156e0`). The authors
found others meanwhile: an archive that kept a history which was given up (`eeec67d`), a feed called complete after an override (`f0e442b`),
empty ledgers after `restore --fill` (`5f2e447`), and a reply with the old list of machines (`c5cf88d`).

A recovery used to warn of a loss needlessly just after an emptied node had rejoined. `5bdac22` fixed that, and a fourth reviewing model then repeated
the whole lab audit on that commit. No rule was broken, and all 108 planted errors were caught. Five runs that aimed at the
warning did not show it, where three of three had before.

## Open

- **A site can serve a fork in one case,** if all its disks go back to just after a recovery without the witness, and it then starts while cut off
  from all others. [When things fail](../../docs/failures.md#the-fault-model) describes it. A review found it, and this audit does not try it.
- **The audit can raise one false alarm.** If a disaster strikes before a ledger's background bench has had any answer, the rule on that bench
  fails. An excuse for this was withdrawn, because it also covered ledgers that had served for a long time.
- **A witness that restarts during a cut may not restore service.** The witness is killed, the link is cut, and the witness is started again.
  It gives site A the grant, but some partitions elect no leader while the link stays cut. That happened in 15 of 18 tries, on `8f3d52a` and on
  `6be1435` alike. Repairing the link restored service each time that we tried it. The cause has not been established.
- Rarer cases are listed under "Left as it is" in journal [71](71-review-of-replica-moves.md).

## Not tested here

- Speed, the times in [failures.md](../../docs/failures.md), and that a stopping node answers the calls that it holds. The drills and the simulator cover those.
- gRPC, beyond bad frames and the bench's own checker. The clients, the console, metrics and alerts, and the deployment's units.
- Upgrades between releases. More than four machines a site. 30 million accounts, and a history so long that the ID index outgrows its memory.
- A recovery at the contract load, or how long one takes: `meridian drill recover` covers those. A recovery over `ssh`, a power loss during
  one, and its refusals. Old machines that never stopped, or that were given up with the witness after a warning, and may go on serving.
- `restore --new-authority`, a restore onto separate machines, an interrupted backup, and `verify --data`.
- Fairness under a flood, the limits of HTTP/2 and of idle time, certificates that expire, and signing requests.
- Torn blocks, a failed sync, and whatever [security.md](../../docs/security.md#what-is-not-defended) says is not defended.
