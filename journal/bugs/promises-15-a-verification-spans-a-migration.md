# promises-15: A verification that spans a migration calls a sound cluster unsound

**Status:** Open. No answer to a member was wrong.

**Found by:** The black-box check's `upgrade`, with seed 93004 on `be87fd9d`, which a model wrote and ran.

## How it shows
The `meridian verify` of `d1827beb` began 2 s before the stop, and ended 8 s after the new program had started. It said `NOT SOUND`: in every partition, three replicas differed from the other three
in their "sums, recent IDs, work in flight or audit log". It named no account and no archive. No later verification found anything, and the last said `sound`.

## Cause
This is inferred from those times and from the code, and was not reproduced. The command waits for nodes that restart, so it compared evidence from the old program with evidence from the new one.
The evidence has a digest of a partition's state, and the new release's state also holds the rules.

## A possible fix
Put the state's version in the evidence, and call a verification with two versions incomplete. The old command cannot be changed, so a node would also have to refuse it the evidence for a verification that began before the migration.

## Tests
None is expected to fail. `upgrade` fails whenever one of its verifications is partly done at the stop, which was one run of three.
