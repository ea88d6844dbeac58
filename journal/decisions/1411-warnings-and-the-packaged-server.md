# 1411: The nodes judge the warnings, and the server ships without the test tools

**Status:** In use. Nothing here was timed.

## Warnings

The command line made its warnings from the status, and the console judged for itself. So the page was green with a full disk, a dead object store or a certificate that was about to expire.
Neither told of a site that cannot reach the witness, because the best-informed view was the other site's.

| Option | Verdict |
|---|---|
| Repeat the command's rules in the page | They had drifted once already |
| A method of the status, which each reader calls | A browser cannot call it, and `GET /v1/status` would lack the warnings |
| Each node warns only about itself | A console that one node serves would miss the others' disks |
| **A field of the status, with a topic and a subject for each warning** | Chosen. Readers merge all views by those two, since two nodes' figures differ a little |

The page still chooses its own title, which depends on several views. Prometheus's alerts keep their own thresholds, because they also judge durations. A failed verification or check of a backup is known only to the operators' HTTP routes, so only the console warns of it.

## The packaged server

It contained the labs, the load generator, the checker and a library that fakes disk faults.

| Option | Verdict |
|---|---|
| A second program for the tools, in every build | `cargo run --release -- demo` builds only one program |
| Two programs from one library | Only the linker's removal of unused code would keep the tools out |
| **The Cargo feature `lab`, which the package leaves out** | Chosen. The lint fails if the server depends on anything in `testing/` |

The server hands those commands to `meridian-lab`, whose nodes then run the server, so a benchmark measures what is installed.

Most tests run the program with the tools. One builds the server, which took 11 minutes of one core, and checks the hand-over. A lab, the console and a recovery were run through it once, by hand.
`deploy/build.sh` was changed to train the server in this way, and has not been run since.
