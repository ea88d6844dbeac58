# 1081 An unsynchronized clock confirms no time

## The problem
A node believed the clock that it started with. After a power loss, two locations could boot with one wrong time, expire every hold, and move the ledger's time ahead for good ([ledger-192](../bugs/ledger-192-wrong-clocks-decide-holds-and-deadlines.md)).
No comparison can tell that from a long outage. But the kernel knows whether a time daemon has set the clock, and nobody asked it.

## The options
| Option | Verdict |
|---|---|
| Refuse to start, or have systemd wait without a limit | Plain transfers would wait for a time server in a disaster. The unit waits for chrony's three minutes at most |
| Leave unsynchronized clocks out of the median | A leader needs a clock from each site, so plain transfers would stop |
| Keep the median for plain transfers, and only doubt deadlines | One plain transfer would move the time ahead, and so expire the holds |
| **The median counts only if a synchronized clock agrees. Until then the ledger's last time is carried on by the monotonic clock** | Chosen |

The last time plus the time since the start has certainly passed, so it is early by the length of the outage. A new ledger begins from the time in its ID.
When a clock is first synchronized, its step is believed at once. Otherwise it would have been a jump of every clock, which needs two restarts.

## Asking the kernel
`adjtimex` needs `unsafe`, and neither `rustix` nor `nix` wraps it. We first tried `clock-steering`, which can set that state and not read it. `rtime-clock` can.
We go by the maximum error, as `timedatectl` does, because chrony without `rtcsync` leaves `STA_UNSYNC` set. The unit's `ProtectClock` would have forbidden even the question, so it now allows the two calls, without any capability.
We did not run the unit under systemd.

Our test host reports no synchronization. `MERIDIAN_CLOCK_SYNCHRONIZED` names a file that stands in for the kernel. A lab sets it, and a test can create the file to play the time daemon.

## What remains
A wrong time source that the kernel trusts. [The promises](../../docs/promises.md#the-settlement-time) list that limit.
