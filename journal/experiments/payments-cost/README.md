# What payments cost the ledger, in instructions

`main.rs` gave the figures in [154](../../decisions/154-two-lanes-for-requests.md). It executes six partitions on one thread, with receipts and 100,000 accounts.

Build it with `opt-level = 3` and thin LTO, in a package that depends on `meridian-ledger` twice: as `old`, from commit `31c060c2` under another version number,
and as `new`. Count its instructions with `valgrind --tool=cachegrind`, for N and for 2N epochs, and divide the difference by the number of requests.
The modes are `off` (rules 2), `on` (then the draft rules and now rules 3, with plain transfers), `pays` and `holds`.
