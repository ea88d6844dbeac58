# promises-4: A disaster recovery paid a transfer that had been answered `declined`

**Status:** Fixed. If the witness's record is lost together with the site, the fix rests on [what the senders say](../decisions/400-no-outcome-contradicts-an-answer.md).

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A logged a transfer just as it was cut off. Site B served alone, and declined the same transfer. Site B was then lost. The recovery kept A's last
entries, and the transfer settled although nobody had sent it again. Its bank may have paid it under a new ID meanwhile.

## Cause
The recovery cut the logs at the last epoch that they all reached. That included entries which the other site's leaders had replaced.

## Fix
A leader now tells the witness where the committed terms of its log end. The witness keeps every end that some replica has not passed, and all of them while a site holds the grant,
up to 8,000 for each group. A new leader whose site can commit by itself logs no request until the witness or the other site has stored where its term began.
Our first attempt at that used the leader's appends, and five existing scripts lost service, because a witness in restart recovery ignores those. The ends now travel in heartbeats too. The recovery cuts the logs before the first entry that these rule out, so the new ledger executes only epochs that the old one could have.
An end is sent only once the next term has committed an entry, since until then a later leader could still commit more of it. A recovery carries the ends over to the new ledger, apart from those that its kept log contradicts. An empty or older
witness knows of fewer ends, and the recovery then keeps more, as it used to.

**Without the witness, the disks cannot tell.** In both of these histories, site A's leaders log a transfer, and A is cut off before it hears anything more.

1. Site B stored the entry. It takes over, commits it, and answers `settled`.
2. Site B did not store it. It takes over, spends the money on another transfer, and answers `declined`.

Site B and the witness are then destroyed. Site A's disks are the same in both. The first transfer is on disk in both sites and was acknowledged, so
the recovery must keep it. It therefore waits until the senders have said what they were told, and the new ledger leaves a request undecided where its outcome would differ.
[A first attempt](../decisions/345-the-senders-decide-what-a-recovery-cannot.md) removed requests beforehand, and was undone.

The same happened if the witness had not yet heard of a change of leader, and the only replicas of the other site that had were lost too. We first called that unfixable, because a leader that always waits for the witness cannot take over while it is down.
But it may wait, and it does: see [decision 145](../decisions/145-a-new-leader-waits-for-the-witness-alone.md).

## Tests
- `recovery_does_not_pay_a_transfer_that_the_lost_site_declined`, and the same after six changes of leader. Without the fix both end in "the recovery has paid a declined transfer".
- The first fix sent four ends, kept 32, and did not wait. One script in `log_cuts.rs` shows each gap: `..._although_the_witness_missed_some_leaders`, `..._after_forty_changes_of_leader` and
  `..._just_after_a_change_of_leader`. With each gap put back, its script paid the transfer in 10 of 10 runs.
- `recovery_keeps_a_last_entry_that_the_lost_site_took_over` is the first history, with the witness. Every dry run in the simulator now also checks that the cut keeps each epoch that it must.
- `recovery_without_the_witness_does_not_pay_a_declined_transfer` is the second history, and was expected to fail until the senders were asked. `a_recovery_without_the_witness_waits_for_the_senders_and_then_pays_only_what_was_settled` runs it on real processes.
- The ledger's scenarios in `answers.rs` try each kind of request with each answer.
- `recovery_does_not_trust_a_lookup_in_an_archive_that_it_gave_up` needs a request to be decided that an answer now rules out, so its operator asks nobody. `recovery_asks_about_a_request_that_only_one_log_has_executed` is its history with answers.
- In four runs on a lab under load, 8 to 68 requests were in doubt. Of the last 700 answers in each, none had another outcome afterwards, and all that the surviving site gave were kept.
- Three scripts in `log_cuts.rs` need the recovery to keep a forked log, and two of them no longer reached that. All three now empty the witness first, and check what they did.
- The reproduction still gets `declined` from site B, and the lookup after the recovery now finds no such transfer.

## Cost
The witness stores about 100 to 300 more bytes with each write of a group, and learns a few more log positions. The message to it, its stored state and the plan
have new fields. While a replica is away, that state grows by a few bytes with each leader. After a change of leader in a site that serves alone, transfers wait for one more round trip to the witness and its fsync.
They wait for longer if the witness's disk is hung and no replica of the other site keeps up, and the status then says so. Speed was not measured.

## Review
A second model found a third case with an intact witness, and showed it in the simulator. A recovery cleared the witness's ends, although a site that was
still cut off kept its replaced entries, so a second recovery paid the declined transfer. That is fixed:
`second_recovery_does_not_pay_a_transfer_that_was_declined_before_the_first` failed in 20 of 36 runs before. By reading, the ends of a true witness rule out no
committed entry, even if its disk is old. Those of a false witness could move the cut back over entries that no survivor knows to be committed, and the verdict then warns of a loss.

A third model ran the case in which the witness is down at the change of leader, and the one replica of the other site that heard of it is lost too. The recovery paid the transfer in 8 of 8 runs of
`recovery_does_not_pay_a_transfer_that_was_declined_while_the_witness_was_down`, which passes since decision 145. By reading, a false witness can hold a new leader back or let it go early, and neither outlasts its replacement.

## Why the senders must be trusted
The two histories under *Fix* leave the same disks. If the sender says the same in both, or nothing, the recovery has the same inputs, so it either pays the declined transfer or drops the settled one.
`a_recovery_pays_no_declined_transfer_although_its_sender_does_not_answer` shows that on real processes, and is expected to fail. The [first attempt](../experiments/withholding/README.md) made the other choice.
