# 270 An approval allows lines of text, and carries nothing out

**Status:** Current, from rules 4.

## The problem
One operator could create money, and pay from any account. A second must now agree, to exactly the same content. An import of 30 million accounts is 3,000 calls
to all partitions, and must be approved once. We chose by reasoning, and built one option.

| Option | Verdict |
|---|---|
| The proposal stores the request, and the approval executes it | An import would go through one log, and each kind of act would need a second way to be executed and answered |
| The second operator sends the same request again | A colleague's retry becomes an approval, and nothing can be listed |
| A proposal holds digests and a summary | The proposer writes the summary, so it can lie |
| **A proposal is a set of lines, and a node derives each call's line** | Chosen. The approver reads exactly what is allowed. It costs a third command |

An approval need not be used up, because each line has an ID or an account's number, and so takes effect once. Only a batch of openings has a digest in its line,
beside sums that the node has computed. The command makes the approver supply the file.

## Where it is enforced
We first meant the gateway to ask partition 0 before each grave act. That adds a round while the rule is off, tells the retry of a settled transfer that it needs an approval,
and lets a delayed command through after the rule is on. So every partition knows whether the rule is on, and bars a grave command that comes without an approval.
Only then does the gateway look for one. The gateway matches the content, as it checks an account's owner, because it alone sees a whole batch.

- Only the account's partition knows whether a limit rises. It leaves such a change out, and the ID stays unused.
- A proposal has the number of its audit entry. With an ID of the proposer's choice, she could have cancelled it and reused the ID while the approver was reading.
- A new ledger runs by rules 1 until its first entry ([135](135-the-log-alone-sets-the-rules.md)), so the very first import would have needed no approval.
  A gateway now holds operators' acts back until it has seen rules 4, if the cluster file says that the ledger began with them.

## Who is another person
Another name. We considered a list of approvers in the ledger, which takes two to change. It would stop the holder of the authority's key from inventing a name,
but not from issuing a certificate as Bob, as a member or as a node, so it gains nothing. That key must be guarded by two people instead.
`certs issue --request` now works for operators, so that nobody need ever hold a colleague's key.
