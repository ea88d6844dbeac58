# security-420: The witness counted its statements as saved although the write had failed

**Status:** Fixed.

**Found by:** A model that read the code.

## How it showed
By reading, and then in a unit test in which `statements` cannot be replaced. The witness saved its policy, and so confirmed a revocation that it could not prove after a crash.
A recovery believes only the statements, so it could have brought a revoked certificate back. The witness could also adopt a topology that it could not prove.

## Cause
`Statements::save` logged the error and went on, in the belief that a failing disk would soon stop the node. An idle witness writes no log, and one file can fail alone.

## Fix
It returns the error, the statements stay unsaved, and the policy's write fails with them. The witness tries again every second.

## Test
`statements_that_cannot_be_written_do_not_count_as_saved_and_hold_the_policy_back`.

## Cost
While the file cannot be written, the witness confirms no revocation and adopts no topology.
