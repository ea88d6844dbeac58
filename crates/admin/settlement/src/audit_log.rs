//! Finds a time in the audit log, so that a settlement need not read the earlier days.

use client::{AdminError, Client};
use futures_util::Stream;
use model::AuditEntry;

/// It is quicker to read so many entries than to search among them.
const NEAR: u64 = 1_000;

pub trait AuditLog {
    async fn entry_after(&self, number: u64) -> Result<Option<AuditEntry>, AdminError>;
    fn pages_after(&self, number: u64) -> impl Stream<Item = Result<Vec<AuditEntry>, AdminError>>;
}

impl AuditLog for Client {
    async fn entry_after(&self, number: u64) -> Result<Option<AuditEntry>, AdminError> {
        self.next_audit_entry(number).await
    }

    fn pages_after(&self, number: u64) -> impl Stream<Item = Result<Vec<AuditEntry>, AdminError>> {
        self.rest_of_audit_log(number)
    }
}

/// How many entries were recorded before this time, less up to [`NEAR`]. Only the oldest have no time.
pub async fn entries_before(log: &impl AuditLog, unix_ms: u64) -> Result<u64, AdminError> {
    let are_earlier = async |count: u64| {
        let last = log.entry_after(count - 1).await?;
        Ok::<_, AdminError>(last.is_some_and(|it| it.recorded.is_none_or(|at| at.0 < unix_ms)))
    };
    let (mut earlier, mut too_many) = (0, NEAR);
    while are_earlier(too_many).await? {
        (earlier, too_many) = (too_many, too_many * 2);
    }
    while too_many - earlier > NEAR {
        let middle = earlier.midpoint(too_many);
        *(if are_earlier(middle).await? { &mut earlier } else { &mut too_many }) = middle;
    }
    Ok(earlier)
}
