//! `meridian standby promote`

use super::{planned, time_text};
use anyhow::{Context, Result, ensure};
use backup::standby::{Candidate, Machines, Plan, Step};
use config::{Cluster, Loss};
use serde_json::json;

use super::access::AccessArgs;
use crate::commands::confirm_blocks::after_loss;
use crate::commands::recover::ask_to_type;
use crate::report::{Report, remark};

const AFTER_HELP: &str = "\
Example:
  meridian standby promote --cluster far/cluster.json --shell 'ssh {host} sudo' --stopped a,b --dry-run
  meridian standby promote --cluster far/cluster.json --shell 'ssh {host} sudo' --stopped a,b
  meridian standby promote --cluster far/cluster.json --shell 'ssh {host} sudo' --planned

Exit status: 0 if the nodes have been started, or after a dry run; 1 if you did not confirm.";

/// Make the standby the ledger, after the loss of the ledger's region or as a planned move
///
/// The new ledger has a new ID, and every answer from before the time of the standby's last cut. The
/// command shows that time, and asks before it changes anything. It refuses while it can see the old
/// ledger running. If it is interrupted, run it again.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    access: AccessArgs,
    /// The old ledger's sites or nodes that you know to be stopped for good. It must name them all, because
    /// a region that is only cut off would go on as a second ledger
    #[arg(long, value_name = "SITE|NAME,...", value_delimiter = ',')]
    stopped: Vec<String>,
    // A planned move loses nothing. It is off because it needs every data node of the old ledger. Use it
    // whenever they all run. See journal/decisions/1142-a-planned-move-closes-the-ledger-first.md.
    /// Move a ledger that still runs, and lose nothing. Members get `retry` meanwhile, and the old ledger
    /// stays closed for good
    #[arg(long, conflicts_with = "stopped")]
    planned: bool,
    /// The standby's machines that cannot be reached. Run the command again without this once they are back
    #[arg(long, value_name = "SITE|NAME,...", value_delimiter = ',')]
    without: Vec<String>,
    // A dry run shows the loss before anyone accepts it. It is off because it promotes nothing, and the
    // real run also asks first. Use it while deciding whether to wait for the region. There is no gain to
    // measure. See journal/decisions/1141-a-promotion-prepares-and-then-converts.md.
    /// Report what would be lost, without changing anything
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    // It lets a script promote. It is off because a promotion cannot be undone. Use it in a drill. There is
    // no gain to measure. See the same entry.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(args: Args) -> Result<Report> {
    let access = args.access.open()?;
    let (cluster, perform) =
        (&access.cluster, |name: &str, step: &Step| access.perform(name, step));
    let without = names_in(cluster, &args.without)?;
    let names = cluster.nodes.iter().map(|node| node.name.clone());
    let names = Vec::from_iter(names.filter(|name| !without.contains(name)));
    let machines = Machines::inspect(cluster, &names, &perform);
    let mut machines = machines.map_err(|error| {
        error.context(
            "cannot use every machine of the standby; name those that are lost with --without",
        )
    })?;
    let lockouts = if cluster.follows.is_some() { machines.lockouts()? } else { Vec::new() };
    lockouts.iter().for_each(|lockout| remark(format!("warning: {lockout}")));
    let progress = |what: &str| remark(what);
    let stamp = || super::now(args.access.cluster.operator());
    let plan = match machines.fixed_plan() {
        Some(plan) if args.dry_run => {
            let text = format!(
                "The promotion to ledger {} has been decided. Run this without --dry-run to finish it.",
                plan.ledger
            );
            return Ok(Report::new(&describe(&plan), text));
        }
        Some(plan) => plan,
        None if args.planned => {
            let ledger = planned::followed(&machines, cluster)?;
            planned::check(&mut machines, &ledger, cluster.id)?;
            let consequences = format!(
                "Ledger {} will close for good, and its standby will go on from its last answer.",
                ledger.id
            );
            if args.dry_run {
                return Ok(Report::new(
                    &json!({ "dry_run": true }),
                    consequences + "\nIt has not been closed.",
                ));
            } else if !args.yes && !ask_to_type("promote", &consequences)? {
                return Ok(not_confirmed());
            }
            planned::hand_over(&mut machines, &ledger, cluster.id, stamp(), &progress)?
        }
        None => {
            let stopped = names_in(&machines.ledger()?, &args.stopped)?;
            machines.ensure_ledger_has_stopped(&stopped)?;
            let shown = machines.candidate().context("restore a backup instead")?;
            let consequences = consequences(&machines, &shown)?;
            if args.dry_run {
                let json = json!({ "dry_run": true, "cut_time": time_text(shown.position.time), "loss": shown.loss, "lockouts": lockouts });
                return Ok(Report::new(&json, consequences + "\nNothing has been changed."));
            } else if args.yes {
                remark(consequences);
            } else if ask_to_type("promote", &consequences)? {
                // The operator may have taken minutes to answer, and the old ledger may be back by now.
                machines.ensure_ledger_has_stopped(&stopped)?;
            } else {
                return Ok(not_confirmed());
            }
            let loss_of = |tried: &Candidate| {
                ensure!(
                    tried.loss.and(shown.loss) == shown.loss,
                    "the newest cut is damaged, and the newest sound one is that of {}, from {}. To lose what \
                     came after it, run this again with --without and the damaged machines",
                    tried.machine,
                    time_text(tried.position.time)
                );
                Ok(tried.loss)
            };
            let prepared = machines.prepare(stamp(), loss_of, &progress);
            machines
                .damaged
                .iter()
                .for_each(|(name, damage)| remark(format!("warning: {name} is damaged: {damage}")));
            prepared?
        }
    };
    let promoted = machines.finish(&plan, &progress)?;
    for (name, found) in &machines.found {
        if found.position.is_some() && !machines.filled().contains(&name.as_str()) {
            remark(format!(
                "note: {name} did not have that cut, and keeps its archives under damaged/ in its data directory"
            ));
        }
    }
    if !without.is_empty() {
        remark(format!(
            "warning: a new ledger waits for every machine. It serves without {} only after `meridian vouch`",
            without.join(", ")
        ));
    }
    Ok(report(&promoted, &plan, &machines.filled()))
}

fn not_confirmed() -> Report {
    let text = "Not confirmed. Nothing has been changed. A script confirms with --yes.";
    Report::failure("not_confirmed", text).answer(false)
}

/// The names of the nodes that these words name, each of which is a node or a site.
fn names_in(cluster: &Cluster, words: &[String]) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for word in words {
        let of_site = cluster.nodes.iter().filter(|node| node.site.name() == word);
        match Vec::from_iter(of_site.map(|node| node.name.clone())) {
            site if site.is_empty() => names.push(cluster.node(word)?.name.clone()),
            site => names.extend(site),
        }
    }
    Ok(names)
}

fn consequences(
    machines: &Machines,
    Candidate { machine, position, loss }: &Candidate,
) -> Result<String> {
    let halt = machines.found[machine]
        .halt
        .map(|halt| format!("\nIt had stopped following, because {halt}."));
    Ok(format!(
        "The newest cut of ledger {} is on {machine}, and has every answer from before {}.{}\nThe members will be told that {loss}.",
        machines.ledger()?.id,
        time_text(position.time),
        halt.unwrap_or_default()
    ))
}

fn describe(plan: &Plan) -> serde_json::Value {
    json!({
        "id": plan.ledger, "old_ledger": plan.predecessor.ledger, "cut_time": time_text(plan.position.time),
        "loss": plan.predecessor.loss, "resend_since": plan.predecessor.loss.resend_since(),
    })
}

fn report(promoted: &Cluster, plan: &Plan, filled: &[&str]) -> Report {
    let mut json = describe(plan);
    (json["cluster"], json["filled"]) = (json!(promoted.file), json!(filled));
    let loss = plan.predecessor.loss;
    let no_mark = match promoted.mark_file().exists() {
        true => "",
        false => {
            "\n4. Give it a store for its mark, as docs/configuration.md says. Until then, two operators must vouch \
             after a power failure."
        }
    };
    let text = format!(
        "The standby is now ledger {}, and {loss}.\n{} began with the whole ledger, and any other node copies it from them.{}\n\n\
         1. Watch it start:  meridian status --cluster {}\n\
         2. Tell every member the new ID. docs/ledger-change.md says what they must do.\n\
         3. Keep the old machines off, take a backup, and set up a new standby. docs/standby.md has every step.{no_mark}",
        plan.ledger,
        filled.join(", "),
        if loss == Loss::Nothing { String::new() } else { after_loss(plan.ledger) },
        promoted.file.display()
    );
    Report::new(&json, text)
}
