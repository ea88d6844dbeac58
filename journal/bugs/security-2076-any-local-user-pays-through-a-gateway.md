# security-2076: Any user of a gateway's machine can pay in the bank's name

**Status:** Fixed.

**Found by:** A model that read the manual, which admitted it. Another showed it.

**How it showed.** A gateway with its default settings held money for a caller with no credentials.

**Cause.** On loopback it served plain HTTP unasked.

**Fix.** It starts only with `--hub-ca`, or with `--trust-local-users`. See [the decision](../decisions/2062-a-gateway-demands-certificates.md).

**Test.** `test_a_gateway_demands_the_banks_own_certificates` in `testing/e2e/test_iso20022.py`.

**Cost.** A bank that ran it on loopback must change its command line before it upgrades.
