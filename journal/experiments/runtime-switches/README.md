# Switches in the runtime

These patches belong to [decision 1720](../../decisions/1720-the-api-reads-calls-less-often.md), and apply to the code of that time.

| Patch | What it is |
|---|---|
| `separate-cores.patch` | Gives each of a node's three stages a third of the cores. It gained nothing that we could show |
| `switches.patch` | Goes on top of that, with the API's long interval at 1 ms. Variables in the environment choose that interval, the separate cores, the pace of epochs and the helpers' thresholds |
