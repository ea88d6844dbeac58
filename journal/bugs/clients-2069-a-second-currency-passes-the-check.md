# clients-2069: A second `Ccy` passes the check

**Status:** Fixed.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** `<IntrBkSttlmAmt x:Ccy="EUR" Ccy="KWD">` settled in EUR, and the payee read KWD. An `x:IBAN` chose the credited account.

**Cause.** Elements and attributes were found by their local names.

**Fix.** A namesake from another namespace is refused, and so is an account with both an IBAN and another number.

**Test.** `bad_input_gets_its_reason_and_a_short_message` in `read/tests.rs`.

**Cost.** A message whose fields are not in its own namespace, which no schema allows, is no longer taken.
