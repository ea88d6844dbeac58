# 16 Detect a failure after 180 ms without a round trip, and throttle catch-up

**Status:** Current, except that [122](122-fail-over-on-a-refusal-or-after-130-ms.md) has shortened the timeout and added a faster way to notice a crash, and [178](178-one-budget-for-catching-up.md) has replaced the fixed rate.

- Nodes exchange heartbeats every 20 ms, and a peer counts as down after 180 ms without a completed round trip.
- Timers read a clock that almost stops while the process is paused, so a node that wakes does not suspect all its peers.
- A leader keeps its log back to its peers' checkpoints, and sends a lagging follower the log's growth plus 10 MiB/s.

## Noticing
A killed leader may cost 350 ms, and a busy shared machine stalls for 50 to 100 ms without anything being wrong.

- **What is timed.** The experiment timed the age of our own clock as echoed by the peer. That age includes the round
  trip and up to two ping intervals: with pings every 20 ms and the witness 25 ms away it reaches 90 ms before any stall.
  We time the gap between two completed round trips, which is 20 ms at any distance. 180 ms of it means death.
- **Whose time.** A process that wakes from a pause finds every peer overdue. Rather than a grace period at each timer,
  all timers read a clock that advances by at most 30 ms between two calls. A starved node also grows more patient.
- **News travels at once.** Anything that an election or the grant rests on causes a ping out of turn, so the interval
  adds nothing to a failover. Waits for answers are worked out from measured round trips and sync times.
- **A disk is judged apart from its node.** A leader hands over when its syncs average 15 ms and an heir's are four times
  faster. A sync that has not returned counts into the average, so a hung disk gets there in about 230 ms. The
  comparison is what keeps a stall of a shared disk from moving anything. After 1 s a hung node counts as down.

First drills on real processes, at 5,000 transfers a second on a machine with a load average of 36 to 42: a killed
leader cost 186 ms and a cut link 237 ms. One run each.

## Catching up
- **How much log to keep.** A fixed tail is simple, but 256 MB for 36 replicas is 9 GB that is nearly always useless.
  Keeping only what follows our own checkpoint makes a peer that blinked fetch a whole one. We keep the log back to
  every member's checkpoint, up to 256 MB for one that is down and 1 GB for one that is up. So any member's checkpoint
  can be fetched, the nearest first, and the entries after it are still there afterwards.
- **How fast.** A fixed rate never catches a log that grows faster. A follower's ration is the log's growth plus
  10 MiB/s, and is lifted when commits have stopped, since there is then no latency to protect.
- **Level** means having stored and applied what was committed 180 to 360 ms ago. The experiment's "within 64 entries"
  is 32 ms at full load and for ever when idle.
- **Flaps** are counted by the witness and carried in the grant, so all groups agree and nothing scans a log. The
  hold-down is 2 s, doubles to 32 s, and is forgiven after ten calm minutes.

## What went wrong
- A leader handed over to a node that it had just promoted, before that node knew. The offer was ignored, and the group
  was silent for 52 ms. An heir must now have reported that it is a voter.
- A site that came back from a power loss with empty disks was admitted, so it counted as up, so no grant was given, and
  the whole site waited for it to fetch its checkpoints. A replica that needs a checkpoint now counts as down.
