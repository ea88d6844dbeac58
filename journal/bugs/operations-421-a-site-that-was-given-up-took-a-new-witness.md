# operations-421: A site that a recovery had given up took a new witness, and served a second ledger

**Status:** Fixed. `--stopped`, or an empty witness that is started with the old cluster file, still does it: see [clients-1](clients-1-paying-into-an-obsolete-site.md).

**Found by:** A model that read 45a28ac3.

## How it showed
Site A served alone, and a recovery at site B took the witness. Site A fell silent, and its status asked for the witness. `machines replace witness` with the old cluster file succeeded there.
The command then exited with 1 for want of `--stopped`, but the change was made. Replacing all of site B would have ended the silence too.

## Cause
Three local voters commit a change of machines by themselves. Every other call waits for contact, and this one cannot, because it is how a dead witness is replaced.

## Fix
A site without contact refuses to replace any machine outside itself, unless the request names every unreachable machine of the other site as stopped. The audit log has those names.
`recover` asks the same with an empty witness. The manual already told operators to give `--stopped` here, so a command that succeeded before still does.

## Tests
`a_site_that_is_out_of_contact_does_not_replace_its_witness_unasked`, which was expected to fail, and `a_lone_site_replaces_its_witness_only_once_the_other_site_is_named_as_stopped` on real processes.

## Cost
In that state `POST /v1/machines` needs the new field `stopped`. The Rust client's `machines::replace` has one more argument.
