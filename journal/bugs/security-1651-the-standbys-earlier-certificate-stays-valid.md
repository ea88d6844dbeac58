# security-1651: The command that ends the standby's rotation fails

**Status:** Open. The manual names a way around it.

**Found by:** A model that followed the manual ([the report](../reports/1653-a-review-of-the-tests-and-the-manual.md)).

**How it shows.** `certs rotate --cluster far/cluster.json --operator standby` prints `certs revoke --operator standby --superseded --keep SERIAL`. With the standby's cluster file, no node answers that.
With the ledger's, it says that `--keep` is not this host's newest certificate, also after `far/issued` has been copied there. So the earlier certificate, which may copy the ledger, stays valid.
A later promotion revoked only the newer one.

**Way around.** `certs revoke --serial` at the ledger works. The commands that are printed for the standby's nodes work once it has been promoted.

**Left to do.** For a standby's file, `certs rotate` should print the command that works, and a promotion should revoke every certificate of the operator `standby`.
