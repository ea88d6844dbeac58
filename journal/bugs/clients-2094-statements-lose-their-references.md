# clients-2094: Statements silently lose their references under load

**Status:** Fixed.

**Found by:** A model that tested the connector on real processes.

**How it showed.** With 150 pages fetched at once, about 75% of the entries lacked `EndToEndId`, under status 200. The gateway took 971 MB, and live payments got `FF10`.

**Cause.** Each page fetched 1,000 messages at once, and a fetch that timed out gave empty labels.

**Fix.** A page fetches 32 at a time, in a lane of its own, and gets 503 if a message is out of reach. The same load then lost no reference and no payment, and the gateway took 166 MB.

**Tests.** `a_backlog_on_a_thin_line_is_fetched_once_and_a_payment_passes_it` and `test_nothing_is_voided_dropped_or_left_unlabelled_for_want_of_a_message`.

**Cost.** While too few relays answer, a statement gets 503 where it used to come without references.
