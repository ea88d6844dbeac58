# clients-922: After a loss, resent returns took each other's keys

**Status:** Fixed, in [the manual](../../docs/ledger-change.md#the-steps).

**Found by:** A model acting as a tester, on a lab.

**How it showed.** A restore lost two settled returns and a declined one. The payee used up the declined one first, so the other two each got the next `step`.
The payer compared postings by their key alone, as step 6 said, and its books were off by the difference of the two amounts.

**Cause.** Returns are numbered as they arrive, and the manual took a known key for a known posting.

**Fix.** Step 6 compares the amounts too. Another tester showed that returns of equal amounts still swapped, so it also compares `return_id`.

**Test.** `a_resent_return_can_take_the_key_of_another_so_the_amounts_must_be_compared`.

**Cost.** None.
