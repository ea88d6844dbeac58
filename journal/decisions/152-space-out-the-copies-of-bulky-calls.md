# 152: Space out the copies of bulky calls

## Problem
A client leaves a node after 125 ms of silence. On a slow line its own batch causes that silence ([clients-50](../bugs/clients-50-a-slow-line-fills-with-copies.md)).

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Count bytes written as progress | Socket buffers take a whole batch at once, and gRPC hides the bytes from Python and Java |
| The node acknowledges parts of a message | Calculated: six connections that share 2 Mbit/s need 390 ms for one TLS record each |
| Wait in proportion to a call's size | Every payroll on a fast line would leave a frozen node later |
| **Wait twice as long as the last bulky call took** | Chosen. It costs a fast line nothing, and is the same in all three clients |

A bulky call has 100 transfers or accounts, or asks for a page. Later copies wait at least a second, doubling up to a quarter of the deadline. A refusal or a
broken stream is retried at once, and single transfers and balances fail over as before. After one slow bulky call, the next leaves a silent node later.

An import waits 15 s before any copy. It also starts with one batch in flight, and adds more only while batches take under 2 s.

## Results
One run each, through a relay with a round trip of 40 ms. The wait and the window were not measured apart.

| Import | Before | After |
|---|---|---|
| 100,000 accounts at 2 Mbit/s | 17 MB, and failed after 65 s | 1.6 MB in 7.1 s |
| 100,000 at 10 Mbit/s | 10 MB | 1.6 MB in 1.8 s |
| 30,000 at 0.25 Mbit/s | Not run | 0.5 MB in 16.6 s |

One batch of 10,000 accounts must still cross the line in 15 s, which needs about 0.1 Mbit/s (calculated). The Rust client's live feed gives a page 3 s.
