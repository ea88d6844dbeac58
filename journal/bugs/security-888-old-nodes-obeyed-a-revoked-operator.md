# security-888: Amid an upgrade, a revocation succeeded although old nodes still obeyed the key

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester of [security-826](security-826-machines-that-never-ran-held-up-a-revocation.md), on a lab with two releases.

**How it showed.** b3, the witness and a machine without a replica ran `4702c5b8` behind a cut. `certs revoke --operator alice` exited with 0, and alice then set a rate limit at b3.

**Cause.** The command left out the machine without a replica, because no node acts on its word. But a node of `4702c5b8` does.

**Fix.** The command leaves out such machines only under rules 8, which no earlier release knows.

**Test.** `a_revocation_counts_every_machine_while_an_earlier_release_may_run`, on real processes.

**Cost.** Until the rules are switched, machines that never ran can still make a revocation exit with 1. It is in force at the nodes that answered.
