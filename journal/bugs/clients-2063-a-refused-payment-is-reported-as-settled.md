# clients-2063: A refused payment is reported as settled

**Status:** Fixed.

**Found by:** A model that tested the gateways of release 9 from outside.

**How it showed.** Bank 8 passed a payment from bank 7 on to bank 9 with the same UETR, got 409, and asked with a pacs.028. The answer was `ACSC`, under bank 8's own `MsgId`. Bank 9 had got nothing. A `TxId` that was used again did the same.

**Cause.** The gateway found a payment by its ID alone, and copied the answer's labels from the question.

**Fix.** [The resolver](../decisions/2060-one-resolver-finds-a-messages-payment.md) compares the question with the stored pacs.008, and labels the answer from that. A refused onward payment is kept at the relays, so that even a question with only the UETR is known to be ambiguous.

**Test.** `check_onward_payments` and `check_a_tx_id_that_is_used_twice` in `testing/e2e/test_iso20022_matching.py`. Both fail on release 9.

**Cost.** A pacs.028 fetches the payment's message unless the gateway remembers it. A payee's pacs.028 needs the relays, unless it gives both the payer and the `MsgId`.
