# ledger-181: In an ordered batch, plain transfers were credited before earlier payments

**Status:** Fixed, from rules 5. It was a wrong answer.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** The batch was 100 with a reference, 20 and 3. The payee's statement had 20, 3 and 100.

**Cause.** The third pass posted all of a log's plain credits, and then its steps' legs.

**Fix.** If an entry chains a plain transfer, its verdicts say where each leg stands among the credits. The requests cannot, since they are made before the rules are known. Ending the chain in the API would have cost a round for each such row.

**Test.** `a_chain_of_payments_and_plain_transfers_is_credited_in_its_order`, which has the old order by rules 4.

**Cost.** A byte or two for each leg, in the receipts of such entries.
