# 1940 The ISO 20022 gateway from outside

A model that wrote none of the gateway played two banks, sent it messages and directories in many forms, and traced [liveness-1362](../bugs/liveness-1362-an-iso-20022-inbox-falls-behind.md). No promise was broken.
It narrowed that bug, and fixed two small ones. It had read the gateway's code before it wrote its hubs. Nobody else has reviewed its fixes.

## Two hubs under faults
[The script](../experiments/iso20022-independent-hubs/README.md) sends each payment, verdict, return and recall twice at once, to random gateways, in three encodings, with and without a UETR. It accepts, rejects, ignores, does both at once, or accepts just as the hold expires.
Every four seconds it kills a gateway, both of a bank, a relay or either site, or freezes a gateway, a relay or site A. It checks one final status for each payment, the exact bytes, each inbox message once, both accounts' postings, and the camt.053.

| Program | Faults | Payments | Settled | Returns | Recalls | Wrong |
|---|---|---|---|---|---|---|
| `6b0b29d6` | 13 | 2,562 | 1,052 | 882 | 314 | 0 |
| With the fixes | 15 | 3,097 | 1,371 | 1,051 | 377 | 0 |
| The same, with a return planted behind the hubs' back | 1 | 164 | 72 | 60 | 18 | That payment |

## Forms
- **36 forms of the six messages.** 28 went through a payment, a recall and a return, and arrived byte for byte. Eight got a 400: undeclared Latin-1, UTF-32, a line before the declaration, a NUL at the end, two roots, a message in CDATA, no namespace, and the Swiss scheme's own namespace.
- **The nine Fedwire and RTP samples** got the right answers, with their IDs made to match. The first try lacked one sample's agents in the directory, and rightly got 403.
- **22 texts in `EndToEndId`,** with markup, line ends and emoji. Each came back as the same text, without spaces around it, or was refused as bad XML or too long.
- **Schemas.** 308 written messages of these runs are valid, and so are the 92 that the gateway's ten tests wrote with the fixes.
- **60 variants of a directory.** 28 gave the same result, and 19 were refused with the cause. One put a full stop into an agent, which made it another agent. The other twelve garbled an IBAN.

**Fixed:** a directory took any text as an IBAN, even with a NUL or an invisible character. No message matched that row, so its payments silently used the settlement account.
**Fixed:** a message in UTF-16 kept its declaration in the inbox's `xml` if a line end followed `<?xml`, so that a parser refused it.
**Left:** UTF-8 under a declaration of another encoding is delivered as it is, as promised. The manual now says to parse `xml` as text.

## The inbox
Each run is `iso20022 bench --mixed` at 1,000 payments a second for 30 s, with a time-out of 5 s and the faults of `test_iso20022.py`. About 1,500 payments are ignored on purpose, and get `AB05`.
**Other work kept the machine's 32 cores at a load of 190 to 640, so the runs differ by much more than chance would on an idle one.** They are in their order. None had a violation. All but the first two are development builds.

| Gateway | Load | `AB05` | `FF10` | Until the payee has it, p50 and max in s | Until the payer has `PDNG`, max |
|---|---|---|---|---|---|
| Before | 228 | 24,554 | 241 | 16.5, 21.8 | 3.8 |
| Before, 15 s without faults | 189 | 769 | 0 | 0.4, 1.0 | 0.5 |
| Before | 208 | 7,477 | 154 | 2.1, 8.6 | 2.5 |
| First try | 278 | 1,700 | 472 | 0.7, 5.6 | 5.5 |
| The same, and 64 reads at once at a relay | 524 | 14,236 | 138 | 4.8, 10.1 | 8.7 |
| Before | 597 | 2,995 | 184 | 0.9, 6.4 | 2.1 |
| First try, and 25 ms for recalls in place of 250 | 612 | 1,448 | 947 | 0.8, 4.6 | 2.4 |
| **Fixed** | 636 | 1,515 | 0 | 0.3, 3.8 | 4.1 |
| Before | 603 | 1,681 | 177 | 0.9, 5.1 | 2.1 |
| **Fixed** | 577 | 1,490 | 70 | 0.4, 3.5 | 2.2 |

Timers in the third run split up each page. The feed took almost nothing, which ended our first guess: that a hub that changes gateways opens too many feeds.
Fetching 500 events took 150 to 400 ms, and 1.1 s while a relay was down and the other was refilling. Recalls took longer than the payments in about half of the seconds.

- **The first try** took recalls off the page, and waited for a relay only in the first second of its outage. That swapped expiries for `FF10`, and with the usual time-out of 20 s it would have rejected payments that could well have waited.
- **The fix** waits for as long as the inbox is less than half the time-out behind. Its two parts were not measured apart.
- **More reads at once** showed no gain, but in that run the hubs themselves were starved. The limit stays at four.
