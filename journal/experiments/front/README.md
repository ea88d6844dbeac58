# Timing the front

These programs gave the figures of [decision 237](../../decisions/237-one-state-machine-for-a-connection.md) and the two after it. Run them from the repository's root.

| Command | What it prints |
|---|---|
| `shapes.py PROGRAM payroll:http:10 ...` | For each run, in ms: p50, the worst 10 s's p99, the same for reads, the p99 of the generator's lateness, and the floor's p99.9. Then the CPU for a transfer, and the cores that the API and the generator used |
| `clients.sh PROGRAM timing` | The median times of the three clients and the command line |
| `clients.sh PROGRAM 10 1 mixed books ...` | p50 and p99 of 10 s of those days of `traffic.go`, at their full rate. It checks only that each answer is a success |

`clients.sh` needs these first:

```sh
./test.sh python java
go build -o target/traffic journal/experiments/front/traffic.go
mkdir crates/meridian/examples && cp journal/experiments/front/timing.rs crates/meridian/examples
cargo build --release --bin meridian --example timing
```
