# 400 A request in doubt gets the outcome that its sender was told, or none

**Status:** Current. It replaces [345](345-the-senders-decide-what-a-recovery-cannot.md), and narrows [97](97-recovery-keeps-undecided-requests.md).

## The problem
Without the witness, a recovery [paid a declined transfer](../bugs/promises-4-recovery-pays-a-declined-transfer.md). Only the senders know what the lost site answered.
Taking their declined requests out beforehand [rewrote committed history](../bugs/promises-145-withholding-undoes-settled-transfers.md), because a decline has effects. So the outcomes must be known before anything is left out.

## The options
Only the last was built.

| Option | Why not |
|---|---|
| Execute everything, and freeze the money that doubtful transfers credited | The declined transfer still settles, and needs a refund. It takes new rules and a new admin operation |
| Execute offline, and cut before the first contradiction | The command needs every partition's accounts, from several machines. It also drops later requests that agree with their answers |
| Decide a request only in an epoch that has its answer's `time` | Two histories can have the same time, above all while it stands still |
| Store the decline that the sender names | A reason on a bank's word becomes a record, and a declined post releases funds |
| **Compare each outcome with the answer as it is computed, and leave the request undecided if they differ** | |

The new ledger executes those epochs anyway, so that is where the outcomes are known. Staying undecided is something that any request can already do.

## Why it is right
In an epoch that the old ledger committed, each outcome is the one that was answered, so a true answer changes nothing, not even the digest. The first contradiction thus lies where the lost site had replaced an entry.
A recovery with the witness drops everything from there on. This one keeps what agrees with its answer, or had none. A transfer that the lone site settled can be lost with that site, as ever, but it is no longer turned into a decline.

An epoch is in doubt unless *every* kept log knows it to be committed. Decision 345 took one log's receipt as proof for all, but another log may still have a replaced entry there. For the same reason the requests are read in a step of their own, also from logs that have executed them.

## What it costs
- The outage lasts until the banks have answered. `--keep-unanswered` ends it with the old risk, and a script that recovers with an empty witness needs one or the other.
- The answers are trusted. A payer that falsely says `declined` takes back a transfer of the last moments. Whatever depended on it stays undecided.
- Nine bytes for each answer stay in the topology, so the command takes at most 58,000. Beyond that, requests that took effect must be written as `nothing`, and may then be declined if the lost site had replaced their entries. They are keyed hashes, so the witness learns no account or amount.
- Each decision tests whether a list is empty. That was not measured.
- A member's own block has no ID and no final refusal, so nobody is asked. It is listed as doubtful.

## What we got wrong
We asked only [if the witness's disk was lost](../bugs/promises-403-an-intact-witness-had-missed-a-leader.md), and [not about openings](../bugs/promises-404-a-recovery-makes-a-refused-opening.md).
