# 73 A restore keeps the certificate authority, and takes a new cluster ID

**Status:** Current. [88](88-ordered-ledger-id-in-every-answer.md) makes the new ID visible to clients, a statement's cursor now carries that ID, and [87](87-offline-recovery-with-a-new-ledger-id.md) recovers without a backup when enough disks survive.

- A restored cluster keeps the certificate authority, so that banks need no new certificates, and takes a new ID, so that no old node can join it.
- Restoring to only one node at first let empty voters elect a leader with an empty ledger. A rule at start-up now prevents that.
- The restore drill uses the ordinary checker, and treats the answers since the backup began as never given.

## The problem
A restored ledger shares its past with the old one, and not its future. Everything that still remembers the old future is a hazard: a node that
survived, a member's cursor, the next backup.

## Keeping old nodes out
| | For | Against |
|---|---|---|
| A new authority | Nothing old gets through a handshake | 140 banks need new certificates on the worst day of the year, and revocations mean nothing |
| **The same authority, and a new cluster ID** | Members change nothing | Peers must compare the ID, which they had left to the certificates |

We do the second, and also revoke the old nodes' certificates; the first is `--new-authority`. Neither stops an old cluster from answering members who
still call it. Only switching it off does, so the guide begins there.

## Cursors
We first gave a feed's cursor the ledger's *life*, a random number from its last restore, so that one from beyond the cut is refused at once. The same
day, feeds learnt to [ask the leader](78-changes-wait-for-reservations.md) about any place that a replica has not been at, and we dropped ours. A statement's cursor is a byte
position, which after a restore may be the middle of some other record. It keeps the life.

## Empty voters founded an empty ledger
A restored checkpoint stands at index 2, one past where logs begin, so that a node with an empty disk must fetch it and cannot just replay the log. We
reasoned that filling one node was then enough, and offered `--fill`. Our test only looked at the folders.

Run by hand, and minutes later on real machines, it lost two partitions of six. Where the filled node was only a spare, the census after a start took its
floor from the voters, who were all empty, and they elected one of their own. In a living cluster the witness's position forbids that; a restored witness has none.

Since `5f2e447` the floor is at least the restored position once any replica reports a commit. The test starts a cluster with one filled node and reads
every account; without the rule it gets a 404. We also guessed that a spare could not then be elected, and began to forbid such a `--fill`. It can, and is.

## Judging a history that is meant to lose its end
A second checker for restores would have had its own mistakes. The drill keeps the one that we have, and changes the record instead: answers between the
beginning of the backup and the restore count as never given, and those transfers are sent again, as their banks must. What remains has to keep every promise,
as if one cluster had served it. The feeds are read only after the restore, from their beginning.

Made to restore the first backup in place of the second, a small run showed 1,449 violations. The full-size figures are in [72](72-backup-is-the-archive-and-a-consistent-cut.md).

## Not done
- A restore needs the whole ledger's accounts in one machine's memory, and writes the nodes' folders there. We have not timed one of more than a gigabyte.
- Nothing ships the log between backups, so a restore loses the time since the last one began.
- Backups are not encrypted, and nothing deletes old ones.
