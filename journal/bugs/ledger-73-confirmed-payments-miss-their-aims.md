# ledger-73 Confirmed payments miss their aims at 40,000 a second

**Status:** Open.

**How it shows.** `meridian bench --confirmed` gives a p99 of 163 ms for a hold and 258 ms for a post, where the aim is 20. A hold's way to its payee's feed
has a p99 of 24 s, where the aim is 50 ms. The rate is carried, and no answer is wrong.

**Cause.** Not proved. [264](../decisions/264-timing-confirmed-payments.md) has the runs and a profile, and [287](../decisions/287-cheaper-steps-of-payments.md) what was tried and what is left.

**Test.** That command, at full size.
