# ledger-74 A slow fsync caps the archive, and with it the ledger

**Status:** Fixed for fsyncs of up to about 20 ms at 250,000/s.

**How it showed.** On a busy host, 130,000 to 180,000 of 250,000 transfers a second were answered, after up to 15 s.

**Cause.** One thread appended to all of a node's archives, and fsynced every 256 KiB. That keeps up only while an fsync takes under 5.5 ms. Once the archive is further behind than the
dedup window reaches, no lookup can show that an ID is new.

**Fix.** A writer that is 30 ms behind fsyncs every MiB: [291](../decisions/291-the-archive-keeps-up-on-a-slow-disk.md).

**Test.** `a_late_writer_fsyncs_less_often_and_leaves_no_more_in_doubt_than_a_start_writes_again` covers the steps and their bound. No test covers the rate.

**Cost.** While the writer is behind, the log's fsync can wait behind 1 MiB.
