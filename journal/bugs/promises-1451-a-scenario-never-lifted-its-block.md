# promises-1451: The Go checker's payments never lifted their block

**Status:** Fixed in the driver.

**Found by:** the first run of `payments-caps`, which broke four rules. Of its changes, 151 had been refused with `ledger_required`, and the rules on caps had taken them for made.

**Cause.** A change that lifts a restriction must name its ledger, and the scenarios' clients name none. So every `unblock` of the traffic of payments was refused too, and the account that was meant to be blocked
for 150 ms at a time stayed blocked. No rule looked at those answers.

**Fix.** That traffic's changes name the ledger of the lab's cluster file. `payments-caps` requires each of its own to be done, and passes with the same seed. So does `payments-disasters`.
