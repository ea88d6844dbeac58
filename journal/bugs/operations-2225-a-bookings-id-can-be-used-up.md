# operations-2225: A net can never be booked once its booking's ID is used for something else

**Status:** Fixed.

**Found by:** A model that tested release 9 from outside, on real processes.

**How it shows.** There are two ways. After a restore that kept a cut-off and lost its booking, a member sends a transfer with the ID that it had read in its feed. Or one `treasury` operator takes the ID from `settlement report --json`, and uses it for an unblock, which needs no approval.
Every `settlement book` then gives `conflict` for that member, which keeps money that the central bank has paid it too.

**Cause.** The ID depends only on the cut-off and the member. `settlement/src/attempts.rs` goes on to the next ID only after a refusal in the audit log, and takes any change under those IDs for an attempt.

**Fix.** An ID that a transfer, a cut-off or another kind of change has taken counts as used up, and `settlement` looks for such a transfer before it books. The next ID keeps the first 96 bits, so every release still finds the booking. Its last 32 bits are a hash of the cut-off's ID, which no member knows. A wholly new ID would have hidden the booking from release 9's report. Our first fix also jumped after a *refused* act of another kind, where release 9 goes on to the next number. A tester then booked one net twice, with both releases at once.

**Cost.** One lookup for each member that is not booked yet.

**Test.** `an_id_that_another_kind_of_act_has_leads_to_one_that_no_member_can_guess`, and on real processes `each_net_is_booked_once_despite_rivals_a_kill_a_refusal_and_an_edited_directory`.
