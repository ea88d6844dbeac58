# clients-48: The clients forgot the ledger ID by default

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
A bank that followed the README, and restarted after a restore, was served by the new ledger without a word. Its books kept payments that the ledger had lost.

## Cause
The stored ID was an optional argument. In Rust, `Client::new` took the ID from whichever cluster file was installed.

## Fix
Each constructor demands the stored ID, or says `first contact` in its name or argument. Python and Java refuse a null ID, which is what a failed lookup returns.
They can also learn the ID before the first payment, so that no crash falls between paying and storing it. Programs that used the short forms must change one line.

## Tests
`test_a_bank_that_stored_the_old_ledger_id_is_told_of_a_restore` for both examples, and `a_program_cannot_forget_the_ledger_id` in Python and Java.
