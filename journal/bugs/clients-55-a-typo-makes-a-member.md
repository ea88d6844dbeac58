# clients-55: A mistyped `--owner` made a permanent new member

**Status:** Fixed in the commands. Open in the API, where the only fix breaks sound programs.

**Found by:** A model's review.

## How it showed
`accounts open 78 --owner 88` succeeded, although 8 was meant.

## Cause
A member exists from its first account, and nothing asked.

## Fix
The command refuses an owner that has neither a certificate in the cluster file nor a position in the latest cut-off, unless it is given `--new-member`.
An import does the same once a cut-off has shown any member. Before that it takes any owner, because that is how the first members are loaded.
The API still takes any owner: it has no other way to add a member, so a refusal would break every program that does.

We built that refusal, for owners that the latest cut-off lacks, with a field `new_members` to override it ([the patch](../experiments/unknown-owners/refuse-in-the-api.patch)). Its tests passed.
But the Go checker, which is written from the manual, then got `unknown_member` 123 times on a lab with one cut-off, and did not finish, although its members had their certificates. A node cannot know of those, since they are issued offline.
So a mistyped number and a new member's are the same request to the same state. We withdrew the patch: the API's answer is true, and an operator can withdraw the money and close the account.
`an_opening_over_http_for_a_member_that_nobody_knows_is_refused` is expected to fail.

## Tests
`a_member_needs_only_its_three_files_and_a_mistyped_owner_opens_nothing`, and `after_the_first_cutoff_an_import_with_a_mistyped_member_opens_nothing`.
