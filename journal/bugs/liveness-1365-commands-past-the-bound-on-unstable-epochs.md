# liveness-1365: Commands were logged past the bound on unstable epochs

**Status:** Open. It fails CI.

**Found by:** The simulator, with seed 2243, in which that bound is four epochs.

**How it showed.** After an upgrade under faults, partition 0 committed commands after those of epoch 6, while only epoch 2 was stable. The bound limits memory. No promise to a client was seen to break.

**Cause.** It is not proved. The switch of rules may be the command: `Replica::propose` adds it without asking `awaits_stability`, and does not count it in `last_commands`.

**Test.** `meridian-sim --seed 2243`.
