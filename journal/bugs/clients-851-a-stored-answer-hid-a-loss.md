# clients-851: An answer that the commands had stored from older nodes hid a loss

**Status:** Fixed. No release stored such an answer.

**Found by:** A model acting as a tester of the fix of [clients-810](clients-810-the-commands-did-not-know-of-a-loss.md).

**How it showed.** An earlier release had erased a loss. The new commands stored "no loss" from nodes of `4702c5b8`, never asked the upgraded nodes, and paid a lost decline unasked.

**Cause.** They stored any answer under rules 7, which that release has too.

**Fix.** They store it only from rules 8, which no node without the fix knows.

**Test.** `the_commands_notice_a_loss_that_the_nodes_report_only_after_their_upgrade`.

**Cost.** One more call on every run, until the switch to rules 8.
