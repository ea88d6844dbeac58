# security-861: A restore from an old cluster file and backup refuses a valid key

**Status:** Open.

**Found by:** A model acting as a tester of the last fix of [security-463](security-463-keys-of-an-abandoned-restore.md), which caused it.

**How it showed.** A member had once been revoked by name. After a recovery it got a new certificate. A restore then used a backup and a `cluster.json` from before that recovery, and the member got 503 `certificate_of_another_ledger`.

**Cause.** The restore knows nothing of the ledger in between, and takes it for abandoned. Its inputs are the same whether that ledger served or not.

**Why the fix stays.** Without it, a stolen key that was revoked can pay again, and nobody is told. With it, a caller is told why it is refused, and a rotation ends that. Only a comparison of clocks could tell the two keys apart, and generations exist to do without one.

**What changed.** The manual copied the cluster file to the vault only once, which led straight here. It now does so after each recovery and restore.

**Test.** `a_restore_from_an_old_file_keeps_the_keys_of_a_ledger_that_served_in_between` is expected to fail.
