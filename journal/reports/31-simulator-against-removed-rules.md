# 31 The simulator against 11 removed safety rules and 25 planted bugs

**Status:** A report. [92](../decisions/92-planted-bugs-test-the-tests.md) repeats the experiment with a suite that is kept in the repository.

- We removed 11 of replication's safety rules, one at a time, to see whether the simulator would notice.
- For five of them, 1,000 random runs found nothing, and only a script aimed at the race did.
- Random runs caught 24 of the 25 bugs that we planted in the ledger and the gateway. The other one only delays a debit.

**Problem.** Its first 2,000 random runs found nothing wrong in the system. That is good news only if it would have
noticed. So we broke the system on purpose, one rule at a time.

## Replication's safety rules
`meridian simulate --without RULE` removes one. The switch exists only under the feature `simulation`, and nothing in a
node's configuration reaches it. A test requires each removal to end in a broken promise: a run that is merely stuck
does not count.

| Rule removed | Random runs that fail | Script aimed at it | Its runs that fail, of 20 |
|---|---|---|---|
| gate | 791 of 1,000 | `link_is_cut` | 20 |
| grant | 20 of 20, some merely stuck | | |
| mute | 9 of 1,000 | `witness_forgets_the_grant_of_a_dead_holder` | 10 |
| floor | 7 of 1,000 | `voter_that_lost_an_entry_is_asked_to_vote` | 20 |
| read quorum | 1 of 1,000 | `read_at_a_leader_that_slept` | 20 |
| forget | 2 of 100, both stuck | `acknowledgement_is_forgotten_before_the_commit` | 20 |
| confirm | 0 of 1,000 | `learner_commits_with_a_forgotten_acknowledgement` | 20 |
| boot order | 0 of 1,000 | `acknowledgement_of_an_old_incarnation_arrives_late` | 20 |
| witness filter | 0 of 1,000 | `commit_on_a_forgotten_grant` | 17 |
| wait for witness | 0 of 1,000 | `shrink_on_a_forgotten_grant` | 20 |
| outbid | 0 of 1,000 | `forgotten_grant_returns` | 20: 6 break P1, 14 stop |

So a clean soak says little about the last five rules, or about any hole like theirs that nobody has thought of.

**What went wrong.** Two race scripts, carried over from the experiment, passed with their rule removed. In one, the
transfer never reached the log, because the gateway's lookup waited on the very disk that the script had hung. In the
other, the spare handed over the lead within 7 ms, before the race began. Both looked like passes. Scripts now state
what they must reach, and fail as "missed its aim" if they do not.

## The ledger's and the gateway's rules
We planted each bug by hand, and ran random seeds 0 to 199, all of which pass without it.

| Planted bug | Runs that fail | How |
|---|---|---|
| A home trusts an archive's word that is older than its memory | 30 | an ID is decided twice |
| A home forgets its older generation of decisions | 70 | an ID is decided twice |
| A home votes again on a repeat of the open claim | 115 | the ledger's own assertion |
| An unreadable archive counts as "absent" | 3 | an ID is decided twice |
| A debit ignores other reservations | 96 | the ledger's own assertion |
| A debit is declined instead of parked | 54 | P6 |
| A parked debit is declined once the reservations that it found have ended | 14 | P6 |
| A credit does not wake parked debits | **0** | see below |
| A read does not wait for reservations | 28 | P4 |
| A read counts a debit that its balance had already lost | 21 | P3, P4 |
| A declined transfer's debit is posted | 162 | the postings do not match the decisions |
| A denied transfer's reservation is never released | 140 | work stays in flight |
| A credit saturates instead of declining | 20 | the postings do not match the decisions |
| A channel accepts a delivery after a gap | 21 | the ledger's own assertions |
| A checkpoint leaves out the lone votes | 61 | archives differ |
| The gateway gives other content the ID's outcome | 200 | the answer is not in the log |
| The gateway calls a replay the first answer | 199 | P2 |
| The gateway takes a replica's ignorance of an account as final | 94 | a false refusal |
| The gateway lets any member debit | 184 | a stranger gets an outcome |
| The gateway numbers its calls from 0 at each start | 2 | P2 |
| A call has no deadline | 66 | no reply in time |
| A retry ignores the archive's answer | 133 | a retry storm writes to the log |
| A new leader does not chase its predecessor's lone votes | 85 | work stays in flight |
| The courier never sends again | 5 | work stays in flight |
| The log is never told of a checkpoint | 25 | the log grows, or a node never catches up |

A parked debit always waits for some reservation, and is looked at again when that ends. So not waking it on a credit
only delays it, and the simulator does not judge speed.

**What went wrong.** At first the early decline of a parked debit was missed too, in 200 of 200 runs, with or without
a hot account. It needs two reservations in a row to be released, and in our workload nearly all of them settled. Now a
third of the runs send 60% of their transfers to an account that does not exist.
