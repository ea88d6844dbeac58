# 162: A model's review of the fixes to replication

A model that wrote none of it reviewed decisions [144](../decisions/144-reads-wait-for-the-witness.md) to [147](../decisions/147-a-process-that-has-lost-time-begins-again.md), the tests that they changed, and the split of the simulator's random stream.

## Findings
| Finding | Outcome |
|---|---|
| [The pause for a snapshot hid a later revert](../bugs/replication-64-the-pause-for-a-snapshot-hid-the-revert.md), and a commit was lost | Fixed, short of five pauses in a row |
| [One empty machine answered for its site](../bugs/replication-65-an-empty-machine-answered-for-its-site.md), and a commit was lost | Fixed |
| [Freezes in turn make a lone site wait](../bugs/replication-66-freezes-in-turn-make-a-lone-site-wait.md) | Open |
| A slowly reverted leader leaves two branches, if the others froze before they learnt of the commit. With everything healed, 12 of 12 runs waited for an operator | Left. The status names the branches, and the runbook has the way out |
| The fault model omitted the own clock's condition, the exemption after a recovery, and a given-up site's stale reads | Added |
| The planted copy did not build, because one plant used a field that had been renamed. The quick test checks only the quotations | The plant is mended |

Two of the author's doubts need no change. An own clock's jump that always counted would stop a paused host beside a dead site. The wait after a recovery is needed, since the lost site may have been installed again.

## On real processes
These ran once each, before the fixes above, on an overloaded machine and with single transfers as the only load. A transfer settled within about a second after each of: rolling restarts with two sites and with one, `lab down` and `lab up`,
a paused site, a paused host (also beside a dead witness, machine or site), and a recovery. A given-up site answered no read.
The ledger waited, and said why, when a site froze beside a dead witness, and when a lone site restarted with the witness, also after a recovery. Starting the witness ended the first wait, and `recover` the others.

## The changed tests
Each changed test was read. A temporary probe also showed which expected refusals the new wait for the other site would cause by itself, and so hide the rule under test. It found three:

- `last_two_machines_and_the_witness_lose_the_ends_of_their_logs`, after its second restart. The witness hears site B again.
- `site_gets_back_its_old_disks_while_the_other_site_holds_the_grant` and `site_gets_back_those_disks_and_then_loses_the_witness`, which had not been edited. The witness also meets an empty site B.

All three pass. The other tests demand what they did, or demand the new wait in the place of service.

## The split of the random stream
The 514 scripts have the same names, needs and expected failures before and after it. No count of seeds, limit or distribution changed, and the four speed-ups compute the same values.
The 13 scripts of known issues each fail in 6 of 6 seeds, and show their expected text. All 68 plants that name a script are caught by it, at seed 0 or 1.
Of the plants that name a Rust test, only the mended one was tried. No random seeds were run with plants.
