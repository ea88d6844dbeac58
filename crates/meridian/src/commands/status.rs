//! `meridian status`

use client::CertificateSurvey;
use service::{Caller, CatchUp, DrainState, Mode, NodeStatus, Status};

use crate::arguments::{CallerArgs, ClusterArgs};
use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "\
Example:
  meridian status --cluster lab/lab.json

Exit status: 0 if any node answered, whatever the mode; 1 if none did.";

/// Show the cluster's mode, each node's state, and what the cluster is waiting for
///
/// The command asks every node, and shows the answer of the best-informed one.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    caller: CallerArgs,
}

pub fn run(args: Args) -> anyhow::Result<Report> {
    let (cluster, caller) = (args.cluster.load()?, args.caller.caller());
    let survey = async {
        match caller {
            Caller::Operator => CertificateSurvey::quick(&cluster).await.unwrap_or_default(),
            Caller::Member(_) => CertificateSurvey::default(),
        }
    };
    let (status, survey) =
        block_on(async { tokio::join!(client::status(&cluster, caller), survey) })?;
    let mut status = status?;
    status.waiting_for.extend(super::confirm_blocks::awaited(&status.unconfirmed, cluster.id));
    status.warnings.extend(survey.nodes().filter_map(|(name, it)| it.expiry_warning(name)));
    if caller == Caller::Operator
        && let Err(error) = backup::host_records::note_status(&cluster, &status)
    {
        crate::report::remark(format!(
            "warning: a restore from this host will not know of the loss: {error}"
        ));
    }
    let answered = !status.seen_by.is_empty();
    let mut lines = vec![headline(&status)];
    let protection = status.protection.zip(status.grant.as_ref());
    lines.extend(
        protection.map(|(protection, holder)| format!("  {}", protection.describe(holder))),
    );
    lines.extend(status.waiting_for.iter().map(|what| format!("  waiting for {what}")));
    lines.extend(status.warnings.iter().map(|warning| format!("  warning: {}", warning.text)));
    if answered {
        lines.push(String::new());
        lines.extend(table(&status));
        lines.push(format!("\nAs seen by {}.", status.seen_by));
        lines.extend(space_line(&status));
        lines.extend(witness_space_line(&status));
        lines.extend(history_line(&status));
        let lag_ms = status.standby.as_ref().and_then(|standby| standby.lag_ms());
        lines.extend(
            lag_ms.map(|lag_ms| format!("The standby is {:.1} s behind.", lag_ms as f64 / 1e3)),
        );
        lines.extend(status.rules.map(|rules| rules_line(&status, rules)));
    }
    Ok(Report::new(&status, lines.join("\n")).answer(answered))
}

pub(super) fn headline(status: &Status) -> String {
    let site = status.grant.as_ref().map_or("one site".into(), |site| format!("site {site}"));
    match status.mode {
        Mode::Normal | Mode::Degraded | Mode::Recovering if status.out_of_space => {
            "out of space: new transfers are refused, and reads go on".into()
        }
        Mode::Normal => "normal: every transfer is saved in both sites".into(),
        Mode::Degraded if status.grant.is_none() => {
            "degraded: every transfer is saved in both sites, but slowly".into()
        }
        Mode::Degraded => format!("degraded: {site} serves alone, under the witness's grant"),
        Mode::Recovering => format!("recovering: {site} serves, and the other is catching up"),
        Mode::Unavailable => "unavailable: some or all accounts cannot be served".into(),
        Mode::Other => "other: the mode is newer than this program".into(),
    }
}

fn space_line(status: &Status) -> Option<String> {
    let data_nodes = status.nodes.iter().filter(|node| node.site != "witness");
    let disks = data_nodes.filter_map(|node| node.disk_space);
    let room = disks.clone().map(|disk| disk.room_bytes()).min()?;
    let days = disks.filter_map(|it| it.days_left()).min();
    let lasts =
        days.map(|days| format!(", and the space lasts {days} more days")).unwrap_or_default();
    Some(format!("The sites' fullest disk has room for {:.1} GB{lasts}.", room as f64 / 1e9))
}

fn witness_space_line(status: &Status) -> Option<String> {
    let disk = status.nodes.iter().find(|node| node.site == "witness")?.disk_space?;
    Some(format!("The witness's disk has room for {:.1} GB.", disk.room_bytes() as f64 / 1e9))
}

fn history_line(status: &Status) -> Option<String> {
    let histories = status.nodes.iter().filter_map(|it| Some((&it.name, it.history.as_ref()?)));
    let (name, history) = histories.max_by_key(|(_, it)| it.local_bytes)?;
    let [local, uploaded] = [history.local_bytes, history.uploaded_bytes].map(|it| it as f64 / 1e9);
    Some(format!(
        "{name} has the most history on its disk, {local:.1} GB, and {uploaded:.1} GB in object storage."
    ))
}

fn rules_line(status: &Status, rules: u8) -> String {
    match status.obstacle_to_rules(rules.saturating_add(1)) {
        None => format!("Rules {rules} are in force. `meridian upgrade` switches to the newest."),
        Some(_) => format!("Rules {rules} are in force."),
    }
}

fn table(status: &Status) -> Vec<String> {
    let heading = ["NODE", "SITE", "STATE", "RELEASE", "ENTRIES BEHIND", "LEADS PARTITIONS"]
        .map(String::from);
    let rows: Vec<_> =
        [heading].into_iter().chain(status.nodes.iter().map(|node| row(status, node))).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let line = |row: &[String; 6]| {
        let cells =
            row.iter().enumerate().map(|(column, cell)| format!("{cell:0$}  ", width(column)));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}

fn row(status: &Status, node: &NodeStatus) -> [String; 6] {
    let is_evicted =
        [&status.evicted, &status.slow_site].iter().any(|it| it.as_ref() == Some(&node.site));
    let evicted = if is_evicted { ", evicted" } else { "" };
    let (release, behind) =
        (node.release.clone().unwrap_or("?".into()), node.entries_behind.to_string());
    [
        node.name.clone(),
        node.site.clone(),
        state(node) + evicted,
        release,
        behind,
        led_by(status, node),
    ]
}

pub(super) fn led_by(status: &Status, node: &NodeStatus) -> String {
    let led =
        status.partitions.iter().filter(|partition| partition.leader.as_ref() == Some(&node.name));
    led.map(|partition| partition.id.to_string()).collect::<Vec<_>>().join(" ")
}

pub(super) fn state(node: &NodeStatus) -> String {
    match node.drain_state {
        DrainState::Serving if node.sidelined => health(node) + ", sidelined",
        DrainState::Serving | DrainState::Other => health(node),
        DrainState::Drained => health(node) + ", drained",
        DrainState::Stopping if node.up => "stopping".into(),
        DrainState::Stopping | DrainState::Stopped => "stopped".into(),
    }
}

fn health(node: &NodeStatus) -> String {
    match (node.up, node.ready, node.catch_up) {
        (false, ..) => "down".into(),
        (true, true, _) if node.missing_history_bytes > 0 => {
            format!("ready, lacks {} MB of history", node.missing_history_bytes.div_ceil(1_000_000))
        }
        (true, true, _) => "ready".into(),
        (true, false, None) => "joining".into(),
        (true, false, Some(CatchUp { percent, seconds_left })) => {
            let left =
                seconds_left.map(|seconds| format!(", {seconds} s left")).unwrap_or_default();
            format!("catching up: {percent}%{left}")
        }
    }
}
