# security-1651: The command that ends the standby's rotation fails

**Status:** Fixed.

**Found by:** A model that followed the manual ([the report](../reports/1653-a-review-of-the-tests-and-the-manual.md)).

**How it showed.** `certs rotate --cluster far/cluster.json --operator standby` prints `certs revoke --operator standby --superseded --keep SERIAL`. With the standby's cluster file, no node answered that.
With the ledger's, it said that `--keep` is not this host's newest certificate. So the earlier certificate, which may copy the ledger, stayed valid. A later promotion revoked only the newer one.

**Cause.** The `certs` commands took a standby's file for that of a running ledger. They called its silent machines, and issued certificates in the generations of its own, later ID.

**The same kind.** By reading we found that such a certificate looks like one of an abandoned restore. A ledger that had ever revoked the operator `standby` by name, as `standby remove` advises, refused it, and the standby stopped following.

**Fix.** With a standby's file, `certs revoke`, `list` and `rotate` call the ledger that it follows, and members' and operators' certificates get that ledger's generations.
A standby's node is revoked by serial numbers, because a range would also cover the ledger's node of the same name. A promotion revokes the operator `standby` by name.

**Tests.** `the_printed_commands_end_the_standbys_rotations_and_a_promotion_revokes_all_that_may_copy` and `a_standbys_rotated_certificate_is_accepted_although_an_earlier_standby_was_revoked_by_name`.

**Cost.** `certs revoke --node` for a standby misses a certificate that another admin host has issued to that node. `--serial` revokes it.
