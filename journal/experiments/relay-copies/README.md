# What the relays' copies cost

`run.sh target/release/meridian 2000 5000` makes the table in [decision 2091](../../decisions/2091-the-relays-are-a-replicated-store.md), in about a minute. It needs `jq`, Python and an otherwise idle machine.

`upgrade.sh OLD NEW` takes a lab of release 9 through the upgrade of its relays and gateways, while payments run.
