//! The time by which a node judges its peers' certificates.
//!
//! A wall clock by which the node's own certificate is not valid is likely to be wrong, and must not cut
//! the node off. The monotonic clock then carries the last plausible time on. If the wall clock is right
//! after all, the peers refuse this node.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::{Instant, SystemTime};

use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

use crate::{Node, certificate};

#[derive(Debug)]
pub struct PeerClock {
    own_certificate: PathBuf,
    wall_clock: fn() -> SystemTime,
    last: Mutex<Plausible>,
}

/// A reading of the wall clock that lay within the validity of the node's own certificate.
#[derive(Debug)]
struct Plausible {
    time: SystemTime,
    at: Instant,
    validity: Range<SystemTime>,
}

impl PeerClock {
    pub fn new(node: &Node, wall_clock: fn() -> SystemTime) -> Self {
        let (time, at) = (wall_clock(), Instant::now());
        let validity = certificate::validity(&node.cert).unwrap_or(time..time);
        let last = Mutex::new(Plausible { time, at, validity });
        Self { own_certificate: node.cert.clone(), wall_clock, last }
    }

    pub fn now(&self) -> SystemTime {
        let last = || self.last.lock().unwrap_or_else(PoisonError::into_inner);
        let (time, at, known) = ((self.wall_clock)(), Instant::now(), last().validity.clone());
        // The certificate may have been renewed.
        let validity = Some(known).filter(|it| it.contains(&time));
        match validity.or_else(|| certificate::validity(&self.own_certificate)) {
            Some(validity) if validity.contains(&time) => {
                *last() = Plausible { time, at, validity };
                time
            }
            _ => {
                let last = last();
                last.time + last.at.elapsed()
            }
        }
    }
}

impl TimeProvider for PeerClock {
    fn current_time(&self) -> Option<UnixTime> {
        self.now().duration_since(SystemTime::UNIX_EPOCH).ok().map(UnixTime::since_unix_epoch)
    }
}
