# Probes of a lone site and of a rejoin

`probes.patch` applies to `d7c7ee77`, and `probes-after.patch`, which has only the first two variables, to `b4e1846c`. Each joins [the probes of a request](../../../testing/time/README.md) and [those of a copy](../rejoin-probes/README.md), follows an entry to the witness's disk,
and adds `lone.sh`, which runs the next line of `runs.txt` each time that it is called. [2360](../../reports/2360-where-a-lone-sites-time-goes.md) has what they showed.

| Variable | What it does |
|---|---|
| `LONE=1` | `meridian bench` kills site B before its load begins |
| `K_NO_ASK=1`, `2` | A lone leader asks the witness for its clock only before a step that is nearly due, or never |
| `K_ONE_SYNC=1` | The witness leaves out the second copy of its manifest, which is unsafe |
| `K_API_US`, `K_EPOCH_US` | The API's interval and that of the epochs, in microseconds |
| `K_LINK_MB`, `K_NEAR_MB` | The ceilings of a copy across the link and within a site, in MB/s |
