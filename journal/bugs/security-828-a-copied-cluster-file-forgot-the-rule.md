# security-828: A host forgot its `approvals on` when it got another host's cluster file

**Status:** Fixed.

**Found by:** A model acting as a tester of `4702c5b8`, on installed nodes.

**How it showed.** One host took a backup, and turned the two-person rule on. Another recovered the ledger, and its cluster file was copied to the first, as the manual says. After a restore from the first, one operator alone funded an account.

**Cause.** The fix of [security-138](security-138-a-loss-undoes-the-two-person-rule.md) kept a record of the host in a file that hosts share.

**Fix.** `approvals on` also makes the file `cluster.two-person` beside it, and `approvals off` deletes that.

**Test.** `a_host_remembers_its_two_person_rule_although_it_gets_another_hosts_cluster_file` runs real processes, and failed without the fix.

**Cost.** A host that ran `approvals on` with an earlier release must run it again to get that file.
