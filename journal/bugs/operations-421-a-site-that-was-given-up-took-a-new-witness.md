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

## Why nothing is left to try
Let X be site A with the old witness, and Y be site B with an empty witness and an operator. Take three histories.

1. Site B is destroyed. X must serve, with no operator.
2. X is destroyed. The operator says so, and Y must recover and serve.
3. X and Y are alive and cut off from each other, and the operator wrongly says the same.

In the third, X gets exactly the inputs of the first, and Y those of the second. So both serve, whatever the code does. A lease does not help: X must be able to renew it alone, by 1.
A further arbiter only joins X, because 2 must hold whatever else is lost. The same argument covers a site A that is given an empty witness: its inputs are those of a lone site whose witness was destroyed, and an operator must be able to revive that.
[clients-1](clients-1-paying-into-an-obsolete-site.md) has the argument for a client that reaches only X. Once any node of X meets Y, X stops.

`two_runs_that_reach_no_machine_in_common_cannot_learn_of_each_other` and `test_a_client_pays_nothing_into_an_obsolete_site_while_the_new_ledger_is_silent` show what remains.

## Tests
`a_site_that_is_out_of_contact_does_not_replace_its_witness_unasked`, which was expected to fail, and `a_lone_site_replaces_its_witness_only_once_the_other_site_is_named_as_stopped` on real processes.

## Cost
In that state `POST /v1/machines` needs the new field `stopped`. The Rust client's `machines::replace` has one more argument.
