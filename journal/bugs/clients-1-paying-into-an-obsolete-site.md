# clients-1: A client went on paying into an obsolete site, although it could reach the new ledger

**Status:** Narrowed. `recover` [stops the old site if its shell reaches it](../decisions/143-fence-the-machines-that-are-given-up.md), and otherwise demands `--stopped` with an empty witness. If that is false, a client still pays into the old site while the new one looks down to it.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
Site a served alone, and the operator recovered the ledger at site b. A client whose home was site a got `Settled` for 50 more transfers, none of
which the real ledger had.

## Cause
All three clients connected to a node only when a call was routed to it, and calls left the home site only after a failure. The obsolete site never
failed.

## Fix
A *probe* opens a stream to a node, or pings the one that is open. The existing check of the ledger ID does the rest, so the old site need never meet
the new one. A node that does not answer is marked as down, and its link reconnects until it does. If a probe breaks an old stream, it waits for a new one.

- Calls probe every node, at most once a second. A client's first call, and its first after two idle seconds, wait for the answers.
- That left a busy client paying between two probes. So every other transfer or batch now waits, for up to 125 ms, for a probe of one node of the other
  site that is not down. Payments share a probe that is under way. We ask one node and not all, because one slow machine would otherwise hold up every bank.

## What no client can prevent
Let a client wait up to some time W for site b before it pays at site a.

1. Site b is dead. Site a holds the grant, and is the ledger. The client must pay.
2. Site b has been recovered, with a new witness, and its packets to the client take longer than W. Site a still reaches the old witness. The client must not pay.

The client, site a and the old witness receive the same bytes in both until the payment is answered. The same holds while `recover` has site b's nodes stopped, and their ports refuse.
Only an endless W tells the two apart, and then the loss of a site stops every bank. Any W is added to every payment for as long as a site is dead, so for a node
that is down we chose 0. Its link tries again after 200 ms, or after five seconds of silence. The client then reports `LedgerChanged`, and the bank resends.

## Tests
Each client has these in its own spelling, and each failed without its part of the fix:
- `a_first_call_is_not_sent_to_an_obsolete_home_site` and `it_finds_the_new_ledger_although_its_obsolete_home_site_answers`.
- `a_call_after_a_pause_is_not_sent_to_an_obsolete_site_although_its_probe_breaks_a_stream`, which in Java is `aProbeThatBreaksAStreamEndsOnlyOnceANewStreamHasNamedTheLedger`.
- `a_busy_client_pays_nothing_into_an_obsolete_site_between_two_probes`.

In Python, `test_a_payment_does_not_wait_for_ever_for_a_silent_other_site` is the first history. The second,
`test_a_client_pays_nothing_into_an_obsolete_site_while_the_new_ledger_is_silent`, is expected to fail. The reproduction reports the change after 0 more transfers.

Tests that began with a transfer at the old site, while the new one was in reach, now bring the new ledger in after that transfer. Three Rust tests of `forbidden`
took a call to be sent once it had been polled, and now wait until a node has it.

## Cost
A client keeps a connection to every node. If a node is silent, the first call waits up to a second, and so does each run of a command. No wait is more than half of the call's timeout.

Each payment takes one more round trip, and the other site gets up to one ping for each. If that site goes silent, payments wait 125 ms once.
A site that answers pings slowly delays every payment by up to that much, even if it is evicted. The drills do not show these waits, because their load does not go through a client.
In three pairs of runs of the Python client, on a lab on an overloaded machine, the median of a lone transfer rose by 1.8 to 3.4 ms from 11 to 16 ms. With 64 calls at once it made
15 to 42% fewer transfers. Rust and Java were not measured.

## Review
Three models read the periodic probes, and one ran 280 Python clients of 140 banks against a lab, all of which were served. The late answer to an earlier ping can end a probe, which matters
only within one round trip. It made a Python test fail in 1 of 100 runs, so the tests of a broken stream switch the timer's pings off.

A fourth found on a lab that the wait for each payment made a frozen site cost three or four waits: see [clients-21](clients-21-payments-waited-for-each-silent-node.md). By reading, a ping does not count
against a member's rate limit, and a client that knows or reaches only one site does not wait.
