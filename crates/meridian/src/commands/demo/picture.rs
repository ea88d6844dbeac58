//! One frame of the demo's display, drawn to fit 80 columns and 24 rows.

use std::path::Path;
use std::time::Duration;

use crossterm::style::{Color, Stylize};
use lab::{Machine, Roster, Target};
use service::{Mode, Status};

use super::Demo;
use crate::commands::status::{headline, led_by, state};

/// The number of columns inside a site's box.
const SITE_WIDTH: usize = 30;
const CHART_COLUMNS: u32 = 68;
const CHART_STEP: Duration = Duration::from_millis(500);
/// The chart's scale is logarithmic: each row covers ten times the latency of the row below.
const CHART_ROWS: [&str; 3] = ["10 ms", "100 ms", "1 s"];
const BARS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

pub struct Picture<'a> {
    pub demo: &'a Demo,
    pub status: Option<Status>,
    pub running: Vec<Machine>,
    pub link_is_cut: bool,
}

impl Picture<'_> {
    pub fn one_line(&self) -> String {
        let (stream, waiting) =
            (&self.demo.stream, self.waiting_for().map(|what| format!("; {what}")));
        format!(
            "{:>4} s {}  {}{}",
            stream.elapsed().as_secs(),
            stream.progress_line(),
            self.headline(),
            waiting.unwrap_or_default()
        )
    }

    pub fn lines(&self, last_error: Option<&str>) -> Vec<String> {
        let colour = match self.status.as_ref().map(|status| status.mode) {
            Some(Mode::Normal) => Color::Green,
            Some(Mode::Degraded | Mode::Recovering | Mode::Other) => Color::Yellow,
            Some(Mode::Unavailable) | None => Color::Red,
        };
        let note = last_error
            .and_then(|words| words.lines().next())
            .map(str::to_owned)
            .or(self.waiting_for());
        let mut lines = vec![
            format!(" {}  {}", " MERIDIAN ".bold().reverse(), self.headline().with(colour).bold()),
            format!(" {}", note.unwrap_or_default().with(colour)),
        ];
        lines.extend(self.map());
        lines.extend([String::new(), format!(" {}", self.demo.stream.progress_line().bold())]);
        lines.extend(self.chart());
        let console = format!(" Console: {}", self.demo.console.link().underlined());
        lines.extend([String::new(), self.keys(), console]);
        lines.push(
            " Paste this in another terminal. Paste it twice: the money moves once."
                .dim()
                .to_string(),
        );
        lines.push(format!(" D='{}'", self.demo.lab.directory().display()));
        let [command @ .., body_start, body_end] = self.curl("$D");
        lines.extend(command.map(|part| format!(" {part} \\")));
        lines.extend([format!(" {body_start}"), format!("  {body_end}")]);
        lines
    }

    /// Returns the example `curl` command in parts that each fit on a line, with the lab's
    /// directory written as `directory`.
    pub fn curl(&self, directory: &str) -> [String; 5] {
        let cluster = &self.demo.cluster;
        let path = |path: &Path| {
            Path::new(directory).join(path.strip_prefix(cluster.directory()).unwrap_or(path))
        };
        let [ca, cert, key] =
            [&cluster.ca, &cluster.operator.cert, &cluster.operator.key].map(|each| path(each));
        let grant = self.status.as_ref().and_then(|status| status.grant.as_deref());
        let serving = cluster
            .nodes
            .iter()
            .find(|node| grant == Some(node.site.name()))
            .unwrap_or(&cluster.nodes[0]);
        [
            format!("curl https://{}/v1/transfers", serving.api),
            format!("--cacert {} --cert {}", ca.display(), cert.display()),
            format!("--key {} -H 'content-type: application/json'", key.display()),
            format!(r#"-d '{{"id": "{}","#, wire::text::of_id(self.demo.id)),
            r#""debit": "12", "credit": "34", "amount": "500"}'"#.to_owned(),
        ]
    }

    fn headline(&self) -> String {
        self.status.as_ref().map_or("no node answers".to_owned(), headline)
    }

    fn waiting_for(&self) -> Option<String> {
        self.status.as_ref()?.waiting_for.first().map(|what| format!("waiting: {what}"))
    }

    fn map(&self) -> Vec<String> {
        let link = if self.link_is_cut {
            "═══╡ cut ╞══".red().bold()
        } else {
            "═══ 1 ms ═══".cyan()
        };
        let (gap, rule) = (" ".repeat(12), "─".repeat(SITE_WIDTH / 2 - 1));
        let mut lines = vec![format!(
            " {}{gap}{}",
            self.top_border(Target::SiteA),
            self.top_border(Target::SiteB)
        )];
        for (row, (left, right)) in
            Roster::USUAL.of(Target::SiteA).zip(Roster::USUAL.of(Target::SiteB)).enumerate()
        {
            let between = if row == 1 { link.to_string() } else { gap.clone() };
            let [left, right] = [left, right].map(|machine| self.machine(machine, SITE_WIDTH));
            lines.push(format!(" │{left}│{between}│{right}│"));
        }
        lines.push(format!(" ╰{rule}┬{rule}─╯{gap}╰─{rule}┬{rule}╯"));
        let witness = self.machine(Machine::WITNESS, 26);
        lines.push(format!("{:16}╰╌ 5 ms ╌{witness}╌ 5 ms ╌╌╌╯", ""));
        lines
    }

    fn top_border(&self, site: Target) -> String {
        let holds = self.status.as_ref().is_some_and(|status| status.grant == Some(site.name()));
        let title = if holds { format!(" {site}, holds the grant ") } else { format!(" {site} ") };
        format!("╭─{}{}╮", title.as_str().bold(), "─".repeat(SITE_WIDTH - 1 - title.len()))
    }

    fn machine(&self, machine: Machine, width: usize) -> String {
        let seen = self.status.as_ref().and_then(|status| {
            Some((status.nodes.iter().find(|node| node.up && node.name == machine.name())?, status))
        });
        let (colour, words) = match seen {
            _ if !self.running.contains(&machine) => (Color::Red, "killed".to_owned()),
            None => (Color::Yellow, "unreachable".to_owned()),
            Some((node, _)) if !node.ready => (Color::Yellow, state(node)),
            Some((node, status)) => match led_by(status, node) {
                led if led.is_empty() => (Color::Green, state(node)),
                led => (Color::Green, format!("leads partition {led}")),
            },
        };
        let text_width = width - 3;
        format!(" {} {:text_width$.text_width$}", "●".with(colour), format!("{machine}  {words}"))
    }

    fn chart(&self) -> Vec<String> {
        let steps = self.demo.stream.elapsed().div_duration_f64(CHART_STEP) as u32;
        let timeline = self.demo.stream.timeline();
        let p99 =
            |step| timeline.transfers(CHART_STEP * step..CHART_STEP * (step + 1)).quantile(0.99);
        let columns: Vec<_> = (steps.saturating_sub(CHART_COLUMNS)..steps).map(p99).collect();
        let bar = |row: usize, p99: Option<Duration>| {
            // Transfers with no answer yet are off the top of the chart.
            let millis = p99.map_or(f64::INFINITY, |time| time.as_secs_f64() * 1e3);
            let eighths = ((millis.log10() - row as f64) * 8.0).round().clamp(0.0, 8.0);
            BARS[eighths as usize]
                .with(if millis < 20.0 { Color::Green } else { Color::Red })
                .to_string()
        };
        let line = |(row, label): (usize, &&str)| {
            format!(
                " {}{}",
                format!("{label:>7} ┤").dim(),
                columns.iter().map(|&p99| bar(row, p99)).collect::<String>()
            )
        };
        let mut lines: Vec<_> = CHART_ROWS.iter().enumerate().rev().map(line).collect();
        lines.push(format!(
            "{:10}{}",
            "",
            "p99 of each half second; green is under the contract's 20 ms".dim()
        ));
        lines
    }

    fn keys(&self) -> String {
        let verb = |target: Target| {
            if Roster::USUAL.of(target).all(|each| self.running.contains(&each)) {
                "kill"
            } else {
                "start"
            }
        };
        let keys = [
            ("a", format!("{} site a", verb(Target::SiteA))),
            ("b", format!("{} site b", verb(Target::SiteB))),
            ("w", format!("{} witness", verb(Target::WITNESS))),
            ("c", format!("{} link", if self.link_is_cut { "heal" } else { "cut" })),
            ("q", "quit".to_owned()),
        ];
        keys.map(|(key, words)| format!(" {} {words}", format!(" {key} ").reverse())).concat()
    }
}
