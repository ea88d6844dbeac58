# 2160. A node knows by itself when it was cut off

**Status:** accepted.

## The problem
In a cut, entries reach the other site through the witness, and the leaders' findings do not: [storage-2155](../bugs/storage-2155-a-cut-link-fills-the-other-site.md).

## The options

| Option | Verdict |
|---|---|
| Stop following when the disk is short | The witness then fills, and the serving site stops |
| Send the findings through the witness | It needs a new frame, a gate and a signature, and protects nobody before the switch to version 10 |
| A machine with every partition takes its own latest whole epoch for recoverable | This was our first choice, and it is unsafe. After the cut the leaders say that the site was behind in those epochs. A node that has restarted would then drop the very copy for which it had dropped the older ones. It also does nothing for twelve nodes |
| **The node notes the epochs that it got only from the witness** | No leader has counted on those copies, and the node never offers them to its neighbours as stored. Nothing need be durable: a node that forgets only keeps more |

The span begins after the end of each log at the time of the cut, and not after what was executed. The node may have acknowledged entries that it did not yet know to be committed.

A node counts as cut off only if it hears no node of the other site, and has had no new finding for a second. A congested link can give the first sign alone.

The latest fallback of the cut is still made. Without it, the loss of the other site and the witness could cost the whole cut, if one partition had just taken a checkpoint.
