# 84 A review of the store after `declare-lost`: two bugs

**Status:** A report. [87](../decisions/87-offline-recovery-with-a-new-ledger-id.md) has deleted `declare-lost`, and the ledger ID ([88](../decisions/88-ordered-ledger-id-in-every-answer.md)) now keeps old machines out. A repair still may change no sound record.

- A node that had been declared lost still served its archive to its peers and to backups.
- A repair could therefore bring back a history that had been given up, and let a settled ID settle again. Backups failed while such a node ran.
- We made such a node serve nothing, and forbade a repair to overwrite a record whose checksum is good.

## The problem
The simulator fakes the store, so it cannot see where the real one meets a move or an override. We read `node`, `store` and `server`
with that one question, and changed only what a test had been seen to fail.

## Two bugs, with one cause
A node that hears it was declared lost answers no caller and no packet. But its store has doors of its own, and they stayed open.
A record's checksum covers its position and not its history, so the records of a history that was given up look sound.

- **A repair brought that history back.** A survivor with one damaged record asks its nearest replicas, lost or not, and wrote the
  whole answer, up to 256 KB, over its own. The index then led to other IDs' decisions, and a settled ID was called *absent*, which
  frees it to settle again. It needs an override that gave up commits, the lost machine running, and damage at or after the fork.
- **No backup could be taken** while such a machine ran: five tries of five. In three, the digests did their job and refused its records,
  but the second attempt asked the same node. Its snapshots also bear the numbers that the survivors' next cuts will have.
  Two tries ended with "makes no cut", probably for that reason; we did not trace them.

| Option | Against |
|---|---|
| Leave out the nodes that the declaration names | once emptied they are good sources, and soon the only ones in their site |
| Compare the bytes before the damage, as a fetch does | two histories can part after that, within the same step |
| **A fenced node gives nothing** | it is not fenced until it has heard, some milliseconds after it can be reached |
| **A repair may change no sound record** | it is blind if all that differs is damaged too |

We built the last two (`b116362`), since each covers the other's gap. A lost node that no survivor can reach, but the operator can,
still serves a backup as it serves a member: [17](../decisions/17-online-unsafe-recovery.md) says why it must be off.

## Ruled out
- **Work of an earlier stay.** Lookups, readings, replays, checkpoints and fetches are counted before a release, and appends are
  queued ahead of it. The real store now has stories for leaving, returning, and a crash at each step between.
- **A cleared log that comes back** from the files to which the engine had copied it. It does not, and a story says so.
- **A fetch from a lost node that ends after the override** (by reading). The declaration is refused while a leaderless group is
  copying, and a lost node that is copying is not blank, so it is fenced.
- **Chance.** For 170 s at 6,000 transfers/s, seven machines came and went while the others of that site were killed every few
  seconds, and 595 backups were taken. No violation and no panic; afterwards `verify` and `backup check` found all sound.

## Left as it is
A release waits for a `verify` that is reading that partition, and the machine takes on no other meanwhile. With a long archive that
can be hours. Stopping the verification ends the wait within a minute.

A `verify` that is refused because another is under way still claims the nodes that were free, for five seconds. Our loop, which tried
again at once, got no verdict after its 21st, most likely for that reason. Waiting as the message says is enough.
