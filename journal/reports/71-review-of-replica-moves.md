# 71 A review of replica moves: six bugs

**Status:** A report. [90](../decisions/90-three-rules-for-single-site-mode.md) closes one case that it left open, and [87](../decisions/87-offline-recovery-with-a-new-ledger-id.md) has deleted the override, which several of its findings concern.

- A reviewing model wrote a simulator script for each of five safety rules of machine changes, and each script fails without its rule.
- Reading found six bugs that 100,000 random seeds had missed, among them lost commits and a stale read. All six are fixed.
- Random runs had missed them in part because no move ever followed an override, and every dead machine was restarted at the end.

## The problem
Changing machines was the part that we trusted least. Five of its rules rested on reasoning or on one pinned seed, since
[chance does not reach them](../decisions/70-move-only-learners.md). Someone who had not written it read it as an enemy would, and aimed a script at each doubt.

## The five rules
Each is now a named `Rule`, so that the tests remove it on every run and require the harm. We preferred that to planting a bug once by
hand, which proves nothing a month later. The price is five more conditions in the code. The scripts are in `sim/src/scripts/moves.rs`.
Each passes 50 seeds of 50 with its rule, and fails all 50 without. None of the rules is redundant.

| Rule | Without it |
|---|---|
| The next version is not logged before the last has committed | Two nodes hold different versions 1 |
| The gate does not count the replica that has vacated | A committed entry is left on two disks |
| A marker from before a replica left does not admit it | It elects a sleeper that lacks committed entries |
| After an override, a group hears every survivor | Two nodes hold different versions 3 |
| An acknowledgement from an earlier stay is dropped | The replica never catches up |

## Six bugs
All were found by reading, and then shown by a test before they were fixed. 100,000 random seeds had met none.

| Bug | Seeds of 50 | Fix |
|---|---|---|
| **Committed transfers were lost.** Until a replica replays an override's entry, it works out the voters from the members. After a move those are other members, and raft-rs kept the result. A cut then left a majority on each side | 45 | `3bf3b1b` |
| **A read was stale.** A replica that left and came back numbered its rounds of reads from 0 again. A late question from its first stay, answered in its new term, confirmed rounds that had not begun | 48 | `90ce92d` |
| **A newcomer panicked at every start,** if the witness and all its site's members had once been declared lost: the same working gave no voters | 50 | `2989d37` |
| **A removal never ended** if the spare died as a move began. The voter could not be relieved, and its move blocked the dead one's. Such a move is now called off | 50 | `f470158` |
| **Nor did it** if the machine was dead, and another in its site was stopped or declared lost. It kept its vote, as the better of the two | 50 | `0ab65e8` |
| Partition 0's leader offered its lead before the heir knew of the move. Proposals stopped until the offer lapsed, and the move took a second | 49 | `57a1b10` |

Chance was blind for two plain reasons. A random run had its override last, so no move ever followed one. And it ended by starting every dead
machine, so a removal never had to finish without them. One script now runs random faults and changes after an override, and every turn of
every run checks that raft-rs counts the voters that the log names.

## What we got wrong
That script was stuck in 8 runs of 2,500. The simulator's operator took a second declaration for known as soon as the first was, and emptied
the lost disks in the same instant. They joined under the old declaration, and were rightly fenced. It now waits for the new one, and the same 2,500 pass.

## Left as it is
- **No move begins while one site serves alone.** If that is because two of a partition's replicas in the other site are dead, adding machines
  and removing those waits for ever. Replacing them ends the wait, and the guide now says so. [90](../decisions/90-three-rules-for-single-site-mode.md) has since closed this.
- **An override can leave two copies,** one in each site, where P1 says three. That is its design, but only the code said so. The simulator's P1
  does not allow for it, so no run declares such a loss, and the panic above has a unit test in place of its script. [83](83-review-of-the-grant-and-unsafe-recovery.md) narrows it.
- **An override can give up a version of the topology,** if the witness and all who knew it are lost. The simulator avoids that case, and we have
  only read it: the desk's file is then ahead of the cluster, and a lost machine that still runs can hand the version to an emptied one.
- A leader also waits until it has taken up the version that has just committed. We found no race in which that half of the first rule matters.
