# 75 Deploy with one install bundle for each machine, and one systemd unit

**Status:** Current.

- The easy way to deploy was to copy one folder everywhere, which put the certificate authority's key on every machine.
- `meridian pack` now makes a bundle with one machine's own keys, and `meridian install` checks it against that machine and installs the systemd unit.
- The entry also has the measurements behind the sizing advice, and what failed when we followed our own guide three times.

## The problem
`meridian init` wrote one folder, and a paragraph on which parts of it to copy where. Written out for seven machines, that was a loop with an
exception for the witness, a data folder to move to another disk, owners and modes. The short way, copying the whole folder, puts the
authority's key on every machine and works perfectly.

## Getting keys to machines
| Option | |
|---|---|
| A longer guide | Every slip is silent. Not written |
| Each machine makes its key, and sends a request | No key travels, but it takes two trips to each machine. And the desk holds the authority meanwhile, so it could make any node's key anyway. Not built for nodes |
| Nodes enrol over the network, with a token | The authority would have to be online, behind a port that strangers can reach. Not built |
| A plain tar file, unpacked at `/` | Unpacked twice, it writes a founder's empty log over a live one. Not built |
| **`pack` and `install`** | Chosen |

`pack` moves a key, and does not copy it. `install` is the one moment at which we can compare a machine with what it is about to become, so it
checks the address, the certificate and what is there already. The same two commands carry a new certificate, a replacement machine and a
restore. Members are another matter, since we should never hold a bank's key: `certs issue --request` signs theirs.

## The unit
- **One for all seven,** so that there is one thing to type at night. `systemd-analyze security` rates it 1.2 of 10, where lower is better.
- **Started means that the ports are open.** If it meant only that the program had been run, `systemctl start` would succeed with a wrong
  certificate. If it meant ready, the first machine of a cluster would never finish starting.
- **A crash is restarted, and status 2 is not.** After a failed sync the page cache can show bytes that the disk never took, so a person should
  look first. The price is that a node whose address comes up late at boot stays down until its alert.

## Sizing
Commit `27c3f20`, on seven virtual machines under the unit: 4 cores for a node, 1 for the witness, and no added delay. One run of
`meridian bench --cluster FILE --seconds 300`: 12,006,274 transfers over 30 million accounts, and no violation. p99 was 17.0 ms. p99.9 was 201, from one stall
of about a second with no election, whose cause we did not look for. We sampled every 30 s, over 271 s.

| | Each node | The witness |
|---|---|---|
| Cores | 0.9 to 1.0 | 0.03 |
| Most memory | 1,735 to 1,767 MiB | 23 MiB |
| Archive | 823 to 2,533 MiB: 165 bytes a transfer | |
| ID index, log and checkpoints, at the end | about 230, 1,219 and 1,100 MiB | 1 MiB in all |
| Written to the disk, on a1 | 47 MB/s at first, and 27 over the last 150 s | 0.1 MB/s |
| Network, in and out | 13 MB/s, and 11 to 14 | 0.1 MB/s |

## Following the guide
Three times, on fresh virtual machines, as a user with `sudo`. A script took each block of commands out of the document, put in our addresses
and ran it, so nothing was typed from memory.

| Pass | Commit | What failed | The mend |
|---|---|---|---|
| 1 | `27c3f20` | The guide used Prometheus, and did not ask for it. Once installed it did not come up, and the guide hid its log. Debian's build keeps its data where a user cannot write, which we take for the cause | It is listed, given a folder, and left to speak |
| | | `install` without `sudo` said that it could not find `useradd` | It asks for root |
| | | Every healthy start logged an `ERROR`, for the moment before it met its peers | Only after a second |
| 2 | `967e6a2` | Nothing in the guide. The restore's page, then a draft, moved `/var/lib/meridian`, which is a mount point, and left a copy of the authority's key on the desk | Both mended |
| | | **After `restore --fill a1`, two partitions served an empty ledger,** and the mode was `normal`. a1 was their spare, and empty voters had elected one of themselves. `meridian verify` would not call it sound | `5f2e447` |
| 3 | `f83cb2e` | Nothing | |

The third went on through [planned work](../../docs/operations.md), at 2,000 transfers a second over 30,000 accounts: a backup, seven restarts, a drain,
an eviction, a2 destroyed and replaced at a new address, a4 added, a1 removed, and `verify`. All 399,721 transfers were answered, with no violation.
Then came two restores, one of them with `--fill a1`, and `verify` found both sound.

We also made mistakes on purpose: a parcel on the wrong machine, a firewall that drops, a data folder owned by root, and a `kill -9`. The first three were
named, and the unit restarted the last. A node's certificate was renewed by parcel with no restart.

**What was not as written:**
- **`scp`** was not allowed between those machines. Parcels went by way of our own machine, which also left a copy of each on every one of them.
  So step 4's loop was never run, and it is a test, not these passes, that shows that no key goes astray.
- **`cargo build`** ran on our own machine, as they reach no registry.
- **systemd** 252 was real, with the unit unchanged, but was the first process of a container on each machine. Nothing was rebooted, so neither
  starting at boot nor keeping the firewall was tried.
- **The vault** was a folder. The console was fetched with `curl` in the first pass, and never opened in a browser. Replacing the witness and an
  upgrade between two releases were not tried here.

## The runbook, read at night
Its first command needed an operator's key, and gave a path on the nodes, which have none. It said "start it" and "empty its folder" with no command
for either, and the alerts came last. It now opens with what each mode means and what to type. And nothing warned of the day, five years after `init`,
on which all seven certificates end together; an alert does now.
