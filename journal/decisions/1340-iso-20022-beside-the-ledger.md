# 1340. ISO 20022 runs beside the ledger, with its messages at relays

**Status:** accepted.

A payee got 35 ASCII characters, with no name or IBAN, so a bank's hub needed a second network. Now each bank runs stateless gateways on the public client, and the house a relay in each site.
The hold's reference has the message's digest. No node has changed. [The manual](../../docs/iso20022.md) says how to use it.

## Where the message goes

| Option | For | Against |
|---|---|---|
| In the ledger's log | One system, and one fsync | A message has 1,500 to 5,000 bytes, and the longest record 168. Personal data would stay for ever. Every transfer's code would grow |
| From bank to bank | The house sees nothing | Every bank must reach every other, and be up |
| One gateway at the house | One process | It would need the right to pay for every member |
| **At relays, under a digest that the hold carries** | Relays need no consensus and no trust | One more fsync before the hold, and one fetch after it |

## The details
- **The payee checks twice.** The inbox checks a message against its hold. But a hub can accept at another gateway, or without reading its inbox, so an acceptance checks too unless that gateway remembers doing so.
- **A payment's key at the relay is its digest, and not its ID.** A sender's first write of a key wins, so under the ID a corrected message could never replace a refused one.
  A return's posting has no room for a digest. Its key is a hash of the payment's ID, the return's ID, the amount and the code, for the same reason.
- **Labels are taken only from a message that gives the hold's ID.** Otherwise a member could copy another payment's reference into a hold, and the report of its void would carry that payment's `TxId`.
- **A pacs.028 has one reading.** Trying the other party's `TxId` when the asker's own is unknown could report another payment as settled.
- **Relays copy from each other.** A message is acknowledged once one relay has it, and waits 250 ms at most for the others. Without copying, a relay's outage would leave those messages with one copy for good.
  A relay with an empty disk may answer at once: a gateway that is told "missing" asks the next, and if all fail, the payment is rejected.
- **A relay's positions rise by random steps.** A reader's position from a lost or older disk is then unknown, and the reader starts again. With a counter it would skip recalls.
- **SQLite keeps the messages.** A file for each would need an fsync for each. Own segments would need an own index and an own recovery. redb and fjall were considered and not measured: SQLite has the longest record with crashes, and operators have tools for it.
- **Other encodings are accepted,** and the digest is over the bytes as they came. The inbox's JSON then has those in base64.
- **A field that occurs twice is refused,** or the gateway and the payee's hub could read different amounts from the same bytes.
- **A relay's certificate is no `Identity`.** Nodes need not know of it, and it is not valid for clients' authentication. The price is that it cannot be revoked, as a node's cannot towards members.
- **A statement's pages run from the newest,** because the ledger's do. The other order would need the whole period to be read before page 1.

`lab up --iso20022` is off by default, because a lab without a hub has no use for its processes. `iso20022 bench` has `--mixed` for faults and `--direct` for comparison, and neither measures one gateway's rate.
