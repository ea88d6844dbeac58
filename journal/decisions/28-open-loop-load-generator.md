# 28 The load generator is open loop, and draws its backlog from a seed

**Status:** Current. [46](46-load-generators-share-one-clock.md) extends it to several machines.

- The generator sends on schedule whatever the answers do, and times each request from when it was due, which avoids coordinated omission.
- Every thread draws the whole workload from one seed and sends only its own share, so a backlog takes no memory.
- Retries draw on a budget, because with backoff alone the generator grew to 53 GB against an overloaded cluster.

It must send on schedule whatever happens, record every attempt, ride out a total outage, and not be what it measures.

## One stream, drawn by every thread
Each thread could have its own Poisson process, but then it needs a connection for every bank, and a seed's run depends on
the number of cores. A single dispatcher would add a hand-off to every request. Instead **every thread draws the whole
stream from the seed, and sends only its own banks' share.** A backlog then takes no memory: it is the part not yet drawn,
and is still timed from when it was due.

With all seven processes paused for 15 s and then dead for 25, at 9,000 a second, the generator's peak memory was 147 MB
until they returned. It then sent the backlog at up to 128,000 a second, and every answer was checked.

## Accounts
A run on an existing cluster could reuse accounts and read their balances first. But any other client's transfer would then
look like a broken promise. So each run opens its own. The price is that they stay, and a large run repeated on one
cluster grows it each time.

Declines are of two kinds. One transfer in twenty asks for more than any account can hold, which is easy for a ledger. The
hot creditor opens nearly empty and spends each credit 20 to 40 ms after it was sent, so whenever credits are slow, its
debits race them. The declined share came to 5.0 to 5.2% in every run.

## When is a node silent?
"No answer for 200 ms" is true of every node during a failover, and sending everything twice just then helps nobody. So a
node is silent only if another has answered since. Idle nodes are probed, so that there is always another to compare with.

## Our worst guess: that backing off is enough
Retries backed off to 250 ms, and the jobs in hand were bounded, so we called memory bounded. Then we offered 250,000 a
second to a build that could not yet shed load. A million waiting jobs each retried four times a second, the cluster
answered nothing for minutes, and since every attempt is history, the generator grew to 53 GB.

Retries now draw on a budget that final answers refill. With the whole cluster squeezed onto one core and offered 10,000 a
second, it answered 6,400 a second and saw 137,000 retries for 150,000 transfers. The run at 250,000 has not been repeated.

## Its own cost
At 40,000 a second it used 3.3 cores, on ten threads of which the busiest was at 42%. Every report says how late requests
left, since that is inside each latency: in that run, on a machine busy with other work, 2.2 ms at p99 and 7.0 at p99.9.
