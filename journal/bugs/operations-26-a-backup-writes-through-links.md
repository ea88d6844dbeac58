# operations-26: Whoever could write to the backup directory could have any of the operator's files overwritten

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
We made `backups/partial/0.records` a symbolic link to `authority/ca.key`. `backup take` reported success, and the authority's key was then an archive.

## Cause
The backup directory is not trusted, but that was applied only to what is read from it. `take` opened the files that an interrupted run leaves in `partial/` by their names.

## Fix
Every file in `partial/` is opened without following a link, and so is `partial/` itself. The command stops, and names the link.

## Tests
`a_backup_overwrites_no_file_through_a_link_in_its_directory` tries each kind of file, and the directory. It failed with "partial/0.records was followed". In the lab the key now stays as it was.

## Cost
Three more system calls for each file that is opened; not measured. Hard links are left to the kernel's `fs.protected_hardlinks`.

## Review
By reading, every write in `partial/` goes through the new check. A directory that is swapped at the right moment can still get an empty file created elsewhere, or a file named like `0.draft` renamed or deleted. Nothing is written into it.

## The rest
Every change in `partial/` is now made relative to the open directory. `no_file_is_made_elsewhere_while_the_subdirectory_is_swapped_for_a_link` fails without that.
A first version made raw system calls, which the faulty disk could not see, and was undone. This one calls libc, and the faulty disk has learned `openat` and `renameat`.
