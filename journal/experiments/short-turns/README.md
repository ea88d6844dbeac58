# Shorter turns of execution

[1700](../../decisions/1700-executions-turns-stay-long.md) has the figures. None of these is in the product.

| Patch | Applies to | What it is |
|---|---|---|
| `end-after-each-pass.patch` | `85ff4099` | The best design, ready for use: a turn ends after each long pass, unless the node is behind. It has a test, and passed every script of the simulator and 100 seeds. It gained 0.5 ms at 48,000 payments a second and lost 0.7 at 55,000. Try it again once the passes are cheaper, or on separate machines |
| `switches.patch` | `c19ef49c` | The probes, the times of a turn's parts (`PARTS=1`), and the switches `SLICE`, `FINE`, `DUE` and `THREADS` of the separate runs |
| `alternate.patch` | `52f5d841` | The probes, and eight designs that alternate within one run: `./arms.sh target/release/meridian 1`, or `2`. It also has switches for the API's interval and for the threads' cores. The method suits any setting that can change while a node runs, because a busy host then disturbs all designs alike |
