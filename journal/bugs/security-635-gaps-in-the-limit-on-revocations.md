# security-635: One operator can still stop a healthy ledger, and a confirmation uses up the allowance

**Status:** Open. No fix was tried, and there is no test yet.

**Found by:** A model acting as a tester, on labs.

- Under the two-person rule, one key evicted site B, and then revoked the witness and a1 with `--force`. Only new certificates ended the outage. `of_nodes` never counts the witness, and does not ask whether the ledger could serve.
- An operator who had only confirmed another's revocations could revoke no operator alone for a day. `of_callers` counts every entry with that operator's stamp.
- A revoked node that is down counts as the one data node.
