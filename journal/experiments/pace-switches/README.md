# Switches for the pace, the front and the store

These patches let environment variables choose between variants in one build. They made the comparisons in [decision 1530](../../decisions/1530-leave-cpu-for-the-surge.md) and [report 1533](../../reports/1533-confirmed-payments-with-slack.md), and apply to the code of that time.

| Patch | Varies |
|---|---|
| `front.patch`, `front-2.patch` | The variants of decision 1530 |
| `pace-and-store.patch` | How much work is worth an epoch, and the rounds of the archive's appender |
