# replication-2452: Rolled-back disks resume on the word of something that saw nothing

**Status:** Fixed. No release had it.

**Found by:** A model acting as a tester, on real processes.

**How it showed.** In each of these cases the disks went back, the mark did not, nobody vouched, and the same 1,000 was paid twice.

| Case | Cause | Fix |
|---|---|---|
| The witness ran on, but had been cut off, together with the mark's store | Any witness that had rejoined was a word | A node notes a witness that stays behind, as it notes a store. `recover` reads that too |
| One machine in each site had been down while the store failed | It had no note, and one machine's reading of the mark was enough for its site | All of the site's machines that have data must find the mark current |
| The standby had been cut off, and the store was down at the start | The standby stood in for the mark, and its old report passed | It stands in only if the nodes have no store at all |
| Site B ran on, cut off from all, and site A waited for the standby | "Every node refuses calls" counted only the nodes in contact. Site B took calls as soon as it was back | All six replicas must be heard to refuse |
| The copies were from between a restore and its first start, and the store was down | A first start needed no word | After a restore or a bootstrap, the stores must answer |
| One machine had tried release 10 and gone back, so the mark stood still. `recover` then said that nothing could be lost | A survivor without a note counted as agreeing | The mark counts only if every survivor has version 10 and has been given a store |

**The common cause.** We asked whether something had run on, and not whether it had been listening.

**What we rejected.** A field in the status for a node's note would spare the waits below, but needs a gate, and then protects nobody before the switch. Our first version also demanded a reading from empty disks. A test of the frozen data then waited for ever, because the first start on disks of release 9 has no mark yet.

**What a second tester found.** An idle ledger never noted a silent witness, because its last position was not behind. And the note listed the stores that were behind, so one that the nodes had left for another passed as current in `recover`. Silence now counts, and the note lists the places that are current.

**Cost.** A full stop now needs the store or a vouch in these cases too: one data node cannot reach the store, or went down while it was failing (the status does not name that node); the releases are mixed within a site; a site is down and the cluster has only a standby; or the store is down beside a working standby.

**Tests.** The scripts `mark_is_no_word_although_some_machines_have_not_noted_that_it_was_behind`, `witness_that_ran_on_is_no_word_if_the_disks_say_that_it_was_behind`, `standby_does_not_stand_in_for_a_mark_that_is_only_out_of_reach` and `site_that_ran_on_and_saw_nothing_does_not_end_the_wait_for_the_standby`; `a_copy_of_the_disk_says_that_the_witness_was_behind_once_it_has_stood_still_for_some_seconds`; and `a_restored_ledger_does_not_make_its_first_start_while_the_mark_cannot_be_read`. `a_witness_that_was_cut_off_is_no_word_although_nobody_paid_meanwhile` has the idle ledger. The last row has only the tester's script, which needs release 9, and passed.
