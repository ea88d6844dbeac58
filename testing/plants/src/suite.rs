//! Runs the simulations inside the planted copy, and judges them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use sim::{Detail, Failure, Kind, Plan, Script};

use crate::lists::{Branch, Lists, Plant};
use crate::{Args, copy, source_root};

const SCRIPT_SEEDS: Range<u64> = 0..20;

struct Run {
    seed: u64,
    failure: Option<Failure>,
    reached: BTreeSet<usize>,
}

/// Prints the report, and returns whether the suite passed.
pub fn run(lists: &Lists, args: &Args) -> anyhow::Result<bool> {
    for name in &args.only {
        ensure!(
            lists.plants.iter().any(|plant| plant.name == *name),
            "there is no plant called {name}"
        );
    }
    let is_chosen = |plant: &Plant| args.only.is_empty() || args.only.contains(&plant.name);
    let plants: Vec<_> =
        lists.plants.iter().enumerate().filter(|(_, plant)| is_chosen(plant)).collect();
    if let Some(seed) = args.seed {
        return print_trace(plants[0], args.script.as_deref(), seed);
    }
    rayon::ThreadPoolBuilder::new().num_threads(args.threads.unwrap_or(0)).build_global()?;
    // A run reports its own panic, and some plants cause hundreds.
    std::panic::set_hook(Box::new(|_| {}));

    let (seeds, mut problems) = (args.from..args.from.saturating_add(args.seeds), Vec::new());
    let unplanted = simulate(None, &Plan::default(), seeds.clone());
    println!("Without a plant\n    chance: {}", describe(&unplanted));
    if unplanted.iter().any(|run| run.failure.is_some()) {
        problems.push(
            "Random runs fail without any plant, so a failure with one proves nothing.".to_owned(),
        );
    }
    if args.only.is_empty() {
        report_branches(&lists.branches, &unplanted, &mut problems);
    }

    let mut caught_by_chance = Vec::new();
    for &(number, plant) in &plants {
        let baseline = plant.baseline.map_or(String::new(), |it| format!(" (baseline {it})"));
        println!("\n{}{baseline}: {}", plant.name, plant.harm);
        let seeds = if plant.endless { 0..0 } else { seeds.clone() };
        let runs = simulate(Some(number), &plan(plant, None)?, seeds);
        println!("    chance: {}", describe(&runs));
        let is_caught = catches(&runs).next().is_some();
        caught_by_chance.extend(is_caught.then_some(plant));
        if !try_named_tests(number, plant, &mut problems)? && !is_caught {
            problems.push(format!("{} has escaped.", plant.name));
        }
    }

    let count = |is_baseline| {
        let is_counted = |plant: &Plant| plant.baseline.is_some() == is_baseline;
        let caught = caught_by_chance.iter().filter(|plant| is_counted(plant)).count();
        (caught, plants.iter().filter(|(_, plant)| is_counted(plant)).count())
    };
    let ((caught, all), (later_caught, later)) = (count(true), count(false));
    println!(
        "\nChance caught {caught} of {all} baseline plants, and {later_caught} of {later} later ones."
    );
    if args.only.is_empty() && 5 * caught < 4 * all {
        problems.push("Chance caught fewer than four fifths of the baseline plants.".to_owned());
    }
    problems.iter().for_each(|problem| println!("FAILED: {problem}"));
    Ok(problems.is_empty())
}

/// Tries the script and the test that the plant names. Each must pass without the plant and fail
/// with it. Returns whether either caught it.
fn try_named_tests(
    number: usize,
    plant: &Plant,
    problems: &mut Vec<String>,
) -> anyhow::Result<bool> {
    let mut results = Vec::new();
    if let Some(script) = &plant.script {
        let plan = plan(plant, Some(script))?;
        let [without, with] =
            [None, Some(number)].map(|plant| simulate(plant, &plan, SCRIPT_SEEDS));
        println!("    script {script}: {}", describe(&with));
        // Some plants break an invariant in any run at all. A script must show what comes of that.
        let is_catch = |failure: &Failure| plant.harmless || failure.kind != Kind::Breach;
        let caught = catches(&with).any(is_catch);
        results.push((script, without.iter().all(|run| run.failure.is_none()), caught));
    }
    if let Some(test) = &plant.test {
        let (without, with) = (test_passes(test, None)?, test_passes(test, Some(number))?);
        println!("    cargo test {test}: {}", if with { "passes" } else { "fails" });
        results.push((test, without, !with));
    }
    for &(name, passes_unplanted, caught) in &results {
        if !passes_unplanted {
            problems.push(format!("{name} fails without any plant."));
        } else if !caught {
            problems.push(format!("{name} does not catch {}.", plant.name));
        }
    }
    Ok(results.iter().any(|&(_, passes_unplanted, caught)| passes_unplanted && caught))
}

fn test_passes(arguments: &str, plant: Option<usize>) -> anyhow::Result<bool> {
    let mut cargo = copy::cargo(source_root());
    cargo.arg("test").args(arguments.split_whitespace());
    Ok(cargo
        .envs(plant.map(|number| (switch::VARIABLE, number.to_string())))
        .output()?
        .status
        .success())
}

fn report_branches(branches: &[Branch], runs: &[Run], problems: &mut Vec<String>) {
    let reaching = |number| runs.iter().filter(|run| run.reached.contains(&number)).count();
    let (reached, missed): (Vec<_>, Vec<_>) =
        branches.iter().enumerate().partition(|&(number, _)| reaching(number) > 0);
    println!("\nSafety branches, and how many runs reached each");
    reached
        .iter()
        .for_each(|&(number, branch)| println!("{:>8}  {}", reaching(number), branch.name));

    let run_script =
        |script| (script, simulate(None, &Plan { script: Some(script), ..Plan::default() }, 0..2));
    let scripts: Vec<(&Script, _)> =
        Script::all().collect::<Vec<_>>().into_par_iter().map(run_script).collect();
    println!("\nSafety branches that chance never reached: {}", missed.len());
    for (number, Branch { name, rare, .. }) in missed {
        let script =
            scripts.iter().find(|(_, runs)| runs.iter().any(|run| run.reached.contains(&number)));
        println!("    {name}\n        {}", rare.as_deref().unwrap_or("It is listed as reachable."));
        println!("        {} reaches it.", script.map_or("No script", |(script, _)| script.name));
        if rare.is_none() {
            problems.push(format!("No random run reached this branch: {name}."));
        }
    }
}

fn simulate(plant: Option<usize>, plan: &Plan, seeds: Range<u64>) -> Vec<Run> {
    switch::select(plant);
    let run = |seed| {
        let failure = plan.run(seed, Detail::Nothing).failure;
        Run { seed, failure, reached: switch::take_reached() }
    };
    seeds.into_par_iter().map(run).collect()
}

/// A script that misses its aim has only been disturbed by the plant. It has not shown that
/// anything is wrong.
fn catches(runs: &[Run]) -> impl Iterator<Item = &Failure> {
    runs.iter().flat_map(|run| &run.failure).filter(|failure| failure.kind != Kind::SetupFailed)
}

/// Says how many runs failed. For each kind of failure it gives the count, the first seeds and the
/// first message.
fn describe(runs: &[Run]) -> String {
    let mut kinds = BTreeMap::new();
    for (seed, failure) in runs.iter().filter_map(|run| Some((run.seed, run.failure.as_ref()?))) {
        kinds.entry(failure.kind).or_insert((Vec::new(), failure)).0.push(seed);
    }
    let failed: usize = kinds.values().map(|(seeds, _)| seeds.len()).sum();
    let examples = kinds.values().map(|(seeds, failure)| {
        let failure: String =
            failure.to_string().chars().take_while(|&it| it != '\n').take(140).collect();
        format!(
            "\n{:>12}, first at seeds {:?}, {failure}",
            seeds.len(),
            &seeds[..seeds.len().min(3)]
        )
    });
    format!("{failed} of {} runs fail{}", runs.len(), examples.collect::<String>())
}

fn print_trace(
    (number, plant): (usize, &Plant),
    script: Option<&str>,
    seed: u64,
) -> anyhow::Result<bool> {
    switch::select(Some(number));
    let outcome = plan(plant, script)?.run(seed, Detail::Events);
    let verdict =
        outcome.failure.as_ref().map_or("Every check passed.".to_owned(), ToString::to_string);
    println!("{}\n{verdict}", outcome.trace.join("\n"));
    Ok(outcome.failure.is_none())
}

fn plan(plant: &Plant, script: Option<&str>) -> anyhow::Result<Plan> {
    let named =
        |name| Script::named(name).with_context(|| format!("there is no script called {name}"));
    let bare_majorities = plant.bare && script.is_some();
    Ok(Plan {
        script: script.map(named).transpose()?,
        bare_majorities,
        unwitnessed: plant.unwitnessed && script.is_some(),
        caps: plant.caps,
        ..Plan::default()
    })
}
