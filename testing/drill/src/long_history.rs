//! The drill `long-history`, in which the history outgrows what the nodes keep of it.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, ensure};
use lab::Footprint;
use serde::Serialize;

use crate::old_calls::{OldCalls, await_deletion};
use crate::run::Run;
use crate::{Figures, Testbed};

const BEGINNING_MIN: Duration = Duration::from_secs(4);
const SAMPLE_GAP: Duration = Duration::from_secs(1);
/// A quarter of what a transfer adds to a node that keeps everything, and half of what it adds to the index.
const DISK_BYTES_PER_TRANSFER_MAX: u64 = 48;
const INDEX_BYTES_PER_TRANSFER_MAX: u64 = 10;
const MEMORY_GROWTH_PERCENT_MAX: u64 = 10;

/// The peaks of the largest node in each third of the run.
#[derive(Debug, Default, Serialize)]
pub struct GrowthFigures {
    pub node_disk_bytes_by_third: [u64; 3],
    pub node_index_bytes_by_third: [u64; 3],
    pub node_rss_bytes_by_third: [u64; 3],
}

pub(crate) fn run(testbed: Testbed) -> Result<Figures> {
    ensure!(testbed.cluster.history.is_some(), "this drill needs a lab with object stores");
    let (span, rate, workload) = (testbed.settings.span, testbed.settings.rate, testbed.workload());
    let (mut run, mut growth) = (Run::start(testbed, workload)?, GrowthFigures::default());
    let watched = watch(&mut run, &mut growth);
    run.testbed.failures.extend(watched.err().map(|error| format!("{error:#}")));
    run.require_pace(Duration::ZERO..span);
    let mut figures = run.finish()?;
    figures.missed.extend(growth.missed(rate * span.as_secs() / 3));
    Ok(Figures { growth: Some(growth), ..figures })
}

fn watch(run: &mut Run, growth: &mut GrowthFigures) -> Result<()> {
    let span = run.testbed.settings.span;
    run.wait_until(BEGINNING_MIN.max(span / 12));
    let old_calls = OldCalls::note(run)?;
    for third in 0..3 {
        loop {
            growth.note(third, run.lab()?.largest_footprint()?);
            if run.now() >= span * (third as u32 + 1) / 3 || run.stream.is_finished() {
                break;
            }
            run.wait(SAMPLE_GAP);
        }
    }
    await_deletion(run)?;
    old_calls.repeat(run)
}

impl GrowthFigures {
    fn note(&mut self, third: usize, Footprint { disk, index, memory }: Footprint) {
        for (peaks, bytes) in [
            (&mut self.node_disk_bytes_by_third, disk),
            (&mut self.node_index_bytes_by_third, index),
            (&mut self.node_rss_bytes_by_third, memory),
        ] {
            peaks[third] = peaks[third].max(bytes);
        }
    }

    /// `transfers` are those of one third.
    fn missed(&self, transfers: u64) -> impl Iterator<Item = String> + use<> {
        let memory = self.node_rss_bytes_by_third;
        [
            ("disk", self.node_disk_bytes_by_third, transfers * DISK_BYTES_PER_TRANSFER_MAX),
            ("index", self.node_index_bytes_by_third, transfers * INDEX_BYTES_PER_TRANSFER_MAX),
            ("memory", memory, memory[1] * MEMORY_GROWTH_PERCENT_MAX / 100),
        ]
        .into_iter()
        .filter(|&(_, [_, middle, last], allowed)| last > middle + allowed)
        .map(|(what, ..)| format!("a node's {what} did not level off"))
    }
}

impl fmt::Display for GrowthFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [disk, index, memory] = [
            self.node_disk_bytes_by_third,
            self.node_index_bytes_by_third,
            self.node_rss_bytes_by_third,
        ]
        .map(|peaks| peaks.map(|bytes| (bytes / 1_000_000).to_string()).join(", "));
        write!(
            formatter,
            "a node's peaks in each third, in MB: disk {disk}; index {index}; memory {memory}"
        )
    }
}
