# 350: One rule says which replies are final

## Problem
Some refusals stop being true: an account is opened, a hold is posted, an act is approved, the rules are switched. The schedule of ordered batches and each of the three
clients kept a list of them, and every new kind of reply counted as final by default. That caused [clients-150](../bugs/clients-150-a-refused-step-settles-later.md) and
[clients-151](../bugs/clients-151-an-ordered-batch-passes-a-refusal-that-can-change.md).

## The rule
`Reply::finality` has no wildcard, so a new reply does not compile until it is classed. `proto/finality.txt` publishes its 34 rows, and the tests of all three clients read that file.
In Java and Python, a reason that is not listed is not final.

## A debit account that is not open
`forbidden` stood both for that and for another member's account, so no rule could class it.

| Option | Result |
|---|---|
| Store the refusal, so that it is final | It would use up the ID. We promise that it does not, and tell banks to keep the ID when they correct the account |
| Answer `retry` | A program that follows the guide would resend a mistyped account for ever |
| The libraries always report an unknown outcome | The same |
| **Keep the outcome `forbidden`, with the reason `debit_not_open`** | Chosen. The schedule also no longer reads the account to learn why a row was forbidden |

No node can make this refusal final without using the ID up. A delayed attempt has the same bytes as the bank's own resend after the opening, which must settle.
So a program that has restarted, ignores the reason, and pays under a new ID can still pay twice.

The clients still read the account after `forbidden` if an attempt is unanswered. That attempt may debit another account, and during an upgrade a node may give the old answer.

## Slow nodes
A client gives an attempt up after 125 ms of silence. On a busy machine, an operator's first try at an unapproved act would therefore often have an unknown outcome.
The Rust client waits up to a second for the slow attempt's reply, and keeps the refusal if that is the same. The Java and Python clients report the unknown outcome.
