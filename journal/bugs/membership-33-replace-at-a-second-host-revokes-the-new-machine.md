# membership-33: `machines replace`, run again at another admin host while the new machine is down, revokes that machine's certificate

**Status:** Open.

**Found by:** A tester who reviewed the fixes of the operator's tools, on real processes.

## How it showed
b2 was replaced at one admin host, and the new machine joined. While it was down, the same command was run at another host, whose cluster file was from before. It exited with 0, and b2 could not rejoin, in 2 of 2 runs.
At the first host, or before [security-45](security-45-a-replaced-machine-keeps-a-valid-certificate.md) was fixed, it rejoined.

## Cause
The second host has no record of the first run, so it issues a certificate. Its range then covers the one that the machine has installed.

## Fix
None. The host cannot tell this from a run of its own that was interrupted before it issued anything, or from a second failure at that address. In both of those, the earlier certificates must be revoked.
The command says to pack and install the new bundle. b2 rejoined within a second of that, with its data. The fix of security-45 stays, because a valid key of a replaced machine is worse.

## Tests
`a_replacement_that_is_run_again_at_another_admin_host_leaves_the_new_certificate_alone` is expected to fail.
