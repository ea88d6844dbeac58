# operations-27: Whoever had taken over a node could become root on its machine during a recovery

**Status:** Fixed.

## How it showed
We gave a survivor's data directory to another user, and made `identity.draft` and `log/x` that user's links to two files of root's. After `recover`, that user owned both files,
and the first had been overwritten.

## Cause
A recovery runs as root in a directory that the service's user controls. It writes files by their names, and then gives them to that user. Both steps followed links.

## Fix
The seal always stops the service, even if nothing holds the directory's lock, so that none of its processes is left. Each step that changes the directory then refuses if a
link that is not root's is at its top, or in `log/`, `checkpoints/` or `fallback/`. It writes nowhere else.

## Tests
`a_recovery_follows_no_link_that_the_nodes_user_has_made` failed with "the link would be followed". In the lab the command now refuses, and both files stay as they were.
No test runs a process that holds no lock.

## Cost
Each step lists those directories; not measured. A process of that user outside the service could still make a link after the check. Hard links are left to the kernel's `fs.protected_hardlinks`.
