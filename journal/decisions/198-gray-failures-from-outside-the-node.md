# 198 The lab makes links, disks and machines slow from outside the node

**Status:** Current.

- The lab could only kill, pause and cut, so no drill met a part that was slow and not dead.
- The relay now delays, thins, flaps and loses, and drives a stutter. A small C library, preloaded into each of a lab's machines, slows and fills its disk.
- A node has no switch for any of it.

## The problem
A study at 40,000 transfers a second found that a slow part hurts more than a dead one: 500 ms on the link cost 179 ms when it came at once, and stopped the
ledger when it grew gradually. It used a patched relay that polled a text file, a Python driver, and a library that the user had to compile.
Nobody could repeat that with the shipped program.

## The disk
| Option | For and against |
|---|---|
| A hook in the store, set by an environment variable | Simple, but every production node would carry a switch that slows or fails its disk. It would also follow the shape of the log's code |
| FUSE, device-mapper, or a small tmpfs | Real, but each needs root or a user namespace, and the lab needs neither. A real small disk also takes real space |
| seccomp notifications, or ptrace | They see raw system calls, but need `unsafe` or stop the process at every call |
| **`LD_PRELOAD`, compiled by the lab's build script and carried in the program** | It knows only `fsync`, `fdatasync`, writes and `statvfs`, whichever file they are for. The build needed a C compiler already |

Every machine of a lab loads it, so that a fault can begin at any time. While its settings are zero it adds a few loads to a write and two readings of the
clock to a sync. It does not see raw system calls, such as `fallocate` and whatever goes through `rustix`. The relay therefore counts a full disk's
free space from the files' blocks, fifty times a second. If the store ever syncs through `rustix`, `a_site_with_slow_disks_delays_answers_but_changes_none` fails.

The first version also reported a small *size* for a full disk. The reserve is at most a quarter of the size, so a disk with 200 MB left would not have
been within it. A filled disk now keeps its real size, as it does when another program fills it.

## Loss
A relay that drops bytes corrupts the stream. It could instead model a loss as a delay, but then our guess about TCP would be what is tested. So a socket filter makes
the kernel drop real packets. **They are repaired over loopback, which flatters them,** and a loopback packet can be 64 KB. The drill draws 5 to 12%.

## The faults that change with time
A command returns at once, so the relay applies growth, flapping and stutter, each millisecond, from the time in the lab's state. With no such fault it does not wake.
`pause`, `resume` and `stop` end a stutter, or the relay would wake a machine that a test believes to be frozen.

## What each does
One run each, at 500 transfers a second on a busy machine, before the nodes judged their own health.

| Fault | p50, ms | p99, ms |
|---|---|---|
| None, with 0.2 ms within a site | 6.2 | 13.5 |
| 20 ms more on the link, 2% loss and 50 Mbit/s | 48.9 | 221 |
| Site B's syncs take 20 ms | 68.8 | 93 |
| a1 runs for 40 ms of every 80 | 13.9 | 52 |
| Repaired | 6.4 | 12.6 |

The link carried 42 Mbit/s even at that rate, so most of a quiet link's traffic is not transfers.
