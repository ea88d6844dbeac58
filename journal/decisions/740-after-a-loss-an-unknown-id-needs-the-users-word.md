# 740: After a loss, an unknown ID needs the user's word

**Status:** Current.

## Problem
[Decision 352](352-the-commands-remember-what-they-called-unpaid.md) refuses a row only if a note calls it unpaid. Testers kept finding ways to be without the note: a new directory, an editor, a new authority,
an earlier release, another machine ([clients-156](../bugs/clients-156-the-same-file-pays-a-lost-decline.md)). The common cause is that a missing note permits.

## Options
| Option | Result |
|---|---|
| Look for notes in more places | Built for a new authority. It cannot reach another machine |
| Refuse every unknown ID until the user confirms | Step 4 could not repeat a file that this machine knows to be harmless, and the guide's example would stop |
| A flag on every run | Scripts would keep it for ever, and so pass the next loss too |
| Note every settled ID | A second copy of the bank's whole history |
| **Refuse an unknown ID unless something shows that it is harmless** | Chosen |

Three things show that:

- **The user's word,** `--reconciled LEDGER_ID`. It names the ledger, so a script that keeps it stops at the next change. It is remembered for that certificate's holder until the next loss. At first a recovery without loss asked again, which a tester showed. It never overrides a note.
- **The same run was answered here in full by the ledger whose answers were lost last.** Then the notes have each of its declines. An earlier ledger will not do, since the one in between may have declined a row elsewhere. One digest for each run is enough.
- **The ID is newer than the loss:** the command made it, or it is a UUIDv7 from over a day after the ledger began. The day allows for a wrong clock. Members that join later are thus asked only if they use other IDs.

A member's cluster file did not show a loss. The status now has `lost_ledger`, which `connect` and `machines refresh` store, and which a later recovery without loss keeps.

## What it does not cover
A user who gives their word falsely, and a clock that is over a day ahead of the one that stamped the ledger ID. A member's file that was written by an earlier program, or from its nodes, may not know of the loss until `machines refresh`.
Programs that use HTTP or a library have their own stop, `ledger_changed`.
After a recovery without loss, a new file from `connect` asks for the word again, until `machines refresh`. That is not traced, and has no test.
