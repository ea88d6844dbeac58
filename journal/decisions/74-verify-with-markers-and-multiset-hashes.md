# 74 `verify` compares replicas at a marker, and proves balances with multiset hashes

**Status:** Current. Since [113](113-deterministic-commit-in-epochs.md) the marker is the end of an epoch.

- Checksums cannot find a replica whose state is wrong because of a bug or bad memory.
- `meridian verify` has every replica take an image at the same marker, and compares 8 KB of hash sums that can name a wrong account.
- The same sums check each balance against its postings. We have not shown that p99 stays under 20 ms while it runs.

**Problem.** Checksums find a damaged byte. They say nothing of a replica that is wrong with good checksums, from a bug or bad
memory, and it may one day lead. Nor had anything outside the tests ever checked a balance against its postings. The check must
run on 30 million accounts under load, and on an archive that grows for ever.

## One instant
Replicas can be compared only at one point in their log. And the partitions add up to zero only at one instant, since a debit is
posted a little after its credit.

| Option | Against |
|---|---|
| Compare the checkpoints on disk | nodes take them at different points, on purpose; and it is the memory that answers |
| A running digest of the state | every transfer pays; it digests what the code meant to write, and names no account |
| Take a cut-off | members see it, and reconcile by its number |
| **A mark down every channel; each replica yields an image at the last** | it needs every partition to have a leader |

Only the last was built. It adds nothing to a transfer. A backup's cut is another mechanism, because it must hold the messages
in flight and this need not: it only notes where in its archive each mark went and came.

Reading the code for this, we found that an image taken while another was held copied a page for every account changed since, on
the deciding thread. Checkpoints never overlapped, so it had never happened. The reader of the image now does that copying.

## Balances from postings, with no table
The plain way folds the archive into a second table of accounts: 40 bytes each, 1.2 GB on a node, and a cache miss for each
posting. We did not build it. Each posting already names its account's previous record, so the chain can be checked as two
multisets: the links that are left, and the links that are taken up. Their keyed hashes are summed in 256 cells, and must cancel.

A sum alone would say only that something is wrong. So each cell also sums hash × account number, and a division gives back the
account. The same 8 KB compare two replicas' accounts, and credits with debits and decisions, in one pass and one reply.
**What it costs:** a cell with two wrong accounts names neither. With hundreds wrong it names some and counts the rest.

## Under the contract load
30 million accounts and 40,000/s, all seven processes on 16 cores, with builds running on the other 16. The figures are the p99 of
each second.

| Two runs of `verify` in each | While it ran: median, worst | The other seconds | Whole run, p99 | Bare round trip, p99.9 |
|---|---|---|---|---|
| The accounts at full speed, `61a27c2` | 13.4, 64.0 ms | 13.0, 15.2 ms | 19.4 ms | 7.3 ms |
| With rests, `7958fbd`, on a machine with a load of 65 | 16.6, 69.1 | 16.2, 40.0 | 21.3 | 14.4 |
| The same, a load of 53 | 21.6, 73.8 | 16.6, 20.7 | 25.0 | 13.0 |
| The same, a load of 65 | 24.5, 173.7 | 19.4, 85.6 | 36.6 | 114.8 |

We had guessed that a low priority would be enough for the pass over the accounts. It was not: for its three seconds the p99 was
20 to 27 ms in one run of `verify`, and 40 to 64 in the next. Reading the disk at 64 MB/s was hardly to be seen. So the pass now rests
after every thousand accounts, and a run takes 37 to 47 s. **We have not shown that this keeps p99 under 20 ms,** nor that it is better:
the three later runs missed it, on a machine so busy that they had seconds over 20 ms without `verify` too. Every verdict was
`sound`, with no violation. A node spends 3.4 s of CPU on its 30 million accounts, and 5.7 s on a gigabyte of archive and its checkpoints.

Later, on a quiet machine, a run with two passes of `verify` had a p99 of 13.3 ms. A typical second had 12.0 during them and 11.2 otherwise. But six of
their 72 seconds were over 20 ms, up to 138, all in the second pass. The bare probe stalled too, for 86 ms, and we cannot say that `verify` was not the cause.

## Can it be wrong?
- **A false alarm** would have someone empty a good node. The simulator inspects amid its faults, and demands the same evidence of
  every replica, and legs that match. 800 runs passed. With the marks' arrival ignored, seed 10 fails.
- Two operators at once could make one ID stand for two instants. So evidence carries its round, and different rounds are not compared.
- **A missed fault.** The process tests flip bytes, forge a record, and change a balance in a stopped node's checkpoint and make its
  checksums fit. That node starts and serves without complaint, and `verify` names it and the account. The program has no hook for this.
- A node's scrub mends a small archive within a second, so a test that flips one replica's byte would race it. Ours flips it in all six.

## Not checked
The log and the ID index, which have their own checksums. That no ID is decided twice, which needs a table of all IDs. A limit
or a status is compared between replicas, and not derived. Files are read through the system's cache. A run always starts from the
first byte, so a terabyte takes over four hours at the usual pace.
