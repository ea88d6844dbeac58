//! The sentinel: a small child process that closes a node's sockets as soon as the node dies.
//!
//! Linux frees a dead process's memory before it closes its sockets, and that takes over 100 ms for
//! each gigabyte. Peers and clients would hear of a crash no sooner than of a freeze. The sentinel
//! therefore holds a copy of each socket. The kernel signals it when the thread that started it
//! ends, which is before the memory is freed, unless that thread is the last of its process.
//!
//! The sentinel never reads or writes those sockets. Without it a node works as before, and only its
//! crash is noticed later.

use std::collections::BTreeMap;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};

use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, SocketFlags, SocketType,
};
use rustix::process::{Signal, set_parent_process_death_signal};
use signal_hook::iterator::Signals;

/// No operator sends this one, as they may send others to every process of the service.
const PARENT_DIED: Signal = Signal::VTALARM;
const CONTROL_LEN: usize = rustix::cmsg_space!(ScmRights(1));

/// The order in which the sockets are closed. The ports come first, so that a peer which dials again
/// is refused.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Port,
    Peer,
    Client,
}

/// A socket's key, with the socket if the sentinel is to hold it, and without if it is to let go.
type Order = (u64, Option<OwnedFd>);

/// The node's end of its channel to the sentinel.
pub(crate) struct Sentinel {
    orders: mpsc::Sender<Order>,
    serial: AtomicU64,
}

/// While this is kept, the sentinel holds a socket, which therefore stays open.
pub(crate) struct Held {
    key: u64,
    orders: mpsc::Sender<Order>,
}

impl Sentinel {
    /// Starts the sentinel as this program's subcommand `sentinel`.
    pub fn start() -> Self {
        let (orders, queue) = mpsc::channel();
        crate::spawn("sentinel", move || {
            if let Err(error) = supervise(queue) {
                tracing::warn!(
                    "this node has no sentinel, so its crash would be noticed late: {error}"
                );
            }
        });
        Self { orders, serial: 0.into() }
    }

    /// One that holds nothing, for a test whose program has no such subcommand.
    #[cfg(test)]
    pub fn absent() -> Self {
        Self { orders: mpsc::channel().0, serial: 0.into() }
    }

    pub fn hold(&self, kind: Kind, socket: impl AsFd) -> Held {
        let key = (kind as u64) << 62 | self.serial.fetch_add(1, Ordering::Relaxed);
        if let Ok(copy) = socket.as_fd().try_clone_to_owned() {
            let _ = self.orders.send((key, Some(copy)));
        }
        Held { key, orders: self.orders.clone() }
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let _ = self.orders.send((self.key, None));
    }
}

/// Starts the sentinel, and passes it the orders. The sentinel must not outlive this thread, whose
/// end it would take for the death of the node.
fn supervise(queue: mpsc::Receiver<Order>) -> io::Result<()> {
    let (ours, theirs) = rustix::net::socketpair(
        AddressFamily::UNIX,
        SocketType::SEQPACKET,
        SocketFlags::CLOEXEC,
        None,
    )?;
    let mut child = spawn(theirs)?;
    let result = queue.into_iter().try_for_each(|order| send(&ours, order));
    let _ = child.kill();
    child.wait().and(result)
}

fn spawn(input: OwnedFd) -> io::Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("sentinel").stdin(input).stdout(Stdio::null()).stderr(Stdio::null()).spawn()
}

fn send(channel: &OwnedFd, (key, socket): Order) -> io::Result<()> {
    let sockets: Vec<_> = socket.iter().map(AsFd::as_fd).collect();
    let mut space = [MaybeUninit::uninit(); CONTROL_LEN];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&sockets));
    let key = key.to_le_bytes();
    rustix::io::retry_on_intr(|| {
        rustix::net::sendmsg(channel, &[IoSlice::new(&key)], &mut control, SendFlags::NOSIGNAL)
    })?;
    Ok(())
}

/// Returns `None` once the node has closed the channel.
fn receive(channel: impl AsFd) -> io::Result<Option<Order>> {
    let (mut key, mut space) = ([0; 8], [MaybeUninit::uninit(); CONTROL_LEN]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received = rustix::io::retry_on_intr(|| {
        let key = &mut [IoSliceMut::new(&mut key)];
        rustix::net::recvmsg(&channel, key, &mut control, RecvFlags::empty())
    })?;
    let socket = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
        _ => None,
    });
    Ok((received.bytes > 0).then(|| (u64::from_le_bytes(key), socket)))
}

/// The sentinel's own process. It returns once the node has died.
pub fn run_sentinel() -> io::Result<()> {
    let mut signals = Signals::new([PARENT_DIED.as_raw()].iter().chain(&crate::signals::IGNORED))?;
    set_parent_process_death_signal(Some(PARENT_DIED))?;
    let sockets = Arc::new(Mutex::new(BTreeMap::new()));
    let (held, stop_waiting) = (sockets.clone(), signals.handle());
    crate::spawn("orders", move || {
        while let Ok(Some((key, socket))) = receive(io::stdin()) {
            let mut held = held.lock().unwrap_or_else(PoisonError::into_inner);
            match socket {
                Some(socket) => held.insert(key, socket),
                None => held.remove(&key),
            };
        }
        // If the channel has only failed, the node still runs, and its sockets must stay open.
        held.lock().unwrap_or_else(PoisonError::into_inner).clear();
        stop_waiting.close();
    });
    signals.forever().find(|&signal| signal == PARENT_DIED.as_raw());
    for socket in sockets.lock().unwrap_or_else(PoisonError::into_inner).values() {
        let _ = rustix::net::shutdown(socket, Shutdown::Both);
    }
    Ok(())
}
