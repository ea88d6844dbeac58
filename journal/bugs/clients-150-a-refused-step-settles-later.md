# clients-150: A refusal was reported as final, and an earlier attempt of the same call then settled

**Status:** Fixed.

**Found by:** A model that tested `45a28ac3` from outside.

## How it showed
A return got `not_settled` in Python and Java while its first attempt was delayed. The payee posted, and returned the money under a new return ID. Then the first attempt arrived,
and the money went back twice. `meridian transfer` likewise said "nothing was done" for `not_enabled`, and the payment settled after `meridian upgrade`.

## Cause
Each client had its own list of the refusals that can stop being true. Posts, voids and returns bypassed it, and Rust's lacked `not_enabled` and `approval_required`.

## Fix
One rule says which replies are final ([decision 350](../decisions/350-one-rule-says-which-replies-are-final.md)). All three clients count the unanswered attempts of every step, and the Rust client those of admin operations and openings too.

## Tests
`finality.rs` among the Rust client's tests, and `a_refused_step_is_unknown_if_the_refusal_may_change_and_an_attempt_is_unanswered` in Python and Java. Each goes through `proto/finality.txt`.

## Cost
Such a call reports an unknown outcome until its step is decided. The Rust client first waits up to a second for the slow attempt's own reply.
