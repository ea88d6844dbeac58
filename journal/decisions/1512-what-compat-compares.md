# 1512 Two releases are compared by samples of simulated runs, and by a drill

**Status:** Current.

- A change that somebody forgot to gate passes every other test, since those run one release.
- `./test.sh compat` has the older release read what the newer sends and stores in simulated runs, and then runs both real programs through `meridian drill rolling-upgrade`.
- Until a release is frozen, a patch makes the newer one. Six ungated changes are planted in it, and each must be caught.

## The options

| Option | For | Against |
|---|---|---|
| Compare the two simulators' runs, seed by seed | No new code | Any change to a timer redraws every run, though it is compatible |
| Keep a frozen file of encodings | No second build | It shows that the newer release reads the older, and not that the older reads the newer |
| The drill alone | Real files and frames | Its load has plain transfers only, and a short run may write no checkpoint |
| **Samples, and the drill** | The samples have payments, recoveries and changes of machines. The drill has what the simulator fakes | A second build |

## The planted changes

One build has them all, and a variable chooses one.

| Ungated | Caught by | With |
|---|---|---|
| Entries | Samples | The older release does not know the entry's version |
| Records, and receipts | Samples | A result differs from the receipt in the log |
| Checkpoints | Samples | The bytes differ |
| Frames | The drill | The first upgraded machine never rejoins |
| Log segments | The drill | The first machine that goes back refuses its log, and leaves it as it is |

No change to a `Message` is planted, because the patch would have to touch the end of that type, which changes often. A unit test adds a byte to a sampled message.
Nothing demands that every variant occurs in the samples, so a rare message can still slip through.

## Measured

The drill ran on a machine with 32 cores and a load average over 100, with debug builds, at 1,000 transfers a second. It answered 91,396 transfers in 22 steps, and none was wrong.
Its pauses were 48 to 165 ms, and 105 ms for the loss of a site. The steps that only ran `verify` had 48 to 115 ms, so those figures are the machine's. **The limit of 50 ms has not been shown.** That needs release builds, a quiet machine and the contract's rate.
For the same reason `compat` prints the limits that were missed, and fails only for a wrong answer, a crash or a step that does not end.

The second build took four to five minutes on that machine, so `compat` is no part of CI. A test there checks only that the patch applies.
