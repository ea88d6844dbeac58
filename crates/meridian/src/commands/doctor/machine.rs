//! The checks of the machine itself: its cores, memory, clock and limits.

use std::path::Path;
use std::{fs, thread};

use rustix::process::{Resource, getrlimit};

use super::{Check, Verdict, gigabytes};

const GB: u64 = 1_000_000_000;

pub(super) fn check(is_witness: bool, open_files_needed: u64) -> Vec<Check> {
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    vec![
        cores(is_witness),
        memory(&meminfo, is_witness),
        ecc("/sys".as_ref()),
        clock(),
        open_files(open_files_needed),
    ]
}

fn cores(is_witness: bool) -> Check {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let (good, least) = if is_witness { (1, 1) } else { (4, 2) };
    Check::new(
        "cores",
        Verdict::of(cores >= good, cores >= least),
        cores,
        format!("at least {good}"),
    )
}

/// The kernel keeps a part of the memory for itself, so a little less than we recommend will do.
fn memory(meminfo: &str, is_witness: bool) -> Check {
    let (good, least) = if is_witness { (GB, GB / 4) } else { (16 * GB, 3 * GB) };
    let wanted = format!("at least {}", gigabytes(good));
    let line = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:")?.strip_suffix("kB"));
    match line.and_then(|kib| kib.trim().parse::<u64>().ok()).map(|kib| kib << 10) {
        Some(bytes) => {
            let verdict = Verdict::of(bytes >= good / 10 * 9, bytes >= least);
            Check::new("memory", verdict, gigabytes(bytes), wanted)
        }
        None => Check::new("memory", Verdict::Warning, "unknown", wanted),
    }
}

/// Linux lists a memory controller only if it corrects errors. Failing that, byte 6 of the firmware's
/// description of the memory (SMBIOS type 16) tells, to root.
fn ecc(sys: &Path) -> Check {
    const NONE: u8 = 3;
    const CORRECTING: [u8; 2] = [5, 6];
    let firmware = fs::read(sys.join("firmware/dmi/entries/16-0/raw")).unwrap_or_default();
    let (verdict, found) = match firmware.get(6) {
        _ if sys.join("devices/system/edac/mc/mc0").exists() => {
            (Verdict::Ok, "the kernel monitors it")
        }
        Some(kind) if CORRECTING.contains(kind) => (Verdict::Ok, "the firmware reports it"),
        Some(&NONE) => (Verdict::Failed, "the firmware reports none"),
        _ => (Verdict::Warning, "unknown, as on most virtual machines"),
    };
    Check::new("ECC", verdict, found, "present, which its supplier can confirm")
}

fn clock() -> Check {
    let (verdict, found) = match server::is_clock_synchronized() {
        Ok(true) => (Verdict::Ok, "synchronized"),
        Ok(false) => (Verdict::Failed, "not synchronized"),
        Err(_) => (Verdict::Failed, "unknown, as the kernel does not say"),
    };
    Check::new("clock", verdict, found, "synchronized, by NTP or PTP")
}

/// A node raises its own limit as far as the hard one.
fn open_files(needed: u64) -> Check {
    let limit = getrlimit(Resource::Nofile).maximum;
    let is_enough = limit.is_none_or(|limit| limit >= needed);
    Check::new(
        "open files",
        Verdict::of(is_enough, is_enough),
        limit.map_or("no limit".into(), |limit| limit.to_string()),
        format!("at least {needed}, which the systemd unit sees to"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_judged_by_the_machines_role() {
        let verdict =
            |kib: u64, is_witness| memory(&format!("MemTotal:  {kib} kB\n"), is_witness).verdict;
        assert_eq!(verdict(15_700_000, false), Verdict::Ok);
        assert_eq!(verdict(8_000_000, false), Verdict::Warning);
        assert_eq!(verdict(980_000, false), Verdict::Failed);
        assert_eq!(verdict(980_000, true), Verdict::Ok);
    }

    #[test]
    fn ecc_is_never_assumed() {
        let sys = tempfile::tempdir().unwrap();
        assert_eq!(ecc(sys.path()).verdict, Verdict::Warning);
        let entry = sys.path().join("firmware/dmi/entries/16-0");
        fs::create_dir_all(&entry).unwrap();
        for (kind, verdict) in [(6, Verdict::Ok), (2, Verdict::Warning), (3, Verdict::Failed)] {
            fs::write(entry.join("raw"), [16, 23, 0, 0, 3, 3, kind]).unwrap();
            assert_eq!(ecc(sys.path()).verdict, verdict);
        }
    }
}
