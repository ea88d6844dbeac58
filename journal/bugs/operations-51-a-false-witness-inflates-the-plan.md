# operations-51: A false witness's statements could make a recovery's plan as large as it liked

**Status:** Fixed.

**Found by:** The reviewing model of an earlier fix.

## How it showed
By reading, in a review of [operations-40](operations-40-a-resumed-recovery-forgets-a-revocation.md). The plan carries the witness's statements unchecked, and every survivor stores it. Gigabytes of them
could fill a survivor's disk. Once one data node had stored that plan, every later run would have to complete it, even with an empty witness.

## Cause
The statements used to be sent and forgotten. They had no limit, and got none when they became part of the plan.

## Fix
The command refuses a witness whose statements exceed 128 MiB, before it seals anything and again when it makes the plan. It tells the operator to provide an empty witness.

The plan also has the summary of the witness's disk, as it always has. That is refused in the same way if it exceeds 16 MiB in the compact encoding. In the stored plan, a false one can be some twenty times as large.

The command still reads a witness's whole answer into memory. If that stops it, nothing has been stored, and an empty witness is the way out. That has no test.

## Tests
`a_false_witness_cannot_fill_the_survivors_disks_with_its_statements` and `a_false_witness_cannot_fill_the_survivors_disks_with_the_summary_of_its_log` each failed without its limit, because the plan was made. We ran nothing on real processes.

## Cost
A true witness with that many revocations would be refused too, but a running node accepts only half as much from it in one frame. A true summary reaches its limit only if about a hundred partitions have each
changed their leader 8,000 times while a replica was away. No format changed.

## Review
The model who found it wrote the fix. A second model read the limit on the summary and its test, and found no fault, but ran nothing. It applies only to the witness, and an empty witness always passes it.
