# operations-2241: A new root shuts out members that use the command of release 8

**Status:** Open. No fix has been tried.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** A member had the new `ca.pem` and a certificate of the new root. Once the nodes' certificates were rotated, its command reached no node until the old root was retired. No step warned of that. The Rust client of release 8 has the same code, and was not run.

**Cause.** Release 8 trusts only the first root in `ca.pem`, and no order of the roots suits it throughout the replacement.

**The fix to try.** Let the nodes note the callers that show no sign of a later release, and let `certs authority switch` list them and refuse.

**Test.** [`a_new_root_shuts_out_release_8_commands.py`](../../testing/known_issues/a_new_root_shuts_out_release_8_commands.py) is expected to fail.
