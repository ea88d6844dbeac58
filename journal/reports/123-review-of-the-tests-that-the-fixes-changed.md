# 123 A review of the tests that the fixes changed

**Status:** A report on the changes from `eb8aab4` to `8aa8e2c`, by a reviewing model who wrote none of them.

- Most changed tests are as strict as before. We found nine that had lost something that could be restored, and restored them. None of those showed a bug in the product.
- The simulator had gained two exceptions that each hid a real fault: a verdict after two wrong clocks, and a partition that goes on before the volumes are mounted. Other reviewing models fixed both meanwhile. The allowance for the clocks is still in the check.
- One script's workload was changed so that it would pass, and two rule switches now prove less than they did.

## How we reviewed

We read every change to an existing test, script, simulator check, drill and plant, and to the unit tests in changed source files. Another reviewing model read
`testing/blackbox`, and we left out `testing/promise-check`. Where a script's setup had changed, we put its bug back and counted the seeds that caught it. Where a check had gained an exception, we took the exception out.

Two promises of availability were given up on purpose. After a power loss the ledger waits for every voter and the witness. A site that serves alone refuses transfers while it reaches
neither the witness nor the other site. A test of either must now demand a refusal, and then service with nothing lost.

## Weaker, and now restored

| Test | How it had become weaker | What we did |
|---|---|---|
| The power loss at the end of a random run | Every node came back, although a learner may still stay down | A node that votes nowhere stays down again. 1,150 runs that were forced to end so passed |
| The drill `power-loss-one-down` | It only read the status, and no longer required the load's pace | No transfer may be answered during the wait, and the pace is required once the leader is back |
| `lost_site_that_returns_with_its_disks_serves_nothing` | Site B had to serve beside the old witness. It now cannot, and the script demanded nothing of it at that point | Site B must refuse, and then serve with an empty witness |
| The three scripts of a forked log in `log_cuts.rs` | They empty the witness first, so none recovered a long fork with the witness intact | `recovery_with_the_witness_drops_a_fork_whole` does. The three need the empty witness, and each caught its bug in 10 of 10 seeds |
| `absent_leader_has_an_acknowledgement_from_before_the_power_failure` | It had lost its last step, the campaign of b2 | The step is back |
| `returning_site_catches_up_within_its_rate_limit` | It no longer noticed if one of its 200 transfers was not decided | Each must be. See below for its workload |
| The store's test of a lost checkpoint | It deleted one partition's archive, where it had deleted them all | That case has its own test |
| `changes_that_are_damaged_or_lost_...` | It no longer checked that the file above the bad one is kept | It does. The old assertion fails, because a file above a missing one now stays where it is, so either place is accepted |
| The ordered payroll in `batches.rs` | Its unrelated item had become a malformed one | That case has its own test, which requires three rounds |

`holder_dies` now also requires that the witness has not heard of the transfer. The power-loss scripts that share `expect_service_only_with` also require that the status names the absent node.

## New exceptions in the simulator

| Exception | Verdict |
|---|---|
| A verdict's time may be late by the lead of the second fastest clock | **It hid a real loss.** The simulator used to give each note the true time, so the check is stricter for one wrong clock, and it matched the promise. 600 random runs passed without the allowance. But when b1 and b2 were 30 minutes ahead and b1 heard only a1 and b2, members were told to resend from 30 minutes after a lost transfer. `recovery_states_a_true_time_although_two_survivors_clocks_are_ahead` showed that in every seed, and passes since `9945476`. **The allowance is now wider than the promise.** It excuses any two clocks, even the witness's, or two that were wrong at different times |
| When a random run mounts the volumes again, a partition that has gone on keeps its newer files | **It hid a real wait.** No operator could mix two volumes so. We forced that ending on 900 runs without the exception. It would have applied in 10, and one of them waited for ever with every volume mounted, while the status still said to mount them. Nothing was lost. Every replica of one partition had been empty, so nobody saw that loss, and another partition changed its voters meanwhile. Another reviewing model found the same gap, and `0bdaed2` closes it and removes the exception. We could not replay our run on that build |
| Old disks are used at the end of a run only if they leave a trace | It is needed. Otherwise the disks are just as they could be after an earlier power loss |
| A disk with a gap before its log is emptied before a recovery | It excuses no verdict, because such a disk does not count as an earlier copy. But the simulator never sees the command refuse that disk, nor a recovery that keeps its entries. It happened 5 times in 600 runs |
| An early settlement time is excused once any clock has been wrong; a site's saved commits are excused once it has had a bad disk | Both belong to new checks, so nothing is weaker. Each excuse lasts longer than its cause |
| The reference passes over the entries that `is_spent` names | It takes that rule from the product. The new `check_cut` states independently which epochs must be kept |

Two older exceptions remain. `note_second_witness` is unchanged, so a witness that was given up and returns is still not expected to be fenced. `may_lose_disk` has the same limits, and now counts a clone as a bad disk.
So more bad disks than it allows are tried only at the end of a run, on a healed cluster. The exception for two old disks beside an absent machine is gone.

## Weaker, and not restored

**`returning_site_catches_up_within_its_rate_limit`.** It used to wait for each of its 200 answers, and now waits only for each decision. With the old workload 10 of 10 seeds fail: in one, the site had missed 120,502 bytes, and the
bound is 70,000. An answer now waits for the witness, and the background load logs more in that time. The bound is on the log's growth and no limit has changed, so we accept the replacement. But no script bounds the time that this wait adds.

**The switches `Retire` and `IncarnationOrder`.** Removing either also removes the checks for clones, and removing `Retire` removes the witness's claims. With only the named rule removed, each one's script passed 10 of 10 seeds.
So the test shows that the scripts can see the harm, and no longer that each rule is needed. Those two scripts would miss a bug in either rule alone.

**`RecoveryWouldNotAddUp`.** A dry run now reaches it, where a real attempt had to. A real one was refused so once in 600 runs, which is too rare to require. The refusal has its script, and that caught its plant in 10 of 10 seeds.

**Python's fixture** probes once and then never again, so only one test has probes beside its calls. Two tests count the streams that carried a call, where they counted all streams. The Rust and Java tests leave probes on.

## As strict as before

| Change | Why it is enough |
|---|---|
| The other power-loss scripts, and `recovery_without_one_voter_after_a_power_failure_loses_nothing` | Each that demanded service now demands a refusal, and then service. The invariants check that nothing is lost. A learner that stays down must still not be waited for. Two reasons in the status are shorter, because the wait no longer depends on them |
| `site_dies_and_then_the_witness` | It demands a refusal, its reason, and then service |
| `expect_refusal_at` | It is stricter. A site's isolation would have satisfied it whatever else was wrong, and that is now ruled out |
| `holder_dies` | It holds back Raft's packets, where it cut the link, because the answer now needs the witness. The wait lets those packets expire |
| `witness_keeps_an_unheard_grant_to_itself_until_it_is_admitted` | Without the drain its setup fails. With it, a witness that announces too early is caught in 10 of 10 seeds, in both placements |
| `commit_on_a_forgotten_grant` | Only the order of its setup changed. Without `WitnessFilter`, 8 of 10 seeds break P1 |
| The two scenarios in `learnt_commits.rs` that wait longer | The wait is for a state that they assert, and the poll now gives a learner one failure timeout. Each must still go wrong without its rule |
| `scripts_that_need` | Five rules went with their mechanism, as did its unit test. `CompareIncarnations` lost a script whose situation can no longer arise, and keeps six. Each new rule has scripts |
| `recovery_is_refused_while_the_other_site_catches_up` | That state must now be recovered. Its successor deletes the fallbacks, and demands the same refusal |
| The unit test of the vote floor | Two cases are gone with the code that treated them specially. The floor now covers the whole of a learner's log, and `PollLearners` has a script |
| The order of incarnations in `quorums.rs` | It differs only if an earlier incarnation speaks again, and then it still counts as the earlier one |
| The other tests in the store's `checkpoints.rs` and `log.rs` | They demanded that everything be set aside, which was the bug. They now state what is kept, and that the bootstrap mark is gone. The byte that one test flipped has moved, and a new test flips the old one |
| The other tests in `batches.rs` | An ordered batch may no longer run unrelated transfers side by side, and a batch that achieves nothing gets 503. The counts are as exact as before |
| The ledger-ID tests of the three clients | The new ledger appears after the first call, because a first call now probes every node. Their assertions are the same, and the old order has its own test in each client |
| The naive ledger, and the simulator's checks of openings and statements | They follow the new rules. A refused opening needs a suspension that was really asked for |
| The plants, the backups' process tests, the fuzzers and the handshake's length | Only names, arguments and formats changed |

## New tests that depend on time

No new test asserts how long something took on a real clock. We ran new tests with a load average of 200 to 350 on 32 cores: the Rust client's 12 times, the API's tests of memory and batches 6 times, and 20 process tests once.
One failed. `a_revocation_that_would_stop_the_ledger_needs_force` raced with the half second after which a node loses touch, and `4fceaac` has since fixed the command. These could still fail on a busy machine:

| Test | Why |
|---|---|
| The Rust client's `forbidden_is_not_final_while_an_earlier_attempt_can_settle` | It sleeps 1.1 s for its attempts to time out, within a real deadline of 10 s |
| `two_nodes_that_are_cut_off_together_give_up_their_links_to_a_revoked_nodes_key` | It is expected to fail, and a stall can defeat the attack. It tries three times |
| `test_the_same_run_catches_a_log_that_is_not_fsynced` | It needs a wrong answer. If the kills are far enough apart that a disk is seen to be old, the cluster waits instead. We only read this one |

We read the Python, Java and fault-disk tests, and did not run them.

## Later changes

Other readers checked the changes that came after this review, and those that it made itself.

| Change | Verdict |
|---|---|
| The tests that this review restored | As strict, or stricter |
| Both outside checkers let some partitions read during a wait | Weaker, and it hid a real bug. It was taken out again |
| `recovery_keeps_a_last_entry_that_the_lost_site_took_over` cuts the link once the entry is logged, and not after a fixed time | Its setup failed with seed 7. The seeds and checks are unchanged |
| `replay_of_a_recovery_after_a_move_gives_the_same_voters` waits 300 ms before its forced election | Its setup failed with seed 16, because the leader was still appending. As strict, although waiting for a state would be better |
| A random power loss first waits until a node that has lost its vote is no longer polled | Seed 6271 demanded service while the ledger rightly waited for that node. A first version started the node instead, which the reader found weaker |
| A cloned machine shares its original's lost disks | They doubled with each clone, so seed 6195 ran for minutes. The same disks count |

Three more changes had no second reader at first. A reader who wrote none of them has since checked each.

| Change | Verdict |
|---|---|
| `77d8d37`, the final form of the wait in a random power loss | **Stricter than the version before it.** A node that stays polled for 100 s fails the run, and service is still demanded without it. Seed 6271 waits 60 ms, and then passes with the node down. As before, the node is started if it votes in any partition, or if one has no leader or is changing its voters. The end of a run no longer loses power in those 60 ms |
| `879ecec`, which does not compare a lookup with an ID that was never answered | **As strict.** The exception applies only to an ID that breaks the rule "every ID gets an answer", so no run that failed can pass. The lookup must still show the right transfer. Two lookups of such an ID are not compared with each other, so explaining away a run's unanswered IDs says nothing about their lookups |
| The last row of `table` accepts a status that names the witness or the leader (`8205e54`) | **Right, and as strict as the promise F17.** The command shows one node's view, and the site without the grant truly lacks the leader. The mode must still be `unavailable`, and the command prefers any view with another mode, so a node that claims to serve is caught. This row no longer shows that the site with the grant names the witness. Three other rows of `table` accept only that name, and in two of them no other site can answer |

A further reader, who wrote none of them, checked five changes to the outside checkers.

| Change | Verdict |
|---|---|
| `18ea99b0`, a rate limit must hold in every period | **Stricter.** The whole run is one of the periods, and the search finds the worst. A period runs from its first request to its last answer, so a stall only lengthens it. A right node can exceed the allowance only by three or more restarts that are less than 2 s apart on average, and serving a full burst after each |
| `e8023eb0`, the random faults begin at any line of progress | **Stricter.** Only the start signal is wider, and an unanswered request now fails the run. The bench waits 180 s for an answer, which is longer than the script waits for service |
| `d53a32e8`, `empty-volumes` confirms its voters, and `old-site` | **As strict.** The refusal that it demands is the same. It starts over only before the disks are emptied, and fails after five tries. `old-site` requires that the other site answers and that the old one answers nothing, and it first waits until each old node listens |
| `8f3c603d`, a machine is replaced after a power loss | **Stricter.** Any failure of the early `replace` satisfies its rule, whatever the reason, but the refusal that must follow and the later replacement show that it did no harm |
| `533454d2`, the audit fails if its bench does | **Stricter.** The history is still checked as before. A missed pace is excused, so a slow machine does not fail the new rule |

None of the five adds a dependence on timing to `./test.sh`, whose short runs use only the first and the last. Two older ones remain. Both short runs allow 90 s for the mode `normal`, and
[a starved machine exceeds that](159-the-checks-of-the-promises-run-by-run.md#the-check-of-1d2c90ad). And `short` leaves a leader down and demands a wait, which would be wrong if that leader lost its vote between the status and the kill. That needs a stall of 300 ms
at that moment, and has not been seen.

A full run of the tests at `892e5779` failed in two scripts' setups, with one seed each. A second reader found each test wrong, and its replacement as strict.

| Script | What was wrong |
|---|---|
| `leader_is_copying_another_partition` | It waited for the usual voters. With seed 10, a3 rightly led and kept its vote. Either set will now do. The reader also noticed that a1 replaced a live a2 as a voter 5 ms into its term. A trace later showed that a1 only finished that change. After the restart only the learner a3 had the last entry, so it was elected. No voter had yet reported that it had caught up, so a3 gave itself a2's vote, as a learner that cannot hand over must. 89 µs later it could, and did. That cost one more change of leader, and is no bug |
| `old_leader_crashes_between_a_fetch_and_clearing_its_log` | It looked every 100 µs for the moment at which to kill a1, and with seed 12 was 9 µs late. It now looks every microsecond |
