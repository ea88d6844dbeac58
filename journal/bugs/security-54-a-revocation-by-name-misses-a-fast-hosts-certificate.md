# security-54: A revocation by name succeeds and misses a certificate, if the admin hosts' clocks differ

**Status:** Fixed.

**Found by:** A reviewing model of the security fixes, on real processes. The guide had the limit already, but the README's known issues did not.

## How it showed
A member's certificate was rotated at an admin host whose clock was two minutes ahead. At another host, `certs revoke --member` then exited with 0, and said that it had revoked any certificate that another host had issued.
Five seconds later the new key emptied the member's account, in 2 of 2 runs. With both clocks right, it got 401.

## Cause
The range of [security-44](security-44-a-revocation-by-name-misses-other-hosts-certificates.md) ends at the revoking host's time, and the certificate's serial number has the issuing host's. The certificate must have been
issued less long before the command than the clocks differ, and `issued/` must lack it.

## Fix
A serial number carries a generation in place of a time, and a revocation by name ends the generation: [decision 148](../decisions/148-revoke-generations-and-not-times.md). Every generation exceeds every time, so the revocation also covers all certificates of the earlier kind.

## Tests
`a_revocation_by_name_includes_a_certificate_from_a_host_whose_clock_is_ahead`, with a certificate dated 2040, and `an_admin_host_that_knows_nothing_of_a_holder_revokes_it_and_issues_a_valid_replacement`.

## Cost
Issuing asks the nodes for the holder's generation, which takes up to 3 s if none answers.
