# 110 Each epoch has one settlement time, which is the greatest that any leader has logged

**Status:** Current.

- Every stored outcome and posting has a `time`. It is the same in a replay and on both legs, and it never goes back, whatever the clocks say.
- A leader logs its own clock, held between the median of the data nodes' clocks and 200 ms after it, so one wrong clock does little harm.
- It costs 18 bytes of archive for each transfer, 6 bytes in each log entry, and 13 in each receipt. No message was added.

## The problem

Both banks in a payment must book the same time, and a retry must not change it. Statements by time, deadlines and holds that expire will
also need a time that never goes back. But a transfer is executed in up to three partitions, on six replicas each, and again after a
restart. None of them can read a clock while it executes.

The byte counts below are arithmetic on the formats, for six partitions. A time in milliseconds takes 6 bytes until the year 2109. We did not
measure the effect on latency.

## Where the time comes from

| Option | Why not |
|---|---|
| The gateway's clock, carried in the request | It costs 6 bytes for each transfer in the log and in two messages. Times would go back between gateways, so a deadline could pass and then not have passed |
| The clock of the debit's leader | An account's credits come from all logs, so its postings would go back in time. It would need a second time, for the order of booking |
| **The greatest time in all logs' entries so far** | Chosen. The partitions already wait for each other in every epoch, so it needs no further message |

A transfer that is sent after another was acknowledged falls into a later epoch, so it cannot get an earlier time. That argument uses no clock.

## Getting it to every partition

The first design sent an entry's time with its transfers. A review on paper broke that: if the log with the greatest time has transfers for
only one of a payment's two partitions, the legs get different times. So every message of the first pass carries the time, even an empty one.

A receipt stores the messages that are not empty, and a message with a time in it is never empty. That would add about 55 bytes to each
receipt, and more with more partitions. So the time travels beside the message's body, and a receipt keeps only the greatest time and the sum
of the times. The sum is part of the checksum that shows that the partitions received what was sent.

**Our first checksum was wrong, twice.** Each partition added a hash of the epoch's time and of its own number, and subtracted the hash for the next
partition. The terms cancel if all agree. The first test with a disagreement showed that they cancelled then too, because the hash was so
nearly linear that the difference of two did not depend on the time. And the test that corrupts every byte of every message failed, because a corrupt
time that does not change the epoch's went unnoticed. We kept that test as it was. The plain sum passes both, and is less code.

## One wrong clock

Taking the greatest has a price: one entry with a time a year ahead would stop the ledger's time for a year.

| Option | Why not |
|---|---|
| Trust the leader's clock | With the limit removed, the script `one_wall_clock_is_wild` failed 10 runs of 10, and 13 of 100 random runs failed |
| Limit how far an entry may advance the time | An idle cluster logs nothing, so a long gap is normal |
| Log the median itself | The other clocks are heard late, so the time would always lag by the network's delay |
| **The leader's clock, held between the lower median and 200 ms after it** | Chosen. A right clock is used as it is, and a wrong one is overruled |

Each node's clock rides on its progress message. It is left out of the comparison that decides whether the progress has changed, so an idle
cluster sends no more messages than before. A receiver advances each reading by its own monotonic clock, and forgets it after a second.

**A leader that has heard no other clock logs no commands.** It still logs empty entries, with no time, so that it holds up no other log. Using
its own clock would allow the damage described above just after a restart, when a clock is most likely to be wrong. Logging commands with no
time would give them the time of the last epoch, which may be hours old. Waiting costs little, because a leader cannot commit without another
data node, and that node sends its progress at least every 100 ms. What the leader waits for is a message, never a particular reading.

With only two clocks the lower median is the earlier one. A slow clock then holds the time back until a third is heard, which does no lasting harm.

## The archive

Each transfer stores its time three times, in the decision and in both postings. That raises 165 bytes to about 183. A separate record for each
new time, with a short offset to it in the others, would save about half of that at full load. It would cost more than it saves when a
partition has one transfer in a millisecond, and every lookup and posting would need a second read. We store whole times. The longest record
is still a node of a feed's index, so `Record::LEN_MAX` is unchanged.

The time is also in a feed cursor's checksum, so a cursor is refused if a recovery has replaced a posting with one that differs only in its
time. `meridian verify` compares the times of the two legs and the decision.

## What remains

- If more than half of the clocks are set far ahead, the ledger's time follows them, and then stands still until the true time arrives. No
  command takes it back. Nothing warns of it either, because the warnings compare the clocks with each other.
- A leader's monotonic clock is trusted for up to a second. If that is wrong as well, the time can be that much further ahead.
- An idle ledger's time does not advance. A deadline will need something to start an epoch.
