# replication-62: A site that had resumed on old disks went on settling after the release of its grant

**Status:** Fixed.

**Found by:** A testing model of the core, on real processes, together with [replication-61](replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md).

## How it showed
Site A resumed on disks from when it served alone. The witness then heard site B's `Close`, and released the grant. The status said `normal: every transfer is saved in both sites`, with site B cut off.
Site A went on settling, even after it had been cut from the witness too.

## Cause
Three voters of one site commit by themselves, and only the holder of a grant checks its contact with the outside. Nothing compared the voters with the grant, because a `Close` is logged only after both sites vote again.

## Fix
While the grant is released, no node has a route to a leader whose voters leave the other site out. So no call starts, and the status asks for an operator. Elections and commits are as before.

## Tests
`a_site_that_votes_alone_starts_no_call_after_the_release_of_its_grant` fails without the fix. A false witness releases the grant there, and an empty one in its place ends the wait.

## Cost
A false witness has one more way to interrupt service. A witness that restarts gives the grant anew to a site that votes alone in the newest log, and that site then serves again, as `degraded`.
Calls that had started before the release may still be answered. What site A settled before it is a second history, which [an operator must resolve](../../docs/runbook.md#the-ledger-has-two-histories).

## Review
The reviewing model of replication-61 wrote this fix. On real processes, site A settled nothing after the release in two runs. One run then kept site A's history, and the other site B's.
Both needed `meridian recover` after the other site had been emptied. Once the witness was cut from site A, site B could elect no leader, and the status then spoke of an election, as it did before this fix.
With site B down too, `machines replace` made its change but could not revoke the old witness's certificate, because no node had a leader or reached a majority.

Another testing model looked for a refusal in a healthy cluster, and found none. On real processes under load, there were ten ways back to `normal`: a cut, a killed site, an eviction, a frozen leader, a power loss before and at the release,
an empty and a replaced witness, and a recovery with one site and with both. Service returned each time, and none of 15,477 statuses gave the new reason.
In 1 of over 350 random runs of a simulator that reported the condition, it did hold in a healthy failback, at one node for 72 ms. That node had heard of the release before it had the leader's new voters. Calls are held for a second before they are refused.

The testing model also removed only the record of the `Close`, and kept the heard commit. Of the four scripts for `RecordClosing`, `site_gets_back_its_old_disks_while_the_other_site_holds_the_grant` then failed 19 of 30 runs, and the others none.
With the switch, each fails 19 of 30. So the record is still tested by itself, but by one script and not by four.

## A restart of the witness undid the stop
A witness that restarted took the old log for proof of a grant that it had forgotten, and gave site A a new one. It now keeps a release that it finds on its own disk, or whose `Close` a replica reports.
It gives that site no grant for an eviction or a failure either. An empty witness that hears of no `Close` still ends the wait, and so does one that hears every replica and finds none.

We did not let the data nodes store the stop. A false witness could then stop the ledger until a recovery, and the witness's word must do no harm that outlasts its replacement.
`a_restart_of_the_witness_does_not_let_a_site_serve_whose_grant_it_has_released` fails without the fix. It costs nothing in an honest history.
