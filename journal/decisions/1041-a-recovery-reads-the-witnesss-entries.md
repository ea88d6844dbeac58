# 1041. A recovery adds the witness's entries to the survivors' logs before it plans

## The problem
The other site cannot take over by itself if it was down, or if the witness has restarted. `meridian recover` then lost all that the lone site had answered, although the witness has it.

## Options

| Option | What came of it |
|---|---|
| Count on the running survivors to pull the entries | They do, if they run. But a recovery must work on stopped machines too |
| Make the witness's entries a log of their own in the plan | Not built. The witness has no key, and the epochs, receipts and doubts are all read where a log lies |
| **Carry the sealed entries to the survivors, after the seal and before the plan** | Chosen. The plan then finds ordinary logs, and a run that is killed can repeat the step |

They travel through the operator's host, 256 MiB at a time. Each step reads the survivor's log again, so the time grows with the square of their size.

A dry run must change nothing, so it takes the witness's word for where the entries end. The real plan never does. If an entry is damaged, it has a greater risk than the operator has accepted, and the command asks again, as it always has.

## When the verdict is "no loss"
A lone site answers only what the witness has acknowledged, so it is enough that the kept log reaches the witness's position. We found three cases in which that is not so, and each keeps the warning:

- **The witness has no run of entries.** Its disk may be from an earlier release, for which no answer waited. The frozen sample with a grant is such a disk.
- **It admits to a lost write,** and its position has yet to reach its vote floor.
- **Two machines of the other site are lost too.** That site may have had its votes back while the witness was cut off, and a survivor that was behind would not show it.

If anything is missing, the reason stays "held the grant". Our first version said "entries are missing" there, which would have made the command ask the senders about requests that the witness can vouch for.

## What failed
A stored plan is signed over its encoded bytes. The new field of a log's summary changed those, so a witness of an earlier release seemed to have a forged plan. `a_site_can_be_recovered_from_data_on_which_this_release_has_never_run` caught it.
