# 1911 Trying to break the recovery from a standby, named followers and the stores' policy

A model that wrote none of the code read the changes from `c19ef49c` to `6b0b29d6`, and then used the latter as an operator and a bank would, in labs.
**It found one false verdict,** [operations-1910](../bugs/operations-1910-a-recovery-compares-only-the-standbys-epoch.md), which needs disks that have gone back and a wrong vouch. No other run lost an answer beyond its verdict, gave a wrong one, or stopped a sound ledger.

## The check
Four banks sent about 250 payments a second over HTTP, with declines, holds, posts and voids, and recorded every answer. Most runs also had live feeds.
Afterwards every settled or declined answer from before the verdict's time was compared with the feeds, and every balance with its postings. The latest 100 declines and holds were looked up, and at least 60 more.
The machine was badly overloaded, so no time is reported. The scripts were not kept.

## The runs

| Subject | What was done | Result |
|---|---|---|
| The standby is ahead | With a full witness; with four machines a site and one more lost; with survivors that had just been emptied; with the standby's machines down, frozen and empty | Recovered from its cut. The verdict held |
| It is behind | One survivor had data; or the witness's entries went further | Not used. The verdict held |
| Restrictions | Holds, a block, a rate limit and a cut-off that only the lost site and the standby had. Then the old machines, `verify`, a backup, a restart and a restore | All kept, and the old machines did not join. In another run a cap still declined a payment, and a revoked operator got no answer |
| The command is killed | Ten times at random in one recovery, and in ten more recoveries at a chosen step. Then a survivor was emptied or lost, its delivery was damaged, the standby was emptied, or the lost machines returned | Each was finished. After the damage only emptying that survivor helps, which the manual now says |
| A change of mind | The command was killed after the delivery, and the standby was promoted | Sound. A repeat of the recovery was refused |
| The whole archive travels | Object stores, 167 MB of records, and survivors whose one partition had a checkpoint after the cut and had deleted its oldest records | Sound, also in a backup. The old archive moves to `damaged/` |
| Disks go back | The standby was down, and the ledger waited (twice), or operators vouched (once) | The first two kept all that the standby had. **The third is the bug** |
| The standby's word | An abandoned recovery, a second recovery, a restart, a restore and a third recovery, all beside a standby that had the first one's word | It stopped only the replaced ledger |
| Honest cursors | Ten recoveries without a loss, some with a slow or cut link to the witness; three planned moves, two of them in a row; an upgrade from `aa855f65` between two recoveries, and a restore of that release's backup | None stopped a ledger |
| Named followers | Eleven full stops: live, idle and silent followers, a machine down or empty, a lone site, a vouch that a restart interrupted, and disks that had gone back | Each wait ended by a cursor or a vouch. An earlier vouch did not count again. The loss was proved, and a new reader ended no wait |
| The stores' policy | Six restores from an old copy of the admin host's files, with one store stale or down, both down, and both empty | As documented. The two-person rule was not read back |
| Revoking a node | Twelve mixes of cuts and dead machines | Six were accepted and six refused. The ledger served after each |
| Changes of machines | Additions, removals, a replacement, restarts, an old disk and a recovery | No false proof of a loss |
| A nearly full disk | 40,000 transfers a second on a lone site with 2.7 GB free, until its reserve | It refused transfers, and served again once it had room. No dead file was waiting in any sample, so **the slower freeing was not put to the test** |

A standby that was given up, and a store of another ledger, were only read about. So was the recovery through real shells.

## Runs that failed or showed nothing
All were the tester's mistakes, but for the bug.

- `bench` ignores `MERIDIAN_CLUSTER`, so twelve runs loaded a temporary lab and not the one under test. They count with the banks' load alone. Six runs then repeated five of those recoveries and the full disk, with the load.
  `bench` exited with 1 wherever its status was noted. Its output was not read, and the machine was too busy for its limit on latency.
- Two recoveries were rightly refused for too few survivors, and one for requests in doubt. One node rightly refused the disk of an earlier machine of its name.
- The first six restores read a stale copy of the stores. Two commands were given options that they lack, so those cases were run again.
- One lab did not reach `normal` in 90 s, and its status named the lack of CPU.
