//! Scenarios on folders, on stores that fail on demand, and on a real S3 server.

mod contract;
mod faults;
mod faulty;
mod folders;
mod odd_answers;
mod s3;
mod throttling;
mod users;

use std::time::Duration;

use meridian_objects::{
    AccessKey, Backend, CONTENT_LEN, Deadlines, Error, Fault, Key, KeySource, Series, Stores,
};
use uuid::Uuid;

const SERIES: Series = Series { ledger: Uuid::from_u128(1), partition: 3 };
/// Only a scenario that has gone wrong waits this long.
const PATIENCE: Duration = Duration::from_secs(120);
const PATIENT: Deadlines = Deadlines { hedge: PATIENCE, read: PATIENCE, bulk: PATIENCE };
const BRIEF: Duration = Duration::from_millis(20);

fn stores(backends: impl Into<Vec<Backend>>, deadlines: Deadlines) -> Stores {
    Stores::new(backends.into(), Key::derive(&[7; 16]), deadlines).unwrap()
}

fn key(id: &'static str, secret: &'static str) -> KeySource {
    KeySource::new(|| Ok(AccessKey { id: id.into(), secret: secret.into(), session_token: None }))
}

/// No eight bytes of it are like any others, here or under another seed.
fn segment(seed: u64) -> Vec<u8> {
    (0..CONTENT_LEN / 8).flat_map(|word| (seed << 32 | word).to_le_bytes()).collect()
}

#[track_caller]
fn faults<T>(result: Result<T, Error>) -> Vec<(String, Fault)> {
    match result.err() {
        Some(Error::Object { faults, .. }) => faults,
        other => panic!("no store is at fault: {other:?}"),
    }
}

fn at(store: &str, fault: Fault) -> (String, Fault) {
    (store.into(), fault)
}

/// Asserts that the call failed, with this in its message.
#[track_caller]
fn assert_says<T>(result: Result<T, Error>, words: &str) {
    let message = result.err().expect("it should have failed").to_string();
    assert!(message.contains(words), "{message}");
}
