# 1191. A quick sample of the tests, and a berth for each lab

**Status:** In use. With a warm build, the sample took 169 s on 32 cores, and 38 core-minutes. On eight cores that is about six minutes (calculated), against an aim of five.

## The problem
All the tests take over 20 minutes of 32 cores, so nobody ran them between edits. And most of CI's chance failures were labs that had been starved, or had lost their ports.

## A berth for each lab
Each test of real processes gets four cores and a loopback network that no other test has meanwhile.

| Option | What came of it |
|---|---|
| An address of its own for every lab | Not built. Users' scripts put proxies on 127.0.0.1, for which the nodes' certificates must stay valid |
| Cores that are kept free for labs | Not built. The simulator already gives way to them ([133](133-tests-side-by-side.md)), and needs every idle core |
| **The test harness confines each lab, and names its network** | Chosen. Other labs stay on 127.0.0.1 |

All of about 500 such tests passed in both full runs: in 1,283 s beside builds and simulations, at a load of up to 590, and in 729 s beside the rest of CI.
No run without berths was made beside those, so the gain is not measured. The labs of the Python and Go tests have no berths.

## The sample
`./test.sh quick` runs the core crates' tests, each script with one seed and one placement of the leaders, 200 random runs, and one lab.
The simulator ran one script after another, so one seed of each would have used one core. Its plans now share the threads.

## What we got wrong
- We counted on 1.2 s for a script and 1.5 s for a random run. A random run now takes over 2 s on a busy machine, and there are 830 scripts.
- One seed for each script is no substitute for six. Scripts that had passed with one seed failed with another in seven cases, and four of those were bugs in the product.
- `cargo test --workspace --lib` compiles every crate's unit tests. A cold build of all the tests takes 56 core-minutes, and one after a change to replication takes 36.
