# security-11: A revoked key could vouch for itself at a node that was out of touch

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of the fix of security-1 found two ways by reading. The first was then run.

- A node that reaches nobody asks the nodes in its peer's topology. The thief of a3's key listed itself as `A3`, and the node, b3, as `B3`. Those counted as
  two opinions, so b3 took the thief's policy.
- A node stopped listening after three opinions. In a site that returns, those can be the thief's and two that are out of date, although informed nodes are within reach.

## Cause
TLS ignores the case of a host name, and nothing compared the certificate's name with the one that was dialled. And the thief's own opinion counted towards the majority.

## Fix
Whoever dials a node requires a certificate with exactly that name. A survey ends early only with one opinion more than a majority.

## Tests
- `revocation::a_revoked_key_cannot_vouch_for_itself_under_another_spelling_of_its_name`. Without the fix b3 had the thief's rate limit.
- `contact::tests::a_thief_and_two_nodes_that_are_out_of_date_do_not_end_a_survey_by_answering_first` failed with the old threshold. That race was not run on processes.

## Cost
A node without a leader that reaches just three others, while the rest time out, waits 400 ms before it makes a link. Speed was not measured.

## Review
A reviewing model read the survey, and found no way for one key to count twice. The test on real processes now passes even without the comparison of names. By reading, two later rules each stop its attack as well: a node takes nothing
from a key with its own name ([security-16](security-16-a-key-with-the-nodes-own-name.md)), and a survey keeps one opinion for each certificate. So no test guards that comparison by itself.
