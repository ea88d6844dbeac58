# liveness-1365: Commands were logged past the bound on unstable epochs

**Status:** Fixed.

**Found by:** The simulator, with seed 2243, in which that bound is four epochs.

**How it showed.** After an upgrade under faults, partition 0 committed commands after those of epoch 6, while only epoch 2 was stable. The bound limits memory. No promise to a client was seen to break.

**Cause.** Epoch 6 held the switch of rules, which a leader adds by itself. It did not count that as a command, so it took epoch 5 for the last that had any, and logged two barriers in epoch 7.
Nor did the switch itself wait for the bound.

**Fix.** The switch counts, and waits like any command. A leader that owes it asks for the stable epoch that it needs, since no call may do so.

**Test.** `switch_counts_towards_the_bound_on_unstable_epochs` failed with five seeds of six while the switch did not count. `switch_of_an_idle_ledger_waits_until_the_last_commands_are_stable` failed with all six while it did not wait.
Seed 2243 passed with this fix, before a change of the pace gave it another run.
