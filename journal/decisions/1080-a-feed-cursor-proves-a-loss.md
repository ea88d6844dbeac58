# 1080 A feed cursor or a standby proves a loss, and stops the ledger

## The problem
Every machine was put back from a snapshot, on real processes. The payee's feed cursor got `cursor_lost`, and the payer spent the same money again ([replication-2](../bugs/replication-2-a-quorum-of-empty-disks.md)).
The nodes cannot see such a loss, but the ledger was being handed the proof, and threw it away.

## The options
| Option | Verdict |
|---|---|
| A new token in every answer | Not built. It changes every client, and the cursor is one already |
| The cursor also names an epoch, so that any follower proves any loss | Not built. An idle feed's cursor would change with every page, and a ledger that had lost only reads would stop |
| Stop for every finding of two histories | Not built. Those have had false alarms, such as a corrupt sample |
| **The cursor names the ledger, and two refusals stop it** | Chosen |

## Is a cursor unforgeable?
It ends in 64 bits of SipHash-1-3, under a key that is derived from the placement key. The hash covers the kind of query and the member, with their lengths. The same key hashes accounts, IDs and decisions, none of which can be the six bytes from which the signing key is derived.
So a member can only guess, once for each call. But we found three ways in which a sound ledger would have stopped:

| Way | What we do |
|---|---|
| The placement key is in every backup, and any operator may read a feed. One with `backup` could have stopped the ledger alone | Only the member's own call counts. An operator gets `cursor_lost`, as before |
| A cursor of an earlier ledger is exchanged for one of the present ledger with each page. A scan that had no room left skipped the check of `complete_through`, so a lost cut-off could be carried over | That scan checks it too |
| A damaged replica gives a wrong posting, and two sound ones refuse the place that follows from it within the same page | Only the places in the cursor itself count |

A member who is given the key can still stop the ledger. So can a cursor from a copy of the disks that was run under the same ID, which is a second history. And so can one that has passed a wrong posting
from a damaged replica, whose checksums all fitted: the member has then booked something that the ledger lacks.

The follower is answered `retry`, and not `cursor_lost`. It then keeps its proof, so the answer need not wait until the finding is on a disk.

## Does the proof come in time?
Not by itself. Payers and followers retry alike, and the first transfer needs one commit, while the proof needs two barriers.
On real processes, with a payer that tried every 20 ms and a follower every 100 ms, the ledger stopped in 6 of 6 runs, and had spent the money again in all 6. With the wait below it had in none of 6.
So after a full stop the gateways serve only feeds for a second. Our clients back off for at most 100 ms. The bound is then: **no call is answered from the earlier disks if a member that has read a lost posting reaches any node within that second.**
A follower that comes later stops the ledger then. A member that has read none of the lost postings has no proof, and nor has a cursor of an earlier release, until its next page.

The other calls are held and not refused, and the status stays `normal`. Otherwise `/readyz` would keep the followers away during the very second that is meant for them.
It costs one second after every full stop, except a new ledger's. A node that restarts alone hears that its peers have resumed, and waits for nothing.

## The standby
The same gate waits for a known standby, so replication's poll is unchanged. We compare the ends of the archives. Epochs would not do: each read moves them on, and a ledger that waited for an hour would overtake the standby without any record.
For the same reason no hold ends meanwhile. A standby that is ahead only keeps the gate shut, since the ledger may still be replaying, or a node that we have not heard may have resumed. The proof is its next cut.
At first one such report was enough. But a standby machine whose own memory or disk is damaged may say the same, and a stop cannot be undone, so a ledger that serves needs two.

An empty standby's report ends the wait, half a second later, so that its other machines are heard. Otherwise a full stop during its first copy would last as long as that copy.

## Tests
The simulator's checks forbid a lost commit, so its scripts make the evidence up. Every other run fails if any node stops, and their readers send cursors of earlier ledgers to lagging replicas.
The other scripts run without the second, which would let a script that expects a refusal pass for the wrong reason. Half of the random runs have it.

The first test on real processes found that `recover` said "nothing to recover" of a stopped ledger. It had believed the witness, which is never told of a loss and saw every leader. A leader now reports that its node refuses calls.

A model that tested it then stopped a sound ledger for good. One old record had rotted on every replica, and each machine of a new standby took that for another history.
An unreadable record now counts only where the standby's stored cut ends, since only there can it have met the middle of a record, and a machine without a cut proves nothing.
The model then damaged the very sector in which the cut ends. So the standby now steps back until it can read the ledger's records, and reports another history only for a sound one that differs from its own.

It also found a wait without end. If the disks had gone back by only a few epochs, the standby's own cuts passed its stored one, so it had to fetch records. That waits for an audit entry, which the gate refused.
Letting such entries through would lengthen the archive, and could hide the loss. Instead, a replica that has passed the standby's epoch with fewer records is itself the proof.
