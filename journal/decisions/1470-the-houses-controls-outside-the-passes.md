# The house's controls, outside the passes

**The problem.** To book one funding for a bank in default, the house had to reinstate it, and a loop with the bank's key paid out 17 times meanwhile.
`members suspend 998`, mistyped for 98, said "done". Nothing listed the members, and nothing warned of a bank near a limit.

## Storing stops and caps

| Option | Verdict |
|---|---|
| Two more fields at the end of the state | Adds two bytes to every checkpoint, and so changes every simulated run |
| Each behind a mark (2, 3), just before the pause, whose first byte is 0 or 1 | Chosen. A ledger that uses neither stores what it did |

A position's answer did grow, by a byte for the status and one for the cap. A second message for restricted members alone would have avoided that, at the price of two paths.
The votes between partitions are as they were, since the asking partition has every restriction itself.

## All members at one instant

| Option | Verdict |
|---|---|
| One position for each member | Not one instant, so the net debits need not add up |
| Ask each partition for its members, and then log one question that names them all | A new query, a barrier and a new command |
| A directive and a report, as a cut-off has | Chosen. One command, two epochs, and all the calls of an epoch share one report |

The report goes into a receipt, so a list costs the log about what a cut-off does. It is for operators only, and weighs 256 reads.

## Warnings

The first design had every node sample the headroom each second. That would log six lists a second on an idle ledger, of which Prometheus reads one in fifteen.
Summing each node's own replicas logs nothing, but they are at different epochs, and a node need not hold every partition. So an operator's scrape asks for the list, if any cap exists,
and waits for at most a second. The alert looks back a minute, so that one scrape without the figures does not end it.

## Who may do what

A first cap and a lower one need one operator. Only the ledger knows whether a cap is higher, so an unapproved one travels as `LowerCap`, as a limit does.
Resuming debits takes two, although reinstating takes one: a stop follows a default.

The commands refuse an unknown member, and the API does not. Suspending a member before its first account is documented, and programs may rely on it.
The check reads the list, and only for a member without a certificate in the cluster file. A restriction makes a member known, so it can always be lifted.

## `bench --caps`

Every tenth bank has a cap of two of the largest payments, and the others one that no run reaches. The 5% of payments that no account can afford ask for more than either.
A declined hold needs no post, so a run with caps has a little less to do: compare the steps too, and not only the rate.

## Figures

They are from a debug build on a machine with a load average of 150, so they show only that nothing is grossly wrong. The cost at full rate is not measured here.

| What | Result |
|---|---|
| `bench --confirmed --rate 1000 --seconds 12 --accounts 100000`, two runs with new seeds | 1,601 and 1,551 µs of CPU for a payment |
| The same with `--caps`, in turn with those | 1,614 and 1,673 µs, and no violation. 11,842 and 11,722 debits were judged under a cap, and 45 and 19 declined for it |
| With 20,000 members: `position`, `members suspend` with its check, and `members list` | 0.06, 0.20 and 0.58 s for the whole command |
