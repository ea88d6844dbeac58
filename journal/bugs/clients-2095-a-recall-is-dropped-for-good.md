# clients-2095: A recall that got 202 is dropped for good

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** The payee's gateway had an old directory, or a restore had lost the payment. The recall never came, and sending it again delivered nothing.

**Cause.** The gateway took a recall that it could not match for false, and moved its cursor past it. The relays listed the same bytes only once.

**Fix.** Such a recall is delivered with the type `unmatched`, under a key of its own. A relay lists a repeated recall anew, so it is matched again.

**Tests.** `test_nothing_is_voided_dropped_or_left_unlabelled_for_want_of_a_message` and `a_recall_that_is_sent_again_is_listed_again_and_no_other_is`.

**Cost.** Any member can put an `unmatched` item into another's inbox, within its quota. Each repeat of a recall costs its sender 200 bytes of that.
