# 1102. The answer to a restriction waits for the standby

## The problem
A standby is a moment behind. A block that was answered in that moment is lost with the region. [The pause](1101-payments-wait-until-blocks-are-confirmed.md) then stops the money, but only until someone confirms,
and the person who blocked may be out of reach in that very disaster.

## Options

| Option | What came of it |
|---|---|
| Commit a restriction only once the standby has it | Not built. An urgent block would wait for a far region, and so would the payments behind it in the log |
| Answer `retry` until the standby has it | Not built. With the standby down, nobody could learn that the block is in force |
| **Act at once, hold the answer for up to 2 s, and say which came first** | Chosen |

## The details
- **The API waits, and not the core.** The table of operations already says which may impose a restriction. `Session::start` sends the answers to those through a task, so HTTP, unary gRPC and streams need no code of their own.
  The call has left the node's admission control by then. It still counts against its connection, so thousands of blocks on one stream could delay that stream's payments while the standby is down.
- **A replay waits too.** That is how a caller asks again, so no further call is needed.
- **A higher limit waits as well,** since the API cannot tell it from a lower one.
- **Java and Python fail with `NotAtStandby`.** Their block returns only a revision. Returning that in silence would confirm what a promotion could lose, and a new return type would break programs whose ledger has no standby.
- **The clients still send a second copy after a second,** and take whichever answer comes first. A block that names no revision is the exception, because its copy would raise the revision again.

## Cost
Without a standby, a restriction's answer passes through one more task. A payment looks up one more column of the table.
