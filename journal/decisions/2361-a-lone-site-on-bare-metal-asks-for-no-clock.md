# 2361 A lone site on bare metal takes one round trip for a step

**Status:** Current. On virtual machines a step still takes two, and **a lone site's p99 of 20 ms is missed on both.**

## The problem
A lone leader asked the witness for its clock before it logged any hold, post or void, in case the whole site had been suspended ([ledger-636](../bugs/ledger-636-a-lone-sites-clocks-drift.md)).
The commit then went there again. [That question](../reports/2360-where-a-lone-sites-time-goes.md) took 13 of a hold's 31 ms.

## Why the two trips cannot simply overlap
A site that wakes with both its clocks behind is in the very state of one that never stopped, until it has the answer to something that it has sent since. A post that was sent after its hold's expiry may arrive before that.
Once the post is in a log, its outcome is fixed, and any later leader commits it. So the answer must come before the entry is stored anywhere, or the witness must refuse the entry and the site must then unmake it.

## Options
| Option | Result |
|---|---|
| Ask only for a step that is nearly due, as two sites do | p50 17.6 and p99 27, against 30.7 and 41. But a longer suspension than 2 s would let a late post settle |
| **The same, on a machine that no hypervisor can suspend** | Kept. A machine that sleeps by itself wakes with a wall clock that has leapt, and the leader already logs nothing after that until it has heard the witness |
| Go by the witness's heartbeats, without asking | Not built. After a suspension TCP delivers old ones first, at a pace that can look current |
| Ask when the step reaches the site, and not when it reaches the leader | Not built. It hides 1 ms, and needs a new field in each batch |
| The witness refuses a stale entry, and a new leader cuts its log back to the witness's position | Not built. A witness with an old disk, or a false one, could then erase commits |
| The witness refuses a stale entry, and the leader keeps each entry from every disk of its site until the answer has come. After a suspension it drops them, as a crash would | Not built, but the best that we know. No commit could be lost. The local fsync would come after the flight, so we expect 20 and 29 ms. The hard case is a witness that dies with entries in flight: the leader may neither store them nor step down, because it must log that witness's replacement |

The test for bare metal is that of [1062](1062-a-freeze-is-no-crash-where-no-revert-is-possible.md). A hypervisor that hides itself passes it, unless `MERIDIAN_VMCLOCK` is set.
No bare machine was at hand. The figures are from a virtual one, with a switch that gives the same rule.

## Wrong guesses
We expected the witness's two fsyncs, the API's short interval and the pace of the epochs to matter. Each was changed alone, and none gained anything.

## What stands in the way
With one trip, 10 of the 20 ms are flight, and a typical step needs 7.6 more. Three machines take the calls of six, so the leader's execution and its API are each 85% busy.
Under a light load the same path has a p99 of 14 to 16 ms. So what is left is the CPU that a payment costs there, and the lab's shared cores and disk.
At full size, with somewhat cheaper passes, p99 was 25 ms with one trip and 37 with two. The witness's writes then had the largest share of the tail, so overlapping them may gain a millisecond or two.

## Tests
`lone_site_on_bare_metal_takes_one_trip_to_the_witness_for_a_step` and `lone_site_of_virtual_machines_takes_two_trips_to_the_witness_for_a_step` count the trips. `lone_site_that_was_suspended_lets_no_deadline_pass` is unchanged.
