# security-468: `cargo deny check advisories` has never given a result

**Status:** Open. It is a gap in the checks, so it has no test.

**Found by:** A model that listed what the manual admits.

## The attempt
`cargo deny --locked check advisories` was run once. It could not fetch its database from github.com, because it had no access to the internet.
The two advisories that docs/security.md names come from a search, and there may be others.
