//! The limits that each drill's figures must meet. A script adds those that hold only for a part of
//! its run.

use crate::figures::{ms, seconds};
use crate::{Drill, Figures, LATENCY_LIMIT};

const CATCH_UP_MAX_S: f64 = 60.0;
const REJOIN_DISK_BYTES_MAX: u64 = 60_000_000_000;
const RESTART_MAX_S: f64 = 6.0;
const REMOVALS_MAX: u64 = 7;
const LINK_MBIT_PER_S_MAX: f64 = 130.0;

/// The times are in milliseconds.
#[derive(Default)]
struct Limits {
    outage: Option<u64>,
    recovered: Option<u64>,
    slow: Option<u64>,
    elections: Option<u64>,
    removals: Option<u64>,
}

impl Drill {
    fn limits(self) -> Limits {
        let failover =
            |outage| Limits { outage: Some(outage), recovered: Some(3_000), ..Limits::default() };
        let pause = |outage| Limits { outage: Some(outage), ..Limits::default() };
        match self {
            Self::LeaderKill => failover(50),
            Self::LeaderPause => failover(150),
            Self::SiteLoss | Self::SitePause | Self::LinkCut => failover(200),
            Self::ReplaceMachine => pause(150),
            Self::WitnessLoss | Self::AddAndRemove => pause(100),
            Self::RollingRestart => pause(50),
            Self::SlowDisk => Limits { slow: Some(250), ..Limits::default() },
            Self::SlowLeader | Self::Stutter | Self::SlowFollower => {
                Limits { slow: Some(500), ..Limits::default() }
            }
            Self::SlowSite | Self::SlowLink | Self::LossyLink | Self::ThinLink => {
                Limits { slow: Some(1_500), ..pause(200) }
            }
            Self::MildLoss | Self::MildSyncs | Self::Healthy => {
                Limits { elections: Some(0), removals: Some(0), ..Limits::default() }
            }
            Self::Overload => Limits { elections: Some(0), ..Limits::default() },
            Self::Flapping => Limits { removals: Some(REMOVALS_MAX), ..Limits::default() },
            _ => Limits::default(),
        }
    }

    pub(crate) fn judge(self, figures: &mut Figures) {
        let (limits, missed) = (self.limits(), &mut figures.missed);
        if let Some(limit) = limits.elections.filter(|&limit| figures.elections > limit) {
            missed.push(format!("there were more than {limit} elections"));
        }
        if let Some(limit) = limits.removals.filter(|&limit| figures.removals > limit) {
            missed.push(format!("a node or a site was removed more than {limit} times"));
        }
        let is_within_budget = |ways: [f64; 2]| ways.iter().all(|&it| it <= LINK_MBIT_PER_S_MAX);
        if self == Self::LinkTraffic && !figures.link_mbit_per_s.is_some_and(is_within_budget) {
            missed.push(format!("the link carried more than {LINK_MBIT_PER_S_MAX} Mbit/s"));
        }
        let Some(fault) = &mut figures.fault else { return };
        if let Some(limit) = limits.outage.filter(|&limit| fault.outage_ms > limit) {
            missed.push(format!("the outage took more than {limit} ms"));
        }
        if let Some(limit) =
            limits.recovered.filter(|&limit| fault.recovered_ms.is_none_or(|time| time > limit))
        {
            missed.push(format!("p99 was not back under 20 ms within {limit} ms"));
        }
        if let Some(limit) = limits.slow.filter(|&limit| fault.slow_ms > limit) {
            missed.push(format!("transfers were slow for more than {limit} ms"));
        }
        if self == Self::ConnectionReset && figures.elections + figures.grants > 0 {
            missed.push("the reset caused a failover".to_owned());
        }
        if self == Self::RollingRestart && figures.p99_ms.is_none_or(|p99| p99 >= ms(LATENCY_LIMIT))
        {
            missed.push("p99 was not under 20 ms".to_owned());
        }
        if let (Self::PowerLoss, [_killed, started, ..]) = (self, &fault.events[..]) {
            let resumed_ms = (fault.outage_began_s * 1e3).round() + fault.outage_ms as f64;
            let time = *fault.restart_s.insert((resumed_ms - ms(started.at)).round() / 1e3);
            missed.extend(
                (time > RESTART_MAX_S).then(|| format!("the restart took over {RESTART_MAX_S} s")),
            );
        }
        if let (Self::Rejoin, [started, normal]) = (self, &fault.events[..])
            && figures.failures.is_empty()
        {
            let time = *fault.catch_up_s.insert(seconds(normal.at - started.at));
            missed.extend(
                (time > CATCH_UP_MAX_S)
                    .then(|| format!("catching up took over {CATCH_UP_MAX_S} s")),
            );
            let too_big = figures.lab_disk_bytes_max > Some(REJOIN_DISK_BYTES_MAX);
            missed.extend(too_big.then(|| "the lab held more than 60 GB of disk".to_owned()));
        }
    }
}
