# 164: A model's review of the fixes to recovery

A model that wrote none of it reviewed decisions 139 to 143, the tests that they changed, and the shortened runbook and guides.

## Findings
| Finding | Outcome |
|---|---|
| [A resumed recovery fenced nothing](../bugs/operations-100-a-resumed-recovery-fenced-nothing.md) if its survivors had changed | Fixed |
| [The advice after a restore could pay twice](../bugs/operations-101-the-advice-after-a-restore-could-pay-twice.md) | Fixed |
| [A recovery can miss a wrong result](../bugs/operations-102-a-recovery-can-miss-a-wrong-result.md) | Open |
| Members were not told to store a resent transfer's new `time`, so a second change of ledger could pass it over | Step 5 says so |
| The runbook's row for a branch that only the witness has led to a recovery that announced no loss | It announces one |
| The guides had lost two cautions: copy a very old node's directory, and do not get past a rival run by naming more machines as lost | Put back |
| Decision 143 says that the true witness makes `--stopped` needless. A site that is given up with a running machine of the other also serves on | Left, as fault B of the fault model |
| Two resumed runs that mark each other's survivors at the same moment are both refused until `superseded` is deleted. This was read, and not run | Left. Neither converts anything |

## On real processes
Each ran once. In the first three, site A is lost while half of site B has caught up, and every recovery put fallbacks back.

| Situation | d1827beb | With the fixes |
|---|---|---|
| One grant covers two outages | The transfer is lost | Kept |
| Site B was evicted | Not run again | Kept |
| Fallbacks that d1827beb made, after `migrate` | | Kept |
| The old runbook's advice for a node with lost transfers | An invoice is paid twice | See `losses.rs` |
| `recover --yes` with an empty witness | Accepts the loss | See `losses.rs` |

The first reproduction froze the witness, and failed twice in its setup: a witness that has lost time rejoins as after a restart, so site A rightly waits for site B. We cut the witness's links instead, for both programs.

## The changed tests
- The deleted tests and the replaced plant about clocks tested deleted code. The simulator now checks the stated time by epoch, which is what is promised. It no longer demands that the time is recent, but the plan's unit tests fix its exact value.
- The script for a change of leader allows 8 fallbacks, and the others 4. Keeping every copy would give at least 12, so it still catches that. There is no fixed cap.
- The simulated disk keeps the archive that a fallback's checkpoint covers. That is right, since it was fsynced before that checkpoint.

The rule for fallbacks and `Epochs::time_by` were read, and no fault was found. The plants and the simulator were not run, nor the situations of the tests of fencing on d1827beb.
