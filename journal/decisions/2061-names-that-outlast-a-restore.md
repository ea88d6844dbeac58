# 2061. An inbox's items get a second name, which outlasts a restore

**Status:** accepted.

An item's `key` has the number of its step. A restore can give step 1 another outcome, and step 2 to another return (bug 2073). After a restore, a hub reads its whole inbox again and compares.

| Option | Result |
|---|---|
| Put the settlement time or the ledger's ID into the key | A post that is lost and resent looks like a second credit |
| Put the outcome and the return's ID into the key | Right for a new bank. But every return that an existing hub has booked looks new at its next rereading, and is booked twice |
| Change the key only for what happens after the switch to version 10 | Banks upgrade their gateways when they like, so a hub can have old keys for later events |
| Change it only in a ledger that has had a loss | One return that is lost and resent, the commonest case, gets a new key |
| **Keep `key`, and add `event`** | Nothing that a hub has stored changes its meaning. The hub must begin to store the new field |

`event` is a hash of the payment's ID, the account, the reference and what happened: held, rejected, or a posting with its amount, its other account and its return's ID. It has no time and no return's number.
A statement's entry has it as `NtryRef`, beside the unchanged `AcctSvcrRef`. A hub gets the events of its older items by reading its inbox once more, and matching by `key`, before any restore.

`MsgId` was never documented as stable, and hubs drop a message whose `MsgId` they know. So that follows from the content now, and only a payment's `ACSC` keeps its old one.
A statement's `Id` has a hash of its cut-off's time, because a cut-off that is taken again is another statement.

**What remains.** A hub that still compares by `key` after a restore can be misled as before. No form of the key avoids both that and a double booking.
