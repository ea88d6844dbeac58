# security-885: A second operator could not confirm a replacement

**Status:** Fixed.

**Found by:** A model acting as a tester of the last fix of [security-763](security-763-gaps-in-the-rule-of-the-spare-node.md), on a lab.

**How it showed.** The witness died, the data nodes restarted, and b3 was replaced but not started. `machines replace witness` then made the change, and rightly asked for a second operator
for the revocation. That one's command was told to refresh, then replaced the witness again, and got the same refusal. The new witness never got a certificate.

**Cause.** A run counted as a repetition only once a certificate had been issued. Each new replacement has a range with another mark, so no two requests matched.

**Fix.** The command finishes the earlier replacement if the machine at this address is down, and `issued/` has its range but the nodes do not.
It does not with `--again` ([security-910](security-910-a-replacement-left-the-old-machine-in.md)). The nodes' rule is unchanged.

**Test.** `a_second_operator_confirms_a_replacement_whose_revocation_was_refused`, on real processes. It also checks that the first operator gains nothing by repeating the command.

**Cost.** On another admin host, the second operator needs a copy of the first one's `issued/`.
