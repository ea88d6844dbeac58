# liveness-766: With thousands of revocations, a restart could choke a thin link to the witness

**Status:** Fixed, between nodes that both have the fix.

**Found by:** `a_witness_behind_a_thin_link_returns_despite_2000_revocations`, which failed once on a very busy machine.

**How it showed.** The policy had 2,000 revocations, the witness's link carried 10 Mbit/s, and every node restarted. With twelve such labs on one machine, each took from 9 to over 40 s to be back to normal.
The witness's links kept ending with "the peer has stopped sending".

**Cause.** Every survey, every dial, every new link and every change carried the whole policy, about 170 KB. To and from the witness it went twice, because a statement repeats it.
Heartbeats alone take 5 to 6 Mbit/s each way, and wait behind the policy. So links timed out, and their replacements sent it all again.

**Fix.** `server/src/news_codec.rs` cuts the news into chunks by their content, and sends a chunk that the peer holds as its SHA-256 digest. The receiver rebuilds the very same bytes.
So no rule about whom a node asks, believes or admits has changed, and signatures still fit. Bits of the handshake that earlier releases ignore turn it on for one connection, so it needs no new rules or protocol.

We did not compare one digest of the whole policy. That fails whenever one entry differs, and the receiver would have to decide what an omitted statement proves.

| One run each, with 2,000 revocations and 10 Mbit/s | `4702c5b8` | Fixed |
|---|---|---|
| From a restart of every node until `normal` | 15.3 s | 0.5 s |
| The witness's connections and bytes until then | 56, and 24.6 MB | 14, and 0.8 MB |
| How long the witness counts as down after a change of one rate limit | 3 s | Not at all |

**Tests.** `a_dial_or_a_survey_carries_only_the_part_of_a_long_policy_that_the_peer_lacks` counts the bytes on real sockets. `each_news_arrives_as_it_was_sent_and_costs_only_what_has_changed` covers an open link.

**Cost.** From 128 revocations and limits, a survey takes one more round trip, and so does dialling a node that is out of touch ([security-887](security-887-a-far-witness-holds-up-a-revocation.md)). Each link keeps a copy of its last news. A node with an empty disk still gets the whole policy from each peer, which took that witness 3 s.
