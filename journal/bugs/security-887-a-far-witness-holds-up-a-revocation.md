# security-887: With a site down and a far witness, revoking a node needs `--force`

**Status:** Fixed.

**Found by:** A model acting as a tester, on labs.

**How it showed.** Site b was down, the witness was 150 ms away each way, and the policy had 130 entries. `certs revoke --node b2 --stopped b1,b2,b3` exited with 2: "too few nodes have confirmed".
It succeeded at 130 ms, with a short policy, or with `4702c5b8`.

**Cause.** A node announces the revocation over new connections, and awaits the answers for 1.5 s. That takes four round trips.
The fix of [liveness-766](liveness-766-many-revocations-choke-a-thin-link.md) added a fifth from 128 entries, since the listener made its offer only after it had read the dialler's.

**Fix.** A listener that is in touch sends its offer right behind its introduction, unless the dialler's key is revoked. One that is out of touch still waits for its survey.
An emptied node would otherwise offer nothing, and every attempt to dial it would put the whole policy on a thin link.

**Second fix.** Four round trips exceeded 1.5 s if each took over about 370 ms. The check now waits up to 4 s, and ends as soon as enough have answered. Nodes lose touch at 750 ms anyway.
The two-person rule's check wants every node's answer, so a silent node uses its whole wait up. That wait is six of the slowest measured round trips, from 1.5 s to 4 s.
A command gave a node 3 s, which did not fit. It still gives it 3 s to connect, and then up to 11 s in all for a revocation.
Just after a link has become slow, the measured round trip is still short, so under the rule a request may have to be repeated.

**Tests.** `a_listener_makes_its_offer_before_it_hears_the_dialler_unless_that_is_revoked`, on real sockets. `a_dead_node_can_be_revoked_through_a_far_witness` was expected to fail.
Unchanged, it failed once on a busy machine, because the command's own check refused before any node was asked. Most likely the sudden delay had made the witness seem dead.
So it now waits until site a has measured the long round trip. With such a wait it still failed without the fix, with "too few nodes have confirmed".

**Cost.** A node that hangs after its handshake holds a revocation's command up for 11 s. A false witness can stretch each wait to 4 s.
