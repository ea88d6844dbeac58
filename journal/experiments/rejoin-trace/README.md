# A trace of a rejoin

`run.sh` runs a drill until the site is back. `trace.py` prints a line for each second among the drill's own. [1740](../../decisions/1740-dead-files-are-freed-more-slowly.md) has what it showed.

```sh
./run.sh target/release/meridian /tmp/trace rejoin
```

| Field | Is |
|---|---|
| `sync` | A bare fsync's median and maximum, in ms |
| `w`, `r` | MiB written to `/dev/vda`, and read |
| `d`, `f` | Discards as MiB, requests and ms. Flushes as requests and ms |
| `cpu`, `sys`, `idle`, `st` | Cores of site A and site B, in the kernel, and idle. Stolen ticks |
| `(a.NAME 50%)` | The busiest thread |
| `b.copy80` | MiB that a site's threads of that name have dirtied, if the kernel counts that |
| `[a.log-800]` | MiB by which those folders have shrunk |
