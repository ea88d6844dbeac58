# 1900 Confirmed payments, a site's return and twelve nodes, on separate machines

**Status:** The questions are written, and no machine has been borrowed yet.

## The questions

These were written before any machine was borrowed. One 32-core machine cannot answer them, because its nodes and its generator share the cores and one disk.

1. **With their own cores and disks, do six nodes keep a p99 under 20 ms in every 10 s,** at 40,000 and 50,000 confirmed payments and at 250,000 plain transfers a second? What is the highest rate that does?
   On one machine 40,000 confirmed have 20 to 26 ms, and threads wait up to 20% of the time for a core ([1533](1533-confirmed-payments-with-slack.md), [1670](1670-rejoin-upgrade-and-payments-at-full-size.md)).
   This needs six 8-core nodes in two sites, a small witness and two generators.
2. **Is the bad second of a site's return still there when that site shares no disk and no cores with the serving one?** On one machine its p99 is 60 to 110 ms for plain transfers, and 257 for confirmed payments.
   [1740](../decisions/1740-dead-files-are-freed-more-slowly.md) blames the shared disk and the shared cores, but could not prove it. This needs the same machines.
3. **Have twelve nodes become slower than in the last release,** `aa855f65`? Both programs alternate, three short runs each, at 40,000 a second and in an overload.
   On one machine twelve nodes wait for a core 40 to 65% of the time, which hides everything else ([311](311-separate-machines.md)). This needs six more nodes and a third generator, which are added only for it.
