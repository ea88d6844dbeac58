# What ISO 20022 gateways add to a payment's time

`run.sh target/release/meridian` makes the table in [decision 1340](../../decisions/1340-iso-20022-beside-the-ledger.md), in about two minutes. It needs `jq`, and an otherwise idle machine.
