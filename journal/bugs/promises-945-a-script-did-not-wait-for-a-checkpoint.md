# promises-945: A script did not wait for the checkpoints that it needs

**Status:** Fixed.

**Found by:** `.ci/run` at `a6a22845`, with `meridian-sim --seed 5 --script site_falls_behind_again_while_a_stopped_machine_is_being_removed --production-roles`. It was 1 of 60 seeds.

**How it showed.** The script's setup failed: the recovery needed no fallback. No promise was broken.

**Cause.** A recovery needs a fallback only once site B has checkpoints that are later than the partition which is behind. The script waited two seconds for them.
With that seed, b2 and b3 wrote none from 6.5 s to 8.8 s. That fits a checkpoint of the partition that is behind: it waits for an entry that cannot come, and gives way to the others after `CHECKPOINT_PATIENCE`, which is also two seconds.
So the present copies were still consistent, and the recovery rightly used them.

**Fix.** After the same wait, the script also waits for those checkpoints, as its neighbours do. Its seeds, faults and checks are unchanged.

**Test.** It passes with 60 seeds in each placement of roles. With the plant `replica_moves_while_its_site_catches_up`, 20 of 20 runs lose the epochs.
