# 2060. One resolver finds the payment that a message is about

**Status:** accepted.

Five kinds of message each found their payment in their own way, by the first field that gave an ID. The answer repeated the question's labels.
With no fault at all, that reported a refused payment as settled, and settled or returned another bank's (bugs 2063 to 2066).
Now `gateway/resolver.rs` is the only way from a message to a payment. [The manual](../../docs/iso20022.md#messages) has its rules.

## How much must agree

| Option | Result |
|---|---|
| Every field must agree with the stored pacs.008 | The first plan. It refuses what real hubs send: another hop's `MsgId`, `MT103`, or an amount net of charges. Fedwire's sample camt.029 has another `EndToEndId` than the pacs.008 with its UETR |
| Only the ID counts, and the answer has the stored labels | An acceptance still moves the wrong money, and a hub that matches answers by UETR is still misled |
| **Kind, banks and direction always agree. The other labels must agree beside a `TxId`** | A UETR names one payment in the world. A `TxId` does not, so only its labels can tell two uses apart |

An agent that the directory lacks says nothing, because Fedwire's samples name the clearing house there. All nine public samples work, once the RTP ones have their payment's `TxId` and `MsgId`.

## A payment that is passed on
An intermediary keeps the UETR, and the ledger takes an ID once. The bank's question about its own pacs.008 can then be the same, byte for byte, as one about the payment to it: the sample pacs.028 has only a UETR and a `TxId`, and both stay the same from hop to hop.

| Option | Result |
|---|---|
| Compare labels and agents only | The plain question still gets the first payment's `ACSC` |
| Refuse every payee's question that names neither the payer nor the `MsgId` | Safe, but it breaks the documented question of every payee that passes nothing on |
| Give the second payment another ID in the ledger | It would settle, but which of the two gets the UETR then depends on their order, and a restore can change that. A resend could pay twice |
| **Keep the refused pacs.008 at the relays, under its UETR, before answering 409** | Every gateway of the bank knows that there are two candidates, and answers only a question that rules the second out |

If the second pacs.008 never arrived, a question with nothing but the shared IDs still gets the first payment's status, under that payment's `MsgId`. A hub resends a pacs.008 until it has an answer, so it does not ask then.

## A payer that is not named
`DbtrAgt` is only the likeliest payer, so the gateway looks under every member. Refusing such messages would have broken a documented form.
The first version stopped at the likeliest if its `MsgId` agreed. That chose wrongly when two banks' counters gave the same `TxId` and the same `MsgId`.
With 140 members, on four cores of an overloaded machine, an acceptance took 84 ms at the median instead of 58. It also costs the ledger 140 reads, so a busy hub should name `InstdAgt`.

## Without the stored message
The hold's reference still confirms an `EndToEndId`, and the ID a `TxId`, and an answer repeats only those. If the relays do not answer, a message whose `MsgId` would have to be compared gets 503.
The one exception is a payer's question with the right `EndToEndId`, so that statuses go on while the relays are down.

## What was checked
`testing/messages/check.py` ran twice on four busy cores, with 904 and 2,071 payments before its restore. It found nothing wrong, and caught all 16 planted errors each time.
A run before those found that a recall which came as unmatched after the restore was not delivered again when it was repeated. The relays did not yet list a repeat anew.

## Cost
An acceptance at the gateway that delivered the payment still takes no read: the gateway remembers the hold beside its labels. A rejection or a question at another gateway now takes a lookup and a fetch.
The gateway did not get shorter. The comparisons did not exist before, and are longer than the guesses that they replace.
