//! The process that is the lab's network: a [`Wire`] from each machine to each other.
//!
//! Delays and cuts are written in the lab's state. A command changes that file and rings the bell,
//! and the relay answers once the change is in force. So the bell itself carries no authority.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::ports::Ports;
use crate::state::State;
use crate::tcp_link::{self, OneWayLink};
use crate::{Link, Machine};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);

type Links = BTreeMap<(Machine, Machine), Arc<OneWayLink>>;

/// Runs the relay of the lab in `folder`, until it is killed.
pub fn run_relay(directory: &Path) -> Result<()> {
    // Each pair of machines has several sockets, which in a large lab is more than the usual soft
    // limit.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let state = Arc::new(RwLock::new(State::load(directory)?));
    let (control, mut links) =
        (listen(State::load(directory)?.ports.relay_control())?, Links::new());
    follow_state(&state, &mut links)?;
    for mut caller in control.incoming().flatten() {
        *state.write().unwrap_or_else(PoisonError::into_inner) = State::load(directory)?;
        follow_state(&state, &mut links)?;
        let _ = caller.write_all(&std::process::id().to_le_bytes());
    }
    Ok(())
}

/// Returns once the relay with this `pid` follows the state as last saved.
pub(crate) fn reload(ports: Ports, pid: u32) -> Result<()> {
    let mut control = TcpStream::connect(ports.relay_control())?;
    control.set_read_timeout(Some(ANSWER_TIMEOUT))?;
    let mut answer = [0; 4];
    control.read_exact(&mut answer)?;
    ensure!(
        u32::from_le_bytes(answer) == pid,
        "another program listens on {}",
        ports.relay_control()
    );
    Ok(())
}

/// Lays the wires that a new machine needs, and sets them all.
fn follow_state(shared: &Arc<RwLock<State>>, links: &mut Links) -> Result<()> {
    let state = shared.read().unwrap_or_else(PoisonError::into_inner).clone();
    let new: Vec<_> =
        state.roster.pairs(Link::EVERY).filter(|pair| !links.contains_key(pair)).collect();
    links.extend(new.iter().map(|&pair| (pair, Arc::default())));
    for (&(from, to), link) in links.iter() {
        link.set(state.delays.between(from, to), state.cuts.contains(&(from, to)));
    }
    for (from, to) in new {
        let shared = shared.clone();
        let destination = move || shared.read().unwrap_or_else(PoisonError::into_inner).peer(to);
        let [out, back] = [(from, to), (to, from)].map(|pair| links[&pair].clone());
        tcp_link::carry(listen(state.ports.relayed(from, to))?, destination, out, back);
    }
    Ok(())
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}
