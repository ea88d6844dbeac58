# security-1631: An earlier `ca.pem` brought a retired root back

**Status:** Fixed. A model found it by reading.

## How it showed
After `certs authority retire`, a running node that was given the `ca.pem` of step 2 trusted the old root again, and with it the thief of the old key.
That copy is the likeliest earlier one, since every machine has just had it. The manual promises that an earlier file changes nothing.

## Cause
`Trust::reload` took a file for earlier only if it lacked the newest root. The file of step 2 has that root, beside the retired one.

## The fix
A file is also refused if it has a root that is older than all those in use. The cost: a `retire --force` that came too soon is undone only by a restart with the earlier file.
A start has only the file to go by, so it still trusts whatever that holds.

## The test
`running_programs_follow_ca_pem_unless_it_is_damaged_earlier_or_another_clusters` now also offers the file with both roots, and failed before the fix.
