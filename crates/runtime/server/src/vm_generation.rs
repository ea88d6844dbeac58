//! Asks the hypervisor whether this machine has been cloned or reverted with its memory.
//!
//! A copy that loses no time sees nothing else that a sound process would not. Linux's VMClock device has a
//! counter that the hypervisor changes before the copy runs. The event loop reads it after its inputs and before
//! its outputs, so no peer gets an answer to anything that only the copy has heard.
//!
//! A machine with that counter, or with no hypervisor, need not take a freeze for a revert. `restored` covers a copy
//! of the process alone.
//!
//! See "A process that has lost time" in docs/design/replication.md.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};

use crate::StartAgain;

/// The environment variable that gives the device another path.
pub const VMCLOCK_VARIABLE: &str = "MERIDIAN_VMCLOCK";
const DEVICE: &str = "/dev/vmclock0";
/// The layout of `struct vmclock_abi`, in Linux's `vmclock-abi.h`.
const MAGIC: &[u8] = b"VCLK";
const FLAGS_AT: u64 = 24;
const HAS_COUNTER: u64 = 1 << 8;
const COUNTER_AT: u64 = 104;

pub(crate) fn has_hypervisor() -> bool {
    // An operator who names a device says that there is a hypervisor, even one that hides itself.
    std::env::var_os(VMCLOCK_VARIABLE).is_some()
        || !fs::read_to_string("/proc/cpuinfo").is_ok_and(|text| shows_bare_metal(&text))
}

/// Whether this machine could go back to a snapshot with its memory, and nothing would say so.
pub(crate) fn can_be_reverted(generation: Option<&VmGeneration>) -> bool {
    let can_be_reverted = generation.is_none() && has_hypervisor();
    if can_be_reverted {
        tracing::info!(
            "this may be a virtual machine without a generation counter, so a freeze of over a second counts as a restart"
        );
    }
    can_be_reverted
}

/// An x86 processor has a flag for a hypervisor. Others list no `flags`, and so prove nothing.
fn shows_bare_metal(cpuinfo: &str) -> bool {
    let flags = cpuinfo.lines().find_map(|line| line.strip_prefix("flags"));
    flags.is_some_and(|flags| flags.split_whitespace().all(|flag| flag != "hypervisor"))
}

pub(crate) struct VmGeneration {
    device: File,
    at_start: u64,
}

impl VmGeneration {
    /// Returns `None` if the machine has no such counter.
    pub fn find() -> Option<Self> {
        let path = std::env::var_os(VMCLOCK_VARIABLE).map_or(DEVICE.into(), PathBuf::from);
        Self::open(&path).unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                let path = path.display();
                tracing::warn!(
                    "cannot read {path}, so a live clone of this machine may go unnoticed: {error}"
                );
            }
            None
        })
    }

    fn open(path: &Path) -> io::Result<Option<Self>> {
        let device = File::open(path)?;
        if !read(&device, 0)?.to_le_bytes().starts_with(MAGIC)
            || read(&device, FLAGS_AT)? & HAS_COUNTER == 0
        {
            return Ok(None);
        }
        tracing::info!("watching the hypervisor's generation counter in {}", path.display());
        Ok(Some(Self { at_start: read(&device, COUNTER_AT)?, device }))
    }

    /// Fails if this process may be a copy. The next start makes a new claim, and goes through restart recovery.
    pub fn check(&self) -> Result<()> {
        let why = match read(&self.device, COUNTER_AT) {
            Ok(counter) if counter == self.at_start => return Ok(()),
            Ok(_) => {
                "says that this machine has been cloned, or has gone back to a snapshot".into()
            }
            Err(error) => format!("no longer says whether this machine is a copy: {error}"),
        };
        Err(anyhow!(StartAgain).context(format!("stopping, as the hypervisor {why}")))
    }
}

fn read(device: &File, offset: u64) -> io::Result<u64> {
    let mut bytes = [0; 8];
    device.read_exact_at(&mut bytes, offset).map(|()| u64::from_le_bytes(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_processor_that_could_show_a_hypervisor_and_does_not_is_bare_metal() {
        assert!(shows_bare_metal("processor\t: 0\nflags\t\t: fpu vme vmx\nvmx flags\t: ept\n"));
        assert!(!shows_bare_metal("processor\t: 0\nflags\t\t: fpu hypervisor lahf_lm\n"));
        assert!(!shows_bare_metal("processor\t: 0\nFeatures\t: fp asimd\n"));
    }
}
