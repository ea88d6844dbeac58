# security-468: `cargo deny check advisories` had never given a result

**Status:** Fixed. It was a gap in the checks, so it has no test.

**Found by:** A model that listed what the manual admits.

The first run could not fetch its database. It has now been run with a copy of 1 January 2027 (commit `4aa6f0f0`), by cargo-deny 0.19.0, over the whole workspace.

It found the two advisories that were known, and two more: chrono and humantime are unmaintained. Neither names a flaw, so both crates stay. `deny.toml` and docs/security.md list all four.
CI still leaves the check out, because its result changes without a commit.
