//! Tests the tests: `cargo run -p meridian-plants`.
//!
//! A simulator that passes proves little unless it would fail on a bug. So `plants.toml` lists
//! small bugs, and this program checks that each is caught. `branches.toml` lists branches that
//! safety depends on, and it checks that random runs reach them.
//!
//! The product's source holds none of this. The program copies the source to `target/plants/`,
//! writes every plant into the copy behind a switch, and builds itself there. That second program
//! runs the simulations.

mod copy;
mod lists;
mod suite;

use std::path::Path;
use std::process::ExitCode;

use clap::Parser;

use crate::lists::Lists;

/// Plant known bugs in a copy of the source, and check that the tests catch them
///
/// The exit status is 1 if a plant escapes, if random runs catch fewer than four fifths of the
/// baseline plants, if they miss a branch that they are listed as reaching, or if a run fails
/// without any plant.
#[derive(Parser)]
struct Args {
    /// How many random runs each plant gets
    #[arg(long, value_name = "N", default_value_t = 2000)]
    seeds: u64,
    /// The seed of the first of them
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    from: u64,
    /// Try only these plants, and judge neither the share caught nor the branches
    #[arg(long, value_name = "PLANT", value_delimiter = ',')]
    only: Vec<String>,
    /// Print the trace of one random run, with the plant that --only names
    #[arg(long, requires = "only")]
    seed: Option<u64>,
    /// Make that run follow a script
    #[arg(long, value_name = "NAME", requires = "seed")]
    script: Option<String>,
    /// How many runs to do at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
}

fn main() -> anyhow::Result<ExitCode> {
    let (args, lists) = (Args::parse(), Lists::load()?);
    let passed =
        if copy::is_this_program() { suite::run(&lists, &args)? } else { copy::run(&lists)? };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The top folder of the source from which this program was built.
fn source_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("this crate is in testing/")
}
