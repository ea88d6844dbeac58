# 286 Watching the business

No metric named a member, nothing noticed a backup job that had stopped, and the console showed machines but hardly any money.

## Each member's counts

| Option | Cost for a transfer | Verdict |
|---|---|---|
| A `member` label on `meridian_transfers_total` | Formatting a number, a hash and a read lock | Every member can read that series, so each scrape would have to be filtered |
| **Counters that a connection looks up once, in a second registry** | One atomic addition, and 8 bytes in the call's timer | Chosen. A member's scrape never touches the registry, so there is no filter to get wrong |

These costs are read from the code; neither was timed. A member has 13 series, so 140 have 1,820 at each node. That is why a scrape is now written on a
blocking thread. Requests that are refused before they become a call, such as malformed JSON or a connection too many, are not counted.

Prometheus now holds a `viewer`'s key, which reads every account, where member 65535's read none. A role for metrics alone would be tighter.
The old certificate still works, without the new series.

## The last backup, cut-off and verification

| Option | Verdict |
|---|---|
| A gauge at the node that was asked | Lost at each restart, and the console would not know either |
| Three times in the ledger's state | The cheapest to read, but a change of the stored format for the sake of a gauge |
| Follow the audit log from its start | Every start would read years of entries |
| **Read the audit log from its end** | Chosen |

The log has no query for its length, so an exponential search finds it: about 40 reads of one entry for a million, and one if nothing is new.
The reading then goes back until it has all three duties, or reaches entries that are 35 days old. It runs in the background, at most every 2 s, and only while an operator watches.

**The log records that a backup began, not that it ended well.** A job that starts and fails every night raises no alert. The metric, the console and the runbook
therefore say "begun". The next step is for `backup take` and `verify` to report their results.

## The console

The ledger has no list of members, so the table is a cut-off's, and one member's live position is a click away. Polling all 140 would be 47 reads a second for each
open page, each of every partition. "Last cut-off 0" was the sum of all balances in large type; the large type is now the cut-off's number.

The dashboard's metrics are checked against a running node. It has not been opened in Grafana.
