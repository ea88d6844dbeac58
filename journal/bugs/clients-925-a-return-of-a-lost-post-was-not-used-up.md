# clients-925: Step 3 did not use up a return whose post was lost

**Status:** Fixed, in [the manual](../../docs/ledger-change.md#the-steps).

**Found by:** A model acting as a tester, on a lab.

**How it showed.** A restore kept a hold, and lost its post, a declined return and that return's replacement. Step 3's return got `not_settled`. After step 4, a late copy of the first return settled beside the second.

**Cause.** The manual put the use-up off only if the payment itself was lost.

**Fix.** It is put off in both cases, until step 4. So two banks no longer wait for each other in step 3 either.
The tester also read step 4's "or pay anew then" as leave to skip a resend. The step now allows a new ID only once the resent transfer is declined.
[clients-951](clients-951-step-4-paid-anew-too-little-and-too-much.md) corrects that rule.

**Test.** `a_return_whose_post_was_lost_is_used_up_once_that_has_been_resent`.

**Cost.** A late copy that names no ledger can still settle between the resent post and the use-up. The payee then sees that outcome in its lookup, and gives up the replacement.
