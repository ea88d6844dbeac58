# 2180. One function changes a cluster file's ledger

**Status:** accepted.

## The problem
A cluster file has seven fields about its ledger's history. A promotion, a recovery and `machines refresh` each set some of them, in three crates.
The refresh did not know that a file could be a standby's ([security-2236](../bugs/security-2236-a-refreshed-file-revokes-in-the-old-ledger.md)).

## The options

| Option | Size | Why not |
|---|---|---|
| Call the promotion's function from the refresh | 3 lines | The next field would again need three edits |
| **`Cluster::succeed`, with one case for each way of taking over** | 55 lines, in place of 25 | Chosen |
| That, with the fields in a private type | About 500 lines, by a model's estimate, and not built | The file's JSON is flat and refuses unknown keys, and serde cannot combine that with `flatten`. So it needs a second type for the file, and every reader changes |

## What it does not end
A review put six bugs down to this cause, and we expected one type to end them all. Only one was a field that a change forgot. The others each asked the history a wrong question, or none:
[which standby is the latest](../bugs/operations-2181-a-recovery-took-an-earlier-standby.md), [whether a standby is real](../bugs/operations-2182-a-promoted-rehearsal-passed-for-the-real-ledger.md),
[whose nodes a range revokes](../bugs/operations-2183-a-recovery-revoked-its-own-survivors.md), and [what a promoted ledger has become](../bugs/operations-2185-a-promotion-told-the-operator-to-empty-serving-machines.md). Each is fixed where it is asked.

The fields are still public, and a restore still writes them itself, since it makes a new file. Nothing yet merges what the host, a backup, the stores and the nodes know in one place.
