# 166 A review of the fixes to lookups, fundings, batches and clients

It was made by a model that wrote none of the code.

| Finding | Result |
|---|---|
| [A payment above a file's header passed for a title](../bugs/clients-60-a-payment-passed-for-a-title.md) | Fixed |
| [`recover` listed a funding's reservation as doubtful](../bugs/ledger-40-a-reservation-is-listed-as-doubtful.md) | Fixed |
| [An outage delays the next large batch's failover](../bugs/clients-61-an-outage-delays-the-next-failover.md) | See that file |
| [A paid row was reported as stopped](../bugs/clients-62-a-paid-row-was-reported-as-stopped.md) | Fixed |
| [Half an amount hid in an ignored column](../bugs/clients-63-half-an-amount-hid-in-an-ignored-column.md) | Fixed |
| `batch --dry-run` counts a funding's ID as new | Left. The real run answers `conflict`, and a member would have to reuse an operator's UUID |

Thirty races between a funding and a transfer with one ID held. By reading, no test was weakened. The review skipped the ledger's random tests and some of the Java.
