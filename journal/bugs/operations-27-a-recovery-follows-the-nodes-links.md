# operations-27: Whoever had taken over a node could become root on its machine during a recovery

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
We gave a survivor's data directory to another user, and made `identity.draft` and `log/x` that user's links to two files of root's. After `recover`, that user owned both files,
and the first had been overwritten.

## Cause
A recovery runs as root in a directory that the service's user controls. It writes files by their names, and then gives them to that user. Both steps followed links.

## Fix
The seal always stops the service, even if nothing holds the directory's lock, so that none of its processes is left. Each step that changes the directory then refuses if a
link that is not root's is at its top, or in `log/`, `checkpoints/` or `fallback/`. It writes nowhere else.

That first fix left a gap: a process of that user outside the service could make a link after the check. Every change is now made by a thread that has taken the effective user and group of the
directory's owner, and no other group, so the kernel keeps it out of other users' files. Root no longer gives files away. A draft is also deleted and made afresh, and never opened if it exists.
Opening each file without following links would have had to reach into the log's engine, and would have refused an operator's link to another volume.

## Tests
`a_recovery_follows_no_link_that_the_nodes_user_has_made` failed with "the link would be followed". In the lab the command now refuses, and both files stay as they were.
No test runs a process that holds no lock.

`a_recovery_follows_no_link_that_is_made_after_its_check` failed with "the link was followed". `a_recovery_changes_a_directory_with_no_more_rights_than_its_owner_has` swaps whole directories
for links after the check, and failed with "root's files have been changed through a link". It tests nothing unless it runs as root. Its first draft ran `cp` and `chown`, whose
processes inherited other tests' locks for a moment and made those fail.

We also recovered seven installed nodes that ran as another user than root, through `--shell`. The ledger served again, and that user owned every file. That run had no systemd, and no fallback. We ran the store's test that puts one back on a directory of that user instead.

## Cost
Each step lists those directories; not measured. A log file that belongs to root now stops a recovery until the operator gives it to the owner, and the message says so. A recovery can no longer use the
blocks that a full file system keeps for root. It still reads as root, and it trusts the directories above the data directory, which are root's in an installation.

## Review
The review of the first fix showed its gap. By reading, the refusal told an operator who had linked `log/` to another volume to delete that link, and with it the log. It now says to give the link to root.

A second model traced a recovery of installed nodes that ran as another user, with one directory emptied and a umask of 077. Root itself wrote only its scratch directory and the cluster file, and the
owner had every new file. By reading, root's readings open nothing for writing through a link, and `install` leaves in the data directory nothing of root's but `lost+found`. The owner must be able to read
the authority's certificate without a supplementary group, as it can after `install`. For a user who is not root the new tests pass, but the one about the owner's rights then checks nothing and does not say so.
