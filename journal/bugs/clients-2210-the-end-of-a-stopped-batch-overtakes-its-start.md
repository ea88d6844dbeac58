# clients-2210: The end of a stopped ordered batch can overtake its start

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** The first of 1,200 ordered rows was refused. The member was limited to 100 reads a second, so the client's lookups of the last 200 rows timed out. It returned 1,000 rows as rejected and 200 as unknown.
The program sent the unknown rows again, as the clients advise, and those took the funds that earlier rows needed. Python and Java showed it. The Rust client has the same code, and was not run.

**Cause.** The clients report the refusal as final even when they do not know what became of the rows behind it (`_stopped` in `_client.py`, `Client.java`, and `batch.rs`).

**Fix.** Each client now does as the node does. If any row behind the refusal is unknown, the refused row and every stopped row are unknown too.

**Test.** `no_transfer_behind_a_refusal_is_left_to_be_resent_without_it`, in each of the three clients.
