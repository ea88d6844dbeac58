# 58 Count metrics at the API, and log failover events as they happen

**Status:** Current.

- Prometheus metrics are counted in the API layer, which also sees queueing and refusals, at a cost of about 0.1 µs a transfer.
- Over 20 s at 40,000 transfers a second, the counts matched the clients' record exactly, and the latencies were about a millisecond lower.
- Replication logs each step of a failover as a structured event, and the console's timeline shows those same events.

## The problem
A node could say what state it was in, and nothing of what it had done. Its log told a failover partition by partition, and
never said that service had stopped or returned. Whatever we added would run 250,000 times a second.

## Where to count
| Option | For | Against |
|---|---|---|
| In the thread that decides | plain additions, and a clock that is read already | misses the wait for that thread, and all that the front refuses: the two signs of overload |
| **In the front, as a call is admitted and answered** | sees every answer, nearly as the member does | atomics, and a look at the clock |

We built only the second, with the `prometheus` crate. In a tight loop a transfer costs it 89 to 112 ns on one thread, and 388 to
397 ns when two threads do nothing but fight over the counters (three runs each, in the test profile, on a busy machine). We had
guessed 50. A transfer costs the cluster tens of microseconds, so we did not go on to counters for each thread.

A refusal is counted but not timed. It is quick, and would make the times look best just when they are worst. The cluster's state
is not kept in gauges at all: each scrape asks for a status.

**Hot accounts** come from about 200 samples a second. The gaps are random, since IDs and traffic have patterns. An account needs
three samples to be listed, or the one sample that ends a long gap would crown whoever it hit.

## Is it true?
A real Prometheus scraped a lab with our example settings, and a console was open, during 20 s at 40,000/s. The machine was busy.

| | The clients' own record | Prometheus |
|---|---|---|
| settled | 760,247 | 760,247 |
| declined | 40,293 | 40,293 |
| repeats | 32,921 | 32,921 |
| median, p99 | 8.5 ms, 21.4 ms | 7.8 ms, 19.8 ms |

So the node flatters by about a millisecond, the part that it cannot see, and here that was the difference between missing the
contract and meeting it. The runbook says what is left out. An idle node took 3.1 to 3.3% of a core, and 3.4 to 3.5% while watched.
We then cut the link and killed the site that served, and `MeridianUnavailable` was firing when we looked, 25 s later.

That alert asks whether *no* node serves. A site that refuses while the other serves is the design at work, and a cluster that
is wholly dead sends no metric to compare.

## The story in the log
Polling the status for changes would have been simpler, but a site's failover takes about 50 ms once it is noticed, and would fall
between two polls. So replication says it as it happens, in lines with an `event` field. The console's timeline is those same lines,
kept in memory, so the two cannot disagree. A lost site is six lines.

## What went wrong
- An alert used a counter that did not exist until its first count, so `rate` would have missed the first burst. `promtool` cannot know
  that. A test now holds every name in the rules against a real node, and it found this one.
- `status` waited for "an election" when the holder of the grant had lost its logs ([33](../reports/33-first-audit-power-loss.md)). It now
  says so when the witness knows of entries that nobody has. That alone could also be true for a moment of a healthy hand-over, as
  reports differ in age, so it also requires that every voter has reported and that one is still mute.
