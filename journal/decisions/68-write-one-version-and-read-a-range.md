# 68 A release writes one format version and reads a range

**Status:** Current only for the peer protocol. Decisions [135](135-the-log-alone-sets-the-rules.md) and [136](136-a-planned-stop-and-frozen-data.md) replace the rest.

- Any change to a wire or disk format used to need a stop of the whole cluster.
- Each release now writes one version and reads a range, so a rolling upgrade can change a format over two releases.
- Peers do not negotiate a version, because two new nodes could then log an entry that an old one cannot read.

## The problem
Peers and data folders each had one number, which had to be equal. Any change of format meant stopping the whole cluster, and
`status` showed a node that was refused as simply down.

## Options
| | |
|---|---|
| Each pair agrees on the highest version that both speak | The usual way, and wrong here. An entry is passed on and applied as its leader wrote it, so two new nodes could log what an old one cannot read |
| A cluster version in the log, raised by a command once all are upgraded | One release for each change, but a step to forget, and nothing is there yet to use it |
| **A release writes one version and reads a range** | Chosen. Two nodes fit if each reads what the other writes. It takes two releases to change a format, and no state |

The hello begins with those three numbers and the release's name, in a form that never changes, so a node can say why it refuses
another. A data folder names the newest format that may have been written to it. That is raised at the start, before anything else.

## Tried for real
We built three programs: today's, one that also reads the next protocol and disk format, and one that writes them. Only the numbers
differed, since there is no second format yet. At 2,000 transfers a second, all seven processes went from the first to the second,
one went back and forth, and all went on to the third: 69,900 transfers, all answered, and no violation.

Going straight from the first to the third was refused in both logs and in `status`. We had meant to advise going back. But that node
had already raised its folder's format, and the first program refused the folder. The release that was skipped reads both, so the
guide says to install that.
