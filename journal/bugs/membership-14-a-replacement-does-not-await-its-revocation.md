# membership-14: `machines replace` and `remove` counted a revocation as done once one node had saved it

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
A review of security-1 found it by reading. The guide said that the old machine could do no harm once `replace` had returned, but a node that was cut off still trusted its key.

## Cause
These commands had their own code for revoking.

## Fix
They follow the rule of `certs revoke`, and so does `add` for a name that was used before. The change of machines is made first, so a node that is down does not hold it up. The command
then names that node and exits with 1, unless it is given with `--stopped`. `meridian lab` does not wait, because its old machines are not stolen.

## Tests
`machines::a_change_that_is_run_again_finishes_its_work_and_undoes_nothing` repeats both commands while another node is down. Without the rule, `replace` exited with 0.

## Cost
A script that replaces a machine while another is down must name that one. The Rust client's three functions return the revoked serial numbers.

## Review
A second model replaced two machines of a dead site, a machine while the witness was down, the witness, and a machine after a recovery, all on processes. Each worked
with `--stopped`, as did repeating a command that had exited with 1. That option was not checked: see security-20.
