# A series of benchmarks and drills

`series.py PROGRAM END SERIES` runs each item of `SERIES` and prints one line for it. An item is a timeout in seconds and the arguments of `meridian`.
Nothing runs past `END`, a Unix time. `steal` is the CPU time, in seconds, that the hypervisor withheld during the whole command.

```sh
python3 series.py target/release/meridian $(($(date +%s) + 600)) '200 bench; 120 drill site-loss --seconds 15'
```

`plot.py rates.csv latency-by-rate.svg` plots latency against the rate, from the runs of [report 319](../../reports/319-speed-and-drills-at-full-size.md). It needs `matplotlib`.
