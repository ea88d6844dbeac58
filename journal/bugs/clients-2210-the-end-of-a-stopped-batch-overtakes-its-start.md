# clients-2210: The end of a stopped ordered batch can overtake its start

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The first of 1,200 ordered rows was refused. The member was limited to 100 reads a second, so the client's lookups of the last 200 rows timed out. It returned 1,000 rows as rejected and 200 as unknown.
The program sent the unknown rows again, as the clients advise, and those took the funds that earlier rows needed. Python and Java showed it. The Rust client has the same code, and was not run.

**Cause.** The clients report the refusal as final even when they do not know what became of the rows behind it (`_stopped` in `_client.py`, `Client.java`, and `batch.rs`).

**The fix to try.** If any row behind the refusal is unknown, report the refused row and every stopped row as unknown too. The node already does so in `batch/stopped.rs`.

**Test.** [`the_end_of_a_stopped_batch_overtakes_its_start.py`](../../testing/known_issues/the_end_of_a_stopped_batch_overtakes_its_start.py) is expected to fail.
