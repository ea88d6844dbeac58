# security-283: A viewer could lock every operator out

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

**How it showed.** A `viewer` key held 1,024 idle connections to each node. Every other operator's command, also the revocation of that key, got `too_many_connections`.

**Cause.** All operators were one caller, for connections, admission and the API's turns.

**Fix.** Each operator's certificate counts by itself. A name would not do, because a stolen key's successor has the same one. By reading, there were three more ways to the same end.
Members together could take every connection, so one in 64 is kept for operators. They could take all the capacity, so an operator with no call in the node is always admitted. And an operator could fill the memory, so each has a budget.

**Tests.** `a_key_that_holds_all_its_connections_is_revoked_even_by_its_own_successor`, `one_operators_flood_of_reads_leaves_another_its_own_share`,
`members_cannot_take_the_last_connections_from_the_operators` and `an_operator_is_admitted_although_members_hold_all_the_capacity`.
