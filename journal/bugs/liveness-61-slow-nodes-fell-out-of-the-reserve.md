# liveness-61: Slow nodes fell out of the reserve's count

**Status:** Fixed.

**Found by:** A model that followed every use of "this node sends its clients elsewhere".

## How it showed

The reserve of disk counted only nodes that take clients, so that an operator can give a full one up by draining it. A sidelined node and a site that the witness has evicted take none either.

- While site A served alone with one full disk, sidelining a node that had room made every new transfer get `retry`.
- Two full disks, or a whole site's, stopped nothing if they were also slow. Those nodes would have used their reserve up and exited, with no operator's decision.

## Fix

A node that is out only for being slow still counts.

## Tests

The scripts `sidelined_node_with_room_lets_the_ledger_spare_a_full_one` and `full_disks_keep_their_reserve_although_they_are_slow`.
