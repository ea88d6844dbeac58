# Holding back only the execution of a lone site's entries

`witnessed.rs.txt` was `replication/src/replica/witnessed.rs` in a first version of [decision 1021](../../decisions/1021-a-lone-site-commits-only-with-the-witness.md). A lone site without an heir committed by itself, and each replica
handed an entry to execution only once it had heard that the witness had stored it. To try it again:

- Remove `witnessed_index` from `limit_commit`, and limit `known_committed` by `executable`.
- Have the witness acknowledge to every replica, and call `note_witnessed` for that, `review_witnessed` in `reconcile`, and `forget_witnessed` when the witness restarts.
- Leave held entries out of the backlog, or no replica campaigns after a restart. Leave them out of the leader's horizon too.
- Leave a joint configuration that gives the other site its votes back only once it is executable.

It answered nothing wrongly. But entries that only the site had committed were still lost when its disks went back, so the ledger had two histories and needed an operator.
