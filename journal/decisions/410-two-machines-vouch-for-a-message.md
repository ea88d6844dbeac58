# 410 A message between machines needs two senders

**Status:** Current.

## The problem
A replica took each message from one replica of the sending partition. In the simulator, one machine that computed a wrong verdict halted a healthy one ([ledger-20](../bugs/ledger-20-a-corrupt-machine-halts-a-healthy-one.md)),
or got a wrong receipt logged ([ledger-21](../bugs/ledger-21-a-wrong-result-is-logged.md)), each in 6 of 6 runs.

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| A halted node starts again by itself | The misled node has answered wrongly by then, and a faulty one would return too |
| Leaders add up an epoch's checksums before they log receipts | No client waits for it, and it cures ledger-21. The misled nodes still answer wrongly, and halt |
| A confirmation counts only if it had other senders | The same |
| Every replica of the site sends its checksums | The fastest would count, but there would be three times the deliveries |
| **The nearest replica sends the message, and the next sends its checksum** | Chosen. It cures both at their cause |

## Details
- Nothing shows which of two senders is wrong. Both get a dispute, and the receiver prefers replicas with fewer. The wrong one differs from all others, so it soon has the most.
- If one replica is ahead, all the others count as behind. Choosing among those by distance could keep a stopped one for ever, so the furthest advanced is chosen.
- It needs no more machines than before: no entry commits on fewer than two, and no receipt is logged without two results.
- A node believes its own replicas. If they are wrong, only that node halts.

## Cost
These are the medians of three runs of `meridian bench --seconds 8 --accounts 500000`, on one quiet machine with 32 cores. The later build also has the check values of [ledger-7](../bugs/ledger-7-flipped-bit-is-answered.md).

| Nodes, and rate offered | At `72b319b8` | Afterwards |
|---|---|---|
| 6 at 40,000/s: p50 and p99 | 5.6 and 7.5 ms | 5.6 and 7.5 ms |
| 12 at 40,000/s | 10.5 and 14.9 ms | 11.3 and 16.0 ms |
| 12 at 250,000/s | 49 and 80 ms | 61 and 123 ms |
| 6 at 600,000/s: answered | 361,000/s | 349,000/s |

A model acting as a tester found one more cost. With five machines in a lone site, two cut links inside it paused the ledger for 1.2 s, where they took 0.1 s. [liveness-612](../bugs/liveness-612-two-cuts-paused-a-large-lone-site.md) has the cause and the fix.
