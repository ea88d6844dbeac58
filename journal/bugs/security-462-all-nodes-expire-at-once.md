# security-462: Every node's certificate expired in the same second

**Status:** Fixed, also for a replacement of site B's last node ([security-514](security-514-a-replacement-ends-the-early-expiry.md)).

**Found by:** A model that listed what the journal admits, in security-10.

## How it showed
By reading. For a cluster whose warnings go unread, the first sign was that the whole ledger stopped, until somebody fetched the offline key.

## Cause
The certificates are issued together, with one lifetime.

## Fix
That of site B's last node lasts 355 days, also after a rotation. With three machines in a site it is a learner, so the ledger only loses a spare, and the alert for a node that is down fires ten days early.
Longer lifetimes for the others would have lengthened the time for which a stolen key deceives clients. A cluster that ignores this too still stops, since an expired key must not be accepted.

## Tests
`one_nodes_certificate_expires_well_before_the_others_also_after_a_rotation` failed without the fix.

## Cost
The warnings come ten days sooner. Existing certificates keep their dates until they are rotated.
