# 1781. A standby carries a recovered ledger's signed word to the old site

**Status:** accepted.

## The problem
A site that a recovery has given up serves on until it meets the new ledger. The standby calls both sites, so it may reach both ledgers while they do not reach each other. It only stopped following.

## Options

| Option | Why not |
|---|---|
| A field in the standby's report | The standby's key alone could stop the ledger. So could any node at an old address that names a greater ID, without having replaced anything |
| A code under the placement key | The standby has that key |
| **A node of the new ledger signs, and the standby only carries** | Chosen |

## The details
- A node signs only if its handshake would say the same, and an old node takes the word as it would that handshake. So the witness's key counts for nothing, and revoking the signer undoes it.
- **The standby's machines have nodes' certificates of the same authority,** and could sign a word themselves. So the signer's certificate must be of the old ledger's own generations. A recovery's survivors have those.
  A restore's nodes do not, so its news is not carried. A restore is usually at other addresses, which the standby never calls.
- The standby stores the word, since it may reach the two ledgers at different times.
- Nothing waits for any of this, and no other defence is removed.

Whoever can stop a ledger this way has a data node's key of that ledger, and could do so by a handshake. With the standby's key too, the API's port is now enough.

Tests: `a_standby_stops_a_site_that_was_given_up_and_that_only_it_reaches`, and `a_standby_stops_a_ledger_only_with_the_word_of_a_later_ledgers_data_node` for six kinds of false word and a revoked one.
