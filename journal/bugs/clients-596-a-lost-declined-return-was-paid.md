# clients-596: After a restore, `meridian return` paid a return that it had reported as declined

**Status:** Fixed.

**Found by:** A model acting as a tester, by reading.

## How it showed
A return was declined, and a restore lost that. The same command then settled it, although the bank may have replaced it.

## Cause
Only `batch` and `transfer` kept [notes of their declines](../decisions/352-the-commands-remember-what-they-called-unpaid.md).

## Fix
`return` keeps and checks them too. It still sends a return of 1 from a blocked account, which is how the ID is used up.

## Tests
`a_declined_return_that_a_restore_has_lost_is_not_paid_by_the_same_command` failed without the fix.

## Cost
`post`, `void` and `return` read the notes.
