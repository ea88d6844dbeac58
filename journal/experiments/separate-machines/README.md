# Watching separate machines

These made the tables of [1900](../../reports/1900-payments-on-separate-machines.md). `sample.py` runs as root on every machine, and its output is kept as `LEDGER/NAME.samples`.
`summary.py` also needs the generator's `--json` as `LEDGER/RUN.json`, and its progress lines, each after the Unix time, as `LEDGER/RUN.progress`.

For each machine it prints the cores that the program used, that all programs used and that the host withheld. Then come each kind of thread's percentage of a core, plus that for which it waited for one, and each probe's p50, p99 and maximum in ms.
