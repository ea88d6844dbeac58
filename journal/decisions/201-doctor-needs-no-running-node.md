# 201 `meridian doctor` needs no running node, and says what it cannot tell

**Status:** Current.

A machine with a slow disk or a distant witness used to be found by missing the 20 ms, the witness only on the day that a site was lost.

| Check | How | What was rejected |
|---|---|---|
| Round trips | The median of nine TCP connections to each peer address in the cluster file. A refusal takes a round trip too | Asking for the status needs running nodes and a caller's certificate, and `ping` needs a privilege. A nearby firewall's refusal would look quick, so the report names refusals |
| Sync time | 500 overwrites of a page, each synced, in a file without a name | Appending would time the file system's journal too |
| ECC | The kernel's EDAC driver, or else the firmware's table | Most virtual machines show neither. That is a warning, and never a pass |
| Clock | `timedatectl` | `adjtimex` needs `unsafe`, and the deployment needs systemd anyway |

Only a failed check sets the exit status to 1. The limits for the round trip to the witness follow from a measured median of that round trip plus 2.4 ms while a site
serves alone. The other limits are judgement. In a lab the cluster file's addresses bypass the relay, so the doctor does not see the lab's delays.
