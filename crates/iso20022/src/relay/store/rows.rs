//! Reads and writes the rows of messages, on one connection.

use bytes::Bytes;
use model::MemberId;
use rusqlite::{Connection, OptionalExtension, Row, params};

use super::database::is_damage;
use crate::relay::protocol::{Digest, Envelope, Position, RECALL_PREFIX};

/// Positions rise by random steps up to this. A position from before the disk was emptied or set back is
/// then all but certain to be unknown, and its reader starts again instead of skipping messages.
const STEP_MAX: i64 = 1 << 24;
const NEXT_POSITION: &str = "(SELECT ifnull(max(position), 0) FROM messages) + ?1";
const COLUMNS: &str = "position, sender, key, recipient, stored_at, digest";

pub struct Message {
    pub position: Position,
    /// It always has a digest: the stored one, or else that of the body as it is now.
    pub envelope: Envelope,
    /// It is empty if the caller did not ask for it.
    pub body: Bytes,
    /// Release 9 stored none.
    pub has_stored_digest: bool,
}

impl Message {
    fn of(row: &Row) -> rusqlite::Result<Self> {
        let mut envelope = Envelope {
            sender: member(row, 1)?,
            key: row.get(2)?,
            to: member(row, 3)?,
            stored_at: row.get(4)?,
            digest: row.get::<_, Option<_>>(5)?.map(Digest),
        };
        let body: Vec<u8> = row.get(6)?;
        let has_stored_digest = envelope.digest.is_some();
        envelope.digest = envelope.digest.or_else(|| Some(envelope.digest_with(&body)));
        Ok(Self { position: Position(row.get(0)?), envelope, body: body.into(), has_stored_digest })
    }

    pub fn is_intact(&self) -> bool {
        self.envelope.digest == Some(self.envelope.digest_with(&self.body))
    }
}

#[derive(Clone, Copy)]
pub enum With {
    Body,
    DigestOnly,
}

impl With {
    fn column(self) -> &'static str {
        match self {
            Self::Body => "body",
            Self::DigestOnly => "iif(digest IS NULL, body, x'')",
        }
    }
}

pub fn find(
    database: &Connection,
    sender: MemberId,
    key: &str,
    with: With,
) -> rusqlite::Result<Option<Message>> {
    let query =
        format!("SELECT {COLUMNS}, {} FROM messages WHERE sender = ? AND key = ?", with.column());
    database.prepare_cached(&query)?.query_one(params![sender.get(), key], Message::of).optional()
}

pub fn insert(database: &Connection, envelope: &Envelope, body: &[u8]) -> rusqlite::Result<()> {
    let (Envelope { sender, key, to, stored_at, .. }, digest) =
        (envelope, envelope.digest_with(body));
    let insert = format!("INSERT INTO messages VALUES ({NEXT_POSITION}, ?2, ?3, ?4, ?5, ?6, ?7)");
    let values = params![step(), sender.get(), key, to.get(), stored_at, body, digest.0];
    database.prepare_cached(&insert)?.execute(values).map(drop)
}

pub fn move_to_the_end(database: &Connection, position: Position) -> rusqlite::Result<()> {
    let update = format!("UPDATE messages SET position = {NEXT_POSITION} WHERE position = ?2");
    database.execute(&update, [step(), position.0]).map(drop)
}

pub fn delete(database: &Connection, position: Position) -> rusqlite::Result<()> {
    database.execute("DELETE FROM messages WHERE position = ?", [position.0]).map(drop)
}

fn step() -> i64 {
    rand::random_range(1..=STEP_MAX)
}

pub fn is_known(database: &Connection, position: Position) -> rusqlite::Result<bool> {
    let query = "SELECT 1 FROM messages WHERE position = ?1 UNION ALL SELECT 1 FROM former WHERE position = ?1";
    database.prepare_cached(query)?.exists([position.0])
}

pub fn recalls(
    database: &Connection,
    to: MemberId,
    after: Position,
    limit: u16,
) -> rusqlite::Result<Vec<Message>> {
    let mut query = database.prepare_cached(&format!(
        "SELECT {COLUMNS}, {} FROM messages
        WHERE position > ? AND recipient = ? AND key GLOB '{RECALL_PREFIX}*' ORDER BY position LIMIT ?",
        With::DigestOnly.column()
    ))?;
    query.query_map(params![after.0, to.get(), limit], Message::of)?.collect()
}

/// The next messages in order, and whether damage lay among them. It goes round what it cannot read, so that one
/// bad page does not hide all later messages.
pub fn scan(
    database: &Connection,
    mut after: Position,
    limit: u16,
    with: With,
) -> rusqlite::Result<(Vec<Message>, bool)> {
    let query = format!(
        "SELECT {COLUMNS}, {} FROM messages WHERE position > ? ORDER BY position LIMIT ?",
        with.column()
    );
    let mut query = database.prepare_cached(&query)?;
    let mut read = |after: i64, limit: usize, into: &mut Vec<Message>| {
        let rows = query.query_map([after, limit as i64], Message::of);
        match rows.and_then(|mut rows| rows.try_for_each(|row| row.map(|it| into.push(it)))) {
            Err(error) if is_damage(&error) => Ok(false),
            other => other.map(|()| true),
        }
    };
    let (mut messages, mut is_damaged) = (Vec::new(), false);
    while !read(after.0, usize::from(limit) - messages.len(), &mut messages)? {
        is_damaged = true;
        // Leap ever further until a read works, and then narrow down to the first position from which one does.
        let (mut bad, mut leap) =
            (messages.last().map_or(after, |it| it.position).0.max(after.0), 1);
        let mut good = loop {
            let Some(next) = bad.checked_add(leap) else { return Ok((messages, true)) };
            if read(next, 1, &mut Vec::new())? {
                break next;
            }
            (bad, leap) = (next, leap.saturating_mul(2));
        };
        while good - bad > 1 {
            let middle = bad + (good - bad) / 2;
            *if read(middle, 1, &mut Vec::new())? { &mut good } else { &mut bad } = middle;
        }
        after = Position(good);
    }
    Ok((messages, is_damaged))
}

pub fn member(row: &Row, column: usize) -> rusqlite::Result<MemberId> {
    let number: u16 = row.get(column)?;
    u64::from(number).try_into().map_err(|_| rusqlite::Error::IntegralValueOutOfRange(column, 0))
}
