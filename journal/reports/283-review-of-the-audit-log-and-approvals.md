# 283 Review of the audit log, roles and the two-person rule

Model-reviewed, by a model that wrote none of it. It read decisions [268](../decisions/268-the-audit-log-lies-in-the-archive.md) to
[270](../decisions/270-approvals-are-lines-of-text.md) and their code. Then it acted as one operator with every role, on seven processes that `init`, `pack` and `install` had set up on
loopback addresses. Step 6 of the deployment guide worked there as written.

**It found no way to move or create money alone, or without an entry.**

## Found
| What | Now |
|---|---|
| A flood of notes hid later acts | Fixed: [security-74](../bugs/security-74-a-flood-of-notes-hides-an-act.md) |
| A drained node's backups were not audited | Fixed: [security-75](../bugs/security-75-a-backup-from-a-drained-node-is-not-audited.md) |
| Large proposals caused a failover | Much milder, but still with elections on a busy machine: [security-76](../bugs/security-76-large-proposals-cause-a-failover.md) |
| After a funding of an unknown account was approved, the proposer opened that account for a member of her choice, and funded it | In docs/security.md. Both acts are audited. An act's line could name the owner |
| A restore from before `approvals on` has the rule off, and does not say so | In docs/security.md |
| By reading: whoever follows the deployment guide alone has held every key; `backup` can sign a false backup; an approval can last 7 days; a backup's note can wait behind a flood until its node is removed | In docs/security.md |

## What held
**Tried.** A transfer, a post, a void, a batch, an ordered batch, a funding, a higher limit, an opening with a limit, turning the rule off, and approving one's own proposal were refused.
A member then settled under the ID of a barred transfer and funding. An approved funding that was sent twice paid once. A signing request chose neither its name nor its roles.
The audit log stayed readable after three entries of 2 MB. Labs that earlier releases had made under rules 1 and 3 were upgraded: an old funding stayed paid once, new acts were barred, and `verify` passed.

**Only read.**
- A mandate stays with its commands. `Backlog::take` separates only cut-offs, which need none. `encode_checked` drops commands but no mandate, and `log_once` drops both.
  Every step of an operator's task runs inside `accompany`, and an ordered batch has one log.
- The first entry turns the rule on with the rules, and until then the gateway holds operators' acts back. A restored cluster's file does not wait for rules that its ledger may lack.
- Each line of `Call::acts` has all its call's fields. An operation's ID is new only if its lookup reaches the window, and the IDs from before rules 4 stay in memory.
  The index and the objects' tables have admin keys, and no return's number reaches those.
- A barred command can leave a member's transfer undecided for an epoch, but cannot decline it.

## The changed tests
| Test | Verdict |
|---|---|
| `returning_site_catches_up_within_its_rate_limit` | As strict. A member's command is what an operator's was, and the limits stand |
| The two `a_restored_ledger_*` | The first now allows notes after the old entries, and nothing else. The second counts every funding, which is stricter |
| `an_operation_repeated_before_…` | One of six repeats is told to look again, which the gateway does. It still demands one posting and one entry |
| `admin.rs`, `first_day` | Stricter |
| `recovery_by_shell` | As strict. Another test recovers with the rule on |
| Both checkers | As strict on what they checked. **Neither checks the new promises:** the Rust one takes `approval_required` as an unknown outcome, and the Go one does not demand an entry for an operator's payment |

## Not covered
A recovery that loses `approvals on` and an admin ID in object storage were not run. The gRPC encoding, the clients, the feed's marks,
the scan of the audit log and the verification of archived cut-offs were not read.
