# operations-2455: The manual left a promoted standby without a mark, and promised too much of a standby

**Status:** Fixed in the manual and the command's advice. No status or alert yet says that a ledger has no mark.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** A ledger moved by the manual, and its first power failure then needed two operators. And a ledger with a standby and no mark waited for a vouch after one site and the witness restarted, although the changelog offered a standby in the mark's place.

**Cause.** Labs give a standby a mark by themselves, so no test followed the manual. A standby can be compared with the ledger only if no node takes calls meanwhile, which a site that ran on does.

**Fix.** The standby's instructions have the step, and a promotion without a mark names it. The changelog and the manual say when a standby stands in.
