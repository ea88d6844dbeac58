# clients-2082: A proprietary reason reaches the payer as an ISO code

**Status:** Open.

**Found by:** A model that read the gateway against the schemas.

**How it shows.** A payee rejects with `Prtry` `AC04`, and the payer reads `Cd` `AC04`.

**Cause.** A void keeps four characters, and not their kind.

**A fix** must keep the payee's pacs.002 at the relays, or mark the code. Hubs now read such a reason from `Cd`. It was not tried.

**Test.** `testing/known_issues/a_proprietary_reason_reaches_the_payer_as_an_iso_code.py`, which is expected to fail.
