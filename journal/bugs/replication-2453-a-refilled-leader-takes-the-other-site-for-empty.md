# replication-2453: A refilled leader takes the other site for empty, and goes on unprotected

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** Site B was down with its disks. The leader of site A got a new disk, and the witness then started empty. Site A went on without sending its entries again, and its loss cost 654 of 734 transfers. The loss was announced.

**Cause.** The leader read only its own records of how far site B had got. A new disk has none, and none was taken to mean that site B had no copy. Any move of a replica erased the records too.

**Fix.** It reads the records of all running replicas, and a move keeps those of the other site. If all three disks of the lone site are replaced during one outage, the records are still lost. The status then says that the site is not protected.

**Test.** The script `leader_on_a_new_disk_fills_an_emptied_witness`. No test has the move.
