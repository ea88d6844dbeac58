# security-63: The end of a rotation leaves an old certificate valid

**Status:** Fixed.

**Found by:** A model's review, on real processes.

## How it showed
After a recovery, one admin host rotated a member's certificate. An offline host, which still had the former ledger's file, rotated it again and then took the new file.
`certs revoke --superseded` succeeded there, and the first host's certificate went on working, although a node had seen it.

## Cause
The range ended just after the kept certificate's generation, which was the former ledger's.

## Fix
The range includes the present ledger's first generation. Any later one begins with a revocation that covers the kept certificate, and the command then refuses.

## Tests
`a_rotation_that_began_with_a_former_ledgers_file_revokes_the_present_ledgers_certificates`.

## Cost
None.
