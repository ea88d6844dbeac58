# operations-66: A second recovery put back a checkpoint with transfers that the first had given up

**Status:** Fixed.

**Found by:** A testing model of the fix for [operations-49](operations-49-fallbacks-outlast-a-closed-grant.md), by reading and then on real processes.

## How it showed
Site B was behind in partition 0, and b4 had two fallbacks of partition 1 because the grant had been renewed. Site A was lost, and so was b4's log. The recovery was right, and the new ledger served.
A second recovery could not use b4's present copy, and put back its later fallback. That checkpoint had transfers of the old ledger which the first recovery had dropped.

In 2 of 2 runs b4 then tried in vain to fetch a checkpoint, because its archive ended in the middle of a record of the new ledger. It was one of only two replicas, so the ledger waited for an election until we ended the run.
Without the renewal, the ledger served and every balance was right. By reading, a peer whose log reached back far enough would have let b4 go on from the wrong balances. We did not show that.

## Cause
A recovery deletes no fallback of a replica that has lost its log. The next one passed over such a fallback only if the kept log lacked some of its commits. But a renewal's fallback can have a checkpoint of epochs that
were lost in another partition, while the kept log has all its entries. Before there were several fallbacks, the only checkpoint in one was from before the outage.

## Fix
The plan also passes over a fallback from before an earlier recovery if its checkpoint is beyond that recovery's stable epoch. That recovery would have given it up by the same rule.
We did not delete such fallbacks in the conversion instead, because one whose archive is too short at that moment cannot be read, and can be again later.

## Tests
`a_fallback_whose_checkpoint_is_beyond_an_earlier_recoverys_stable_epoch_is_passed_over` failed without the fix, and a plant names it. With the fix, both runs on real processes that reached the second recovery
put back the older fallback, served, and had the right balances. A third run did not get that far. Nineteen scripts about fallbacks passed with two seeds each, as did 200 random seeds.

## Cost
A replica that has not yet received the earlier recovery's entry may go back one fallback further than it needs to.

## Review
A testing model who did not write the fix read it, and ran its script twice on real processes. One run did not reach the second recovery, because both replicas had taken a checkpoint. In the other, the second recovery put back the
older fallback, and every balance was right. A second recovery in the middle of a catch-up, after three renewals, passed too. The older plant's quotation only follows the new argument, and plants the same bug.
