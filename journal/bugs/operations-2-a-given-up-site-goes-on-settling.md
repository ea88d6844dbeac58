# operations-2: A site that was given up went on settling, although it had met the new ledger

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site A served alone, was frozen, and was given up. Once every link worked again, the same 1,000 was paid at a1 and at b1. A restore beside a running
cluster had the same effect.

## Cause
The handshake showed the later ledger ID, and the node only dropped the connection. The holder's three voters needed nobody else. `restore` never asked whether
the old cluster still ran.

## Fix
The handshake says whether the sender's ledger has replaced the earlier ones, which is true after a recovery or a restore, and not for a rehearsal. A node that
meets such a ledger stores that in the file `superseded`, drops its links, answers `retry` to everything but its status, and names the new ledger there. Its
own handshakes pass the news on. `recover` refuses such a directory. `restore` refuses while a node of the old cluster completes a TLS handshake, unless it
is given `--rehearsal`.

The first attempt stopped only the node that met the new ledger, stored nothing, and believed the witness. Storing the news brought a new risk: a revoked
key could tell a node that had missed the revocation, whose peers would believe that node. So the news lists every certificate through which it came, and is
void once any of them is revoked. The witness is never believed.

Old machines that reach no data node of the new ledger cannot know. That is way 2 in docs/failures.md.

## Tests
- `a_site_that_was_given_up_stops_for_good_once_one_of_its_nodes_meets_the_new_ledger`, which also runs the way out. With the news not passed on, it timed out
  waiting for site A to stop.
- `neither_the_witnesss_key_nor_a_revoked_one_can_stop_the_ledger_by_claiming_a_successor`. With the witness believed, a1 stopped.
- `a_restore_beside_a_cluster_that_still_answers_is_refused_unless_it_is_a_rehearsal`. Without the check, the restore succeeded.

The reproduction now gets `retry` at a1 and `settled` at b1. The simulator has no handshake, so it does not run this code.

## Cost
The handshake has one more byte, the cluster file the field `origin`, and a backup the nodes' addresses. A stolen key of a data node can stop the cluster
until it is revoked. A restore waits some seconds for old machines that are silent. The event loop takes one more lock in each iteration, which was not measured.

## Review
A second model read the chain of certificates and the steps of an abandoned recovery, and found no way to stop the real ledger without a data node's key. A rehearsal
had such keys, which is operations-12. In a run, `certs revoke --force` with the old cluster file did not lift the stop. By reading, it could if the old witness
still runs and no new node answers the operator first; the old nodes cannot tell that from a theft, and docs/recovery.md now warns of it.
