# clients-2093: Reading an ISO 20022 inbox voids holds that were made through the API

**Status:** Fixed.

**Found by:** A model that read the manual, which admitted it.

**How it showed.** A bank that read its inbox could not also receive ordinary holds.

**Cause.** The gateway voided every hold for which it found no message.

**Fix.** It leaves such a hold alone, and does not show it. An acceptance of it gets `no_message`.

**Tests.** `test_nothing_is_voided_dropped_or_left_unlabelled_for_want_of_a_message`.

**Cost.** None.
