# security-7: A forged backup was called sound, and was restored

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Someone with no key changed a name in a backup's audit log, and removed its revocations. `backup check` passed, and the revoked operator worked after the restore.

## Cause
Every sum in a backup was an unkeyed xxh3 or CRC.

## Fix
The manifest holds the SHA-256 of every file, and the operator who takes the backup signs it, through rustls and aws-lc-rs. `check` and `restore` accept one
certificate: the operator's own, or the one given with `--signer`. Accepting any certificate of the authority was rejected, because a restore cannot know what
has been revoked, so a revoked operator could have forged a backup. `--any-signer` is the way out if the certificate is lost.

The hashes are checked again while the restore reads the records. A new backup builds only on one that an unrevoked operator signed. An interrupted backup
keeps only records for which it left a signed note, or the next run would sign whatever had been put there.

## Tests
- `a_forged_backup_is_refused_and_no_later_backup_builds_on_it` failed with the signature ignored.
- `records_that_are_swapped_after_the_check_are_not_restored` failed with the hashes ignored.
- `an_interrupted_backup_keeps_only_records_that_its_own_signer_has_noted` failed with the note's signature ignored.

The reproduction, changed to mend the SHA-256 sums, gets "does not match its signature".

## Cost
The backup's format is 2, and earlier backups cannot be read. `backup check` needs a cluster file or `--signer`, and the signer's certificate must be kept with
the offline files. Revoking the last backup's signer makes the next backup a full one. Hashing was not measured.

## Review
A second model read the notes of an interrupted backup and the choice of a base, and found no forgery. Running the documents' steps found operations-13 and operations-14.
It held that no command can detect that the newest backups were deleted. [The host that took them can](security-400-a-restore-takes-an-older-backup.md).
