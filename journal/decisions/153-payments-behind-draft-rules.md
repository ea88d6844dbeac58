# 153 Payments are built behind draft rules that no ledger reaches

**Status:** Current, until a member can make a payment.

The ledger decides holds, returns and linked legs only under `Rules::PAYMENTS`. Neither a new ledger nor `meridian upgrade` reaches those rules,
because the API and the clients lack the calls. So nothing changes for users, and no format is frozen.
