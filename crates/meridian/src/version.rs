//! `meridian --version`: the release, its commit, and the formats that it reads and writes.

use ledger::Rules;
use serde_json::{Value, json};
use service::RELEASE;

const COMMIT: &str = env!("MERIDIAN_COMMIT");

pub fn text() -> String {
    [
        format!("{RELEASE} (commit {COMMIT})"),
        format!("data format    {} (migrates from {})", store::NEWEST_FORMAT, store::OLDEST_FORMAT),
        format!("backup format  {} (also restores {})", backup::FORMAT, backup::UNSIGNED_FORMAT),
        format!("peer protocol  {}", Rules::NEWEST.protocol()),
        format!(
            "ledger rules   {} to {} (serves from {})",
            Rules::V1,
            Rules::NEWEST,
            Rules::OLDEST_SERVED
        ),
    ]
    .join("\n")
}

pub fn json() -> Value {
    json!({
        "release": RELEASE,
        "commit": COMMIT,
        "data_format": store::NEWEST_FORMAT,
        "backup_format": backup::FORMAT,
        "peer_protocol": Rules::NEWEST.protocol(),
        "oldest_served_rules": Rules::OLDEST_SERVED,
        "newest_rules": Rules::NEWEST,
    })
}
