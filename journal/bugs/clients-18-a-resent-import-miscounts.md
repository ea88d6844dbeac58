# clients-18: A resent import counted new accounts as already open

**Status:** Fixed.

**Found by:** A model, in the work that followed the review of `eb8aab4`. Its role was not recorded.

## How it showed
An import into an overloaded cluster reported 60,012 new accounts as already open. Every account was opened once and on the right terms.

## Cause
The attempt that opened them lost its reply. An opening's only key was its account's number, so the next attempt looked the same as a second import, which must get `already_open`.
A gateway's own resend had the same effect.

## Fix
A batch of openings has a random ID, which the Rust client keeps through its retries. The API gives one to a batch that has none, which covers the gateway's resends.
Each partition remembers which rows its last 16,384 batches added, and answers `opened` for those again. The audit log still counts them once.

The ID decides only between those two answers. Over HTTP it is the optional field `id`, which `an_opening_may_quote_its_member_and_is_resent_under_its_id` tests.
A caller that repeats a request without an ID makes a new batch and gets `already_open`. So does
a second run of `meridian accounts import`, and an attempt that comes after 16,384 other batches, which are 160 million accounts in an import.

## Tests
- `an_import_that_is_resent_counts_its_accounts_as_opened` was expected to fail, and now passes. Its scripted nodes remember the IDs as the ledger does.
- `a_resent_batch_of_openings_gets_its_first_answer_and_is_audited_once` tests the ledger, and failed without the replay.
- The simulator's openings now have IDs, and every run fails if one of them is answered `already_open`.

The overloaded import was seen once and has no script, so it was not repeated.

## Cost
Up to 400 kB in each replica's memory, and less in its checkpoints and backups. The log entry, the checkpoint, the backup, the data directory and the peers' protocol have new versions.
Speed was not measured.

## Review
On a lab, a second model got the first answer again after a restore and after a recovery, and `already_open` with another ID or none. `meridian verify` passed after the restore. A caller that used one ID for every batch
stalled the ledger: see [clients-22](clients-22-a-reused-batch-id-stalled-the-ledger.md). The bound of 16,384 was only read, and has no test.
The simulator's check failed in 5 of 30 seeds when its batches were sent without IDs.
