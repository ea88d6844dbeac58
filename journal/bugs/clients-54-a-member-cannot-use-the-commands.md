# clients-54: A member could not use the commands with its three files

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
`meridian balance` needed the operator's cluster file.

## Cause
Nothing else described the nodes.

## Fix
`meridian connect` asks the nodes, and writes the member a cluster file. Options on each command would have left no place to store the ledger ID.

## Tests
`a_member_needs_only_its_three_files_and_a_mistyped_owner_opens_nothing`.
