# clients-924: After a loss, three more commands refused the repeat that they had advised

**Status:** Partly fixed. Nothing is lost, and the refusal says what to add.

**Found by:** A model acting as a tester of the fix of [clients-881](clients-881-a-command-refused-the-repeat-that-it-advised.md).

**How it showed.** On a ledger that had been restored, `accounts unblock` met a recovery without loss. Its advice lacked `--ledger`, so the repeat was refused.
`transfer` and `accounts fund` made their own ID at a terminal, and got no answer. The repeat with that ID needed `--reconciled`.
A later tester found that the run which `accounts set-limit --propose` advised was refused for lack of `--ledger` too.

**Cause.** One of the three messages was built apart from the others. And [only the run that makes an ID knows that it is new](../decisions/740-after-a-loss-an-unknown-id-needs-the-users-word.md).

**Fix.** That message has the same options as the others, and `--propose` prints them too. No fix was tried for the rest. The command would have to store each ID that it makes, with its ledger, and a mistake there could pay twice.

**Tests.** `the_repeat_that_is_advised_after_a_recovery_without_loss_is_accepted` and `after_a_loss_an_approved_limit_is_set_with_the_options_that_its_proposal_advised`. `after_a_loss_an_unanswered_transfer_can_be_repeated_with_the_id_that_it_made` is expected to fail.

**Cost.** None.
