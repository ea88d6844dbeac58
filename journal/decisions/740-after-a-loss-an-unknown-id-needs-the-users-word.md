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
- **The same run was answered here in full by the ledger whose answers were lost last.** Then the notes have each of its declines. An earlier ledger will not do, since the one in between may have declined a row elsewhere. One digest for each run is enough. It does not count for [a hold](../bugs/clients-812-holds-that-ended-unpaid.md).
- **The command has just made the ID.** At first a UUIDv7 from over a day after the ledger began counted too, which [a wrong clock defeated](../bugs/clients-811-a-wrong-clock-excused-an-old-id.md).

The status has `lost_ledger`, which a later recovery without loss keeps. At first only `connect` and `machines refresh` read it, so [an older file hid the loss](../bugs/clients-810-the-commands-did-not-know-of-a-loss.md).
Now the commands ask a node. They store the answer, or a member that has used up its reads could not pay.

## What it does not cover
A user who gives their word falsely, and commands or nodes of a release before this rule.
Programs that use HTTP or a library have their own stop, `ledger_changed`.
