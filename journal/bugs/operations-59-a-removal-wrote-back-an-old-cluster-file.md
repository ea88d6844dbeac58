# operations-59: A removal that had waited wrote back the cluster file from its start

**Status:** Fixed.

**Found by:** A testing model of the promises, on real processes.

## How it showed
Nodes were restarted while `meridian machines remove` waited. Afterwards `lab.json` had their earlier process IDs, and a checker took two running nodes for ended.
It was not only a fault of labs. The test below showed that a member whose certificate was issued during the wait vanished from the file too.

## Cause
The command read the file at its start, waited for the replicas to move, and saved its own copy with the new list of machines.

## Fix
It reads the file again after the wait. If the file is by then of another ledger, it leaves it alone and says so. That branch has no test.
The file has no lock, so two commands that write it within the same moment can still undo each other. `machines add` and `machines replace` hold their copy only until the cluster has answered.

## Tests
`a_removal_keeps_what_was_written_to_the_cluster_file_while_it_waited` runs on real processes. Without the fix it found the old process ID, and no entry for the new member.

## Cost
None.

## Review
A testing model who did not write the fix read it, and ran three cases on real processes. A member's certificate, an added machine and a replacement that were written during the wait all stayed in the file.
A recovery during the wait ended the command with an error that names the new ledger, and the file stayed the new ledger's. That error came from the status, so the new refusal was not reached.
The third case found an older bug, [operations-74](operations-74-a-late-removal-revoked-a-new-machine.md).
