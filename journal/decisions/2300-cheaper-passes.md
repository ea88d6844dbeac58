# 2300 The passes wait less for memory, and do less twice

**Status:** Current. It follows [1700](1700-executions-turns-stay-long.md), and amends [1220](1220-flat-tables-for-holds.md) and [1223](1223-what-the-passes-still-cost.md). [2301](../reports/2301-what-a-step-costs.md) has the counts and the cluster's figures.

A confirmed payment costs the passes 35% less, and a plain transfer at a high rate 16 to 18% less. **We had aimed at half, and did not reach that.** No record, message, receipt or digest has changed, so nothing needed a gate.

## The problem

At 40,000 confirmed payments a second, execution's thread was 76% busy on the leader and 66% on a follower. We listed its hottest instructions, on a real node and in a harness. Nearly all were loads that missed the cache:
in the allocator, in the table of reserved room, in the dedup window's index, and in the members' sums. The first pass had prefetched several of those, but an epoch touches about a megabyte, so they had gone again by the third.

## What each change gained

All ten builds of [pass-cost](../experiments/pass-cost/README.md) shared one core, with 30 million accounts. A figure is the mean of two such runs, and includes the rows above it. Ten rivals make misses dearer and the figures noisier, by about 3%.
So the last column has the gain over the row before from two to four rivals on 10 million accounts, where a build differs from itself by under 1%.

| Change | A hold and its post, µs | Its own gain |
|---|---|---|
| Before | 8.89 | |
| **Each pass prefetches what it will write:** reserved room, free rows, the window's page, and the members' sums and feeds. Pages of holds change without an atomic operation. A reservation reuses its row's number | 7.08 | 22 to 25% |
| No answer is made for a gateway that takes its answers from another replica | 6.99 | 3% |
| The messages of one step share one allocation, and their lists are prefetched before they are filled | 6.53 | 4 to 5% |
| A quicker check value for steps in memory. A notice is encoded once for its record and its checksum. A reference is read and written at a fixed length, and a decision is built in its page | 6.38 | 5% |
| Votes and verdicts on steps lie in their message. Short lists lie on the stack. Messages are prefetched before they are read or freed | 6.33 | 2 to 5% |
| An entry gives its steps up after the second pass, and their boxes are used again | 6.29 | 1.5% |
| The window notes a hold's digest, so a post's basis is tested without reading the hold | 6.02 | 2% |
| A row in a page that is not shared is found without a call | 6.13 | Under 1% |
| A credit is accepted without a lookup if its account has room for all the partition's holds | 5.75 | 2% |

Several rows join changes that we did not time apart.

**A follower that is a few epochs behind no longer reads their receipts,** as long as its node's other replicas can supply the messages. That takes it from 5.95 to 5.34 µs, with receipts that are not compressed. Before, falling behind made a node slower.
One that is 16 epochs behind still replays each partition by itself, which lets it use several threads.

**A node whose pool has one thread no longer makes chores.** It used to take each replica out of the node for every pass, with a log and an outbox of its own, and then run them all itself. The pool now times the passes in place, so it wakes its helpers as before.
We did not time this code. A switch that made no chores at all, alternating each second within one run at 38,000 payments a second, gave 322 µs against 328 over all nodes, and took 4 points off the leader's thread.

## Why each check keeps its effect

| Change | Why nothing new can pass |
|---|---|
| Answers that are left out | The control totals still compare the verdicts with each other and with the postings. An answer that does not exist cannot be wrong. An entry with an operator's mandate gets all its answers, because the audit log is made from them |
| No check of an entry's steps after the third pass | They have been taken out of the entry by then, so that pass cannot use them. An entry with bids keeps them, and the check |
| The noted digest | It can only say yes, and only if 64 bits of a keyed hash match under that key. Anything else goes to the checked lookup |
| The total of reserved room | It is kept twice, and the greater counts. The third pass still checks every slot that it changes |
| The quicker check value | A change of any one word changes it, as before |

## What failed, and wrong guesses

- **The first form of the quick check value was too weak.** It was a plain weighted sum, and its two new tests both failed. Flips of the highest bit in two words cancelled out, and for small words a sum of check values did not show
  that two answers had exchanged their outcomes. The rotation that mends this gave back most of the saved instructions. What remains is that it has no branch on the number of legs.
- **A pass's six messages on the stack,** in place of a list on the heap, were 2% slower. Moving 2 KB several times costs more than one allocation.
- **Reserving room before pushing a decision,** so that the compiler would build it in place, changed nothing.
- **We expected the answers to be worth 6%,** from their instructions. They were worth 3.
- **One unit of code generation** gained 3%, and so did `-C target-cpu=x86-64-v3`. We took neither. The first slows every release build, and the second would refuse older processors and some virtual machines.
- 1223 had found no gain in prefetching the members' sums. We did not time that alone, but waiting for them had been 6% of the profile, and is no longer among the hottest instructions.

## Does a post need all three passes?

It cannot be declined for funds, but each pass does something else for it.

| Pass | What a post needs from it | Without it |
|---|---|---|
| First | The votes of its legs' partitions. The house may have blocked the payee or a fee's account since the hold, or suspended its member, and the post is then declined | A post would pay into a blocked account, which changes a promise. The payer's partition cannot know in advance |
| | Its home's vote that the key is new | The open hold alone would make it happen once. The vote is the second witness of that |
| Second | The payer's partition ends the hold, and decides between the post and the expiry | Nothing else could |
| Third | The credits, and the stored decision | Nothing else could |

A void needs no vote on its legs, but voids are few. And the rounds belong to the epoch, which has holds too, so **no step that skips a pass saves a round.** It could save only its own work in the first pass.
After the changes above, that pass is 19% of a payment, and most of it is finding the legs' rows, which the third pass needs anyway. The two parts that a post did not really need were reading its hold in the window and looking up its reservation.
Both are gone without a change of the rules. So posts keep their three passes.

## What stands in the way

- **Instructions.** With 3,000 accounts and nothing evicted, a payment took 2.9 µs where it took 4.1 on 10 million, halfway through this work. It is still 27,000 instructions, and no function has 7% of them.
  Encoding and checksumming the records is about 5,000, the check values 4,000, and decoding 1,300. The formats fix most of that. Records of fixed width, and messages whose checksum is the quick one, would need new rules. We calculate 10% and 3% for them.
- **Misses that overlap badly.** A prefetch of an account's bucket or row itself waits for about 50 ns. We suppose that is the walk through two sets of page tables, but the machine has no counters to show it.
- **A faster thread gets smaller epochs.** The leader paces itself by its own turns, so part of each gain goes into more epochs, each of which costs 40 µs and several wake-ups. At 40,000 a second that shows as a lower latency more than as less CPU.
- **A node's thread takes about three times the harness's time,** on a machine whose cores all have a busy sibling. About a third of that is not the passes: waking other threads is 6 to 8%, and the leader also makes every entry.
- A step is still copied into two messages, which is a quarter of the misses in writing. 1223 found no gain in sharing it, and we did not try again.
