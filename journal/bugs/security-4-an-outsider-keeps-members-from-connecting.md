# security-4: One outsider without a certificate kept members from connecting

**Status:** Fixed.

**Found by:** The reviewing models of `eb8aab4`.

## How it showed
One process kept 3,000 silent connections going to the API port. Up to 28 of a member's 30 new connections failed or took over 2 s.

## Cause
While its 1,024 handshake slots were full, the listener stopped accepting. The kernel's backlog of 128 overflowed, and dropped members' connections too.

## Fix
The listener never stops accepting, and the backlog is 4,096. An address with over 32 handshakes waits before each, so most of a flood costs no cryptography.
When the slots are full, an address with over 256 loses its oldest. Failing that, the busiest address does. If over 256 handshakes belong to
addresses whose oldest has stalled for 250 ms, it is the busiest of those. Addresses with up to four count as equal, and among them the oldest goes.

Three earlier rules each opened a cheaper attack from many addresses. A tie was broken by hash order, which dropped members' new handshakes. Then
the busiest address always lost, so idle connections held a reconnecting bank to 32 handshakes. Then a stalled handshake always went first, so five busy addresses displaced a member whose
handshake took over 250 ms. That now takes 64 addresses. No rule can tell a member from an outsider who has addresses enough.

## Tests
In `api/src/listener.rs`:
- `a_flood_from_one_address_displaces_only_itself` failed when the oldest handshake always went.
- `idle_connections_from_many_addresses_give_way_to_a_bank_that_opens_many_at_once` failed when the busiest address always lost.
- `a_flood_from_dozens_of_addresses_does_not_displace_a_slow_member` failed, with five addresses, when a stalled handshake always went first.
- `a_flood_from_many_addresses_displaces_only_the_oldest_handshakes`.

Only the reproduction checks that accepting keeps up, because that is a matter of time. At 27,000 (`idle`) and 20,500 (`hello`) attempts a second, none of 30 new
connections took over 1 s, and an open connection's median went from 4 ms to at most 5 ms. With the last rule, at 21,000 and 13,000 attempts a second on a busy machine, none took over 1 s either.

## Cost
A bank that opens 1,000 connections at once waits up to a second for the last. While the port is full, it keeps at most about 256 handshakes in progress, and
as few as four if the flood is spread over hundreds of addresses.
Behind a proxy that hides addresses, all clients are one source. Speed was not measured.

## Review
A second model read the rules, and ran 280 clients from one address against all nodes, all of which were served.
A third attacked the rules by reading only, and found no way to displace a member from fewer than 64 addresses. A connection could stall for ever after its
handshake, which needs a certificate: see [security-27](security-27-http2-without-a-preface-stays-open.md).
