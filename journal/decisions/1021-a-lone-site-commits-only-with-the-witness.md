# 1021: A lone site commits only with the witness

**Status:** Current.

## Problem
A lone site's three voters committed by themselves, and only pinged the witness. So the witness could not know what the site had answered. That let old disks spend money twice
([replication-61](../bugs/replication-61-a-witness-that-missed-a-release-let-old-disks-serve.md)), and ruled out [a handover](1020-a-handover-is-an-election.md).

## Options
| Option | Result |
|---|---|
| Every commit waits for the witness while a grant is unreleased | A trial stalled three scripts about an unheard grant. It would also stop two healthy sites that vote again, if the witness died before the release |
| Only execution waits | [Built](../experiments/hold-only-execution/README.md). It answered nothing wrongly, but replication-61's script still lost committed entries in 4 of 4 runs. The site had committed the other site's recovery entries alone, and its old disks then began a second history |
| **Every commit waits while a half of the configuration leaves a site out** | It passes that script, and needs neither the hold nor the witness's acknowledgements to followers |

We first built the second, so that a dead witness could still be replaced. The third allows that by one exception, for the entry that replaces the witness.
The joint configuration in which the voters grow again waits too, so the witness's position is past every log in which the site votes alone.

## Beside the local write
The gate tells the witness of a position only after two local fsyncs, so that it never refuses every candidate. That is one fsync more in series. With the entries at the witness a candidate can pull what it lacks,
so the leader sends them at once, and applies the gate when it counts the acknowledgement. A full witness gets bare positions, in series.

## Cost
- A returning or evicted site no longer stands in for a dead witness. The lone site waits, although six machines may be healthy.
- A restarted witness cannot rejoin by a recovery entry while a site serves alone. It polls instead, and first gives a silent site a second to connect.
- A witness that is over 750 ms away stops a lone site.

## What stays
We hoped to delete the pings, and the witness's `heard_commit` and its doubt after a freeze.

- A stored outcome, a feed and the audit log are read without a commit. Only the ping keeps a site that has been given up from answering those.
- `heard_commit` tells a site whose disks have gone back from one that merely lost its last unsynced entries. The witness's entries would fill either gap.
- A witness that is reverted with its memory looks frozen, and has lost positions.

## Tests
`lone_site_goes_back_beside_a_witness_that_has_missed_everything` fails without the rule `WitnessFirst`. Every random run checks that the witness had stored each answer of a lone site.
About thirty scripts test a defence behind this rule, by first settling a transfer that the witness has not heard of. They run without the rule, and once more with it, as far as they get.
