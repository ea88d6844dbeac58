# Queued writes to the log

The patch lets up to 16 writes be in flight, and has the log's thread merge those that wait. The simulator's disk does the same, and a crash keeps any prefix of them.
It gained nothing: see [decision 173](../../decisions/173-queued-writes-gain-nothing.md).

Before learners wrote lazily, it passed replication's 121 scenarios, 100 random seeds, 200 power cuts on the faulty disk, and the first 430 of 1,128 script runs. The rest were not run.
In this form, which is merged with lazy learners, it has not been run. Its two planted bugs have not been run either.
