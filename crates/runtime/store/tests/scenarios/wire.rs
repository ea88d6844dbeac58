//! The way to one other store. It counts the bytes that come from there, and a scenario can meddle
//! with one.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use ledger::PartitionId;
use meridian_store::{Peers, Store, Stream};
use parking_lot::Mutex;
use replication::NodeId;

#[derive(Clone, Default)]
pub struct Wire(Arc<WireState>);

#[derive(Default)]
struct WireState {
    source: Mutex<Weak<Store>>,
    connections: AtomicU64,
    received: AtomicU64,
    hides_sources: AtomicBool,
    at: Mutex<Option<(u64, Mishap)>>,
}

type Mishap = Box<dyn FnOnce(&mut u8) -> io::Result<()> + Send>;

impl Wire {
    pub fn lead_to(&self, source: &Arc<Store>) {
        *self.0.source.lock() = Arc::downgrade(source);
    }

    /// Calls `mishap` with the byte that comes after this many more.
    pub fn after(
        &self,
        bytes: u64,
        mishap: impl FnOnce(&mut u8) -> io::Result<()> + Send + 'static,
    ) {
        self.0.received.store(0, SeqCst);
        *self.0.at.lock() = Some((bytes, Box::new(mishap)));
    }

    pub fn hide_sources(&self, hides: bool) {
        self.0.hides_sources.store(hides, SeqCst);
    }

    pub fn hides_sources(&self) -> bool {
        self.0.hides_sources.load(SeqCst)
    }

    pub fn connections(&self) -> u64 {
        self.0.connections.load(SeqCst)
    }

    pub fn take_count(&self) -> u64 {
        self.0.received.swap(0, SeqCst)
    }
}

impl Peers for Wire {
    fn connect(&self, _: NodeId) -> io::Result<Box<dyn Stream>> {
        let source = self.0.source.lock().upgrade().ok_or(io::ErrorKind::ConnectionRefused)?;
        self.0.connections.fetch_add(1, SeqCst);
        let (near, far) = UnixStream::pair()?;
        std::thread::spawn(move || source.serve(far));
        Ok(Box::new(Connection(near, self.clone())))
    }

    fn sources(&self, _: PartitionId) -> Vec<NodeId> {
        if self.hides_sources() { Vec::new() } else { vec![NodeId(2)] }
    }
}

struct Connection(UnixStream, Wire);

impl Read for Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (len, wire) = (self.0.read(buffer)?, &self.1.0);
        let before = wire.received.fetch_add(len as u64, SeqCst);
        let due = wire.at.lock().take_if(|(at, _)| *at < before + len as u64);
        due.map_or(Ok(()), |(at, mishap)| mishap(&mut buffer[(at - before) as usize])).map(|()| len)
    }
}

impl Write for Connection {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
