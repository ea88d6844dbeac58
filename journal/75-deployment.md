# 75 Deployment: a parcel for each machine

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
