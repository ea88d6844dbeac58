//! The relay, which is the process that acts as the lab's network. It has a [`OneWayLink`] from
//! each machine to every other. It also drives the gray failures that change with time.
//!
//! Faults are stored in the lab's state file. A command edits that file and connects to the relay's
//! control port, and the relay answers once it has applied the file. Nothing is read from the
//! control port, so it needs no authentication.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::mem::replace;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};

use crate::gray::GrayFaults;
use crate::ports::Ports;
use crate::state::State;
use crate::tcp_link::{self, OneWayLink, Pipe};
use crate::usage::bytes_held;
use crate::{Link, Machine, disk_faults};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the faults that change with time are applied.
const TICK: Duration = Duration::from_millis(1);
/// How often the free space of a small disk is counted.
const SPACE_INTERVAL: Duration = Duration::from_millis(20);

struct Relay {
    directory: PathBuf,
    state: State,
    /// A copy of `state`, in which the listeners look up where a machine is now.
    shared: Arc<RwLock<State>>,
    links: BTreeMap<(Machine, Machine), Arc<OneWayLink>>,
    /// The machines that their stutter has stopped.
    frozen: BTreeSet<Machine>,
    disks_set: Instant,
}

/// Runs the relay of the lab in `directory`, until it is killed.
pub fn run_relay(directory: &Path) -> Result<()> {
    // Each pair of machines has several sockets, which in a large lab is more than the usual soft
    // limit.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let state = State::load(directory)?;
    let (control, (sender, callers)) = (listen(state.ports.relay_control())?, mpsc::channel());
    thread::spawn(move || control.incoming().flatten().try_for_each(|caller| sender.send(caller)));
    let mut relay = Relay {
        directory: directory.to_owned(),
        shared: Arc::new(RwLock::new(state.clone())),
        state: State { gray: GrayFaults::default(), ..state.clone() },
        links: [].into(),
        frozen: [].into(),
        disks_set: Instant::now(),
    };
    relay.follow(state)?;
    loop {
        let is_steady = relay.state.gray == GrayFaults::default();
        match callers.recv_timeout(if is_steady { Duration::MAX } else { TICK }) {
            Ok(mut caller) => {
                relay.follow(State::load(directory)?)?;
                let sent = [Link::BETWEEN_SITES, Link::BETWEEN_SITES.reversed()]
                    .map(|link| relay.bytes_sent(link).to_le_bytes());
                let pid = std::process::id().to_le_bytes();
                let _ = caller.write_all(&[&pid, sent.as_flattened()].concat());
            }
            Err(RecvTimeoutError::Timeout) => relay.tick()?,
            Err(error) => return Err(error.into()),
        }
    }
}

/// Makes the relay with this `pid` read the saved state, and returns once it has applied it.
pub(crate) fn reload(ports: Ports, pid: u32) -> Result<TcpStream> {
    let mut control = TcpStream::connect(ports.relay_control())?;
    control.set_read_timeout(Some(ANSWER_TIMEOUT))?;
    let mut answer = [0; 4];
    control.read_exact(&mut answer)?;
    ensure!(
        u32::from_le_bytes(answer) == pid,
        "another program listens on {}",
        ports.relay_control()
    );
    Ok(control)
}

/// Returns how many bytes site A has sent to site B since the relay started, and B to A.
pub(crate) fn bytes_between_sites(state: &State) -> Option<[u64; 2]> {
    let mut counts = [[0; 8]; 2];
    let mut control = reload(state.ports, state.relay.as_ref()?.pid).ok()?;
    control.read_exact(counts.as_flattened_mut()).ok()?;
    Some(counts.map(u64::from_le_bytes))
}

impl Relay {
    /// Creates the links that any new machine needs, and applies every fault.
    fn follow(&mut self, next: State) -> Result<()> {
        *self.shared.write().unwrap_or_else(PoisonError::into_inner) = next.clone();
        let before = replace(&mut self.state, next);
        if before.resets != self.state.resets {
            self.links.values().for_each(|link| link.reset());
        }
        let pairs =
            self.state.roster.pairs(Link::EVERY).chain(self.state.both_ways(Link::TO_STANDBY));
        let new: Vec<_> = pairs.filter(|pair| !self.links.contains_key(pair)).collect();
        self.links.extend(new.iter().map(|&pair| (pair, Arc::default())));
        if before.gray.links != self.state.gray.links {
            self.shape_links()?;
        }
        self.set_disks()?;
        self.tick()?;
        // A standby calls the nodes' API, and nobody calls it.
        for (from, to) in new.into_iter().filter(|&(_, to)| to != Machine::STANDBY) {
            let shared = self.shared.clone();
            let port = if from == Machine::STANDBY { State::api } else { State::peer };
            let destination =
                move || port(&shared.read().unwrap_or_else(PoisonError::into_inner), to);
            let [out, back] = [(from, to), (to, from)].map(|pair| self.links[&pair].clone());
            tcp_link::carry(listen(self.state.ports.relayed(from, to))?, destination, out, back);
        }
        Ok(())
    }

    fn shape_links(&self) -> Result<()> {
        let mut shapes = BTreeMap::new();
        for link in &self.state.gray.links {
            let shape = (link.fault.loss, link.fault.mbit_per_s.map(Pipe::new).map(Arc::new));
            shapes.extend(link.pairs.iter().map(|pair| (pair, shape.clone())));
        }
        self.links.iter().try_for_each(|(pair, link)| {
            let (loss, pipe) = shapes.remove(pair).unwrap_or_default();
            link.shape(loss, pipe).context("this kernel cannot drop a socket's packets")
        })
    }

    fn tick(&mut self) -> Result<()> {
        let (now, state) = (SystemTime::now(), &self.state);
        let age = |since| now.duration_since(since).unwrap_or_default();
        for (pair, link) in &self.links {
            let (mut delay, mut cut) =
                (state.delays.between(pair.0, pair.1), state.cuts.contains(pair));
            if let Some(it) = state.gray.links.iter().find(|it| it.pairs.contains(pair)) {
                delay += it.fault.delay_at(age(it.since));
                cut |= it.fault.flapping.is_some_and(|rhythm| rhythm.is_stopped(age(it.since)));
            }
            link.set(delay, cut);
        }
        let stutters = state.gray.stutters.iter();
        let stopped = stutters.filter(|(_, (rhythm, since))| rhythm.is_stopped(age(*since)));
        let frozen: BTreeSet<_> = stopped.map(|(&machine, _)| machine).collect();
        for machine in frozen.symmetric_difference(&self.frozen) {
            let signal = if frozen.contains(machine) { Signal::STOP } else { Signal::CONT };
            state.processes.get(machine).map_or(Ok(()), |process| process.signal(signal))?;
        }
        self.frozen = frozen;
        if !state.gray.small_disks.is_empty() && self.disks_set.elapsed() >= SPACE_INTERVAL {
            self.set_disks()?;
        }
        Ok(())
    }

    fn set_disks(&mut self) -> Result<()> {
        let gray = &self.state.gray;
        for machine in self.state.roster.all() {
            let sync = gray.slow_disks.get(&machine).copied().unwrap_or_default();
            let space = (gray.small_disks.get(&machine))
                .map(|disk| disk.size.saturating_sub(bytes_held(&disk.data)));
            let reads = gray.cold_disks.get(&machine).copied();
            disk_faults::set(&self.directory, machine, sync, space, reads)?;
        }
        self.disks_set = Instant::now();
        Ok(())
    }

    fn bytes_sent(&self, link: Link) -> u64 {
        let links = self.links.iter();
        let crossing =
            links.filter(|((from, to), _)| link.0.includes(*from) && link.1.includes(*to));
        crossing.map(|(_, link)| link.bytes_sent()).sum()
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
}
