# security-887: With a site down and a far witness, revoking a node needs `--force`

**Status:** Partly fixed. It again takes the same delay as in `4702c5b8`.

**Found by:** A model acting as a tester, on labs.

**How it showed.** Site b was down, the witness was 150 ms away each way, and the policy had 130 entries. `certs revoke --node b2 --stopped b1,b2,b3` exited with 2: "too few nodes have confirmed".
It succeeded at 130 ms, with a short policy, or with `4702c5b8`.

**Cause.** A node announces the revocation over new connections, and awaits the answers for 1.5 s. That takes four round trips.
The fix of [liveness-766](liveness-766-many-revocations-choke-a-thin-link.md) added a fifth from 128 entries, since the listener made its offer only after it had read the dialler's.

**Fix.** A listener that is in touch sends its offer right behind its introduction, unless the dialler's key is revoked. One that is out of touch still waits for its survey.
An emptied node would otherwise offer nothing, and every attempt to dial it would put the whole policy on a thin link.

**What remains.** Four round trips exceed 1.5 s if each takes over about 370 ms. The refusal names the way out, which is `--force`.
A longer wait does not fit: a command gives a node 3 s, and under the two-person rule a silent node uses up one whole wait before this one begins.

**Tests.** `a_listener_makes_its_offer_before_it_hears_the_dialler_unless_that_is_revoked`, on real sockets. `a_dead_node_can_be_revoked_through_a_far_witness` is expected to fail, and first checks that `--force` works.

**Cost.** None.
