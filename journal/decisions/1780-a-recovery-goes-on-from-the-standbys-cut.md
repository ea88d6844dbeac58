# 1780. A recovery goes on from the standby's cut, if that is later

**Status:** accepted.

## The problem
A site serves alone, and is destroyed with the witness. The other site may be hours behind, and the standby under a second. `meridian recover` used only the survivors, and printed one line of advice.
With `--keep-unanswered` it could pay a transfer whose decline lay on the standby's disks. [1141](1141-a-promotion-prepares-and-then-converts.md) had left this out as too hard.

## Options
Only the last was built.

| Option | For | Against |
|---|---|---|
| Look the requests in doubt up in the standby's archive | Small | It pays no decline, but loses all else that the standby has |
| Compare, and promote the standby if it is later | Nearly no new code | The ledger leaves its region, and coming back copies the history and needs the lost site |
| Restore onto the survivors, and then recover that ledger | Both halves exist | Two commit points, and a ledger ID that never serves. A restore knows only the first topology, so replaced machines and moved replicas break it |
| Make the cut a state transfer of the old ledger, and then plan as usual | No change to the plan | It invents a log position, and destroys the logs before the commit point. A lost machine that returned would then look like a second history |
| **Deliver the cut beside the data, and swap it in at the conversion** | One commit point, and nothing is given up before it | The new records are written twice |

## How it works
- **The plan is the ordinary one, made from the folders as they will be:** a restored checkpoint, an empty log and the stored topology. So the voters, the grant and the pause of payments come from the code that every recovery uses.
- **The standby is used if its epoch is beyond the last that every kept log knows to be committed.** Up to there it has nothing new. Beyond it, its decisions are the true ones, and the survivors' later entries go, within the announced time.
  A plan that claims to lose nothing yields only to an epoch that no log has, which shows that the survivors' disks have gone back.
- **Only the end of each archive travels.** A survivor chains its own checkpoint's digest through the delivered records, and must arrive at the cut's. That also checks the journey through two shells.
- **The accounts travel whole,** as the image that the standby has just recomputed and checked. A survivor could not rebuild them: its checkpoints are of different epochs, and it may not hold every partition.
- **A cut has no watermark,** and survivors may have deleted segments. The new checkpoint gets the highest that any of them has acted on.
- **A loss needs a word on the standby.** The survivors' policy says whether there is one, so an old cluster file does not hide it.

## What was run
Besides the tests, on a busy machine, so without times:

- A ledger with 100,000 accounts and 30 MB of records that its survivors lacked, one of which was empty. The command was killed twelve times, seven of them during the conversion. The next run finished it, and all six replicas were sound.
- A ledger that had been recovered before, and had since moved replicas off two removed machines. It was recovered from the standby, at once recovered again without another machine, and was sound.

## Limits
- The digest proves one history only as far as the survivors' checkpoints. A ledger that lost a history after those, unnoticed by a standby that then never met it again, is not detected.
- If no survivor has a checkpoint from before the cut, the whole archive passes through the operator's host. Real processes test that only for a ledger that has no checkpoint yet, and a unit test for one whose checkpoints are too late.
- A recovery that the survivors' logs do not allow at all is still refused. A promotion is the way out.

## What we got wrong
Our first drill only cut the sites apart, and failed twice: the recovery did not use the standby. We blamed the relay, for delivering buffered packets when the link healed, and reset the connections. That changed nothing.
The cut-off site keeps up through the witness, so it really had more than the standby, and the recovery was right. The drill now cuts that site off from the witness too.

We also had the standby check its books only if the dry run needed them. In one run on a busy machine it finished a last round just after that, so the real plan needed a cut that nobody had checked, and the command
failed until it was repeated. It now checks then, and plans again.

## Switches

| Switch | Gain | Why it is off | When to use it |
|---|---|---|---|
| `--without-standby` | None to measure | It can lose transfers that still exist | When the standby is lost or unusable too |
