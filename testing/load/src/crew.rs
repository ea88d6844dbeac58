//! Several generators that offer one workload, for a cluster that one machine cannot keep busy.
//!
//! The first opens the accounts, briefs the others and starts them all together. Each sends its
//! share of the rate to the same accounts, the hot ones included. At the end the others hand in
//! what they saw, on the first's clock (`stamps`), and it is checked as one history.
//! Invariant: a run has no verdict unless every generator has handed in all of its attempts.

use std::io::ErrorKind::ConnectionRefused;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use checker::{Attempt, Time};
use config::Cluster;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::run::Clock;
use crate::stamps::{self, Stamp};
use crate::{Load, Pace, Population, Recording, Shape, Stream, Timeline, Workload};

/// About what is added to an attempt's span, besides a round trip between the generators.
const STAMP_EVERY: Duration = Duration::from_millis(1);
const ATTEMPTS_A_FRAME: usize = 4096;
const DIAL_EVERY: Duration = Duration::from_millis(200);
/// A generator under way is never silent for this long, unless it is gone.
const SILENCE_MAX: Duration = Duration::from_secs(120);

/// Which of how many generators this is. The first has the place 0.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Share {
    pub place: u16,
    pub of: u16,
}

impl Share {
    pub const WHOLE: Self = Self { place: 0, of: 1 };
}

/// All that the generators must agree on.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Brief {
    pub cluster: Uuid,
    pub accounts_seed: u64,
    pub accounts: u64,
    pub shape: Shape,
    pub seed: u64,
    /// Of them all together.
    pub rate: u64,
    pub span: Duration,
}

#[derive(Deserialize, Serialize)]
enum Word {
    Brief(Brief, Share),
    Ready,
    Go,
    WhatTime,
    Time(Time),
    Attempts(Vec<Attempt>),
    Finished(Box<Timeline>),
}

/// The other generators, as the first sees them. There may be none.
#[derive(Default)]
pub struct Crew {
    waiting: Vec<Line>,
    at_work: Vec<JoinHandle<Result<Timeline>>>,
}

impl Crew {
    /// Returns once the others have joined and connected to the cluster.
    pub fn gather(
        port: &TcpListener,
        generators: u16,
        brief: Brief,
        progress: &dyn Fn(&str),
    ) -> Result<Self> {
        let mut waiting = Vec::new();
        for place in 1..generators {
            progress(&format!("waiting for generators to join: {place} of {generators} are here"));
            let mut line = Line::new(port.accept()?.0)?;
            line.0.set_read_timeout(Some(SILENCE_MAX))?;
            line.say(&Word::Brief(brief, Share { place, of: generators }))?;
            waiting.push(line);
        }
        for line in &mut waiting {
            ensure!(matches!(line.hear()?, Word::Ready), "a generator spoke out of turn");
        }
        Ok(Self { waiting, at_work: Vec::new() })
    }

    pub fn share(&self) -> Share {
        Share { place: 0, of: 1 + (self.waiting.len() + self.at_work.len()) as u16 }
    }

    /// Call it as the first's own stream starts.
    pub fn start(&mut self, load: &Load) {
        let follow = |line| {
            let load = load.clone();
            thread::spawn(move || follow(line, &load))
        };
        self.at_work.extend(self.waiting.drain(..).map(follow));
    }

    /// Waits until the others' attempts are in the history, and adds their latencies to `timeline`.
    pub fn finish(self, timeline: &mut Timeline) -> Result<()> {
        for generator in self.at_work {
            let handed_in = generator.join().expect("following a generator does not panic");
            timeline.merge(handed_in.context("the history is not whole, so it cannot be judged")?);
        }
        Ok(())
    }
}

fn follow(mut line: Line, load: &Load) -> Result<Timeline> {
    line.say(&Word::Go)?;
    loop {
        match line.hear()? {
            Word::WhatTime => line.say(&Word::Time(load.clock.now()))?,
            Word::Attempts(attempts) => load.record(attempts),
            Word::Finished(timeline) => return Ok(*timeline),
            _ => bail!("a generator spoke out of turn"),
        }
    }
}

/// Sends a share of the run that the generator at `first` leads, and returns how many attempts it
/// handed in.
pub fn join(cluster: &Cluster, first: &str, progress: &dyn Fn(&str)) -> Result<usize> {
    let mut line = Line::dial(first, progress)?;
    progress("waiting for the first generator to open the accounts");
    let Word::Brief(brief, share) = line.hear()? else { bail!("{first} is not a first generator") };
    ensure!(brief.cluster == cluster.id, "the first generator is using another cluster");
    let population = Population::new(brief.accounts_seed, brief.accounts).shaped(brief.shape);
    let load = Load::of_share(cluster, population.clone(), Recording::ToHandIn, share)?;
    let jobs = Workload::new(population, brief.seed, brief.rate).share(share);
    let stream =
        load.offer_after(jobs, Pace::on_own_machine(brief.rate / u64::from(share.of)), || {
            line.say(&Word::Ready)?;
            ensure!(matches!(line.hear()?, Word::Go), "the first generator spoke out of turn");
            Ok(())
        })?;
    stream.end_at(brief.span);
    let stamps =
        keep_time(&mut line, load.clock, &stream, progress).inspect_err(|_| stream.stop())?;
    let (mut timeline, attempts) = (stream.finish()?, load.take_attempts());

    progress("handing in the history");
    for attempts in attempts.chunks(ATTEMPTS_A_FRAME) {
        let translated: Vec<_> =
            attempts.iter().map(|&attempt| stamps::translate(attempt, &stamps)).collect();
        timeline.widening.push(span(&translated[0]).saturating_sub(span(&attempts[0])));
        line.say(&Word::Attempts(translated))?;
    }
    line.say(&Word::Finished(Box::new(timeline)))?;
    Ok(attempts.len())
}

/// Asks for the time until the stream has finished, and once more.
fn keep_time(
    line: &mut Line,
    clock: Clock,
    stream: &Stream,
    progress: &dyn Fn(&str),
) -> Result<Vec<Stamp>> {
    let (mut stamps, mut next_line) = (Vec::new(), Instant::now());
    loop {
        let (is_last, asked) = (stream.is_finished(), clock.now());
        line.say(&Word::WhatTime)?;
        let Word::Time(told) = line.hear()? else { bail!("the first generator spoke out of turn") };
        stamps.push(Stamp { asked, told, heard: clock.now() });
        if is_last {
            return Ok(stamps);
        }
        if next_line < Instant::now() {
            next_line += Duration::from_secs(1);
            progress(&format!("{:>4} s {}", stream.elapsed().as_secs(), stream.pulse()));
        }
        thread::sleep(STAMP_EVERY);
    }
}

fn span(attempt: &Attempt) -> Duration {
    Duration::from_nanos(
        attempt.answer.map_or(0, |(answered, _)| answered.0.saturating_sub(attempt.sent.0)),
    )
}

/// A connection between two generators. A frame is a length and a word.
struct Line(TcpStream);

impl Line {
    fn new(socket: TcpStream) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self(socket))
    }

    /// Generators may be started in any order.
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

    fn say(&mut self, word: &Word) -> Result<()> {
        let mut frame = postcard::to_extend(word, vec![0; 4])?;
        let len = u32::try_from(frame.len() - 4)?;
        frame[..4].copy_from_slice(&len.to_le_bytes());
        self.0.write_all(&frame).context("lost the connection between the generators")
    }

    fn hear(&mut self) -> Result<Word> {
        let mut len = [0; 4];
        self.0.read_exact(&mut len).context("lost the connection between the generators")?;
        let mut frame = Vec::new();
        (&self.0).take(u32::from_le_bytes(len).into()).read_to_end(&mut frame)?;
        postcard::from_bytes(&frame).context("the other generator is gone, or is another version")
    }
}
