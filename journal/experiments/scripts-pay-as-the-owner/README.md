# Scripts that pay as the account's owner

The simulator's scripts pay as an operator, whose audit entry adds an epoch. That once hid a planted stale read. `owner.patch` makes the owner the default.
With it, the first 430 of 694 scripts' tests passed, and none failed. The run was stopped for lack of time, so the patch is not applied. Run the rest before applying it.
