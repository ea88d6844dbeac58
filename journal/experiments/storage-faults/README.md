# Storage faults under load

These scenarios run a lab on [the faulty disk](../../../testing/faultdisk/README.md). Their load remembers every answer, retries old IDs all the time, and checks every balance at the end.
Each takes some minutes and up to 5 GB, so they are not among the tests. `standby` needs pytest.

```sh
python scenarios.py PROGRAM /dev/shm/faults power 1
python scenarios.py PROGRAM /dev/shm/faults migrated 1 OLD_PROGRAM
```

The scenarios are `power`, `flips`, `gap_fsync`, `rejoin`, `objects`, `migrated` and `standby`. A run that fails keeps its folder.
