# replication-113: One machine of the other site kept a lone site answering after a recovery had given both up

**Status:** Fixed. A site that was given up still serves beside a witness, old or new, or beside the whole other site.

**Found by:** A model that read 45a28ac3. The manual admitted it as part of fault B.

## How it showed
By reading, and then in the simulator. Site A held the grant, and reached only b1. It went on settling and reading, although a recovery could have converted b2, b3 and the witness.

## Cause
Any one machine of the other site could answer a lone site's ping.

## Fix
A ping counts once the witness has answered it, or every machine of the other site has. A survivor of a recovery never answers.
One machine is enough while its site votes in every partition, because a commit then needs that site or the witness, as it does without a grant.
We rejected the witness alone. Its death would then stop the ledger while the other site is catching up, with no other fault.

## Tests
`holder_reaches_only_one_machine_of_the_other_site` failed in 4 of 4 runs without the fix. It was not run on real processes.

## Cost
A lone site that has lost the witness waits unless every machine of the other site is in contact. While that site is back, a node pings all its machines, and an answer waits for the slowest or for the witness.
Speed was not measured.

## What remains
An operator can give the old site a new witness, by `machines replace` or by starting an empty one with the old cluster file. A confirmation in the command would stop only the first, and was not built.
`a_site_that_is_out_of_contact_does_not_replace_its_witness_unasked` is expected to fail.
