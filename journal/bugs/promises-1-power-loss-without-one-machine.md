# promises-1: After a power loss, the cluster resumed without an acknowledged transfer, and its money was spent twice

**Status:** Fixed. It is the same bug as [replication-1](replication-1-power-loss-without-one-machine.md), whose file has the cause, the fix, the tests and the cost.

**Found by:** The reviewing models of `eb8aab4`.
