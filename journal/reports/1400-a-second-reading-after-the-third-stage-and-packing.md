# 1400: A second reading of the tests and the manual, after the third stage and the packed archive

A model that wrote none of the changes read every test, checker, script, drill and plant that changed between `b354159c` and `bd4f947b`, and the changes to the manual.
A finding comes from reading unless it says that something was run.

- Most changed tests are as strict, or stricter. Eight had become weaker and are restored, and two plants could no longer be built.
- The main finding: **no script noticed a gateway that trusts an old view,** because the script that did had come to pass for another reason.
- No promise in `docs/promises.md` is weaker. One wait is new: after a full stop, one dead machine of a standby keeps the ledger down until operators vouch.

## Weaker, and restored

| Test | What had happened | Now |
|---|---|---|
| The plants `silent_log_is_skipped` and `ordered_transfer_cannot_spend_earlier_credits` | Their texts matched twice and never, so no plant could be built | The planted copy builds |
| `replication_of_a_gateway_hangs` | Its replay now needs execution, which is held up too. So the plant `gateway_trusts_an_old_view` escaped in 20 of 20 runs | `caller_is_revoked_while_its_gateway_has_an_old_view` fails in 20 of 20 with it, and in none without |
| The simulator's check of calls' deadlines | It follows each turn of the gateway, which now has a turn only when it is woken. A gateway that sleeps through its ticks answers late, and before the check | `gateway_that_has_no_other_work_keeps_the_deadlines`, which fails in 20 of 20 with a new plant, and in none without |
| The Go checker's `flipABit` | It chose only among a segment's first 16 KiB | It chooses any byte, and damages each file that has it. Six flips in a lab were each named, five of them in packed blocks |
| `a_checkpoint_is_not_installed_unless_its_archive_is_durable` | It failed only the plain file's fsync, and nearly all records are in the packed one | It fails either |
| `an_index_is_not_rebuilt_past_damage_that_may_hide_an_id` | It unpacks its archive first, so it tests only the old layout | `an_index_is_not_rebuilt_past_a_damaged_block` is beside it |
| `old_history`, and the drills that wait for a segment to leave the disks | They looked only for the packed file. They would miss a plain one that stayed, and one took a new archive for one whose start had left | They look for both, and the test wants a later segment |
| `an_id_that_a_lost_sector_turns_into_a_record_does_not_prevent_the_repair` | It was not changed, but the sector that it zeroes had become a hole behind a packed block, so nothing was damaged | Its archive is too short to be packed, and it requires the damage to show |
| `confirmed_payments_end_once` | It wanted four references for a hold, and then over three. The workload implies at least 3.8 | Over 3.7. One run had 4.07 |

## Weaker, and not restored

| Test | What is lost | What would restore it |
|---|---|---|
| `bench --confirmed`, and the drills with that option | A post no longer overtakes its hold at the payee's node ([1200](../decisions/1200-payees-that-take-their-time.md)). Its figures cannot be compared with earlier ones | A share of payees that post as soon as the payer has its answer |
| `test_a_restart_after_a_failed_fsync_leaves_no_hole_in_the_archive` | It fails only an fsync of the packed file | A second case for the plain one |
| The process tests `losses` and `verify`, and the store's `a_repair_does_not_bring_it_back` | They forge or damage plain files only | Nothing urgent: the Go checker's `forkAHistory` and `flipABit` use packed ones |
| The gateway's test of a new connection | It is now given the partitions, so only the simulator tests which ones a node's connection concerns | A test of execution's end |
| `call_joins_a_round_that_has_had_its_ping` | It still escapes its script, as [before](../bugs/promises-1181-four-plants-escape-their-scripts.md) | See there |

## As strict

| Tests | Why |
|---|---|
| The checker of payments | The rule for a lookup that finds nothing has only moved. Lookups that find a payment, or are forbidden, are now judged too |
| The naive ledger | Its test for free slots is the same inequality, rearranged. It gained ordered batches, and `reference.txt` is unchanged. The new invariants skip hostile runs, which had none |
| The simulator's stages and clients | Each stage is still delayed and hung. A chain of payments may be cut only where its payer changes, as a plain one may. `revocation_comes_with_a_drain` catches its plant in 20 of 20 |
| The drills | They also judge the worst 10 s of each step, returns, a post's way to the feed, and holds that expire although their payees were prompt. `region-loss` only shares a function |
| The store's other scenarios, and `standby` | Sizes and offsets follow the packing, and each damages bytes that are read. Two assertions went with the checkpoints' hurry |
| `forkAHistory` | It copies both kinds of file. It passed in a lab |
| Lost sums of holds, `malformed`, the API's fake, the learner's writes | The cases have moved or grown, or follow a decision |

Sixteen plants were run with their scripts, 20 seeds each. Fourteen were caught, and the two above escaped.
The run of `entries_without_commands_never_count` was stopped to spare the machine, and the repointed plants that name a `cargo test` were only compiled.

## What a program could notice

| Change | Judgement |
|---|---|
| `verify --json` names `.packed` files, and for `archives_differ` a directory | The earlier manual promised no form. It is in the changelog's table |
| After `approval_required`, an ordered batch's later rows with references get that reason, and no longer `batch_stopped` | Plain rows always did. Both are `forbidden` and may change. The guide now says so |
| A live feed counts as fewer reads | No limit is reached sooner |

## Written twice

A search for shared runs of six lines found 26 pairs, nearly all signatures and lists of fields. These are logic, and the last three were found by reading:

- `Routes::empty_requests` and `empty_verdicts`, and the checks that end a run in the ledger's `random/ordered.rs` and `random/mod.rs`.
- The raising of the limit on open files, in `iso20022/src/http.rs` and the server.
- The JSON of `ledger_changed`, in that file and `meridian/src/report.rs`.
- The sizes of a block and of a packed file's table, in two of the store's scenarios and the process test `standby`.
