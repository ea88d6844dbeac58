# 1653: A review of the changed tests, and three procedures from the manual

**Summary.** A model that wrote none of it read every test that lost or changed lines since `c4baa6b2`, and found none that was loosened to pass. It then replaced the authority's root, promoted a standby and upgraded without a stop, under load.
No answer was wrong, and nothing was lost that a promise covers. It found [operations-1650](../bugs/operations-1650-a-promotion-left-the-operator-without-a-certificate.md),
[security-1651](../bugs/security-1651-the-standbys-earlier-certificate-stays-valid.md) and [clients-1652](../bugs/clients-1652-the-rust-client-cannot-read-a-new-reason.md).

## The tests

They were read. Only the failing seed of promises-1412 was run.

| Change | Judgement |
|---|---|
| [storage-1364](../bugs/storage-1364-a-checkpoint-without-its-receipt.md) | The old check was wrong. A log is cleared no earlier than the write that stores the topology, and a start then ignores the checkpoint. The exception needs both a node without the replica and that very entry in the cleared log, so a log that is cleared for a copy does not get it |
| [promises-1410](../bugs/promises-1410-a-drill-took-a-resent-confirmation-for-no-pause.md) | As strict: the status takes the pause from the ledger's state, and the wait fails at a timeout. That the failed run sent its confirmation twice is only inferred. Neither check sends a payment to see it refused |
| Two expected failures in `processes/upgrade.rs` are deleted | Fair, since both asked release 9 to serve beside an earlier one. But only `./test.sh compat` takes their place, and **CI does not run it,** so no test there has two real releases serve together |
| The expected failure of [liveness-1363](../bugs/liveness-1363-a-lone-site-logs-more-than-it-needs.md) is deleted | Stricter: that script must now pass, with its limit and seeds |
| The naive ledger and the random runs | Runs without caps are judged as before. The new runs with caps repeat no operator's command, and take the ledger's word for which it left undecided |
| The simulator's coverage leaves out the caps' paths | The new test of 200 seeds requires them |
| The Rust and Go checkers accept two more reasons | Only under their new rules for P14 and P15 |
| `reference.rs` hashes only a position's sums | Those are the fields that it had. The naive ledger checks the new ones |
| The codec's frozen block is new, and its columns are never empty | No release has that format, and the packer leaves empty columns out |
| The execution pool's test has other loads | It follows a changed threshold, and is no fault test |
| Three plants have new anchors | They plant the same bugs |
| The expected failures of security-893, 911, 931 and 965 | They must now pass, with the same demands. That of 931 is now one run on real processes, in place of a script. Those of 911 and 965 are still ignored, so CI runs neither |
| Tests and the guide's test replace a machine with two operators | They follow a stricter rule, which the changelog names, and also require the first refusal |
| The naive ledger, for ledger-1610 | Sound. That no member passes its cap is still judged from the balances alone |
| The Go checker, for testing-1632 | Sound. Totals without the flag must be exact, and only the same cut-off may have it |
| promises-1412, the revocation | The old setup raced a handover of the grant. The assertions are the same |
| promises-1412, the checkpoints | The check of the fallbacks and the 8 s are the same. Seed 1 fails in the setup, beside healthy replicas, and a log without commands does put its checkpoint off. That this log had none is inferred, and the script does not require it before it sends a transfer |
| The proofs, the offers, the concurrency limit, the standby's restrictions, the alerts' metrics, the console and the lint | Stricter |
| All others | Moved code, or new fields |

## The documents

No promise is weaker, and the new pages keep no diary. The protocol only gains fields. `upgrading.md` gave 50 ms for a restart among two releases as a fact, which [no run has shown](../decisions/1512-what-compat-compares.md), and now calls it an aim.
A search for repeated code listed 53 pairs. The 25 longest are declarations of commands and messages, and the setup of tests.

## The procedures

Each of 14 processes had its own installed files, and a script stood in for `systemctl`. They were debug builds on a busy machine, so the times mean little.
Four callers paid about 140 times a second over HTTP, and often connected anew. Every answer was then compared with the four accounts' statements, and `verify` said `sound`.

| Procedure | Killed and repeated | Result |
|---|---|---|
| A new root, on `6d8b9c28` | `add`, twice | None of 4,985 transfers needed a retry. One killed `add` left a key that nothing uses |
| The region is lost | `promote`, three times | Four transfers were lost, all after the time that it named. The operator was locked out (1650) |
| A planned move to emptied machines | `promote`, once | Of 42,392 transfers in all, only those four are missing. The manual did not say that `install` refuses the old files after a loss |
| From release 9 to the patched 10, with one machine back and forward, and then a planned move | `upgrade`, twice | All 4,763 are there. The switch was refused while one machine of the standby was older. Afterwards release 9 was refused by a node's, the witness's and the standby's disk |

A replacement under the two-person rule, without load, was refused twice to one operator, and made for a second.

One planned move was refused twice, rightly, because the reviewer had revoked the certificate that the standby was using. It waited two minutes each time, and `standby status` went on saying `following`.

Relays, those procedures under the two-person rule, a restore across the change of root, and a move back onto kept archives were not tried.
