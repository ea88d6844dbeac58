//! Formats a verdict for people: first the conclusion, then each problem with its remedy, and then
//! the figures.

use std::fmt::{self, Display, Formatter};

use ledger::PartitionId;

use super::verdict::{Conclusion, Verdict};

impl Display for Verdict {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        out.write_str(match (self.verdict, &self.total) {
            (Conclusion::Sound, _) if self.skipped_old_records => {
                "Sound, as far as the disks show. The replicas agree, and every checksum is valid. The \
                 records in object storage were not read, so no balance was recomputed.\n"
            }
            (Conclusion::Sound, Some(_)) => {
                "Sound. The replicas agree, every checksum is valid, and every balance follows \
                 from its postings.\n"
            }
            (Conclusion::Sound, None) => {
                "Sound, up to the directory's checkpoints. Every checksum is valid, and every \
                 balance follows from its postings.\n"
            }
            (Conclusion::Unsound, _) => "NOT SOUND.\n",
            (Conclusion::Incomplete, _) if self.partitions.is_empty() => {
                "nothing could be checked.\n"
            }
            (Conclusion::Incomplete, _) => {
                "not everything could be checked. No problem was found in the rest.\n"
            }
        })?;
        for alike in self.findings.chunk_by(|one, next| one.advice == next.advice) {
            writeln!(out)?;
            for finding in alike {
                writeln!(
                    out,
                    "  {}: {}",
                    place(&finding.nodes, finding.partition),
                    finding.message
                )?;
            }
            writeln!(out, "What to do: {}", alike[0].advice)?;
        }
        if !self.not_checked.is_empty() {
            writeln!(out, "\nNot checked:")?;
        }
        for gap in &self.not_checked {
            writeln!(out, "  {}: {}", place(gap.node.as_slice(), gap.partition), gap.why)?;
        }
        for (store, count) in &self.filled_stores {
            writeln!(
                out,
                "\nThe object store {store} lacked {count} objects, which it has been given."
            )?;
        }
        if !self.partitions.is_empty() {
            writeln!(out, "\npartition    accounts      postings  archive MB  identical on")?;
        }
        for it in &self.partitions {
            let (megabytes, nodes) = (it.archive_bytes / super::MB, it.agreeing.join(" "));
            writeln!(
                out,
                "{:>9} {:>11} {:>13} {megabytes:>11}  {nodes}",
                it.id.0, it.accounts, it.postings
            )?;
        }
        self.total.iter().try_for_each(|total| {
            writeln!(out, "\nAll balances, the issuer's included, sum to {total}.")
        })
    }
}

fn place(nodes: &[String], partition: Option<PartitionId>) -> String {
    let parts: Vec<_> =
        nodes.iter().cloned().chain(partition.map(|it| format!("partition {}", it.0))).collect();
    if parts.is_empty() { "the whole ledger".into() } else { parts.join(", ") }
}
