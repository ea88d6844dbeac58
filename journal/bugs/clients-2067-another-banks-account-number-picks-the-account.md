# clients-2067: Another bank's account number picks the account

**Status:** Fixed.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** The row `8,BETAFRPP,1001,35` took a payment for customer 1001 of member 8's other agent. A payment for a foreign bank's customer 2002 debited the member's own customer 2002.

**Cause.** The directory kept every account number by member, although only an IBAN is unique beyond its bank.

**Fix.** Any other number counts only at the agent of its row. An agent whose BIC and member ID belong to two members is refused too, where the BIC used to win. So is a row whose number a spreadsheet has turned into `1.23457E+18`, which silently left its payments to the settlement account.

**Test.** `a_domestic_number_counts_only_at_its_own_agent` in `directory.rs`.

**Cost.** A bank with two names needs such a row under each. Between a gateway of release 9 and a newer one, a payment that this changes is voided with `FF01`.
