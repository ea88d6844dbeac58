//! Carries the settings that operators have made on a machine over into the files that `meridian install` writes there.
//!
//! A bundle has the admin host's files, which know nothing of them. Some of these settings guard against a loss, and
//! their absence would show only when it is too late.
//!
//! Invariant: a setting that the bundle lacks is kept, and one that the bundle changes is named.

use std::net::IpAddr;
use std::path::Path;

use anyhow::Result;
use serde_json::{Map, Value};

/// The fields of the cluster file that docs/configuration.md lets operators edit on one machine.
const BY_HAND: [&str; 4] =
    ["filter_memory_mib", "witness_space_mib", "awaited_followers", "history"];

/// Returns the cluster file to install in the place of `present`, and adds a sentence to `remarks` for each difference.
pub fn cluster_file(bundled: &Path, present: &Path, remarks: &mut Vec<String>) -> Result<Vec<u8>> {
    let unchanged = std::fs::read(bundled)?;
    if !present.exists() {
        return Ok(unchanged);
    }
    let (mut new, old) = (read(bundled)?, read(present)?);
    let (is_same_ledger, mut has_kept) = (new.get("id") == old.get("id"), false);
    for (field, ours) in BY_HAND.into_iter().filter_map(|it| Some((it, old.get(it)?))) {
        match new.get(field).filter(|it| !it.is_null()) {
            theirs if theirs == Some(ours) || ours.is_null() => {}
            None if is_same_ledger => {
                remarks.push(format!("Kept this machine's `{field}`, which the bundle lacks."));
                new.insert(field.to_owned(), ours.clone());
                has_kept = true;
            }
            theirs => remarks.push(changed(field, ours, theirs.unwrap_or(&Value::Null))),
        }
    }
    Ok(if has_kept { format!("{:#}\n", Value::Object(new)).into_bytes() } else { unchanged })
}

/// Says so if the bundle is about to replace the machine's list of the mark's stores by another.
pub fn mark_file(bundled: &Path, present: &Path, remarks: &mut Vec<String>) -> Result<()> {
    if bundled.exists() && present.exists() {
        // The bundle may be meant to mend a file that cannot be read.
        let [ours, theirs] = [read(present).unwrap_or_default(), read(bundled)?].map(Value::Object);
        remarks.extend((ours != theirs).then(|| changed("mark.json", &ours, &theirs)));
    }
    Ok(())
}

/// The address that an earlier install has told the node to listen on, if any.
pub fn listen(node_env: &Path) -> Option<IpAddr> {
    let text = std::fs::read_to_string(node_env).ok()?;
    text.split_once(" --listen ")?.1.split(['"', ' ']).next()?.parse().ok()
}

fn changed(setting: &str, ours: &Value, theirs: &Value) -> String {
    format!("The bundle CHANGES `{setting}` on this machine from {ours} to {theirs}.")
}

fn read(file: &Path) -> Result<Map<String, Value>> {
    Ok(serde_json::from_str(std::fs::read_to_string(file)?.trim_start_matches('\u{feff}'))?)
}
