# operations-741: After a restore by another user, nodes could not upload, and called a refusal damage

**Status:** Fixed.

**Found by:** A model acting as a tester, on a lab.

## How it showed
A folder store belonged to the nodes' user, and to a group of the operator's. After a restore, every upload got `Permission denied`. An object that a node could not read was reported as damaged in every store.

## Cause
Only root can give a directory away, so the folder's owner was just another user below it. Objects kept their writer's umask. The systemd unit forbids `chown`, and a mode with the set-group-ID bit, so a node's own directories could stay private too.
The library reports `EACCES` as a general error, which from a store that answers otherwise means rot.

## Fix
Each new directory and object gets the folder's access. An owner or a group that cannot be set goes into a POSIX access list. On a mount without those, it gets its rights as one of the others,
but may write only if the folder admits no others. A denied read is a refusal.

At first that list replaced one that was inherited, which shut out its users. An inherited list now stays: `the_users_in_a_folders_default_access_list_keep_their_access`.
A model that read this later found that such a list then shut out the folder's owner and group, if it named only the operator. Both are now added to it:
`a_default_access_list_that_names_only_the_operator_does_not_shut_the_nodes_out` failed without that.

A folder that everyone may enter, on a mount without such lists, must still be restored to by root or its owner, unless the nodes are in its group. The only mode that would let them write lets anyone delete.

## Tests
`the_nodes_read_and_upload_after_a_restore_by_another_user`, `an_object_that_may_not_be_read_is_not_called_damaged` and `a_new_directory_is_open_to_whoever_can_write_to_the_folder`. Each failed without the fix.
The first needs root to show anything. No mount without access lists was tried.

## Cost
A few system calls for each object.
