# security-469: The audit log can miss who changed a machine or began a verification

**Status:** Open. No fix was built.

**Found by:** A model that listed what the manual admits.

## How it shows
The note of such a request is at the node that was asked until the ledger commits it, which normally takes milliseconds. If that disk is lost first, so is the note.
`meridian machines` asks one node after another, and `meridian verify` asks all, so usually several have one.

## Why it stays
Waiting for the entry needs every partition to commit. A machine can be replaced while a partition that it does not hold has no leader, and a wait would forbid that.
Waiting only while the ledger serves would close the milliseconds, and leave the long gap. Putting the operator's name into the topology's own entry would close both, and changes that format.
Neither act moves money or shows any data.

A recovery's name is whatever `--as` said. It needs root on the survivors, who could forge a signature's check too.

## Tests
`a_change_of_machines_waits_for_its_audit_entry` is expected to fail.
