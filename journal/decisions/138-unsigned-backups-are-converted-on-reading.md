# 138 The backups of `eb8aab4` are converted as they are read

**Status:** Current.

## The problem
`restore` refused every backup of `eb8aab4`: the manifest had format 1 and not 4, and the cut had version 13 and not 15. The archive's records are the same.

## Options
| Option | |
|---|---|
| A command that rewrites such a backup | It would have to sign what nobody had signed, and needs room for a copy |
| Copies of the old structs | About ten types, which differ in two fields |
| **Convert in memory** | Chosen. The cut gets two empty lists inserted, and the manifest gets defaults |

A forger could write format 1 to avoid the signature, so it is read only with `--any-signer`, and `backup take` never builds on it.

## What such a backup cannot give
- It has no addresses, and only a checksum of the authority's certificate. `restore` checks that the old nodes have stopped only with `--succeeds`, and otherwise warns.
- It does not say in which cut-off an account was opened. The neighbouring postings give only a lower bound, so we did not guess. We had overlooked the audit log, which [does say](../bugs/ledger-195-a-restored-statement-shows-money-before-the-opening.md).

`testing/frozen/eb8aab4` holds a full and an incremental backup that a build of that commit took, and the test compares every answer after the restore.
We had not expected the feed cursors to differ too. That test showed it, and the gateway accepts the older kind, so that no member must read its whole feed again.
