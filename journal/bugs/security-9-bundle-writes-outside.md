# security-9: An edited install bundle wrote any file under /etc, as root

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A bundle whose cluster file named `../cron.d/extra` as the authority's certificate was installed there.

## Cause
Paths were not checked for `..`. Two more holes were found by reading. A symbolic link in the bundle made root copy any file for the service's user. And root
unpacked inside the data directory, which that user owns, so the user could swap the files during a rotation.

## Fix
A bundle may hold only plain files and directories under `data/` and `files/`, and its cluster file only plain paths. The files are unpacked in a private directory
in `/etc`. Initial data is unpacked only into an empty data directory, which root takes over first and hands back last.

## Tests
`an_edited_bundle_can_neither_write_nor_read_outside_its_directories` and `installing_a_new_certificate_does_not_touch_the_data_directory` both failed on a program
that checked only for `..`. The reproduction's bundle is refused. All of this ran with `--root`, so the changes of owner were not run.

## Cost
None.

## Review
A second model ran both tests on the program that checked only for `..`: it installed the link, and it changed the data directory. A first install and a rotation
then ran as root in a chroot, with links to `/etc` planted in the data directory. The owners and modes were right, no link was followed, and the node started as the service's user. `useradd` was not run.
