# promises-15: A verification that spans a migration calls a sound cluster unsound

**Status:** Fixed. No answer to a member was wrong.

**Found by:** The black-box check's `upgrade`, with seed 93004 on `be87fd9d`, which a model wrote and ran.

## How it shows
The `meridian verify` of `d1827beb` began 2 s before the stop, and ended 8 s after the new program had started. It said `NOT SOUND`: in every partition, three replicas differed from the other three
in their "sums, recent IDs, work in flight or audit log". It named no account and no archive. No later verification found anything, and the last said `sound`.

## Cause
This is inferred from those times and from the code, and was not reproduced. The command waits for nodes that restart, so it compared evidence from the old program with evidence from the new one.
The evidence has a digest of a partition's state, and the new release's state also holds the rules.

Four tries with real migrations did not reproduce it either. The restarted nodes never reached the marker, so the command said `incomplete`.

## Fix
A process gives evidence only for a verification that it heard of before that began. It answers any other with 409 `verification_interrupted`. A migration stops every node, so no verification
has evidence from two releases, whichever command asks.

After its timeout, the command used to stop saying that the verification had begun. A node that restarted then, and whose first answer was lost, could still give evidence.
It now goes on saying so. Only a node that still awaits a replica is asked otherwise, and any failure then ends that node's part.

## Test
`a_node_that_has_restarted_gives_no_evidence_for_an_earlier_verification`. It fails without the fix.
`no_evidence_is_taken_from_a_process_that_started_after_the_verification` covers the command.
They show that evidence from two releases cannot be mixed. The first run's verdict was never reproduced, so they cannot show that it had no other cause.

## Cost
A node that restarts during a verification always makes it incomplete. A long verification has an audit entry for each hour.
