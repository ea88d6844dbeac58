# 143 A recovery fences the lost machines that it can reach

**Status:** Current.

## The problem

`recover` asked lost machines only for their status. Another run's sealed survivors answer nothing, so they looked dead ([operations-67](../bugs/operations-67-recoveries-with-different-witnesses.md)).
And a site that only the shell could reach went on serving with the old witness ([clients-1](../bugs/clients-1-paying-into-an-obsolete-site.md)).

## The options

We argued about the first three, and built the last two.

| Option | Verdict |
|---|---|
| A lease from the witness | The old witness would renew it |
| Seal the lost machines, and look for another plan before storing ours | Both runs can look before either stores |
| Look again after storing ours | Safe, but both runs can then be refused for ever |
| Seal them, and write the new ID to their cluster files | Failed its test. We thought that this was enough, but a later run that cannot reach our survivors just writes its own ID over ours |
| **The same, and mark them `superseded` once our plan is stored** | Chosen. A lost machine then decides between two runs as a common survivor does |

The mark comes before any conversion. It does not come before the plan is stored, because until then a killed run must leave the machine fit to be kept.
A test tries every order of two runs' steps, and exactly one run converts in each, even if only one run reaches only one of the other's machines.

With an empty witness, the operator must name each machine out of reach in `--stopped`. The true witness makes that needless, since both runs need it and no site serves alone without it.

## The costs

- A machine whose shell hangs adds 15 seconds to each run. One that takes longer to read, or is damaged, counts as out of reach, and the command says so.
- A machine that answers and then cannot be sealed stops the run until it is switched off.
- If nothing is left of the new ledger, the operator must delete the marks to recover those machines.
- A lab fences nothing, so that drills still meet old machines that run. Neither does the simulator.
- A false `--stopped` still gives two ledgers.
