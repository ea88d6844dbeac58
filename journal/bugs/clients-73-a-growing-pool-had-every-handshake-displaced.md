# clients-73: A growing pool had every handshake displaced

**Status:** Fixed. It cost time, and no answer was wrong.

**Found by:** Go's HTTP/1.1 client, with cold pools at 40,000 transfers a second from one address.

## How it showed
52,538 of about 120,000 requests failed in the handshake, and the median took 1.5 s.

## Cause
By reading: an address with over 32 handshakes in progress waits a millisecond for each before its next starts, and 1,024 later ones displace it. At over 1,000 new connections a second,
none ever starts, so the client goes on opening more.

## Fix
Each handshake that succeeds lets one more from its address start at once. A stranger has no certificate, and so earns none. [Decision 238](../decisions/238-stalls-while-connections-open.md) has what remains.

## Test
`each_handshake_that_succeeds_lets_one_more_from_its_address_start_at_once` checks the rule. No test runs the storm.
