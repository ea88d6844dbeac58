//! `meridian demo`

mod picture;
mod screen;

use std::io::{self, IsTerminal, Write};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use client::Client;
use config::Cluster;
use console::Proxy;
use lab::{Lab, Link, Plan, Target, Watch};
use ledger::TransferId;
use load::{Load, Pace, Population, Protocol, Recording, Stream, Workload};
use service::Caller;

use self::picture::Picture;
use self::screen::Screen;
use crate::labs::{Machines, bring_up};
use crate::progress::Progress;
use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "Example:\n  meridian demo";
const ACCOUNTS_UNDER_LOAD: u64 = 10_000;
const ACCOUNTS_TO_TRY: usize = 100;
const CUTOFF_INTERVAL: Duration = Duration::from_secs(15);
const FRAME: Duration = Duration::from_millis(200);
const LOG_INTERVAL: Duration = Duration::from_secs(2);

/// Run a small cluster under light load, and inject failures from the keyboard
///
/// The cluster runs in a temporary directory, which is removed when the demo ends.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// New transfers a second
    #[arg(long, value_name = "N", default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    rate: u64,
    /// Stop after this many seconds
    #[arg(long, value_name = "N")]
    seconds: Option<u64>,
}

struct Demo {
    lab: Lab,
    cluster: Cluster,
    console: Proxy,
    watch: Watch,
    stream: Stream,
    end: Duration,
    /// The ID in the example `curl` command that the demo shows.
    id: TransferId,
}

pub fn run(Args { rate, seconds }: Args) -> Result<Report> {
    let progress = Progress::start();
    let plan = Plan { members: Population::members().collect(), ..Plan::default() };
    // Ctrl-C is the usual way to leave the demo, so it exits with status 0.
    let watchdog = bring_up(None, &plan, &progress, |_| {
        screen::restore();
        0
    })?;
    let (lab, cluster) = (watchdog.lab().clone(), watchdog.lab().cluster()?);
    let population = Population::new(rand::random(), ACCOUNTS_UNDER_LOAD);
    let openings = Population::sample().take(ACCOUNTS_TO_TRY).chain(population.openings());
    drill::open_accounts(
        &cluster,
        openings,
        ACCOUNTS_TO_TRY as u64 + ACCOUNTS_UNDER_LOAD,
        &|line| progress.show(line),
    )?;
    let workload = Workload::new(population.clone(), rand::random(), rate);
    let stream = Load::new(&cluster, population, Protocol::Grpc, Recording::Off)?
        .offer(workload, Pace::open_loop(rate).for_ever())?;
    take_cutoffs(Client::first_contact(&cluster, Caller::Operator, client::Options::default())?);
    drop(progress);

    let end = seconds.map_or(Duration::MAX, Duration::from_secs);
    let console = Proxy::open(&cluster, 0, Some(lab.switches()))?;
    let demo = Demo {
        watch: Watch::start(&cluster)?,
        console,
        lab,
        cluster,
        stream,
        end,
        id: TransferId(rand::random()),
    };
    if io::stdin().is_terminal() && io::stdout().is_terminal() && io::stderr().is_terminal() {
        demo.show_live()?;
    } else {
        demo.log()?;
    }
    let requests = demo.stream.timeline().ended;
    let text =
        format!("The demo answered {requests} requests. Its cluster and files have been removed.");
    Ok(Report::new(&serde_json::json!({ "requests": requests }), text))
}

/// Takes cut-offs in the background, so that the console has one to show. It does not matter if one
/// fails during a fault.
fn take_cutoffs(operator: Client) {
    let for_ever = async move {
        loop {
            let _ = operator.take_cutoff(TransferId(rand::random())).await;
            tokio::time::sleep(CUTOFF_INTERVAL).await;
        }
    };
    thread::spawn(|| block_on(for_ever));
}

impl Demo {
    fn show_live(&self) -> Result<()> {
        let mut screen = Screen::take()?;
        let mut last_error = None;
        while self.stream.elapsed() < self.end {
            screen.draw(self.picture()?.lines(last_error.as_deref()))?;
            match screen.key(FRAME)? {
                Some('q') => break,
                Some(key) => {
                    last_error = self.handle_key(key).err().map(|error| format!("{error:#}"))
                }
                None => {}
            }
        }
        Ok(())
    }

    fn handle_key(&self, key: char) -> Result<()> {
        match key {
            'a' => self.toggle(Target::SiteA),
            'b' => self.toggle(Target::SiteB),
            'w' => self.toggle(Target::WITNESS),
            'c' if self.lab.is_cut(Link::BETWEEN_SITES)? => self.lab.heal(Link::BETWEEN_SITES),
            'c' => self.lab.cut(Link::BETWEEN_SITES),
            _ => Ok(()),
        }
    }

    fn toggle(&self, target: Target) -> Result<()> {
        if self.lab.ensure_running(target).is_ok() {
            self.lab.kill(target)
        } else {
            self.lab.start(target)
        }
    }

    /// Prints plain lines, for a pipe or a log file. It stops early if the reader closes the pipe.
    fn log(&self) -> Result<()> {
        let (directory, link) = (self.lab.directory().display(), self.console.link());
        let curl = self.picture()?.curl(&directory.to_string()).join(" ");
        let mut text = format!(
            "Meridian is running on this machine: two sites of three nodes, and a witness.\n\
             Watch it, and break it, in a browser: {link}\n\
             Send a transfer; send it again, and the money still moves only once:\n{curl}\n\
             Lose a site:   meridian lab kill b --dir {directory}    (`start b` brings it back)\n\
             Cut the link:  meridian lab cut a:b --dir {directory}   (`heal` restores it)\n\
             Ctrl-C ends the demo and removes everything."
        );
        while writeln!(io::stderr(), "{text}").is_ok() && self.stream.elapsed() < self.end {
            thread::sleep(LOG_INTERVAL.min(self.end.saturating_sub(self.stream.elapsed())));
            text = self.picture()?.one_line();
        }
        Ok(())
    }

    fn picture(&self) -> Result<Picture<'_>> {
        Ok(Picture {
            demo: self,
            status: self.watch.status(),
            running: self.lab.running()?,
            link_is_cut: self.lab.is_cut(Link::BETWEEN_SITES)?,
        })
    }
}
