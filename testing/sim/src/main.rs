//! The `meridian-sim` program, which is the simulator's command line.
//!
//! It is separate from `meridian` because it needs the Cargo feature `simulation`, which lets a
//! safety rule be switched off. The program that runs a real ledger is built without that feature.

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use meridian_sim::{
    Detail, FailedRun, MACHINES_A_SITE_MAX, Plan, Rule, Script, Summary, cores, rule_name,
};
use serde::Serialize;
use serde_json::json;

const AFTER_HELP: &str = "\
Examples:
  meridian-sim --seeds 100000                       run many seeds, on all cores
  meridian-sim --seed 4711                          print the trace of one run
  meridian-sim --script link_is_cut --seed 1        do the same for a script
  meridian-sim --without witness_gate --seeds 100   see runs fail without a safety rule

Exit status: 0 every run passed, 1 a run failed, 2 it could not run.";

const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const FAILURES_PRINTED_AT_ONCE: u64 = 5;

/// Run whole clusters on a simulated network, clock and disk, inject faults, and check the promises
///
/// The seed determines everything in a run, so the same build reproduces a failure exactly.
#[derive(Parser)]
#[command(name = "meridian-sim", version, after_help = AFTER_HELP)]
struct Args {
    /// How many seeds to run
    #[arg(long, value_name = "N", default_value_t = 1000)]
    seeds: u64,
    /// The first seed to run
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    from: u64,
    /// Run only this seed, and print its trace
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// Also trace calls and the nodes' logs; give it twice to trace every message and disk job
    #[arg(short, long, action = clap::ArgAction::Count, requires = "seed")]
    verbose: u8,
    /// Follow a script instead of injecting random faults; `all` runs every script with each seed and
    /// each placement of the leaders, and `each` with only one placement
    #[arg(long, value_name = "NAME")]
    script: Option<String>,
    // This shows the names that --script takes, and has no gain to measure. It is off because
    // nothing is run then. Use it to choose one. It has no journal entry.
    /// List the scripts
    #[arg(long, conflicts_with_all = ["seeds", "seed", "script"])]
    list: bool,
    /// Remove a safety rule from the simulated nodes, which should make runs fail
    #[arg(long, value_name = "RULE", value_parser = rule())]
    without: Option<Rule>,
    // This shows the harm that a rule prevents with fewer faults. It is off because no real node runs so. Use it with
    // --without. There is no gain to measure. See journal/decisions/530-wide-quorums.md.
    /// Remove the wide quorums as well, so that any majority of the voters commits and elects
    #[arg(long)]
    bare_majorities: bool,
    // The same goes for this. See journal/decisions/1021-a-lone-site-commits-only-with-the-witness.md.
    /// Let a lone site commit without the witness as well
    #[arg(long, requires = "script")]
    unwitnessed: bool,
    // This replays a failure of `scripts_for_bare_majorities_are_safe_with_wide_quorums`. It is off because it excuses
    // a script's waits. There is no gain to measure. See journal/decisions/530-wide-quorums.md.
    /// Keep the wide quorums even if the script asks for bare majorities, and follow it as far as it gets
    #[arg(long, requires_all = ["script", "seed"], conflicts_with = "bare_majorities")]
    wide_quorums: bool,
    /// Give each site this many machines; most scripts need three [default: three to six, drawn
    /// from the seed]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(3..=MACHINES_A_SITE_MAX.into()))]
    machines: Option<u32>,
    // This tests the placement that clusters really start with. It is off because some scripts need
    // partitions with different leaders. Use it to replay a failure that had this placement. How
    // many more bugs it finds was not measured. See
    // journal/reports/117-review-of-the-replaced-tests.md.
    /// Put all leaders on one machine, as in production; `--script all` tries both placements
    #[arg(long)]
    production_roles: bool,
    // This tests holds, returns and linked legs under random faults. It is off because no real ledger has
    // their rules. Use it after a change to them. See journal/decisions/157-a-step-at-the-gateway.md.
    /// Have the clients make payments in every random run, and not only in about a third
    #[arg(long, conflicts_with = "script")]
    payments: bool,
    // This tests the net debit caps under random faults. It is off so that the other runs show what a ledger without caps
    // does. Use it after a change to the passes. See journal/decisions/1450-the-net-debit-cap.md.
    /// Have an operator cap the members and stop their debits, in runs that all have payments
    #[arg(long, conflicts_with = "script")]
    caps: bool,
    // These two compare one release with another, and have no gain to measure. They are off because a run needs
    // neither. `./test.sh compat` uses them. See journal/decisions/1512-what-compat-compares.md.
    /// Stay at the oldest version that this release serves, and save what each run sends and stores in this folder
    #[arg(long, value_name = "DIR")]
    write_samples: Option<PathBuf>,
    /// Run nothing, and check that this release would have sent and stored the same as those samples have
    #[arg(long, value_name = "DIR", conflicts_with_all = ["seeds", "seed", "script", "write_samples"])]
    read_samples: Option<PathBuf>,
    /// How many runs to do at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    // JSON gives a script stable fields, so use it in any script. It is off because text is easier
    // to read. There is no gain to measure. It has no journal entry.
    /// Print exactly one JSON value on stdout, even for an error
    #[arg(long)]
    json: bool,
}

/// What the program prints on stdout when it ends, as JSON and as text, and its exit status.
struct Report {
    json: String,
    text: Option<String>,
    status: u8,
}

impl Report {
    fn new(json: &impl Serialize, text: String, passed: bool) -> Self {
        let json = serde_json::to_string(json).expect("a report is plain data");
        Self { json, text: Some(text), status: if passed { 0 } else { 1 } }
    }

    /// Prints the error on stderr, and returns a report that has no text.
    fn error(reason: &str, message: &str) -> Self {
        eprintln!("error: {message}");
        Self {
            json: json!({ "reason": reason, "message": message }).to_string(),
            text: None,
            status: 2,
        }
    }

    fn print(self, json: bool) -> ExitCode {
        if let Some(output) = if json { Some(self.json) } else { self.text } {
            // A closed pipe must not change the exit status.
            let _ = writeln!(io::stdout(), "{}", output.trim_end());
        }
        self.status.into()
    }
}

fn main() -> ExitCode {
    match Args::try_parse() {
        Ok(args) => run(&args).print(args.json),
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            Report::error("usage", error.to_string().trim_start_matches("error: ").trim_end())
                .print(true)
        }
        Err(error) => error.exit(),
    }
}

fn run(args: &Args) -> Report {
    if args.list {
        let names: Vec<_> = Script::all().map(|script| script.name).collect();
        return Report::new(&names, names.join("\n"), true);
    }
    if let Some(folder) = &args.read_samples {
        return read_samples(folder).unwrap_or_else(|error| {
            Report::error("could_not_run", &format!("cannot read {}: {error}", folder.display()))
        });
    }
    let plan = |script| Plan {
        script,
        production_roles: args.production_roles,
        payments: args.payments,
        caps: args.caps,
        bare_majorities: args.bare_majorities,
        unwitnessed: args.unwitnessed,
        wide_quorums: args.wide_quorums,
        ..Plan::default()
    };
    let plans = match args.script.as_deref() {
        None => vec![plan(None)],
        Some("all") if args.seed.is_none() => Script::all()
            .flat_map(Script::plans)
            .filter(|plan| plan.production_roles || !args.production_roles)
            .collect(),
        Some("each") if args.seed.is_none() => {
            Script::all().filter_map(|script| script.plans().last()).collect()
        }
        Some(name) => match Script::named(name) {
            None => {
                let message =
                    format!("there is no script called {name:?}; `meridian-sim --list` names them");
                return Report::error("could_not_run", &message);
            }
            script => vec![plan(script)],
        },
    };
    let samples = args.write_samples.clone().map(|it| &*Box::leak(it.into_boxed_path()));
    let plans: Vec<_> = plans
        .into_iter()
        .map(|plan| Plan { removed: args.without, machines: args.machines, samples, ..plan })
        .collect();
    match args.seed {
        Some(seed) => replay(&plans[0], seed, args.verbose),
        None => soak(&plans, args),
    }
}

fn read_samples(folder: &Path) -> io::Result<Report> {
    let (mut samples, mut differences) = (0, Vec::new());
    for file in folder.read_dir()? {
        let file = file?.path();
        let failure = meridian_sim::read_sample(&file)?;
        differences.extend(failure.map(|it| format!("{}: {}\n", file.display(), it.message)));
        samples += 1;
    }
    let text =
        format!("{}{} of {samples} samples differ.", differences.concat(), differences.len());
    let passed = samples > 0 && differences.is_empty();
    Ok(Report::new(&json!({ "samples": samples, "differences": differences }), text, passed))
}

fn replay(plan: &Plan, seed: u64, verbose: u8) -> Report {
    let detail = [Detail::Events, Detail::Calls, Detail::Everything][usize::from(verbose.min(2))];
    let outcome = plan.run(seed, detail);
    let verdict =
        outcome.failure.as_ref().map_or("Every check passed.".to_owned(), ToString::to_string);
    let json = json!({ "seed": seed, "failure": outcome.failure, "seen": outcome.coverage, "trace": outcome.trace });
    Report::new(
        &json,
        format!("{}\n{verdict}", outcome.trace.join("\n")),
        outcome.failure.is_none(),
    )
}

fn soak(plans: &[Plan], args: &Args) -> Report {
    let seeds = args.from..args.from.saturating_add(args.seeds);
    let total = args.seeds.saturating_mul(plans.len() as u64);
    let (mut summary, began) = (Summary::default(), Instant::now());
    let mut told = began;
    let progress = |&Summary { runs, failed, .. }: &Summary, failure: Option<&FailedRun>| {
        if let Some(failure) = failure.filter(|_| failed <= FAILURES_PRINTED_AT_ONCE) {
            eprintln!("{failure}");
        }
        if told.elapsed() >= PROGRESS_EVERY {
            told = Instant::now();
            let left = began.elapsed().as_secs_f64() * (total - runs) as f64 / runs as f64;
            eprintln!("{runs} of {total} runs, {failed} failed, about {left:.0} s to go");
        }
    };
    summary.soak_each(plans, seeds, args.threads.unwrap_or_else(cores), progress);
    let text =
        format!("Coverage (how often the runs reached each event):\n{}\n{summary}", summary.seen);
    Report::new(&summary, text, summary.failed == 0)
}

fn rule() -> impl TypedValueParser<Value = Rule> {
    let named = |name: String| Rule::ALL.into_iter().find(|&rule| rule_name(rule) == name);
    PossibleValuesParser::new(Rule::ALL.map(rule_name))
        .map(move |name| named(name).expect("clap has checked it"))
}
