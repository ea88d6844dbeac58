# Which threads write during a drill

`writers.py PROGRAM drill NAME ...` runs a drill, and reads each node's threads' counters in `/proc` once a second. It prints the drill's main figures, its longest stalls
(start + length, late transfers, slowest transfer / slowest floor), the MiB that each kind of thread wrote in each site, and the rate over time.

```sh
python3 writers.py target/release/meridian drill rejoin --behind 6000000
```
