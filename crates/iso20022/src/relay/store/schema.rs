//! The tables of a relay's database. A new file passes through every format, as an old one does.

use anyhow::{Context, Result};
use rusqlite::{Connection, TransactionBehavior};

use crate::relay::protocol::RECALL_PREFIX;

/// What a message costs besides its bytes, so that empty ones use up a quota too.
pub const OVERHEAD_BYTES: u32 = 200;

/// The first step leads to format 1. No step rewrites a message, so each takes a moment whatever the file's size.
fn steps() -> [String; 2] {
    let first = format!(
        "CREATE TABLE messages (
            position INTEGER PRIMARY KEY, sender INTEGER NOT NULL, key TEXT NOT NULL,
            recipient INTEGER NOT NULL, stored_at INTEGER NOT NULL, body BLOB NOT NULL, UNIQUE (sender, key));
        CREATE INDEX recalls ON messages (recipient) WHERE key GLOB '{RECALL_PREFIX}*';
        CREATE INDEX ages ON messages (stored_at);
        CREATE TABLE usage (member INTEGER PRIMARY KEY, bytes INTEGER NOT NULL);
        CREATE TRIGGER charge AFTER INSERT ON messages BEGIN
            INSERT INTO usage VALUES (new.sender, length(new.body) + {OVERHEAD_BYTES})
            ON CONFLICT DO UPDATE SET bytes = bytes + excluded.bytes;
        END;
        CREATE TRIGGER refund AFTER DELETE ON messages BEGIN
            UPDATE usage SET bytes = bytes - length(old.body) - {OVERHEAD_BYTES} WHERE member = old.sender;
        END;
        CREATE TABLE peers (address TEXT PRIMARY KEY, copied_through INTEGER NOT NULL);"
    );
    // A message from before format 2 has no digest, so only a comparison with the peers finds damage to it.
    // A recall that is sent again moves to the end. Its former position stays known, for readers who stand there.
    // A damaged message is listed as discarded until it is back.
    let second = format!(
        "ALTER TABLE messages ADD COLUMN digest BLOB;
        CREATE TABLE former (position INTEGER PRIMARY KEY, sender INTEGER NOT NULL, key TEXT NOT NULL);
        CREATE INDEX former_keys ON former (sender, key);
        CREATE TRIGGER move AFTER UPDATE OF position ON messages BEGIN
            INSERT INTO former VALUES (old.position, old.sender, old.key);
            UPDATE usage SET bytes = bytes + {OVERHEAD_BYTES} WHERE member = old.sender;
        END;
        CREATE TRIGGER forget AFTER DELETE ON messages BEGIN
            DELETE FROM former WHERE sender = old.sender AND key = old.key;
        END;
        CREATE TRIGGER refund_former AFTER DELETE ON former BEGIN
            UPDATE usage SET bytes = bytes - {OVERHEAD_BYTES} WHERE member = old.sender;
        END;
        CREATE TABLE discarded (sender INTEGER NOT NULL, key TEXT NOT NULL, PRIMARY KEY (sender, key));
        CREATE TRIGGER mended AFTER INSERT ON messages BEGIN
            DELETE FROM discarded WHERE sender = new.sender AND key = new.key;
        END;"
    );
    [first, second]
}

pub fn bring_up_to_date(database: &mut Connection) -> Result<()> {
    let (setup, steps) =
        (database.transaction_with_behavior(TransactionBehavior::Immediate)?, steps());
    let format: u32 = setup.query_one("PRAGMA user_version", [], |row| row.get(0))?;
    let remaining = steps.get(format as usize..);
    for step in
        remaining.with_context(|| format!("it has format {format}, which a later release wrote"))?
    {
        setup.execute_batch(step)?;
        setup.pragma_update(None, "user_version", steps.len() as u32)?;
    }
    Ok(setup.commit()?)
}
