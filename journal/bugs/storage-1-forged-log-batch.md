# storage-1: One member's batch made every node discard its healthy log at the next start

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
A member sent one ordered batch of declined transfers. After a graceful restart all six nodes reported a damaged log and set it aside.
Moving the files back did not help, and neither did `meridian recover`.

## Cause
A start tells a torn write from damage by searching the rest of the log file for an intact batch. A reused file still holds old entries there.
A transfer ID is 16 raw bytes, as long as a batch's header, and a second ID can supply the checksum. Every replica stores the same entries.

## Fix
Each stored payload is XORed with a random 8-byte word that is kept in front of it (`store/src/log/record.rs`), so no caller chooses the stored
bytes. Control entries are masked too, since they hold machines' names. Not reusing files would not do: a torn last write can hold a forgery.

## Tests
`a_payload_that_looks_like_a_batch_is_not_taken_for_a_later_write` fails without the mask, with "a healthy log was set aside".
The reproduction on six nodes still reaches a reused file, and no node sets anything aside.

## Cost
8 bytes and one more copy for each entry that is written or read; the time was not measured. The data directory's format is 14.

## Review
A second model read the mask and the log's writes, and found no stored bytes that a member chooses. Nothing new was run.
