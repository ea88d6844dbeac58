# ledger-186: A member's own block refused an operator's funding or withdrawal

**Status:** Fixed, from rules 5.

**Found by:** a model that read the code.

**How it showed.** The refusal was final for that ID, and the member could block again after each unblock. So it could keep the house from ever taking funds back.

**Cause.** Both changes tested the row's status, which either block sets.

**Fix.** They heed only an operator's block, a suspension and a closing. The promise about blocked accounts names this exception.

**Test.** `a_members_own_block_stops_no_funding_or_withdrawal_but_an_operators_does`, which has the refusals by rules 4.

**Cost.** None.
