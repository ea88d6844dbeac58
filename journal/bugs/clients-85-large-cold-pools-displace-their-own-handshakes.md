# clients-85: Large cold pools at one address displace their own handshakes

**Status:** Fixed. It is what remained of [clients-73](clients-73-a-growing-pool-had-every-handshake-displaced.md). No answer is wrong.

**Found by:** [Go's HTTP/1.1 client](../experiments/front/traffic.go), as eight members at one address, each with a cold pool of 256 for each node.

## How it shows
At 40,000 transfers a second on a quiet 32-core machine, 71,485 of about 160,000 requests failed, the first with `server closed idle connection`.
On an overloaded machine, runs of 1 s had 1,886 and 59 failures. With pools of 120, which make 960 connections, they had none.

## Cause
By reading, and the runs agree: a node allows 1,024 handshakes, and an address with more loses its oldest. That is the one on which the node has done the most work.
In TLS 1.3 the client finishes first, so it may take the connection for open, and then find it closed. Each failure makes the pool open another.

A success also let the next *arrival* start, while the earlier handshakes slept for up to a second.

## Fix
A success starts the oldest handshake that waits. An address whose handshakes mostly succeed loses none while the node has room for them ([296](../decisions/296-costly-callers-and-growing-pools.md)).

## Test
`each_handshake_that_succeeds_lets_one_more_from_its_address_start_at_once` and `an_address_has_more_room_only_while_its_handshakes_succeed` check the rules. `journal/experiments/front/clients.sh PROGRAM 4 1 pools` runs the storm.
