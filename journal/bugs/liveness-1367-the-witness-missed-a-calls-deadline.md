# liveness-1367: The witness did not reply to a call by its deadline

**Status:** Open. It fails CI.

**Found by:** The simulator, with seed 3477.

**Cause.** It is not known. Look first at the gateway's stage, which had missed deadlines after a pause before.

**Test.** `meridian-sim --seed 3477`.
