# 136 Formats change in a planned stop, and CI opens frozen data

**Status:** Current.

- `meridian migrate` converts a stopped node. A node starts only on its own format, and speaks one protocol.
- The repository keeps data directories and backups that each release wrote, with the answers that it gave.

## The problem
`d1827beb` refused the data and the backups of a build 79 commits older. No test opened older files.
[Decision 68](68-write-one-version-and-read-a-range.md) needed two releases for each change, and no change had ever followed it.

## Options
| Option | |
|---|---|
| A rolling upgrade, in which a new node speaks both protocols | No stop. But the protocol and the log are about to change, and each would need two implementations |
| A node converts its directory when it starts | One step fewer. But starting the wrong program once would shut the old one out |
| **A stop, and a command** | Chosen |

From 16 to 17 no file needs rewriting, so that list of steps is empty. The number must still rise, because `d1827beb` would move the new checkpoints to `damaged/`.
While steps run, `identity` says `16 to 17`, which no release starts on. Before that, `migrate` decodes every checkpoint and opens the log, so that a failure leaves the old program its data.

## Keeping the frozen data small
The log masks each record with random bytes, so it hardly compresses, and every read adds a barrier to it.

| How the archives were made | No checkpoint | With checkpoints and fallbacks |
|---|---|---|
| Ask for the answers, then kill the nodes | 3.0 MB | 5.8 MB |
| Kill and pack, then restart and ask | 1.3 MB | 4.7 MB |
| Also send the transfers in batches | 0.8 MB | 3.5 MB |

A real node writes a checkpoint, and so a fallback, only after 40 MB of log. One opening, repeated 5,000 times a call, fills that and changes nothing. The last archive unpacks to 380 MB.
The certificates are reissued for 65,535 days, so the tests also show that an earlier release's certificates work.
