# clients-2092: A gateway voids good payments when a relay is slow or away

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** A bank with a line of 10 Mbit/s read a backlog of 600 payments, and 129 to 165 got `RJCT FF10` although both relays had them. A second without any relay did the same.

**Cause.** A page fetched all its messages at once, from both relays, and the time-out counted the wait in that queue. A time-out then counted as "no message", and the gateway voided the hold.

**Fix.** A fetch is found, absent or unknown. Unknown gives 503, and no hold is voided for want of a message. Calls in flight are bounded, and timed from their sending. See [decision 2090](../decisions/2090-a-fetch-has-three-outcomes.md).

**Tests.** `a_backlog_on_a_thin_line_is_fetched_once_and_a_payment_passes_it`, `a_message_is_absent_only_on_the_word_of_a_quorum` and `test_nothing_is_voided_dropped_or_left_unlabelled_for_want_of_a_message`.

**Cost.** A hold whose message does not exist now keeps its funds until it expires, and ends with `AB05`.
