# storage-2035: under the systemd unit, one node locked the others out of a folder

**Status:** Fixed.

**Found by:** A model that ran the nodes as six users, under the restrictions of the systemd unit.

## How it showed
A folder store belonged to root and a shared group, with mode 2775. The first node to write made `v1/LEDGER` with mode 0755, and the other five got "Permission denied". With that node down, a revocation never reached the stores.

## Cause
A node makes a directory under a strict umask, and then sets its mode. The unit forbids setting the bit that passes the group on, so `v1` lost it. The next directory then had the node's own group, and the unit forbids changing that too.

## Fix
Every directory is made at the top of the folder, where it gets the shared group, and is moved to its place once it has its mode. So the others also never see it while it is still closed to them.

## Test
`a_directory_gets_the_folders_group_although_its_parent_does_not_pass_that_on`, in `crates/runtime/objects/src/folder.rs`.

## Cost
A writer needs to write to the top of the folder whenever it makes a directory. Directories that release 9 has made with the wrong group must be mended with `chgrp` and `chmod`.
