# replication-920: With one machine dead, freezes of three voters make the ledger wait for it

**Status:** Fixed on bare metal and with a generation counter, by [decision 1062](../decisions/1062-a-freeze-is-no-crash-where-no-revert-is-possible.md). Elsewhere the wait cannot be avoided, and [a vouch](../decisions/1060-operators-vouch-for-the-disks.md) ends it. The rest of this file is from before that, and its expected failure is now an ordinary script.

**Found by:** `killing_any_one_machine_under_load_loses_and_doubles_nothing`, once, at a load near 400 on 32 cores. A model traced it in the logs.

## How it showed
The test had killed the learner b3. Other work then kept a1, a2 and the witness from running for 1.1 to 2 s each, within ten seconds in which no leader could commit. The machine calmed down, all six were in contact,
and nothing was answered for the three minutes that the benchmark waits: "reading the accounts back: 524 requests were never answered".

It repeats on a lab of `4702c5b8`: kill b3, and pause a1, a2 and the witness for 1.6 s. The status then says *waiting for b3 to report: a1, a2, witness restarted or froze*. With only a1 and the witness paused, the ledger serves.

## Cause
A process that [has lost over a second](../decisions/194-a-long-freeze-still-counts-as-a-crash.md) may have been reverted, and begins again. Three of the five voters are a quorum, and once a quorum has begun again,
the ledger [waits for every learner](replication-111-the-ledger-resumed-without-its-learners.md). [replication-66](replication-66-freezes-in-turn-make-a-lone-site-wait.md) is the same with a dead site.

## Why the wait stays
a1, a2 and the witness can commit by themselves, with the grant. Let them do so while only b3 hears them, let b3 die, and revert the three. Only b3's disk then has that transfer, and the others see what they saw here.
No fix was tried. One could skip the wait if the voters that kept running were in contact with the frozen ones throughout, but starved machines are not.

## Tests
`three_voters_freeze_while_a_learner_is_dead` is expected to fail.

The test that found it is right, and is unchanged. Any test that keeps a machine down can fail in this way if three voters get no CPU for a second, so run the tests on a machine that does nothing else.
