# security-137: A restore silently gave its operator a second key, with every role

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
Alice restored from her own host, where `operator` had been revoked. The new directory had a valid `operator.key`, with which she approved her own proposal.

## Cause
The key was issued whenever that one file was missing.

## Fix
It is issued only if the old directory has no operator's key, the two-person rule is off, and the name was never revoked. The command says so.

## Tests
`a_restore_makes_an_operators_key_only_if_nobody_here_has_one_and_says_so`.

## Cost
After a restore from the vault under the two-person rule, operators bring or issue their keys.
