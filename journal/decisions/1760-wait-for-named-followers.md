# 1760 After a full stop, the ledger can wait for the followers of named members

**Status:** Current. It is off until a member is named.

## The problem
If every disk goes back and there is no standby, only a feed cursor shows the loss ([1080](1080-a-feed-cursor-proves-a-loss.md)). It keeps the money from being spent again only if it arrives within a second.
The fault that stopped every node may well have cut the members off for longer. A model's [reading](../reports/1180-a-second-reading-of-tests-promises-and-limits.md) pointed out that the second is a choice, and no impossibility.

## The choice
`awaited_followers` in the cluster file names members. After a full stop the ledger serves only feeds until each has sent a cursor that every partition accepts, or until two operators vouch for every disk.
It is the standby's gate, with one more map in the word that the nodes already pass on.

| Question | Answer | Why |
|---|---|---|
| Where are the names? | In the cluster file | The policy and the log are on the data disks, and go back with them. The file is read at a start, which is when it matters |
| One node's file lacks a name | The nodes pass the names on, and each awaits all | One node that resumes takes the others along |
| A follower has no cursor, or one of another ledger or an earlier release | It gets its pages, and ends no wait | It has seen nothing that the ledger could have lost. While the ledger waits, its next cursor does not name the ledger either. Otherwise any `meridian feed` at that bank would end the wait with its second page |
| An operator sends the member's cursor | It ends no wait | Operators can have the key that signs cursors |
| A follower sends an old cursor | It ends the wait | The ledger cannot know that a later one exists. Only its disks could say so |
| A member has several followers | The first ends the wait, and the second for all followers then begins anew | They cannot be told apart, but they mostly come back with the same link |
| The member has left, its certificate is revoked, or its number is mistyped | The ledger waits, names it, and operators vouch | The ledger's own list of members may have gone back too |
| A recovery, a restore or a promotion makes a new ledger | It waits for nobody, and its nodes log a warning until the file names it | A client stops at a change of ledger until its bank has reconciled, which needs a ledger that answers |
| A load balancer goes by `/readyz` | That succeeds, although the mode is `unavailable` | Otherwise the wait would keep out what it waits for |

Our first version took a node for ready if nothing else had made the ledger unavailable. But the leaders report that they refuse calls, so no node ever was. Four scripts showed that at once.

## The bound
**No call but a feed is answered from earlier disks, if a named member's first cursor after the stop has passed a lost posting, however late that cursor comes.** The same holds for any member's cursor that comes up to a second after the last of those.

It does not help in these cases:
- The lost transfers gave no named member a posting that its follower had read. So name members that have postings all the time. A live follower is about 20 ms behind.
- The follower has gone back too, or begins again from an older cursor.
- Every cluster file has gone back to before the member was named.
- Operators vouch wrongly.

## Why it is off by default
A named member can keep the ledger waiting after every power loss, by being slow to reconnect, and each name adds such a bank. No member is right for every house, and waiting for all of them would need operators after nearly every full stop.
When every follower is prompt, it adds only their delay to the one second. Nothing is added while the ledger serves.

## Tests
Four scripts in `proved_losses.rs`, each of which catches a plant: `named_follower_is_not_awaited`, `first_follower_speaks_for_its_member`, `new_reader_ends_the_wait_for_a_follower` and `peers_names_of_followers_are_ignored`.
On real processes, `a_named_members_late_follower_stops_a_ledger_whose_disks_have_gone_back_before_it_answers_anybody` and `a_sound_ledger_waits_for_a_named_follower_until_it_comes_or_operators_vouch` both failed with a server that ignored the names.
No random run names a member, and no real load balancer was tried.
