# 1800 The object stores keep a copy of the policy

**Status:** Built.

## Problem
A restore or a recovery knew only its backup or disks, and its own admin host. It lost a later `approvals on` or revocation from elsewhere ([security-138](../bugs/security-138-a-loss-undoes-the-two-person-rule.md)),
and did not notice a deleted backup ([security-400](../bugs/security-400-a-restore-takes-an-older-backup.md)). Only evidence from outside the cluster can show those.

## Options
A study assumed a compulsory copy of the ledger outside the cluster. None was built, and both the standby and the object stores are optional. Only the last option here was built.

| Option | Result |
|---|---|
| Ask the standby | Whoever has one promotes it, and that already takes its policy. It now takes the rule from there too |
| A chain of objects that are only created | No race between writers, but one object for each backup, and a search for the last |
| Commands wait for the stores | A dead store would hold up the revocation of a stolen key |
| Nodes record each cut's digest, against a false backup ([security-401](../bugs/security-401-a-copy-stays-out-of-the-audit-log.md)) | Earlier backups, and those taken while a store is down, have no record and must restore. A forger would choose such an epoch |
| **One sealed object, which every data node merges into** | Chosen. The policy is a CRDT, so a writer that loses a race learns the rest by gossip, and writes again |

The latest backup is a field of the policy, so that it spreads the same way. The node takes the epoch from its own cut, and not from the caller. If it no longer holds that cut, the backup goes unmarked.

## Cost and limits
Each data node reads the object once for each change or backup, and writes it if that adds anything. Transfers do not touch it. A change in the last second before a disaster can be missed.
False revocations by a stolen node key now survive a restore, unless the object is deleted first. A recovery takes the revocations, the rule and the backup's epoch, but no rate limits.
