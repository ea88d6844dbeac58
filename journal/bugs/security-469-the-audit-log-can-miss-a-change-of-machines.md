# security-469: The audit log can miss who changed a machine or began a verification

**Status:** Fixed.

**Found by:** A model that listed what the manual admits.

## How it shows
The note of such a request is at the node that was asked until the ledger commits it, which normally takes milliseconds. If that disk is lost first, so is the note.
`meridian machines` asks one node after another, and `meridian verify` asks all, so usually several have one.

## Fix
A node begins a verification only once the audit log has its note. It does the same for a change of machines, unless its status is `unavailable`. That costs each one commit.

Waiting for the entry needs every partition to commit, and an outage may need this very change. There the note goes into the policy, which nodes send ahead of any other message.
So each node that hears of the change has its note ([decision 721](../decisions/721-the-policy-carries-recent-acts.md)). A node writes it in the background, a moment later.

## What remains
An operator who replaces over 32 settings before its node has sent the policy on can push the note out of it. That node's own copy stays.

A recovery's name is whatever `--as` said. It needs root on the survivors, who could forge a signature's check too.

## Tests
`a_change_of_machines_waits_for_its_audit_entry` was expected to fail, and passes.
`a_change_of_machines_in_an_outage_cannot_lose_its_audit_entry` was an expected failure that demanded a refusal, which would have kept a lone site from replacing its witness.
It now empties the disk of the node that was asked, on real processes, and demands the entry. It failed without the fix.
