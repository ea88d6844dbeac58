# operations-2247: The console can look healthy when the status does not, and can give wrong advice

**Status:** Open. No fix has been tried.

**Found by:** A model that used the console of release 9 as an operator would.

**How it shows.** Each of these was seen in a browser.

| Situation | What the console shows |
|---|---|
| After a restore, every payment is paused | A green "Both sites serve", and active members |
| The link is cut, the witness is stopped, and the link heals | Advice to repair a link, where the witness must be started |
| One machine of the standby has ended, and a node restarts | No warning. The warning in `meridian status` comes and goes too |
| The standby is stopped, and the view is the witness's | Green, with no row for the standby |
| The standby follows through site b alone | A lag of 12 s, where the status has 0.2 s |
| The link is cut, and the witness is stopped | Neither the backup's age nor the standby's lag |
| A lone site is not protected | The same colour and title as for a protected one |
| A site restarts on a busy machine | Once, a timeline that ended on "lost contact" for nodes that were ready |
| A return's ID or an unknown member is looked up, here or on the command line | "No transfer has used this ID", or "active" |

The members' table also marks no suspension, stop or low headroom, and some labels repeat a word, run together or are cut off.

**Cause.** The page, `meridian status` and the alerts each work out a part of the cluster's health for themselves. That explains the first five rows. The others have not been traced.

**The fix to try.** Judge the health once, in the node. Then test that the three agree from every viewpoint after a restore, a promotion and a restart, and that their advice ends each wait.

**Test.** There is none yet.
