//! Formats a run's figures as text.

use std::fmt::{self, Display, Formatter};

use crate::figures::ms;
use crate::overload::SurgeFigures;
use crate::stalls::StallFigures;
use crate::{ConfirmedFigures, Figures, LATENCY_LIMIT};

impl Display for Figures {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "{}", self.plot)?;
        for (name, words) in self.rows() {
            writeln!(out, "{name:<11}{words}")?;
        }
        writeln!(out, "\n{}", self.verdict)?;
        if self.violations > 0 {
            writeln!(out, "This run broke a promise, so its figures for speed are not valid.")?;
        }
        self.missed.iter().try_for_each(|words| writeln!(out, "MISSED   {words}"))?;
        self.failures.iter().try_for_each(|words| writeln!(out, "FAILED   {words}"))?;
        let times = [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms];
        // A run with a fault has limits of its own.
        let slow = too_slow(times).filter(|_| self.fault.is_none());
        write!(out, "{}", conclusion(self.passed(), slow))
    }
}

/// Says how many transfers missed the limit on latency, given p50, p99, p99.9 and the maximum.
fn too_slow(times: [Option<f64>; 4]) -> Option<&'static str> {
    let shares = ["half", "1%", "0.1%", "one"];
    let is_late = |time: Option<f64>| time.is_some_and(|time| time >= ms(LATENCY_LIMIT));
    times.into_iter().zip(shares).find_map(|(time, share)| is_late(time).then_some(share))
}

fn conclusion(passed: bool, slow: Option<&str>) -> String {
    let missed =
        |share| format!("MISSED the 20 ms: at least {share} of the transfers took longer.");
    match (passed, slow.map(missed)) {
        (true, None) => "Passed.".to_owned(),
        (true, Some(missed)) => format!("Passed its checks, but {missed}"),
        (false, None) => "Did not pass.".to_owned(),
        (false, Some(missed)) => format!("Did not pass, and {missed}"),
    }
}

impl Figures {
    fn rows(&self) -> Vec<(&str, String)> {
        let Self {
            seed, accounts, load_s, seconds, offered_per_s, final_per_s, resubmissions, ..
        } = self;
        let Self { retries, elections, grants, removals, .. } = self;
        let [p50, p99, p999, max, worst] =
            [self.p50_ms, self.p99_ms, self.p999_ms, self.max_ms, self.worst_10s_p99_ms]
                .map(millis);
        let declined = self.declined_share * 100.0;
        let [debits, credits] =
            [self.hot_debit_share, self.hot_credit_share].map(|it| it.unwrap_or(0.0) * 100.0);
        let mut rows = vec![
            (
                "Run",
                format!(
                    "{seconds:.1} s with seed {seed}, on {accounts} accounts opened in {load_s:.1} s"
                ),
            ),
            (
                "Rate",
                format!(
                    "{offered_per_s}/s offered, {final_per_s}/s answered, {declined:.1}% declined"
                ),
            ),
            (
                "Hottest",
                format!(
                    "one account took {debits:.1}% of debits, and one {credits:.1}% of credits"
                ),
            ),
            (
                "Transfers",
                format!(
                    "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}; p99 of the worst 10 s {worst}"
                ),
            ),
            (
                "Reads",
                format!(
                    "p99 {}, p99.9 {}; p99 of the worst 10 s {}",
                    millis(self.read_p99_ms),
                    millis(self.read_p999_ms),
                    millis(self.read_worst_10s_p99_ms)
                ),
            ),
            (
                "Repeats",
                format!("{resubmissions} resubmitted, p99 {}", millis(self.resubmission_p99_ms)),
            ),
            (
                "Sent late",
                format!(
                    "p99 {}, p99.9 {}, counted in the above",
                    millis(self.sent_late_p99_ms),
                    millis(self.sent_late_p999_ms)
                ),
            ),
            (
                "Stability",
                format!(
                    "elections {elections}, grants {grants}, removals {removals}, attempts retried {retries}"
                ),
            ),
        ];
        rows.extend(self.stalls.iter().flat_map(StallFigures::lines).map(|it| ("Stall", it)));
        if self.feed_p50_ms.is_some() {
            let [p50, p99] = [self.feed_p50_ms, self.feed_p99_ms].map(millis);
            rows.push((
                "Feeds",
                format!("p50 {p50}, p99 {p99} from the payer's answer to the payee's feed"),
            ));
        }
        if self.generators > 1 {
            let (generators, blur) = (self.generators, millis(self.widened_p99_ms));
            rows.push((
                "Generators",
                format!("{generators}, whose separate clocks widen each attempt for the checker by {blur} (p99)"),
            ));
        }
        if let Some(load::FloodFigures { sent_per_s, answered_per_s, rate_limited_per_s }) =
            self.flood
        {
            let fates = format!("{answered_per_s}/s answered, {rate_limited_per_s}/s told to wait");
            rows.push(("Flood", format!("{sent_per_s} lookups/s from one member: {fates}")));
        }
        rows.extend(self.confirmed.iter().flat_map(ConfirmedFigures::rows));
        rows.extend(self.payrolls.as_ref().map(|payrolls| ("Payrolls", payrolls.to_string())));
        rows.extend(self.cutoffs.as_ref().map(|cutoffs| ("Cut-offs", cutoffs.to_string())));
        rows.extend(self.upgrade.as_ref().map(|upgrade| ("Upgrade", upgrade.to_string())));
        let steps = self.rolling_upgrade.iter().flat_map(|upgrade| &upgrade.steps);
        rows.extend(steps.map(|step| ("Step", step.to_string())));
        rows.extend(self.cold.as_ref().map(|cold| ("Cold disks", cold.to_string())));
        rows.extend(self.growth.as_ref().map(|growth| ("Growth", growth.to_string())));
        rows.extend(self.restore.as_ref().map(|restore| ("Backups", restore.to_string())));
        rows.extend(self.region.as_ref().map(|region| ("Standby", region.to_string())));
        let recoveries = self.recover.iter().flat_map(|recover| &recover.recoveries);
        rows.extend(recoveries.map(|recovery| ("Disaster", recovery.to_string())));
        rows.extend(self.costs().into_iter().flatten());
        rows.extend(self.busiest_threads().map(|threads| ("Busiest", threads)));
        rows.extend(self.link_mbit_per_s.map(|[out, back]| {
            ("Link", format!("{out:.0} Mbit/s from site a to site b, and {back:.0} back"))
        }));
        if let Some(surge) = &self.surge {
            let SurgeFigures { surge_offered_per_s: offered, surge_final_per_s: answered, .. } =
                surge;
            let calm = surge
                .calm_after_ms
                .map_or("never".to_owned(), |time| format!("{time} ms after its end"));
            let put_off = surge.surge_put_off;
            rows.push((
                "Surge",
                format!("{offered}/s offered, {answered}/s answered, {put_off} told to retry"),
            ));
            let [p50, p99] = [surge.surge_refusal_p50_ms, surge.surge_refusal_p99_ms].map(millis);
            rows.push(("Refusals", format!("p50 {p50}, p99 {p99}")));
            rows.push(("Calm", format!("{calm} (five seconds in a row with p99 under 20 ms)")));
        } else if let Some(fault) = &self.fault {
            let recovered =
                fault.recovered_ms.map_or("never".to_owned(), |time| format!("after {time} ms"));
            rows.push((
                "Outage",
                format!(
                    "{} ms at the longest, from {:.1} s",
                    fault.outage_ms, fault.outage_began_s
                ),
            ));
            let (slow, worst) = (fault.slow_ms, millis(self.worst_1s_p99_ms));
            rows.push(("Slow", format!("for {slow} ms in all; p99 of the worst second {worst}")));
            rows.push((
                "Recovered",
                format!("{recovered} (five seconds in a row with p99 under 20 ms)"),
            ));
            rows.extend(fault.restart_s.map(|time| ("Restarted", format!("in {time:.1} s"))));
            rows.extend(fault.catch_up_s.map(|time| ("Caught up", format!("in {time:.1} s"))));
        }
        rows
    }

    /// The share of a core that the busiest thread of each process took.
    fn busiest_threads(&self) -> Option<String> {
        let busiest = self.threads.iter().flatten().filter_map(|(process, threads)| {
            threads.first().map(|it| format!("{process} {} {:.0}%", it.name, it.busy * 100.0))
        });
        Some(Vec::from_iter(busiest).join(", ")).filter(|words| !words.is_empty())
    }

    /// Returns the rows about resource usage, which is measured only in a lab.
    fn costs(&self) -> Option<[(&str, String); 3]> {
        let (cpu, written) = (self.cpu_us_per_transfer?, self.disk_bytes_written_per_transfer?);
        let (memory, disk) =
            (self.node_rss_bytes_max? / 1_000_000, self.lab_disk_bytes_max? / 1_000_000);
        let [p50, p999] = [self.floor_p50_ms, self.floor_p999_ms].map(millis);
        Some([
            (
                "Floor",
                format!("p50 {p50}, p99.9 {p999} for one bare round trip and sync on this machine"),
            ),
            (
                "Cost",
                format!(
                    "{cpu:.0} µs of CPU and {written} bytes written for each transfer, over all nodes"
                ),
            ),
            (
                "Peak",
                format!("{memory} MB of memory in one node, {disk} MB of disk in the whole lab"),
            ),
        ])
    }
}

pub(crate) fn millis(time: Option<f64>) -> String {
    time.map_or("-".to_owned(), |time| format!("{time:.1} ms"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_says_so_if_even_one_transfer_missed_the_limit() {
        let says = |times: [f64; 4]| conclusion(true, too_slow(times.map(Some)));
        assert_eq!(says([6.0, 9.0, 13.0, 19.9]), "Passed.");
        let missed = "Passed its checks, but MISSED the 20 ms: at least";
        let one = format!("{missed} one of the transfers took longer.");
        assert_eq!(says([6.0, 9.0, 13.0, 20.1]), one);
        let many = format!("{missed} 1% of the transfers took longer.");
        assert_eq!(says([6.0, 21.0, 30.0, 40.0]), many);
    }
}
