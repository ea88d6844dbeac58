# 102 Put plain data below the logic, so that modules form layers

**Status:** Current.

- In `replication`, 33 of the 47 files were in one import cycle around `ClusterView`, which had 20 public fields.
- Its modules now form layers that a test checks, and its central safety rules are pure functions with table tests. That cost 244 lines.
- Seven other crates lost their cycles too. `ledger`, `recovery` and five of the testing crates keep theirs.

## The problem

No file of `replication` could be read by itself. `Grant` was defined beside the code that issues one, so the packet format imported the
witness's logic, which imported the view of the cluster, which imported the packet format. Any module could assign to the view's fields.
Whether the grant can pass from one site to the other could be tested only by running a cluster.

## How we measured

A throwaway script read each crate's `use` lines and paths, without tests and comments, and followed re-exports. It then found the strongly
connected components. It does not see a method call on a type that the file never names.

We counted in two ways. The first takes each file as a vertex. That count includes a parent and its own children, which is natural: the
files under `replica/` all implement `Replica`. The second takes sibling modules as vertices, each together with its children. A cycle
between siblings is what we set out to remove.

| Crate | Files in the largest cycle, before | After | Sizes of the cycles between siblings, before | After |
|---|---|---|---|---|
| `replication` | 33 | 9 | 11, 2, 2, 2 | none |
| `node` | 22 | 6 | 13 | none |
| `server` | 13 | 11 | 5 | none |
| `store` | 7 | 4 | 5 | none |
| `api` | 8 | 8 | 2, 2 | none |
| `config` | 2 | 0 | 2, 2 | none |
| `client` | 3 | 2 | 3, 2 | none |
| `meridian` | 26 | 8 | 3 | none |
| `wire`, `plants` | 3 each | the same | none | none |
| `ledger` | 23 | the same | 9, 3, 3, 2 | the same |
| `recovery` | 3 | the same | 3 | the same |
| `sim` | 20 | the same | 10, 3, 3, 3 | the same |
| `drill` | 14 | the same | 13 | the same |
| `load` | 11 | the same | 11 | the same |
| `checker` | 9 | the same | 3, 3, 3, 3, 2 | the same |
| `lab` | 2 | the same | 2 | the same |

The other crates had no cycle.

## What we changed in `replication`

| Step | Lines outside tests afterwards, from 7,056 |
|---|---|
| `Grant`, `LogId`, `Effect`, `ReplicaStatus` and the encoding moved to modules of their own. The logic that changes the topology moved to `membership`, above the view | 7,111 |
| The view's fields became private, apart from three parts that keep their own state private: the clock, the peers and the commit dependencies | 7,277 |
| The safety rules became pure functions. An unrelated change removed a few lines meanwhile | 7,300 |

We had wanted the crate not to grow, and it grew by 3.5%. Two thirds of that is the price of private fields: accessors, small methods, and
the lines that rustfmt then wraps.

| Rule | Function | Rows in its test |
|---|---|---|
| Issuing, renewing and releasing the grant | `arbitration::next_grant` | 14 |
| The vote floor after a restart | `restart_recovery::floor_from_poll` | 8 |
| Who may vote or campaign | `RestartRecovery::allows_vote_for` | 4 |
| Whom the witness hears | `witness::may_act_on` | 8 |
| A grant that the witness has forgotten | `Witness::on_unknown_grant` | 3 |

The witness gate, the witness's vote, `Grant::covers` and `arbitration::reconcile` were pure already, and had their tables.

## Keeping the cycles out

We argued these, and built only the last.

| Option | What it costs |
|---|---|
| One crate for each layer | The compiler would enforce it, but private items would have to become public |
| The measuring script in CI | It is a rough parser of Rust, and would need a list of the cycles that we accept |
| **A test that reads the table of modules in `lib.rs`** | It covers only the top-level modules of `replication`. It is about 35 lines, and also keeps that table complete |

## What we left

- **`ledger`.** Its subjects each add methods to `Partition`, whose state holds a part from each of them. Untying that means a new
  interface between the state machine and its parts, which is best designed when the commit path is next rewritten.
- **`recovery`.** A plan is computed from the survivors' directories, and a sealed directory stores its plan. We think that this is natural.
- **The testing crates.** Their cycles are not all natural, and we did not work on them.
- **`backup` still depends on `server`,** for one type, `RestoreTarget`. A restored directory must have exactly the identity and the initial
  topology that the server derives from the cluster file. Moving that derivation to `store` would make the store depend on `config` and its
  TLS, and a copy could drift. Only `meridian`, `lab` and `drill` use `backup`, and the program that contains them links the server anyway.

## What we checked

We compared checksums of the simulator's most detailed trace, which has every message and disk job, before and after each step in
`replication` and `node`. Each comparison had about 450 runs: 200 seeds, every script, and three seeds without each of 14 safety rules.
All were identical. Other changes landed between the steps and altered the traces, so there is no single comparison from end to end.

Each new test failed when we broke its rule. The eight planted bugs whose quotations or surroundings changed most are all still caught, by
random runs and by their scripts. We did not run the whole list of planted bugs to its end, and did not measure speed.
