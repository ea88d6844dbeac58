# security-2106: A relay serves a key after its revocation has succeeded

**Status:** Fixed, on an admin host that has the relays' certificates.

**Found by:** A model that tested the roles on real processes.

**How it showed.** A revoked key read and stored messages for 1.7 s more, and could have for 30 s.

**Cause.** Relays poll, and the command did not wait for them.

**Fix.** A relay's news is a lease of 5 s from its question, and `certs revoke` waits that out.

**Tests.** `test_a_message_is_in_both_sites_or_on_two_disks_and_outlives_any_one`.

**Cost.** The command takes 5 s longer where there are relays. A relay that reaches no node stops serving after 5 s instead of 30.
