# 352: The commands remember what they called unpaid

## Problem
After a loss, resending a file can pay a declined row as well as its replacement ([clients-156](../bugs/clients-156-the-same-file-pays-a-lost-decline.md)). The new ledger cannot know of the decline.

## Options
| Option | Result |
|---|---|
| Better advice | Whoever gets the new cluster file before the next run never sees it |
| Refuse every payment until the member confirms the steps | Step 3 itself needs `transfer`, every script would stop, and a confirmation proves nothing |
| Refuse IDs that are older than the ledger | Only a UUIDv7 has an age, and step 4 must resend exactly such IDs |
| Use the ID up automatically | It cannot be undone, and a bank that has not replaced the transfer may want it paid |
| **Note each decline and conflict, and refuse a run that has one which the ledger has lost** | Chosen. A file that has none is sent as before |

The notes belong to the cluster file's directory, so that they outlive a new file, and have a copy in the user's state directory, which outlives a new directory. A row is also refused if the recovery itself has paid it, because its replacement is probably in the same file.
A decline is matched by its ID alone, since exact terms missed some ([clients-170](../bugs/clients-170-a-lost-decline-is-paid-with-other-terms.md)).
A plain transfer of 1 to an account that does not exist is never refused: that is how step 3 uses an ID up, again after each change.

## What it does not cover
Declines that were reported on another machine, by an earlier release, over HTTP or by a library, or only by `lookup`, and a return's conflicts. If the directory cannot be written, the command says so and goes on.
For all those, the commands ask whether step 3 of the manual has been taken ([decision 740](740-after-a-loss-an-unknown-id-needs-the-users-word.md)).
