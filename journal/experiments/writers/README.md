# Which threads write during a drill

`writers.py PROGRAM drill NAME ...` runs a drill, and reads each node's threads' counters in `/proc` once a second. It prints the drill's main figures, its longest stalls
(start + length, late transfers, slowest transfer / slowest floor), the MiB that each kind of thread wrote in each site, the rates over time, the seconds that threads waited for the disk and ran, and the MiB that each kind of file held at the peak.
Those begin when it first sees a node that has started again. It also times fsyncs of its own, and lists the slowest, each with the MiB that the disk read, wrote and discarded meanwhile, and its ms in flushes.

```sh
python3 writers.py target/release/meridian drill rejoin --behind 6000000
```
