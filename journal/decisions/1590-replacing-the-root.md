# 1590: The authority's root is replaced through `ca.pem`, in three steps

**Status:** In use.

`ca.pem` holds several roots, and is read again at each handshake.
`meridian certs authority add`, `switch` and `retire` change the file and the signing key. Operators carry the file.
All roots of an authority have one common name, by which backups and recoveries know it.

## The problem

A lost or stolen key of the authority took a restore with `--new-authority`: a stop, a new ledger ID, and every member's certificate at once.

## The options

Nothing here was timed. A handshake has a few more `stat` calls, and each open connection one in five seconds.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How roots travel | Operators copy the file | In the policy: the thief of a node's key could add a root, and members have no policy |
| When the new root signs | At `switch`, once every node trusts it | At `add`, as the study had it: a rotation of the operator's own certificate would then lock it out, and a machine that is replaced meanwhile could not join |
| | | Cross-signing by the old root: it needs the old key, and the first root forbids intermediates |
| What "the same authority" means | The roots' common name | A shared root, as the study had it: a backup from before `add` shares none with the file after `retire`. The comparison only guards against a mix-up, since a backup's signature is checked apart |
| The client's directory of unpaid files | Each later root carries the first one's fingerprint | The first root in the file: after `retire`, `batch` would have forgotten which files it had sent |
| Open connections | Closed within 5 s | Left open: a thief of the old key would keep its links for years |

## What the study had missed

A restore asks the old addresses whether the old cluster still runs, and took a certificate of an unknown root for another cluster's.
With a backup from before the change and `--new-authority`, it would have made a second ledger beside the running one.
That probe now accepts any certificate that names the authority as its issuer. A forged one can only make it refuse.

## Limits

- `retire` knows the certificates in its host's `issued/`, and those that a node has seen since it started. It cannot see a member's `ca.pem`.
- A relay does not close open connections, so the manual has it restarted.
- A backup in the unsigned format has only a checksum of `ca.pem`. After `add`, it is restored with `--new-authority`.

## A trial with the other clients

A Python and a Java client each paid every 20 ms on a lab, without a restart, through all three steps, with `retire --force` while they and all peers' links still had old certificates.
All 372 and 218 transfers settled. The slowest took 0.24 s and 0.59 s, on an overloaded machine. A relay and a standby were not taken through the change.

## Tests

`the_root_is_replaced_under_load_and_a_backup_from_before_is_still_restored`, on real processes, and
`running_programs_follow_ca_pem_unless_it_is_damaged_earlier_or_another_clusters`.
