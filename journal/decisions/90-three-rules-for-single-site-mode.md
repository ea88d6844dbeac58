# 90 In single-site mode, check the grant against the logs, replicate at once and allow removals

**Status:** Current. It closes a case left open in [83](../reports/83-review-of-the-grant-and-unsafe-recovery.md), and one in [71](../reports/71-review-of-replica-moves.md).

- A restarted witness now checks its grant against the Raft logs before it votes again, and tells nobody of that grant until then.
- The site without the grant is sent each entry at once, so its logs agree with each other if the site that serves is destroyed.
- A dead machine can be removed from the site without the grant while the other serves alone.

## A witness that gets an earlier disk back
### The problem
The witness grants site B epoch 1, and starts on an empty disk before anyone hears of it. It later grants site A epoch 1, and A shrinks
the voters to itself. Then the first disk is mounted again. Every node adopts the greatest grant that it hears, and B's is the greater.
So only A had voters, only B was allowed to serve, and nothing served with every node up. With the sites swapped, the witness took the
grant in use for the forgotten one, and outbid it, with the same result.

The grants alone cannot settle this. A disk that says "A" and peers that say "B" arise both when A's grant is in use and when B's is.

### Options
| Option | Why, or why not |
|---|---|
| A leader without the grant gives the other site its votes back, and hands over | It needs both sites up. It commits that change in one site with no grant. And the witness's disk goes on naming the wrong site, which a recovery would trust |
| The witness discards the grant on its disk, and believes its peers | A forgotten grant that reached the peers would then win, which [83](../reports/83-review-of-the-grant-and-unsafe-recovery.md) had fixed |
| The witness keeps its grant to itself until it is admitted | It keeps the holder serving meanwhile, but does not say which grant is right |
| **That, and at its admission the witness reads the logs** | Chosen. Admission already shows it each group's newest log, so it costs one byte in a report |

### The rule
As it is admitted in each group, the witness notes whether only one site votes there, or else whether a site has opened the current epoch
and not closed it. Voters are the stronger evidence: they shrink only after a witness has acknowledged the grant, whereas a leader opens
any grant that it hears of. If the best evidence names a site that does not hold the grant, that site gets a new epoch. Between equal
evidence the present holder wins. Until it is admitted in every group, the witness tells of no grant, and acknowledges nothing that relies on one.
Its stored grant never falls.

There are two prices. If one group cannot admit the witness, the holder cannot use it in the others, which then commit only if its own voters
are a majority. And nodes that never heard of a grant do not learn of it from a witness that waits for the dead holder, so they report no quorum
and not that the other site holds the grant.

### The evidence
The scripts are in `sim/src/scripts/grants.rs`. Each passes with the rule, and failed 50 runs of 50 without the part named.

| Script | Without | What happens |
|---|---|---|
| `witness_gets_back_a_disk_with_an_unheard_grant_for_a`, and `_for_b` | reading the logs | Nothing serves |
| `forgotten_grant_returns_to_a_witness_with_an_empty_disk` | reading the logs | Nothing serves |
| `witness_gets_back_an_unheard_grant_before_the_voters_shrink` | reading the logs | The witness's disk names B, though A has settled a transfer that B lacks |
| `witness_keeps_an_unheard_grant_to_itself_until_it_is_admitted` | the silence | The holder stops |
| `witness_backs_no_grant_until_it_is_admitted_in_every_partition` | the refusal to acknowledge | B settles a transfer under a grant that is about to be displaced |

**What we got wrong.** The silence left 2 of 5,000 random runs stuck. The override of that time, `declare-lost`, needed all survivors to agree
on the grant, and only the waiting witness knew of it. `meridian recover` has since replaced it, and reads the witness's disk.

**What is left.** While the witness runs on the old disk and is not yet admitted, that disk names the wrong site. A recovery therefore
also reads the grants and the voters of the other survivors. If the holder is destroyed just then, and none of them has heard of its grant, nothing shows it.

## The site without the grant was fed on the tick
Its replicas are learners, and a learner got one append in each tick of 10 ms. The leaders' ticks are out of step, so a credit could reach
that site before its debit did. If the holder was then destroyed, the surviving logs did not add up, although they were only milliseconds behind.

| Option | Why, or why not |
|---|---|
| Make all leaders tick together | They are on different machines, and it would make safety depend on clocks |
| Cut the surviving logs back to a consistent point | It is the complete answer, and needs numbered cuts that we do not have yet |
| **Send each entry at once** | Chosen. An entry then leaves before it commits, and so before anything can depend on it. Each leader sends five appends for an entry, where normal service sends three |

When the holder is killed under load, the other site used to lack a committed entry in 74 of 100 runs, and now does in none of 400
(`holder_dies_while_the_other_site_is_evicted`, `holder_dies_in_the_hold_down`). A site that is still catching up, or a link that loses the last
packets, can still leave logs that do not add up. Entries that are already committed are rationed as before: `returning_site_catches_up_within_its_rate_limit`
allows 60 of them in half a second, and sees 262 if the ration is taken away.

## A removal that waited for ever
No replica moved while one site served alone. But a site votes again only when it has two replicas of each partition, so with two machines
dead it could be waiting for the very moves that waited for it.

| Option | Why, or why not |
|---|---|
| Refuse the removal, and tell the operator to replace the machine | The grant can also come after the removal has been ordered |
| Allow every move under a grant | The holder would give up a spare when it has the only copies, and the other site a copy that a recovery may need |
| **Move only the replicas of a dead machine that is being removed from the other site** | Chosen. No usable copy is given up |

It is safe for the usual reason. The replica leaves only after an entry has committed without it, so everything before that entry is on enough
other disks: under the grant, on two of the holder's. The grant is released only once both sites have the log again.

A partition has one move at a time, so a move in the holder's site that was announced before the grant would still have blocked the removal.
It is now called off, and begins again later. Both scripts in `sim/src/scripts/moves.rs` were stuck in 50 runs of 50, and now pass 300.
