# 151: An ordered batch stops at a debit account that is not open

## Problem
A node went on past a row that was `forbidden` because its debit account did not exist yet. Once the account was opened, a resent or delayed copy
settled that row after the later ones ([clients-36](../bugs/clients-36-an-ordered-batch-passes-a-row-in-doubt.md)).

## Options
| Option | Result |
|---|---|
| The clients send one debit account a call (the first fix) | It left HTTP callers and restarted programs exposed, and raised a row's time from 10 ms to 16 to 24 when every row changed the account |
| The node answers `retry` for the later rows | Every caller resends just those rows, so they overtake the first after all |
| The node stops at every forbidden row | One foreign account would hold up a file, although an owner never changes and that row can never settle |
| **The node stops only at an unopened account, and forbids the later rows with `batch_stopped`** | Chosen |

We had written that no fix in the node was possible. That took "a forbidden row does not stop the others" as fixed, and it was the cheapest promise to give up.

## Why this form
`forbidden` already means "this attempt did not use the ID; correct the request and keep the ID", so programs and libraries that do not know the new
reason do the right thing. The gateway's answer does not say why it forbade a row, so the API reads the account. That costs one read, and only when
a debit of another account waits behind the row. If the read fails, the row gets `retry`.

A node sees 1,000 rows at a time, so the libraries and `meridian batch` apply the same rule between the parts. Their splitting by account is deleted.
A new library therefore keeps the order only with nodes that have this rule.
