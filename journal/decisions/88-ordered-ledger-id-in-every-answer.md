# 88 Every answer carries an ordered ledger ID, and a client stops when it changes

**Status:** Current.

- A recovery or a restore can give up acknowledged transfers, and old machines can come back and answer. Members had no way to notice either.
- Every answer now names its ledger by an ordered ID, and a request that names another ledger does nothing.
- The clients avoid older ledgers by themselves, and fail every call on a newer one until their caller accepts it.

## The problem
After a restore, a client reconnected to the same addresses with the same certificate, and its retries were decided in the new history
without a word. The restore drill relied on that: its load never knew that the cluster had changed. A member learnt of the loss only from
the operator, or from `cursor_lost` if its feed had read a lost posting. [A recovery](87-offline-recovery-with-a-new-ledger-id.md) adds a second
danger, since the site that was given up may return with valid certificates and go on answering `settled`.

## How a client tells the newer ledger from the older
| Option | For | Against |
|---|---|---|
| A random ID, and the client remembers those that it has left | The cluster already had one | A client that starts on the new ledger and then meets an old machine takes that for a change, and would go back |
| A counter | It is short | Two restores of one backup get the same number |
| A random ID with the list of its ancestors | It needs no clock | The list grows, and two restores of one backup are not ordered |
| **A UUIDv7, later than both the clock and its predecessor** | It is one comparison, which bash can do too, and the existing field serves | Two successors of one ledger are ordered only by the operators' clocks |

The last cost matters only if a desk restores twice from the old cluster file, with a clock that went back in between. Passing the latest
cluster file to `--succeeds` avoids it. A rehearsal that shares the production authority has a newer ID, and would stop a client that
reached it. `lab restore` into a new folder makes its own authority, so it cannot do that.

## Where the ID travels
| Option | Cost for each transfer |
|---|---|
| A field in each call and reply | About 18 bytes each way, a comparison, and a change to every message |
| **A header on each HTTP request or gRPC stream** | Nothing on a stream |

A node's ID cannot change while it runs, so one check covers a stream. It is made in `api/src/connection.rs`, before any routing, so a
route that is added later cannot forget it. The clients pay for an uncontended lock a few times a call, and the load generator once for
each batch of replies. We did not measure that apart from the rest.

## What a client does about a newer ledger
| Option | Why not, or why |
|---|---|
| Follow it, and tell a callback | Retries and new payments would run before the lost transfers are sent again, and could spend the money that those need |
| Fail one call, and then follow it | In a program with many tasks, one would hear of it while the others paid |
| Return it as a transfer's outcome | The documented examples end with "anything else: not paid", which would be false |
| **Fail every call until the caller accepts the new ID** | It is the only one in which nothing happens by accident. The price is that a member stops even if nothing was lost, until its code accepts |

## What a first design would miss
- **Checking the ID when a stream opens is not enough.** An old machine goes on answering on a stream that was opened earlier. Each batch of
  replies is therefore checked against the newest ledger known.
- **A flag that `accept` clears is not enough.** A call that is waiting for a retry when another task accepts would be sent to the new
  ledger, out of order. Each call, feed and run of transfers is therefore bound to the ledger in which it began, and fails for good.
- **A client that knows no ID can reach two ledgers with its first two connections.** The Python and Java clients send no call until the
  stream's headers have named the ledger. That costs one round trip for each connection. The Rust client always has the cluster file's ID.
- **Java compares UUIDs as signed numbers.** Its client compares their text, and its tests use an ID with the top bit set.

A node reports the loss only to a request that names its direct predecessor. A member that has missed two changes is told `unknown`, since
the later loss would understate what it must send again.

## What it does not give
A member that can reach only old machines hears nothing. Only switching them off, and telling the members the new ID, ends that.
`meridian machines refresh` adopts a new ledger, but a status gives no address for the machines that a cluster was created with. After a
restore to other addresses, a desk needs the operator's new file.
