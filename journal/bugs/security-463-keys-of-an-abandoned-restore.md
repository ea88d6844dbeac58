# security-463: A revocation by name misses the certificates of an abandoned successor

**Status:** Partly fixed. A restore's keys are refused, also after a later restore or a recovery ([security-513](security-513-a-recovery-admits-an-abandoned-restores-keys.md)).

**Found by:** A model that listed what the manual admits.

## How it showed
A data node's key that had been issued for a later ledger exchanged policies with a node of the ledger that went on. Such a key can create money, and `certs revoke --node` did not cover it.

## Cause
A restore issues every node a key under the same authority, in the new ledger's generations. A revocation by name ends at this ledger's.

## Fix
A node refuses a peer whose generation is over 512 beyond any that its ledger's ID and the revocations explain. The news of a successor comes earlier in the handshake, and still arrives.
A node whose own certificate looks the same makes no such check, since it has missed a revocation and needs its peers.

A caller's certificate of such a generation is refused once its holder has been revoked by name. The answer is 503, and not 401: after a real restore, callers reach old nodes with just such certificates, and must go on to the new ones.

A later restore accepted such a key again, as a model acting as a tester showed on a lab, because its ID is above the key's generation. A restore now keeps the pairs in `recoveries`, and adds its own.
It took them only from the cluster file, which may be older than the backup's ledger. The manifest now carries them too. An earlier backup has none, and is restored as before.

## What remains
- The certificate of an abandoned `--for-recovery` is within that margin, because the witness's later certificates from that host follow it. Another host's revocation by name misses it.
  A range up to the end of the ledger's generations would cover it, but also the certificate of the next real recovery, which is issued while no node can be asked.
  An offline host has the same inputs before the revocation and after it. So only a clock could tell the two certificates apart, and generations exist to do without clocks.
  Nor can nodes refuse every such certificate: it replaces the witness's on that host, so the next `pack` gives it to the true witness.
- A later restore admits a caller's key if wrong clocks date the revocation before the abandoned restore. Without clocks it would also refuse valid keys ([security-861](security-861-a-restore-from-an-old-file-refuses-a-valid-key.md)).
- A random serial number of `eb8aab4` that no host and no node knows of is covered by no name.

`--serial` revokes each of these. The object stores' copy of the policy does not help: an abandoned ledger never runs, so it writes nothing there.

## Tests
`the_keys_of_a_restore_that_was_abandoned_are_no_peers_of_the_ledger_that_goes_on` and `a_revocation_by_name_shuts_out_the_key_that_an_abandoned_restore_gave_an_operator` failed without the fix, on real processes.
`a_revocation_by_name_covers_the_witness_of_an_abandoned_recovery` and `a_later_restore_refuses_the_revoked_key_of_an_abandoned_one_whatever_the_clocks_said` are expected to fail. So were `a_restore_with_an_old_file_and_a_new_backup_refuses_the_revoked_key_of_an_abandoned_one` and `a_later_restore_still_refuses_the_revoked_key_of_an_abandoned_one`, which pass.
`a_backup_carries_the_recoveries_of_its_ledger` checks the manifest on real processes.

## Cost
A host whose `issued/` has such a restore's certificates issues in that generation too. Peers take the result only once its rotation has been ended.
