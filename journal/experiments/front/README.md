# Timing the front

These programs gave the figures of [decision 237](../../decisions/237-one-state-machine-for-a-connection.md) and the two after it, and of [296](../../decisions/296-costly-callers-and-growing-pools.md) and the three after that. Run them from the repository's root.

| Command | What it prints |
|---|---|
| `shapes.py PROGRAM payroll:http:10 ...` | For each run, in ms: p50, the worst 10 s's p99, the same for reads, the p99 of the generator's lateness, and the floor's p99.9. Then the CPU for a transfer, and the cores that the API and the generator used |
| `clients.sh PROGRAM timing` | The median times of the three clients and the command line |
| `clients.sh PROGRAM 10 1 mixed books ...` | p50 and p99 of 10 s of those days of `traffic.go`, at their full rate. Also the p99 after the first second, and of the client's own time before it sends. It checks only that each answer is a success. `ACCOUNTS=10000000` imports that many just before |
| `conformance/relay.py`, in a lab's directory | The verdict of `h2spec`, which must be on the `PATH` |
| `conformance/ordinary.py`, there too, after revoking member 2 | Each failure of `curl`, `nghttp`, Go, Java or `httpx` |
| `cargo run --release -- h2 47 8300`, in `h2-cost` | The CPU for a request with `h2` or `framing`, over that many connections and at that rate |

`clients.sh` needs these first:

```sh
./test.sh python java
go build -o target/traffic journal/experiments/front/traffic.go
mkdir crates/meridian/examples && cp journal/experiments/front/timing.rs crates/meridian/examples
cargo build --release --bin meridian --example timing
```

`trial-switches.patch` has the variants and the script of [297](../../decisions/297-batches-and-bursts.md), and applies to `4e3b881c`.
