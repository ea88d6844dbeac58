# Two hubs that were written from the manual

[Report 1940](../../reports/1940-the-iso-20022-gateway-from-outside.md) has the results.

- `hubs.py` plays two banks while it kills and freezes processes, and judges its record. It shares no code with the product.
- `once-per-outage.patch` is the heart of a rejected fix for [liveness-1362](../../bugs/liveness-1362-an-iso-20022-inbox-falls-behind.md): an inbox waited for a relay only in the first second of its outage.
