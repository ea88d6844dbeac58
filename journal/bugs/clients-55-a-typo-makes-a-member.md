# clients-55: A mistyped `--owner` made a permanent new member

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
`accounts open 78 --owner 88` succeeded, although 8 was meant.

## Cause
A member exists from its first account, and nothing asked.

## Fix
The command refuses an owner that has neither a certificate in the cluster file nor a position in the latest cut-off, unless it is given `--new-member`.
An import does the same once a cut-off has shown any member. Before that it takes any owner, because that is how the first members are loaded.

The API now has an import's rule. Once a cut-off has shown any member, it answers `unknown_member` for an owner that has no account, unless the request sets `new_members`.
The Rust library always sets that, because the commands check a whole file first, and also know of certificates.

We had withdrawn [a first version](../experiments/unknown-owners/refuse-in-the-api.patch) of this, because it breaks sound programs: the Go checker, which is written from the manual, got `unknown_member` 123 times.
Certificates are issued offline, so to a node a mistyped number and a new member's are the same request, and only the caller can tell them apart. We now accept that break, since a new member is rare and an owner is permanent.
That version also went by the latest cut-off alone, and so refused a new member's second account.

## Tests
`a_member_needs_only_its_three_files_and_a_mistyped_owner_opens_nothing`, and `after_the_first_cutoff_an_import_with_a_mistyped_member_opens_nothing`.
`an_opening_over_http_for_a_member_that_nobody_knows_is_refused` failed until this fix. `an_opening_for_an_unknown_member_is_refused_unless_it_may_add_members` covers gRPC.

## Cost
A program that adds a member after the first cut-off must set `new_members`. A request without it takes one more read, and another for each owner that is newer than the latest cut-off.
