//! The relay, which is the process that acts as the lab's network. It has a [`OneWayLink`] from
//! each machine to every other.
//!
//! Delays and cuts are stored in the lab's state file. A command edits that file and connects to
//! the relay's control port, and the relay answers once it has applied the file. Nothing is read
//! from the control port, so it needs no authentication.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::mem::replace;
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

/// Runs the relay of the lab in `directory`, until it is killed.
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
        let next = State::load(directory)?;
        let resets = next.resets;
        let before = replace(&mut *state.write().unwrap_or_else(PoisonError::into_inner), next);
        if before.resets != resets {
            links.values().for_each(|link| link.reset());
        }
        follow_state(&state, &mut links)?;
        let _ = caller.write_all(&std::process::id().to_le_bytes());
    }
    Ok(())
}

/// Makes the relay with this `pid` read the saved state, and returns once it has applied it.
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

/// Creates the links that any new machine needs, and sets the delay and the cut of every link.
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
