# replication-1025: A stored finding of a loss was read one byte early

**Status:** Fixed.

**Found by:** Two scenario tests of lost commits, in the first full CI run after the finding had gained its proof.

## How it showed
A node that had stored the finding restarted, and its status asked for a machine without a name to be examined. If the finding had named a machine, the node could not have decoded its state, and would have panicked at every start.

## Cause
The finding is stored as an option, and its new decoder took the option's tag for the number of machines. The unit test decoded the finding by itself, without that tag.

## Fix
`NodeState::decode` skips the tag.

## Tests
`a_finding_is_read_back_with_its_proof_and_from_the_earlier_format` now goes through the node's state. `a_node_remembers_its_lost_commits_until_its_disk_is_emptied` found it.
