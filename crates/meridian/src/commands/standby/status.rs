//! `meridian standby status`

use super::time_text;
use anyhow::Result;
use backup::standby::{Found, Machines};
use serde_json::json;
use service::STANDBY_LAG_MAX_MS;

use super::access::AccessArgs;
use crate::report::Report;

const AFTER_HELP: &str = "\
Example:
  meridian standby status --cluster far/cluster.json --shell 'ssh {host} sudo'

Exit status: 0 if a machine follows the ledger less than 5 s behind, and a promotion would accept
this host's and the machines' certificates; otherwise 1.";

/// Show what each of a standby's machines has
///
/// This asks the machines themselves, so it works without the ledger. `meridian status` shows what the
/// ledger has heard from them.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    access: AccessArgs,
}

pub fn run(args: Args) -> Result<Report> {
    let access = &args.access.open()?;
    let mut machines = access.inspect(access.cluster.nodes.iter());
    let found = machines
        .iter()
        .filter_map(|(name, it)| Some((name.to_string(), it.as_ref().ok()?.clone())));
    let perform = |name: &str, step: &_| access.perform(name, step);
    let lockouts = match access.cluster.follows {
        Some(_) => Machines::of(&access.cluster, found.collect(), &perform).lockouts()?,
        None => Vec::new(),
    };
    machines.retain(|(name, _)| access.cluster.data_nodes().any(|node| node.name == *name));
    let reached = machines.iter().filter_map(|(_, found)| found.as_ref().ok());
    let following = reached.filter(|found| state(found).0 == "following");
    let is_followed = following.clone().next().is_some();
    let lag_ms = following.filter_map(|found| found.lag_ms).min();
    let mut text = match (&access.cluster.follows, lag_ms) {
        (None, _) => format!("This standby has been promoted to ledger {}.\n", access.cluster.id),
        (Some(follows), Some(lag_ms)) => {
            format!("The standby is {lag_ms} ms behind ledger {}.\n", follows.ledger.id)
        }
        (Some(follows), None) if is_followed => format!(
            "It is unknown how far the standby is behind ledger {}, because its machines' clocks are slow. Correct them.\n",
            follows.ledger.id
        ),
        (Some(follows), None) => format!("No machine follows ledger {}.\n", follows.ledger.id),
    };
    let mut rows = Vec::new();
    for (name, found) in &machines {
        let (state, why) =
            found.as_ref().map_or_else(|error| ("unreachable", Some(format!("{error:#}"))), state);
        let found = found.as_ref().ok();
        let position = found.and_then(|found| found.position.as_ref());
        let time = position.map(|position| time_text(position.time));
        let has = time.as_ref().map(|time| format!(", with all from before {time}"));
        let reason = why.as_ref().map(|why| format!(": {why}"));
        text += &format!(
            "\n  {name:<4} {state}{}{}",
            has.unwrap_or_default(),
            reason.unwrap_or_default()
        );
        rows.push(json!({
            "name": name, "state": state, "why": why, "cut_time": time,
            "epoch": position.map(|position| position.epoch), "lag_ms": found.and_then(|found| found.lag_ms),
        }));
    }
    text.extend(lockouts.iter().map(|lockout| format!("\nwarning: {lockout}")));
    let ledger = access.cluster.follows.as_ref().map(|follows| follows.ledger.id);
    let json = json!({ "standby": access.cluster.standby_id(), "of": ledger, "lag_ms": lag_ms, "machines": rows, "lockouts": lockouts });
    let is_current = lag_ms.is_some_and(|lag_ms| lag_ms < STANDBY_LAG_MAX_MS);
    Ok(Report::new(&json, text).answer(is_current && lockouts.is_empty()))
}

/// One word, and the reason if there is one.
fn state(found: &Found) -> (&'static str, Option<String>) {
    match found {
        Found { is_converted: true, .. } => ("promoted", None),
        Found { damage: Some(damage), .. } => ("damaged", Some(damage.clone())),
        Found { halt: Some(halt), .. } => ("stopped", Some(halt.to_string())),
        Found { is_running: false, .. } => ("down", None),
        Found { position: None, .. } => ("filling", None),
        Found { .. } => ("following", None),
    }
}
