# ledger-180: An ordered batch declined a debit that the account's statement covers

**Status:** Fixed, from rules 5. It was a wrong answer.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** An account had 100. A batch took 60 twice while another bank paid 1,000 in. The statement showed 1,040 after the first debit, and the second was declined for funds.

**Cause.** The quote left the epoch's credits out, but the third pass books the batch after those of earlier logs and commands. The end of a hold is booked earlier too. An `overflow` had the same flaw with other logs' debits.

**Fix.** The higher figure counts all that may be booked before the batch in that epoch, so such a debit stays undecided and is logged alone. So does an overflow in an account that the batch has already touched. A chain from one account can still get `overflow` from an account in which the same epoch makes room.

**Test.** `an_ordered_debit_is_not_declined_if_what_is_booked_before_it_may_cover_it`, which has the old outcome by rules 4.

**Cost.** Two more rounds for a debit that races with such a credit.
