//! `meridian --version`: the release, its commit, and the formats that it reads and writes.

use ledger::Rules;
use serde_json::{Value, json};
use service::RELEASE;

const COMMIT: &str = env!("MERIDIAN_COMMIT");

pub fn text() -> String {
    [
        format!("{RELEASE} (commit {COMMIT})"),
        format!("data format    {} (migrates from {})", store::FORMAT, store::OLDEST_FORMAT),
        format!("backup format  {} (also restores {})", backup::FORMAT, backup::UNSIGNED_FORMAT),
        format!("peer protocol  {}", server::PROTOCOL.writes),
        format!("ledger rules   {} to {}", Rules::V1, Rules::NEWEST),
    ]
    .join("\n")
}

pub fn json() -> Value {
    json!({
        "release": RELEASE,
        "commit": COMMIT,
        "data_format": store::FORMAT,
        "backup_format": backup::FORMAT,
        "peer_protocol": server::PROTOCOL.writes,
        "newest_rules": Rules::NEWEST,
    })
}
