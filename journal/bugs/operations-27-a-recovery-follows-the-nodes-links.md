# operations-27: Whoever had taken over a node could become root on its machine during a recovery

**Status:** Partly fixed. A process of the service's user that runs outside the service can make a link after the check.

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

## Review
`a_recovery_follows_no_link_that_is_made_after_its_check` shows the gap, and is expected to fail. Converting as the directory's owner would close it. We left that, because we could not try it under systemd, and a mistake would block a recovery.
By reading, the refusal told an operator who had linked `log/` to another volume to delete that link, and with it the log. It now says to give the link to root.
