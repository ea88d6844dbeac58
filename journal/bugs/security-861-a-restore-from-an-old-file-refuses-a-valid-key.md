# security-861: A restore from an old cluster file and backup refuses a valid key

**Status:** Partly fixed. It now takes a wrong clock, or a revocation that an earlier release made. It was in no release.

**Found by:** A model acting as a tester of the last fix of [security-463](security-463-keys-of-an-abandoned-restore.md), which caused it.

**How it showed.** A member had once been revoked by name. After a recovery it got a new certificate. A restore then used a backup and a `cluster.json` from before that recovery, and the member got 503 `certificate_of_another_ledger`.

**Cause.** The restore knows nothing of the ledger in between, and took it for abandoned. Any revocation by name then counted against the key, even one from long before that ledger.

**Fix.** Against a ledger that a restore has passed over, a revocation counts only if its stamp is no earlier than that ledger, whose time is in the key's generation.
A recovery knows what was abandoned, and still compares no clocks. Nor does a node that meets the key of a later ledger. A node tells a restore from a recovery by the range that revoked every former node.
A tester then found that a restore gave its own time to the revocations that it repeats from `issued/`. Each record now holds its time. One of an earlier release has none, and so still counts.
The manual also copies the cluster file to the vault after each recovery and restore.

**Cost.** The restore's inputs are the same whether that ledger served or not, except for the times. So if a clock was wrong by more than the time between the revocation and that ledger, it judges wrongly.
It then refuses a valid key, which a rotation ends, or admits an abandoned one, as `4702c5b8` always did ([security-463](security-463-keys-of-an-abandoned-restore.md)).

**Tests.** `a_restore_from_an_old_file_keeps_the_keys_of_a_ledger_that_served_in_between` and `a_revocation_that_a_restore_repeats_keeps_its_time_unless_its_record_has_none`.
