# replication-63: A site that a recovery had given up went on answering reads

**Status:** Fixed.

**Found by:** A model's review of `d1827beb`, on real processes.

## How it showed
Site A held the grant and lost the witness. `meridian recover --lost a` converted site B and the witness. Site A refused transfers, but still returned old balances,
`settled` for a transfer that was lost, and 404 for one that the new ledger had acknowledged.

## Cause
Only writes waited for a round trip outside the site. Three local voters commit a read's barrier by themselves.

## Fix
Every call that passes through the gateway waits for that round trip: see [decision 144](../decisions/144-reads-wait-for-the-witness.md).

## Tests
`holder_is_cut_from_the_witness_as_reads_arrive` sends six kinds of read at the moment of the cut. Every script that expects an isolated site to refuse transfers also expects it to refuse reads.
That script and `site_dies_and_then_the_witness` each failed 4 of 4 runs without the fix. The promise check demands the same of real processes.

## Cost
While a site serves alone, a read takes a round trip to the witness. Reads stop if the witness is lost too.
