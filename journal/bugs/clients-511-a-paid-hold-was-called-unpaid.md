# clients-511: After a restore, `batch` called a row unpaid that it had reported as paid

**Status:** Fixed.

**Found by:** A model acting as a tester of the fix of [clients-471](clients-471-a-lost-hold-and-a-lost-penny.md), which brought it.

## How it showed
A row's ID was that of a hold which had been posted in full. After a restore, `batch` refused the file, and advised giving that payment up.

## Cause
Every row whose ID belonged to a hold was noted as unpaid, and all notes had one message.

## Fix
A hold that has settled in full is not noted. For any other, the refusal says to resend the hold and its post or void.

## Tests
`a_lost_hold_that_was_posted_in_full_is_paid_again_by_the_same_file`. It was not run without the fix. The tester's script showed that failure, on real processes.

## Cost
None.
