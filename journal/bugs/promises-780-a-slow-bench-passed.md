# promises-780: `meridian bench` passed however slow its transfers were

**Status:** Fixed.

**Found by:** A model that compared the promises with the checks that enforce them.

**How it showed.** With 20 ms added between the sites, every transfer missed the limit. The last line said so, but the exit status was 0, and `missed` was empty.

**Cause.** A bench required only that the cluster keep up with the rate.

**Fix.** It also requires [the aim for any traffic](../../docs/performance.md#against-the-aims): a p99 under 20 ms in every 10 s.
We did not let one late transfer fail a run. One stall of the host is enough for that, as in one of our three runs at full size, and the status would say little about the ledger. `over_20ms` and the last line still report it.

**Test.** `a_bench_whose_transfers_take_over_20_ms_does_not_pass`.

**Cost.** A script that uses a bench as load during faults, or on a slow machine, now gets the status 1. It must read `violations` and `failures`, as it had to if the cluster fell behind.
