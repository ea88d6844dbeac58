# security-54: A revocation by name succeeds and misses a certificate, if the admin hosts' clocks differ

**Status:** Open.

**Found by:** A reviewer of the security fixes, on real processes. The guide had the limit already, but the README's known issues did not.

## How it showed
A member's certificate was rotated at an admin host whose clock was two minutes ahead. At another host, `certs revoke --member` then exited with 0, and said that it had revoked any certificate that another host had issued.
Five seconds later the new key emptied the member's account, in 2 of 2 runs. With both clocks right, it got 401.

## Cause
The range of [security-44](security-44-a-revocation-by-name-misses-other-hosts-certificates.md) ends at the revoking host's time, and the certificate's serial number has the issuing host's. The certificate must have been
issued less long before the command than the clocks differ, and `issued/` must lack it.

## Fix
None, and none was tried. The certificate is just like one that is issued a moment after the revocation, which must be valid, or the holder could get no replacement. A range that reached into the future would only
exchange this bug for [security-51](security-51-a-fast-clock-at-a-restore-revokes-later-certificates.md), and a larger difference would still escape it. The operator would have to name the certificate that is to be valid again, as in
[security-50](security-50-superseded-misses-a-rotation-at-another-host.md). Keep the admin hosts' clocks synchronized, and revoke a stolen key at the host that issued it.

## Tests
`a_revocation_by_name_includes_a_certificate_from_a_host_whose_clock_is_ahead` is expected to fail. It cannot set a command's clock, so it compares the range with the serial number.

## Cost
None, since nothing was changed.

## Review
There is no fix to review.
