//! Distributed load: several generators share one workload, for a cluster that one machine cannot
//! keep busy.
//!
//! The first generator opens the accounts, sends the settings to the others, and starts them all
//! together. Each sends its share of the rate to the same accounts, including the hot ones. At the
//! end the others convert their attempts to the first generator's clock (see `clock_sync`) and send
//! them to it, and it checks them as one history.
//!
//! Invariant: a run has no verdict unless every generator has reported all of its attempts.

use std::io::ErrorKind::ConnectionRefused;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use checker::{Attempt, Lookup, Time};
use config::Cluster;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::clock_sync::{self, ClockSample};
use crate::run::{Clock, Kept};
use crate::{Load, Pace, Population, Protocol, Recording, Shape, Stream, Timeline, Workload};

/// Converting an attempt to the first generator's clock widens it by about this much, plus a round
/// trip between the generators.
const SAMPLE_CLOCK_EVERY: Duration = Duration::from_millis(1);
const ATTEMPTS_A_FRAME: usize = 4096;
const DIAL_EVERY: Duration = Duration::from_millis(200);
/// A generator that is silent for this long is assumed to have died.
const SILENCE_MAX: Duration = Duration::from_secs(120);

/// A generator's index, and the number of generators. The first generator has the index 0.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Share {
    pub place: u16,
    pub of: u16,
}

impl Share {
    pub const WHOLE: Self = Self { place: 0, of: 1 };
}

/// The settings that all the generators must agree on.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct SharedSettings {
    pub cluster: Uuid,
    pub accounts_seed: u64,
    pub accounts: u64,
    pub shape: Shape,
    pub protocol: Protocol,
    pub seed: u64,
    /// The total rate of all the generators.
    pub rate: u64,
    pub span: Duration,
}

#[derive(Deserialize, Serialize)]
enum Message {
    SharedSettings(SharedSettings, Share),
    Ready,
    Go,
    WhatTime,
    Time(Time),
    Attempts(Vec<Attempt>),
    Lookups(Vec<Lookup>),
    Finished(Box<Timeline>),
}

/// The other generators, as the first sees them. There may be none.
#[derive(Default)]
pub struct Generators {
    waiting: Vec<Connection>,
    running: Vec<JoinHandle<Result<Timeline>>>,
}

impl Generators {
    /// Returns once the others have joined and connected to the cluster.
    pub fn gather(
        port: &TcpListener,
        generators: u16,
        shared_settings: SharedSettings,
        progress: &dyn Fn(&str),
    ) -> Result<Self> {
        let mut waiting = Vec::new();
        for place in 1..generators {
            progress(&format!("waiting for generators to join: {place} of {generators} are here"));
            let mut connection = Connection::new(port.accept()?.0)?;
            connection.0.set_read_timeout(Some(SILENCE_MAX))?;
            connection
                .send(&Message::SharedSettings(shared_settings, Share { place, of: generators }))?;
            waiting.push(connection);
        }
        for connection in &mut waiting {
            ensure!(
                matches!(connection.receive()?, Message::Ready),
                "a generator sent an unexpected message"
            );
        }
        Ok(Self { waiting, running: Vec::new() })
    }

    pub fn share(&self) -> Share {
        Share { place: 0, of: 1 + (self.waiting.len() + self.running.len()) as u16 }
    }

    /// Starts the other generators. Call it as the first generator's own stream starts.
    pub fn start(&mut self, load: &Load) {
        let follow = |connection| {
            let load = load.clone();
            thread::spawn(move || follow(connection, &load))
        };
        self.running.extend(self.waiting.drain(..).map(follow));
    }

    /// Waits until the others' attempts are in the history, and adds their latencies to `timeline`.
    pub fn finish(self, timeline: &mut Timeline) -> Result<()> {
        for generator in self.running {
            let reported = generator.join().expect("following a generator does not panic");
            timeline.merge(reported.context("the history is incomplete, so it cannot be judged")?);
        }
        Ok(())
    }
}

fn follow(mut connection: Connection, load: &Load) -> Result<Timeline> {
    connection.send(&Message::Go)?;
    loop {
        match connection.receive()? {
            Message::WhatTime => connection.send(&Message::Time(load.clock.now()))?,
            Message::Attempts(attempts) => load.record(attempts),
            Message::Lookups(lookups) => load.record_lookups(lookups),
            Message::Finished(timeline) => return Ok(*timeline),
            _ => bail!("a generator sent an unexpected message"),
        }
    }
}

/// Joins the run that the generator at `first` leads, and sends a share of its load. Returns how
/// many attempts it reported.
pub fn join(cluster: &Cluster, first: &str, progress: &dyn Fn(&str)) -> Result<usize> {
    let mut connection = Connection::dial(first, progress)?;
    progress("waiting for the first generator to open the accounts");
    let Message::SharedSettings(shared_settings, share) = connection.receive()? else {
        bail!("{first} is not a first generator")
    };
    ensure!(shared_settings.cluster == cluster.id, "the first generator is using another cluster");
    let population = Population::new(shared_settings.accounts_seed, shared_settings.accounts)
        .shaped(shared_settings.shape);
    let load = Load::of_share(
        cluster,
        population.clone(),
        shared_settings.protocol,
        Recording::ForFirstGenerator,
        share,
    )?;
    let jobs = Workload::new(population, shared_settings.seed, shared_settings.rate).share(share);
    let SharedSettings { rate, shape, protocol, .. } = shared_settings;
    let stream = load.offer_after(
        jobs,
        Pace::on_own_machine(Pace::equivalent_rate(rate / u64::from(share.of), shape, protocol)),
        || {
            connection.send(&Message::Ready)?;
            ensure!(
                matches!(connection.receive()?, Message::Go),
                "the first generator sent an unexpected message"
            );
            Ok(())
        },
    )?;
    stream.end_at(shared_settings.span);
    let samples = sample_clock(&mut connection, load.clock, &stream, progress)
        .inspect_err(|_| stream.stop())?;
    let (mut timeline, Kept { attempts, lookups }) = (stream.finish()?, load.take_kept());

    progress("sending the history to the first generator");
    for attempts in attempts.chunks(ATTEMPTS_A_FRAME) {
        let translated: Vec<_> =
            attempts.iter().map(|&attempt| clock_sync::translate(attempt, &samples)).collect();
        timeline.widening.push(span(&translated[0]).saturating_sub(span(&attempts[0])));
        connection.send(&Message::Attempts(translated))?;
    }
    for lookups in lookups.chunks(ATTEMPTS_A_FRAME) {
        let translate = |&lookup| clock_sync::translate_lookup(lookup, &samples);
        connection.send(&Message::Lookups(lookups.iter().map(translate).collect()))?;
    }
    connection.send(&Message::Finished(Box::new(timeline)))?;
    Ok(attempts.len())
}

/// Samples the first generator's clock until the stream has finished, and once more after that.
fn sample_clock(
    connection: &mut Connection,
    clock: Clock,
    stream: &Stream,
    progress: &dyn Fn(&str),
) -> Result<Vec<ClockSample>> {
    let (mut samples, mut next_progress) = (Vec::new(), Instant::now());
    loop {
        let (is_last, asked) = (stream.is_finished(), clock.now());
        connection.send(&Message::WhatTime)?;
        let Message::Time(told) = connection.receive()? else {
            bail!("the first generator sent an unexpected message")
        };
        samples.push(ClockSample { asked, told, heard: clock.now() });
        if is_last {
            return Ok(samples);
        }
        if next_progress < Instant::now() {
            next_progress += Duration::from_secs(1);
            progress(&format!("{:>4} s {}", stream.elapsed().as_secs(), stream.progress_line()));
        }
        thread::sleep(SAMPLE_CLOCK_EVERY);
    }
}

fn span(attempt: &Attempt) -> Duration {
    Duration::from_nanos(
        attempt.answer.map_or(0, |(answered, _)| answered.0.saturating_sub(attempt.sent.0)),
    )
}

/// A connection between two generators. Each frame is a length followed by a `Message`.
struct Connection(TcpStream);

impl Connection {
    fn new(socket: TcpStream) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self(socket))
    }

    /// Connects to the first generator. It retries, so that the generators can be started in any
    /// order.
    fn dial(first: &str, progress: &dyn Fn(&str)) -> Result<Self> {
        let start = Instant::now();
        loop {
            match TcpStream::connect(first) {
                Ok(socket) => return Self::new(socket),
                Err(error)
                    if start.elapsed() > SILENCE_MAX || error.kind() != ConnectionRefused =>
                {
                    bail!("cannot reach the first generator at {first}: {error}")
                }
                Err(_) => {
                    progress(&format!("waiting for the first generator to listen at {first}"))
                }
            }
            thread::sleep(DIAL_EVERY);
        }
    }

    fn send(&mut self, message: &Message) -> Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; 4])?;
        let len = u32::try_from(frame.len() - 4)?;
        frame[..4].copy_from_slice(&len.to_le_bytes());
        self.0.write_all(&frame).context("lost the connection between the generators")
    }

    fn receive(&mut self) -> Result<Message> {
        let mut len = [0; 4];
        self.0.read_exact(&mut len).context("lost the connection between the generators")?;
        let mut frame = Vec::new();
        (&self.0).take(u32::from_le_bytes(len).into()).read_to_end(&mut frame)?;
        postcard::from_bytes(&frame).context("the other generator is gone, or is another version")
    }
}
