# operations-1611: After a loss, the commands did not say to repeat stops of debits and caps

**Status:** Fixed.

**Found by:** [a restore](../reports/1612-a-day-and-the-cap-from-outside.md) of a backup that was older than a `members stop-debits`. The member was `active` again, as it must be.
But `restore` and `status` said to repeat "blocks, suspensions and lower limits" and then to confirm. An operator who did just that would have let a bank in default pay again. The manual's list was whole.

**Fix.** Both messages use one list, which is the manual's. No test reads its words.
