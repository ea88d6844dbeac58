# 2091. The relays are a replicated store, with quorums, digests and a scrub

**Status:** accepted. It changes the relays of [decision 1340](1340-iso-20022-beside-the-ledger.md).

## The problem
The relays held data that cannot be replaced, with no quorum, checksum, scrub or reserve. One disk acknowledged a message. One flipped bit changed an IBAN, one bad page kept 600 of 600 messages from a new relay, and a wrong clock erased messages for good.

## The decision
- **Two relays in each site.** A write needs three, which span both sites. While the ledger shows that one site serves alone, that site's two are enough. A denial needs the same quorum.
- **A far relay only copies.** It is the backup, and is in no quorum.
- **Format 2 has a digest for each message.** Adding the column rewrites nothing. Release 9's messages keep none, and are checked against the peers.
- **A scrub reads everything, and a walk compares every peer's list of digests,** both for ever. `behind_ms` is null until both have ended once.
- **A damaged file is replaced.** SQLite cannot mend a page in place, so the relay salvages what it can read into a new file.

| Option | Why not |
|---|---|
| Messages in the ledger | It could never erase them |
| Two relays, both needed | One dead relay stops payments. This still works, with a warning |
| No stored position, so that only a whole walk makes a relay current | With 90 days of messages, no restarted relay could deny a message for many minutes, and inboxes would wait. So the position stays, and the walk backs it |
| A file for each day, which makes erasing and mending trivial | A lookup would need an index over all the files. It was not built |
| Erasing by the ledger's time | One wrong clock now costs one copy, which the relay fetches back |
| A role for reading messages | Release 9's relays have no certificate with it, so copying would stop during an upgrade. The relay names its readers instead |

## First tries that were wrong
A model that tested the first version on real processes found all four.

- **Any two relays were a quorum while one site served alone,** which spared the relays from knowing their site. But the two halves do not meet. The other site's relays denied messages, and acknowledged some that the serving site never got. Relays now have `--site`.
- **A relay could deny a message once it had copied from half of its peers since its start.** That was too strict: restarting a lone site's relays jammed inboxes until the other site was back.
- It was also too weak: four empty relays took each other's word, and did not wait for the far one. Now a disk must once have copied from every peer, which it remembers. After that, a restart waits only for the peers that run.
- **A majority could replace any text.** But two new relays may both have copied one damaged return of release 9, and then outvote the good one. A return without a stored digest is now never replaced. [The rest of that bug](../bugs/storage-2109-damage-from-release-9-spreads.md) is open.

## What the copies cost
[The script](../experiments/relay-copies/README.md) ran three times for each release, in turn, on an idle 32-core EPYC with release builds, before relays had `--site`. These are the medians. No run had a violation, and each carried its whole rate through one gateway.
All five relays share one disk there, and a lab does not delay them. A real write also waits for one round trip between the sites, as it did before.

| | Release 9, 2,000/s | Now | Release 9, 5,000/s | Now |
|---|---|---|---|---|
| Until the payer is told "held", p50 and p99 in ms | 9.9, 15.6 | 10.4, 17.3 | 11.5, 34 | 17.2, 66 |
| Until it is told "settled" | 34.8, 43.8 | 36.1, 48.4 | 38.7, 113 | 55.6, 158 |
| CPU per payment in µs, at the payer's gateway | 625 | 832 | 396 | 537 |
| At the payee's | 398 | 456 | 285 | 319 |
| At all relays together | 1,029 | 2,466 | 643 | 1,726 |

So five relays cost about five halves of two. At 2,000 a second the medians of the two releases are within a millisecond or two, which is about the spread between runs.
The scrub and the walks were measured only on small databases. Their time on one that is larger than memory is unknown.

**The upgrade** from release 9 ran under 100 mixed payments a second, with no violation and no stand-in.

## What is left
- If a site serves alone and is then lost before the other site's relays have copied from it, those deny its messages. The far relay may have them.
- No backup or planned move waits for the far relay. Operators must read its `behind_ms`.
- A relay's own certificate cannot be revoked.
