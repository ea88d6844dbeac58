# security-189: An ordered batch was refused although every transfer in it was approved

**Status:** Fixed. A batch may span proposals from rules 5. It was a wrong refusal.

**Found by:** a model that tested 45a28ac3 from outside.

**How it showed.** Three rows were in one proposal, and a fourth in another. All four were called unapproved.

**Cause.** The gateway asked for one approval of the whole chain, with the rows that had been paid already.

**Fix.** It asks only about rows without an answer, and cuts the chain where the best approval ends. The API offers the rest again. A late copy of the whole chain could then share an entry with the approved start, and pass under its mandate. So rules 5 bar a call whose mandates in one entry are of different rounds.

**Test.** `an_ordered_batch_is_paid_as_far_as_any_proposals_approve_it` and `a_late_copy_of_a_chain_does_not_pass_under_the_approval_of_its_start`.

**Cost.** Three rounds for each proposal that a batch spans.
