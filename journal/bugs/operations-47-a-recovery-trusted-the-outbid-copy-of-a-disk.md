# operations-47: A recovery saw no risk, although a survivor's machine had run on with another copy of its disk

**Status:** Fixed.

## How it showed
Random seeds 2005469 and 2009959, with three machines a site, on `5afa9882`. Site A served alone, and a2 had been cloned. The copy that won committed entries with a3, and a1 never heard it directly.
A dry run without a3 and the witness's disk, and with the other copy's disk, said that nothing could be lost, and would have dropped acknowledged transfers.

## Cause
The command took a disk for an old one only if another survivor had heard its machine report a later commit. But a1's disk did show it, by the later claim of a2 that a3 had passed on.

## Fix
A survivor counts as lost if a surviving data node has stored a greater claim for its machine than its own disk has. That holds for the witness's disk too. The witness's own word on claims is not used.
An old disk of which no survivor has any later news still cannot be detected, as docs/recovery.md says.

## Tests
`a_disk_counts_as_lost_if_a_data_node_knows_of_a_later_start_of_its_machine` failed without the fix. Both seeds passed with the fix alone added to that commit. It was not run on real processes.

## Cost
A node that dies between its first heartbeat and its first write counts as lost, so the command may name a risk where there is none. A recovery's plan has each survivor's claims.
