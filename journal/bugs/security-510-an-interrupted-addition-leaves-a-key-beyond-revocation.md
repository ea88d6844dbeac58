# security-510: After an interrupted `machines add`, another host's revocation missed the machine's key

**Status:** Fixed.

**Found by:** A model acting as a tester of `7d1230bb`, which brought it.

## How it showed
`machines add` was killed once it had issued the certificate. Another admin host later replaced that machine, and said that its key was revoked. A node with that key still joined, and settled a transfer.

## Cause
The certificate came after a range that only the first host knew of ([decision 415](../decisions/415-a-machines-arrival-marks-its-range.md)). The other host's range therefore ended one generation too soon.

## Fix
`add` and `replace` issue the certificate only once a node has saved the range.

## Tests
`another_admin_hosts_revocation_covers_the_key_of_an_interrupted_addition`. It was not run without the fix. The tester's script showed that failure, on real processes.

## Cost
The command holds the cluster file's lock while it waits for the nodes. If none saves the range, it issues nothing, and must be run again.
By reading, a host can still miss the range while every node that has saved it is out of reach.
