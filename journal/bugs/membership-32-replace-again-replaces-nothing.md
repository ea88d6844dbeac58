# membership-32: `machines replace --again` with an out-of-date file reported success, and replaced nothing

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
b2 was replaced at its own address from one admin host, and later again from the other, whose file had not been refreshed. The command said that the old machine was shut out. That machine then started and served, in 3 of 3 runs.

## Cause
The cluster takes any later machine at that address for the result of the change, so that a change is safe to repeat. The command named the machine in its file, even with `--again`.

## Fix
With `--again`, the command first asks for the status, and refuses if the cluster has a later machine than the file.

## Tests
`a_second_replacement_from_an_old_cluster_file_is_refused` failed without the fix. The testing model's script no longer shows the bug.

## Cost
A run with `--again` that was interrupted must be finished without that option, as the refusal says.

## Review
A testing model who did not write the fix ran the first script again, and saw the refusal. Leaving out `--again` at that host, as the refusal offers, revokes the certificate of the machine at that address if it is down: see [membership-33](membership-33-replace-at-a-second-host-revokes-the-new-machine.md).
