# replication-61: A site on disks from when it served alone served again, if the witness had missed the release or lost its disk

**Status:** Fixed. The first of [three cases](#why-those-three-stay) stayed until [a lone site had to commit with the witness](#the-first-case-ends). In the other two, every disk that had the transfer has gone back, which is replication-2.

**Found by:** A testing model of the core, on real processes.

## How it showed
Site A served alone, and its disks were copied. Site B got its votes back just as the witness's disk filled up, and a transfer settled in both sites. The link was cut, site A started on the copies, and the witness started too.
Site A spent the same money again, although the witness reached site B, which had the transfer. The same happened if the witness had released the grant and then started on an empty disk. With an intact witness, site A waited.

## Cause
Site A's logs named only its own machines as voters, so its poll did not wait for site B. The only proof that those logs were old was the position which the witness stores when it releases a grant, and this witness had none.

## Fix
The witness also reports the highest commit that any data replica has reported to it. A poll that leaves a site out gives no floor while that commit is missing. After its start, the witness gives both sites a second to connect.

We rejected raising the witness's stored position instead. That would take an fsync to be seen, and could never be undone.

## What remains
At first the witness took that second of silence for an answer, on the argument that the site must resume after a power loss. It may wait, and it does: see [decision 146](../decisions/146-silence-is-no-answer.md).
The old logs still pass if a witness or a replica has run throughout and missed everything, or if the only machines of site B that answer have missed it too or have old disks, or if [all of site B is empty](replication-65-an-empty-machine-answered-for-its-site.md).
Site A [stops](replication-62-a-site-serves-on-after-the-release-of-its-grant.md) if the witness later hears of the `Close` and releases the grant. With an empty witness, that is a [quorum of lost disks](../../docs/failures.md#the-fault-model), and no fix is possible.

With a witness that only missed the release, one is: no transfer would be answered after the change of voters until the witness had stored it. A witness that died at that moment would then stop a ledger whose two sites are healthy.
We did not build that.

## Tests
`site_gets_back_its_old_disks_and_the_witness_has_missed_the_release` and `site_gets_back_its_old_disks_and_the_witness_an_empty_one` each failed 12 of 12 runs without the fix.
`site_gets_back_its_old_disks_and_reaches_the_witness_first` covers the second of waiting. `site_gets_back_its_old_disks_and_the_witness_has_heard_nothing_since` lost the transfer until decision 146, and demands the wait.

## Cost
If a site that serves alone loses power together with the witness, and the other site is silent, it resumes up to a second later. So does a site that serves alone after a recovery. A replica's status has one more field.

## Review
A testing model who did not write the fix reran the case on real processes. With the full disk and with the empty one, it spent the money twice before the fix, and in neither of two runs each after it. With the full disk, site B served,
and site A rejoined with the transfer once the link was back. With the empty one, the status waited for a lost log. Site A's newest disks ended that wait, and so did `meridian recover`, with site B and without it.
Without the second of waiting, `site_gets_back_its_old_disks_and_reaches_the_witness_first` fails 12 of 12 runs.

Four runs under load looked for a wait that does not end while site A serves alone. They had power losses of site A, of the witness too, and of everything, an empty and a replaced witness, an emptied machine, a dead and an emptied site B,
a cut during a catch-up and soon after a machine was added, and a recovery. Service returned each time, and each of the 4,904 acknowledged transfers that were looked up was there. Two of the runs had the fix of replication-62.
A false witness was only reasoned about. It can make a poll wait for a lost log, as a false position already could.

The review found that the heard commit stood in for the rule `RecordClosing` in three scripts, so the test that removes each rule saw no harm. That switch now removes both.
The script with the empty witness failed at its last step, because it restarted both sites with the link still cut. It now repairs the link first.

The remaining case spends the money twice on real processes too. The fix that was not built would not help if the witness died a moment earlier, before the change of voters. Site A would then still vote alone, and its old disks would lose the same transfer.
In both cases the grant is never released, so the status does not say that transfers are saved in both sites.

## One machine no longer answers for its site
A model that read 45a28ac3 pointed out that a replica of site B which was behind, old or damaged ended the wait for its whole site, and that so did one replica of site A that had never stopped.
The poll now waits for every replica of the silent site, unless the witness has run throughout, or the restarted voters are no quorum.
`site_gets_back_its_old_disks_and_meets_only_an_old_machine_of_the_other`, the same with `a_damaged_machine`, and `two_voters_go_back_and_the_third_has_run_on_and_missed_everything` cover it.

The cost is that all of the absent site must start, or be given up. [Decision 340](../decisions/340-after-a-full-stop-wait-for-whoever-may-know-more.md) has the three cases that remain.

## Why those three stay
In each, what site A and the witness have and hear is the same as in a harmless history in which they must serve.

| Site A's disks go back to T, and | The harmless history |
|---|---|
| The witness has run on, cut off since T, and site B is silent | Site B is dead. Site A loses power at T, and starts again |
| Every machine of site B has missed or lost what followed | Nothing followed T, and everything lost power |
| The witness's do too, and T is just after a recovery | The first start after that recovery |

The first and the last could be made to wait for an operator, but one who has the same evidence could only confirm them. `lone_site_goes_back_beside_a_witness_that_has_missed_everything` is the first.
The test of [replication-2](replication-2-a-quorum-of-empty-disks.md#why-old-disks-can-pass) stands for the others, in which every disk that had the transfer has gone back.

In the first, site B's disks still have the transfer, so it is not only a matter of disks that go back. It is two promised histories, one after the other.
Until site A's disks go back, both sites see a dead witness, and must serve. From then on, site A and the witness see a power loss beside a dead site, and must serve too.
A fix must give up one of those two. The cheaper is that the returning site can stand in for a dead witness.
[An attempt at that](../experiments/witness-permits-contact/README.md) ends this loss in the simulator, but is unfinished. 

## A witness that was frozen
That case also passed if the witness had not run on, but had been frozen. [replication-900](replication-900-a-frozen-witness-vouched-for-old-disks.md) has the trace, the fix and what remains.

## The first case ends
A returning site no longer stands in for the witness. While the voters are in one site, every commit waits for the witness's fsync, and so does the change of voters that ends that: [decision 1021](../decisions/1021-a-lone-site-commits-only-with-the-witness.md).
The witness's position is therefore past any disk that lacks an answer. `lone_site_goes_back_beside_a_witness_that_has_missed_everything` is an ordinary script, and fails without the rule `WitnessFirst`.
