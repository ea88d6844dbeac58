# 1510 One version number, in the log and on each disk

**Status:** Current.

- Up to release 8, a new data format or protocol stopped every machine, and could not be taken back.
- From 9 on, the rules' version is the only number. The log holds it for what is executed, and each disk for what is sent and stored.
- A release serves under its predecessor's version until `meridian upgrade`, so the two work together, and any machine can go back.

## The problem

Release 9 can never be changed once it is out, and it will be the older half of the first upgrade without a stop. Whatever that half must do has to be in it now.

## The options

| Option | Why not |
|---|---|
| Only the log holds the version | The witness executes nothing, an empty replica replays from rules 1, and a recovery can take the rules back |
| Switch by itself after the last machine is upgraded | That ends the way back just when the newer release first runs alone |
| Each pair of nodes speaks the later of their two versions | One machine that has skipped a release, with an empty disk, would raise every disk before any switch |
| Keep three numbers | Each change would need a choice among them, and a table of which go together |
| **The rules, and a stored version that follows them** | Chosen. The data format is the version plus 13 and the protocol plus 11, so earlier releases still refuse in their own words |

## How a disk learns of the switch

A node asks its store to raise the version once a replica has executed the switch. The request takes the appender's queue, so it is durable before the first record or checkpoint of the new version, and no stage waits for it.
The node then sends a frame of two bytes on each link. That is how the witness and an emptied node learn of it. Nobody believes the witness's frame. A restore and a standby raise their directories from the cut.

## What release 9 needed as the older half

We had expected nothing. It needed three things:

- Its leaders must not be outvoted by newer machines, and its replicas must not take messages from those alone: [1511](1511-newer-machines-are-on-trial.md).
- Its standby says which rules it knows. Otherwise a switch would have stopped the standby.
- It has the drill and the reader of samples, which the next release is checked with: [1512](1512-what-compat-compares.md).

Two traps of the newer half are closed too. A ledger that has had no work yet would have begun with the newest rules under the first upgraded leader.
And the older `meridian upgrade` would have reported success, having asked for the rules that were already in force.

## The releases' numbers

A release's first number is its newest version, so the earlier ones are now called 1 to 8, and the one before those 0. They still print 0.1.0. The number is `service::RELEASE`.
The clients have it too. The other crates are not published, and keep Cargo's 0.1.0: the patch for version 10 then changes one line, and not every crate in `Cargo.lock`.

## What is left

- A follower can log an entry of the new version just before it executes the switch. If it goes back in that instant, the older release opens the disk, is refused by its peers, and stops at that entry. No test hits that instant.
- An emptied machine starts at its release's older version. If all its peers already run the release after its own, they refuse it, and it needs that release too.
- The drill has no standby, backup or recovery amid the upgrade, and no power loss at the switch.
