# operations-2231: Two runs of `seal make` at once replace a seal

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** Two operators' runs overlapped, and the slower one overwrote the other's file. A check with the first signer's certificate then said that the seal had been altered.

**Cause.** `seal/src/make.rs` looks for the file before it reads the ledger, and writes it afterwards without looking again.

**Fix.** The file is created only if it is absent. The slower run then begins again, and compares that seal with the ledger.

**Test.** `of_two_that_create_a_file_the_second_leaves_it_alone`. The script that showed the bug passed once more before it was deleted.
