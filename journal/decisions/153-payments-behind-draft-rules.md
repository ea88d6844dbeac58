# 153 Payments are built behind draft rules that no ledger reaches

**Status:** Current, until a member can make a payment. **No member can yet.**

## The problem

Meridian could not carry an instant payment. The payee's bank could not accept it first, nobody could say what it was for, a fee settled although its payment
was declined, and one payment was returned twice. The cure touches the ledger, the store, the gateway, the API, three clients and two checkers. The ledger's
part had to come before the hot path is redesigned. But the archive is never rewritten, so the first real record freezes its format for ever.

| Option | Verdict |
|---|---|
| Put payments into rules 2 | Freezes formats that no client has tried, and makes every ledger pay for totals that nobody can read |
| A Cargo feature | Cargo merges features across a workspace, so the tests would not run the program that ships |
| Rules 3, with 2 as the newest | This release would take a later one's real rules 3 for its own draft |
| **Rules 255, which no caller can name** | Only tests reach them. A checkpoint has their section only if they are in force |

## What is built

| Entry | Subject |
|---|---|
| [154](154-two-lanes-for-requests.md) | The layout of a request, the records, and what they cost |
| [155](155-holds-and-the-basis-of-a-step.md) | Holds, and what ties a step to the one before it |
| [156](156-a-members-day-and-the-houses.md) | Positions, listings, members' own accounts, totals and withdrawals |
| [157](157-a-step-at-the-gateway.md) | The gateway, the ID index, the leader's expiries and the simulator |

The tests name these promises. They belong in `docs/promises.md` once the rules are on. P2 and P4 hold for each step, and P3 counts held funds as spent.

| # | Promise |
|---|---|
| P8 | A step has one time everywhere. It is not before the previous step's, nor before a credit that it spent |
| P9 | Both parties see the reference exactly as it was sent |
| P10 | A hold ends exactly once. It is never posted for more than was held, nor at or after its expiry, nor declined for the payer's funds. While the ledger serves, it does end |
| P11 | A payment's settled returns never exceed what it settled, and each takes effect at most once |
| P12 | Linked legs settle together, with one time and in one cut-off, or not at all |
| P13 | No pay, hold or post succeeds at or after the deadline |

## What remains

**The gateway.** It has single steps, a payment's lookup and the live position (`service::PaymentCall`). It lacks:
1. Steps in batches. The ledger has `Command::ChainedStep`, but `Chain` and `TransferTask` take only plain transfers.
2. Notices and each posting's `PostingDetail` in `FeedPage` and `StatementPage`. The scans return both, and `queries/feed.rs` and `queries/statement.rs` drop
   them. The live feed must also send a page that has only notices.
3. `held`, `available` and the block's revision in an account's reply (`Partition::held`, `block_revision`).
4. A statement's `span` and `is_final`. It must wait for the barrier's own epoch, or an idle ledger's time is old. Sign the span into the cursor.
5. Calls for `accounts_of`, `plan_declines`, `quota`, `cutoffs_after` and `cutoff_totals`, with their rights and cursors.
6. Calls that log `OpenOwn` and `BlockOwn`. `Replica::answer` drops `Event::ChangedOwn`.
7. `not_enabled` for those two, `Position` and the three new `Change`s, **before** they are logged. A node of an earlier release could not read them, and the
   ledger's own refusal of a change uses its ID up. Steps are refused in time.
8. A check value for a step between the API and the gateway. It has one from there to the entry.

**The API.** Everything: the protocol's calls and replies (new ones, since an old node would skip a new field of `Transfer` and settle a hold outright), the
HTTP routes, the OpenAPI file, a stable reason for each `BadStep` and `OwnChange`, roles, admission as a transfer, the log of an operator's steps, and metrics
for open and overdue holds. `wire` and `admin_json.rs` have placeholders; search for `Rules::PAYMENTS` and `Call::Payment`.

**The clients.** All three libraries, the command line, the console, quoting in CSV, `bench --confirmed`, and the integration guide with its test. No latency
has been measured: neither a step's, nor a feed's, nor that of transfers while a million holds expire.

**The simulator.** It has 13 scripts and `--payments`. It lacks the calls above, feeds and statements of the payments' members, admin operations on their
accounts in random runs, a script in which a recovery takes a step's basis away (the ledger's tests have that), and the run of 100,000 seeds. Payments should then
join the ordinary load.

**The checkers.** Neither `checker` nor the Go checkers know a step. They need P8 to P13, and P6 with holds. The simulator keeps payments from `checker`
(`payment_workload::for_the_checker`). `verify` does not compare listed declines or a cut-off's totals with the archive.

**The switch.** Give the rules the next number, add a history with every step to `upgrades.rs` with its own pinned hash, freeze a fixture, and return a
transfer of `d1827beb` in the upgrade drill. Members must be told first that a posting's key becomes (transfer, step, leg, account), since any may receive a return.
A member-wide debit cap, currencies and an ISO 20022 gateway are left out on purpose.
