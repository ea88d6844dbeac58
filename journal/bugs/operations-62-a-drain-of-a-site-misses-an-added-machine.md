# operations-62: `drain a` said that the site was drained, while a machine that the cluster file lacked served on

**Status:** Fixed.

**Found by:** A testing model of the operator's tools, on real processes.

## How it showed
a4 had been added from another admin host. `drain a` exited with 0, and a4 then led four of six partitions.

## Cause
The command took the site's machines from the cluster file.

## Fix
`drain` and `evict` take the machines from the status.

## Tests
`a_drain_of_a_site_includes_a_machine_that_the_cluster_file_lacks` failed without the fix. The testing model's script no longer shows the bug.

## Cost
The commands ask for one more status.

## Review
A testing model who did not write the fix ran the first script again, and drained and undrained a site of five machines. By reading, a machine that the file lacks is still left out if it is being removed, but such a machine already sends its callers elsewhere.
