# operations-19: A backup kept asking for its cut at nodes that had been cut off

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
By reading the fix of operations-18, which caused it, and then in a unit test. It was not run on processes.

## Cause
A node that did not serve when the backup began became responsive only by granting a request. A node that is cut off accepts the request for a cut, and cannot forward it. If all the responsive nodes
were cut off, no other was ever asked for the cut, and the backup timed out although those served by then.

## Fix
Any prompt answer makes a node responsive, even an error. Every node is asked for a snapshot before an attempt fails, so the next attempt can choose among them all.

## Tests
`a_node_that_has_come_back_is_asked_for_the_next_cut` failed without the fix.

## Cost
None.

## Review
A second model reviewed it by reading only, and found no fault.
