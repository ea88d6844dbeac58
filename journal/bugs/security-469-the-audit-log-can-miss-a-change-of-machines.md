# security-469: The audit log can miss who changed a machine or began a verification

**Status:** Fixed, except for a change of machines while the ledger is unavailable.

**Found by:** A model that listed what the manual admits.

## How it shows
The note of such a request is at the node that was asked until the ledger commits it, which normally takes milliseconds. If that disk is lost first, so is the note.
`meridian machines` asks one node after another, and `meridian verify` asks all, so usually several have one.

## Fix
A node begins a verification only once the audit log has its note. It does the same for a change of machines, unless its status is `unavailable`. That costs each one commit.

## Why the rest stays
Waiting for the entry needs every partition to commit. A machine can be replaced while a partition that it does not hold has no leader, and a wait would forbid that.
A lone site that has lost its witness must be able to replace it, too. Putting the operator's name into the topology's own entry would close the gap, and changes that format.
Neither act moves money or shows any data.

A recovery's name is whatever `--as` said. It needs root on the survivors, who could forge a signature's check too.

## Tests
`a_change_of_machines_waits_for_its_audit_entry` was expected to fail, and passes. `a_change_of_machines_in_an_outage_cannot_lose_its_audit_entry` is expected to fail.
