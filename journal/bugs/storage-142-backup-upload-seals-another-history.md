# storage-142: `backup upload` put another history under a live object's name

**Status:** Fixed.

**Found by:** A model that tested 45a28ac3 from outside.

## How it showed
A host with the old cluster file uploaded the old ledger's segment as the new ledger's lost object. Twenty settled invoices then settled again.

## Cause
The command took the cluster file's ID for the present ledger, although the object's name had a later one.

## Fix
The backup must be of the ledger in the name, or of a later one that was neither restored nor a rehearsal.

## Tests
The process test of old history tries a successor's name.

## Cost
None.
