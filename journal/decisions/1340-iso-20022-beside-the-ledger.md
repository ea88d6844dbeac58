# 1340. ISO 20022 runs beside the ledger, with its messages at relays

**Status:** accepted. Decisions [2090](2090-a-fetch-has-three-outcomes.md) and [2091](2091-the-relays-are-a-replicated-store.md) have since changed how messages are fetched and stored.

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

## What it adds to a payment's time

**At 2,000 payments a second through one gateway, the payer hears "held" 2.8 ms later, and "settled" 5.5 ms later,** at the median.
[The script](../experiments/iso20022-times/README.md) ran once on an idle 32-core EPYC, at `ef954a39`, with ten seconds and a new lab for each row. Messages had 1,375 bytes, and every answer was checked.
The hubs used HTTP/1.1, and all payments were between two accounts. A lab delays only the link between its nodes, so a real far relay adds its round trip to the first column.

| p50 and p99 in ms, until | The payer is told "held" | The payee has it | The payee is told "settled" | The payer is | CPU per payment in µs: payer's gateway, payee's, near relay, far |
|---|---|---|---|---|---|
| The Rust client alone, 2,000/s | 6.4, 8.8 | 14.7, 19.7 | 20.4, 26.0 | 28.8, 35.9 | |
| **Gateways, 2,000/s** | **9.2, 15.2** | 19.5, 27.0 | 25.7, 33.7 | **34.3, 43.7** | 643, 393, 595, 426 |
| The same, with the relays in memory | 8.5, 11.7 | 18.9, 25.1 | 25.1, 32.2 | 33.8, 42.7 | 665, 393, 571, 394 |
| The same, with one core for each process | 11.9, 21.4 | 22.7, 33.5 | 29.3, 41.3 | 39.3, 53.0 | 430, 237, 358, 282 |
| Gateways, 5,000/s | 10.8, 40.7 | 26.1, 91.2 | 34.1, 121.8 | 44.1, 134.1 | 403, 279, 395, 244 |
| Gateways, 10,000/s, of which 9,641 were carried | 42.7, 300 | 184, 351 | 198, 364 | 212, 379 | 264, 215, 314, 137 |

The least that this design can add is one fsync and two round trips to a relay, which is about 1 ms there. The disk accounts for 0.7 of the 2.8 ms. The other 2.1 were not split up.
CPU time per payment halves as the rate rises, and falls by 33 to 40% on one core, so much of it probably goes into waking threads. A profile was flat: no function had over 6%.
One core for each process costs 5 ms, so they keep up to four threads. One gateway carries nearly five times the 2,000 that were wanted, so tuning stopped there.

Asking for the hold while the relays write would hide the first wait. It was not built: a relay's failure would then reject the payment with `FF10`, where it now gets a 503 and is sent again.

On a busy machine, a relay with an empty disk copied 60,000 messages in 4.5 s. Each took 2,118 bytes of the database, and the write-ahead log stayed under 5 MB. A database larger than memory was not measured.

## What was checked
- **Faults.** `iso20022 bench --mixed` ran for 30 s while gateways were killed and frozen, a relay was wiped and frozen, and a site was killed with its relay. There was no violation in 30,000 payments at 1,000/s, nor in 60,000 at 2,000/s.
  The second run had 63 `FF10`. Its site was killed a second after the other relay had started with an empty disk, which is the likely cause. Its inboxes were up to 5 s behind, on ten busy cores. CI runs the same test at 100/s.
- **Open: an inbox can fall far behind while faults keep coming.** A third such run, at 2,000/s on later code and an overloaded machine, had no violation either. But its inboxes were up to 11 s behind, and the time-out was 5 s.
  So about 18,000 of its 60,000 payments expired although their payee would have answered. It also had 77 `FF10` and 54 stand-ins. The cause was not found.
  Without faults, the same load reached the payee within 0.3 s, and a new gateway read a backlog at 16,000 messages a second.
  The first suspects are that a page waits for its slowest fetch and for its recalls' lookups, and that each member has only four reads at a relay at once. [Report 1940](../reports/1940-the-iso-20022-gateway-from-outside.md) later found two causes.
- **The tests.** Fifteen planted bugs were each caught, among them a return's ID that differed between gateways, lost postings in the inbox, and each check of a message against its hold.
- **Forms.** Nine public Fedwire and RTP samples got the right answers, with their IDs made to match where they had to follow each other. All output of the tests validates against ISO's schemas, by `testing/check_iso20022.sh`.
- **Not checked:** a power loss under a relay. A trace shows the fsync before the answer, and the rest is SQLite's.

## First tries that were wrong
- A relay with an empty disk said that a message did not exist. It now says `catching_up`, and `/v1/status` tells an operator when it has been refilled.
- A gateway waited a second for each missing message while any relay was down. With a site lost for good, holds without messages would have slowed an inbox to a page a second. It now waits only for a relay that failed in the last five seconds.
- The inbox cancelled `Follower::next` every 250 ms, to look for recalls. An attempt to reach a node that hangs would then never time out. The attempt now survives the wait.

`lab up --iso20022` is off by default, because a lab without a hub has no use for its processes. `iso20022 bench` has `--mixed` for faults and `--direct` for comparison, and neither measures one gateway's rate.
