# clients-1: A client went on paying into an obsolete site, although it could reach the new ledger

**Status:** Partly fixed. A client can still pay into the old site until a probe has reached the new one.

## How it showed
Site a served alone, and the operator recovered the ledger at site b. A client whose home was site a got `Settled` for 50 more transfers, none of
which the real ledger had.

## Cause
All three clients connected to a node only when a call was routed to it, and calls left the home site only after a failure. The obsolete site never
failed.

## Fix
Calls now probe every node, at most once a second: they open a stream to it, or ping the one that is open. The existing check of the ledger ID does
the rest, so the old site need never meet the new one. A probe that gets no answer marks the node as down, and the link then reconnects until it does
answer.

Probes in the background would not protect a command that runs once, or a bank that pays once a minute. A client's first call, and its first after two
idle seconds, therefore wait for the answers before they are sent. The guide tells banks that use HTTP to do the same.

A busy client can still pay into the old site until its next probe, or for about five seconds if its connection to the new site had gone silent. It
then gets `LedgerChanged`, and resends those transfers.

## Tests
Each client has `a_first_call_is_not_sent_to_an_obsolete_home_site` and `it_finds_the_new_ledger_although_its_obsolete_home_site_answers`, in its own
spelling. All six failed without the fix. The reproduction now reports the change after 0 more transfers. So does a copy that cuts the old site off
from the new one, in which the earlier Python client still pays into the old site.

The tests that began with a transfer at the old site, while the new one was in reach, relied on this bug. They now bring the new ledger in after that
transfer, and assert what they did before.

## Cost
A client keeps a connection to every node, and not only to one. If a node is silent, the first call waits up to a second, and so does each run of a
command. A call after a pause waits for one round trip to every node, or 125 ms if one has just gone silent. The wait is never more than half of the
call's timeout. Throughput was not measured.

## Review
A second engineer read the probes of all three clients, and ran 280 Python clients of 140 banks against a lab, all of which were served. By reading, an idle
client can also send a payment to the old site, if its connection to the new one died silently: the broken stream ends the wait for that probe. A later call
then gets `LedgerChanged`, as for a busy client.

That is now fixed in all three clients: if a probe breaks an old stream, the link connects again at once, and the probe waits for the new stream.
`a_call_after_a_pause_is_not_sent_to_an_obsolete_site_although_its_probe_breaks_a_stream` in Rust and Python, and `aProbeThatBreaksAStreamEndsOnlyOnceANewStreamHasNamedTheLedger`, failed without that.

The rest cannot be closed by a client. It would have to hear from the other site before it accepted each answer, and a recovered site that is slow or out of reach looks the same as a dead one, without which
the ledger must serve. More probes would only shorten the time. `test_a_busy_client_pays_nothing_into_an_obsolete_site_between_two_probes` is expected to fail.

A third engineer read the new reconnection in all three clients, and found no endless loop. The late answer to an earlier ping can end a probe, which only matters within one round trip. It made
the Python test fail in 1 of 100 runs with a slow greeting, so that test now switches the timer's pings off, and then passed 100 of 100.

By reading only, a fourth engineer accepted that change: the test keeps its checks, and the probe still sends its own ping. A payment after such a late answer is one that is made before a probe has reached
the new ledger, which the README's known issue covers.
