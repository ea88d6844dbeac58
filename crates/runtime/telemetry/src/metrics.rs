//! Produces the body of `/metrics`: everything in the process's Prometheus registry, plus the
//! node's status as gauges.
//!
//! The gauges are computed for each scrape, so they are never stale and cost nothing between
//! scrapes.

use std::collections::BTreeMap;

use prometheus::{GaugeVec, Opts, Registry, TextEncoder};
use service::{Mode, NodeStatus, RetryReason, StandbyStatus, Status};

use crate::calls::COUNTS;

const MODES: [(&str, Mode); 4] = [
    ("normal", Mode::Normal),
    ("degraded", Mode::Degraded),
    ("recovering", Mode::Recovering),
    ("unavailable", Mode::Unavailable),
];

/// What only operators are shown, besides each member's counters.
pub struct Business {
    /// When each duty was last finished, in Unix milliseconds.
    pub duties: Vec<(&'static str, u64)>,
    /// For each duty that has a verdict, whether the latest found something wrong.
    pub failures: Vec<(&'static str, bool)>,
    pub expiries: BTreeMap<String, Expiries>,
    /// It is empty unless a member has a cap, and the ledger has just answered.
    pub members: model::MemberList,
}

/// When a member's or an operator's unrevoked certificates expire, in Unix seconds.
#[derive(Debug, Default, PartialEq)]
pub struct Expiries {
    pub latest: i64,
    /// The earliest of those that have a connection.
    pub in_use: Option<i64>,
}

/// Without `business`, the result names no member.
pub fn metrics(status: Option<&Status>, business: Option<&Business>) -> String {
    // Create these counters at zero. If one first appeared with a nonzero value, Prometheus's `rate`
    // would miss that increase.
    COUNTS.retries(RetryReason::Overloaded);
    std::sync::LazyLock::force(&crate::lookups::COUNTS);
    let gauges = Gauges::default();
    if let Some(status) = status {
        gauges.of_cluster(status);
        gauges.of_peers(status);
        gauges.of_partitions(status);
        gauges.of_history(status);
        status.standby.iter().for_each(|standby| gauges.of_standby(standby));
    }
    let of_members = business.map_or_else(Vec::new, |business| {
        gauges.of_business(business);
        crate::members::REGISTRY.gather()
    });
    let families = [gauges.0.gather(), prometheus::gather(), of_members];
    let families = Vec::from_iter(families.into_iter().flatten());
    TextEncoder::new().encode_to_string(&families).expect("a registry yields no empty family")
}

#[derive(Default)]
struct Gauges(Registry);

impl Gauges {
    fn of_cluster(&self, status: &Status) {
        let site = status
            .nodes
            .iter()
            .find(|node| node.name == status.seen_by)
            .map_or("", |node| &node.site);
        self.add("node_info", "This node and its version.", &["node", "site", "version"])
            .with_label_values(&[&status.seen_by, site, service::RELEASE])
            .set(1.0);
        self.one("ready", "1 if /readyz succeeds.", status.is_ready().into());
        self.one(
            "out_of_space",
            "1 if new transfers are refused, because disks are down to their reserve.",
            status.out_of_space.into(),
        );
        self.one(
            "transfers_lost",
            "1 if the status says that transfers are or may be lost, until a recovery announces that.",
            status.waiting_for.iter().any(|line| line.contains("LOST")).into(),
        );
        self.one(
            "clocks_unsynchronized",
            "1 if holds and deadlines wait, because no synchronized clock confirms the time.",
            status.waiting_for.iter().any(|line| line.contains(Status::UNSYNCHRONIZED)).into(),
        );
        self.one("holds_open", "Open holds in this node's replicas.", status.holds.open as f64);
        self.one(
            "holds_overdue_seconds",
            "For how long the earliest of those has been expired without being released.",
            status.holds.overdue_ms as f64 / 1e3,
        );
        self.one(
            "feed_lag_seconds",
            "How far the latest live feed is behind, of those that wait for the ledger.",
            status.late_feeds.values().max().map_or(0.0, |&ms| ms as f64 / 1e3),
        );
        self.one(
            "grant_number",
            "The latest grant's number, which increases with each grant.",
            status.grant_number as f64,
        );
        self.one(
            "unprotected",
            "1 if a site serves alone, and the witness lacks some of its transfers.",
            status.protection.is_some_and(|protection| !protection.protected).into(),
        );
        if let Some(protection) = status.protection {
            self.one(
                "automatic_handover",
                "While a site serves alone, 1 if the other would take over from it by itself.",
                protection.automatic_handover.into(),
            );
            self.one(
                "witness_stored_bytes",
                "While a site serves alone, how much of its log the witness stores.",
                protection.stored_bytes as f64,
            );
            self.one(
                "witness_room_bytes",
                "While a site serves alone, how much more the witness can store before new transfers are refused.",
                protection.room_bytes as f64,
            );
        }
        let modes = self.add("mode", "1 for the cluster's mode, as this node sees it.", &["mode"]);
        for (name, mode) in MODES {
            modes.with_label_values(&[name]).set((status.mode == mode).into());
        }
        let grant =
            self.add("grant", "1 for the site that holds the witness's grant.", &["holder"]);
        for site in ["a", "b"] {
            grant.with_label_values(&[site]).set((status.grant.as_deref() == Some(site)).into());
        }
    }

    fn of_caps(&self, list: &model::MemberList) {
        let help =
            "How much more the member may pay out or hold under its net debit cap, in minor units.";
        let headrooms = self.add("member_headroom", help, &["member"]);
        let help = "1 if that is less than the warning level of its cap.";
        let lows = self.add("member_low", help, &["member"]);
        for (member, position) in &list.members {
            if let Some((headroom, is_low)) = position.headroom().zip(position.is_low()) {
                let member = [member.to_string()];
                headrooms.with_label_values(&member).set(headroom as f64);
                lows.with_label_values(&member).set(is_low.into());
            }
        }
    }

    fn of_business(&self, Business { duties, failures, expiries, members }: &Business) {
        self.of_caps(members);
        let failed = self.add(
            "duty_failed",
            "1 if the latest verification, or check of the newest backup, found something wrong.",
            &["duty"],
        );
        for &(duty, has_failed) in failures {
            failed.with_label_values(&[duty]).set(has_failed.into());
        }
        let last = self.add(
            "last_duty_seconds",
            "When a backup, its check, a cut-off or a verification was last finished, in Unix time, \
             or 0 if not for over a month.",
            &["duty"],
        );
        for &(duty, at_ms) in duties {
            last.with_label_values(&[duty]).set(at_ms as f64 / 1e3);
        }
        let expiry = self.add(
            "caller_certificate_expiry_seconds",
            "When the last of the holder's unrevoked certificates that this node has seen expires.",
            &["holder"],
        );
        let in_use = self.add(
            "caller_certificate_in_use_expiry_seconds",
            "When the first of the certificates with which the holder is connected expires.",
            &["holder"],
        );
        for (holder, at) in expiries {
            expiry.with_label_values(&[holder]).set(at.latest as f64);
            if let Some(at) = at.in_use {
                in_use.with_label_values(&[holder]).set(at as f64);
            }
        }
    }

    fn of_peers(&self, status: &Status) {
        let each = |name, help, value: fn(&NodeStatus) -> Option<f64>| {
            let gauge = self.add(name, help, &["peer", "peer_site"]);
            for (node, value) in status.nodes.iter().filter_map(|node| Some((node, value(node)?))) {
                gauge.with_label_values(&[&node.name, &node.site]).set(value);
            }
        };
        each("peer_up", "1 if the peer completes round trips with this node.", |node| {
            Some(node.up.into())
        });
        each("peer_ready", "1 if the peer is up, may vote, and is caught up.", |node| {
            Some(node.ready.into())
        });
        each(
            "peer_sidelined",
            "1 if the peer has given up its roles and its clients for being slow.",
            |node| Some(node.sidelined.into()),
        );
        let slow = self.add(
            "peer_slow",
            "1 for each of the peer's parts of the commit's path that is slow.",
            &["peer", "peer_site", "part"],
        );
        for node in &status.nodes {
            for part in NodeStatus::PARTS {
                let is_slow = node.slow.iter().any(|it| it == part);
                slow.with_label_values(&[&*node.name, &node.site, part]).set(is_slow.into());
            }
        }
        each(
            "peer_entries_behind",
            "Log entries that the peer lacks, over all its partitions.",
            |node| Some(node.entries_behind as f64),
        );
        each("peer_missing_history_bytes", "Old history that the peer has yet to copy.", |node| {
            Some(node.missing_history_bytes as f64)
        });
        each(
            "peer_round_trip_seconds",
            "The round-trip time from this node to the peer.",
            |node| Some(node.round_trip_us? as f64 / 1e6),
        );
        each(
            "peer_disk_sync_seconds",
            "A moving average of the time that the peer takes to fsync its log.",
            |node| Some(node.disk_sync_us? as f64 / 1e6),
        );
        each(
            "peer_disk_left_seconds",
            "How long until the peer's disk is down to its reserve, at the growth of up to a week.",
            |node| {
                let space = node.disk_space?;
                let left = space.seconds_left.map_or(f64::INFINITY, |seconds| seconds as f64);
                Some(if space.is_in_reserve() { 0.0 } else { left })
            },
        );
        each(
            "peer_clock_offset_seconds",
            "How far the peer's wall clock is ahead of the time that the ledger goes by.",
            |node| Some(node.clock_offset_ms? as f64 / 1e3),
        );
    }

    /// These are zero on a node without object stores.
    fn of_history(&self, status: &Status) {
        let me = status.nodes.iter().find(|node| node.name == status.seen_by);
        let history = me.and_then(|it| it.history.clone()).unwrap_or_default();
        let unusable = history.objects.stores.iter().filter(|it| it.fault.is_some()).count();
        for (name, help, value) in [
            (
                "history_local_bytes",
                "The archives on this disk, if there are object stores.",
                history.local_bytes,
            ),
            (
                "history_uploaded_bytes",
                "The part of its archives that is in them.",
                history.uploaded_bytes,
            ),
            (
                "history_behind",
                "1 if the disk has far more of them than it should keep.",
                history.is_behind().into(),
            ),
            (
                "object_stores_unusable",
                "The object stores that this node cannot use.",
                unusable as u64,
            ),
            (
                "objects_short",
                "The objects that this node knows a store to lack.",
                history.objects.short,
            ),
            ("objects_lost", "Those of them that no store has.", history.objects.lost),
        ] {
            self.one(name, help, value as f64);
        }
    }

    fn of_standby(&self, standby: &StandbyStatus) {
        let seconds =
            |lag_ms: Option<u64>| lag_ms.map_or(f64::INFINITY, |lag_ms| lag_ms as f64 / 1e3);
        let help = "The age of the standby's newest cut, or +Inf if this node knows of none.";
        self.one("standby_lag_seconds", help, seconds(standby.lag_ms()));
        let [lag, stopped, expiry] = [
            ("standby_machine_lag_seconds", "The same for each machine that this node has heard."),
            ("standby_stopped", "1 if the machine has stopped following, because a check failed."),
            (
                "standby_certificate_expiry_seconds",
                "When the first of the machine's certificates expires.",
            ),
        ]
        .map(|(name, help)| self.add(name, help, &["machine"]));
        for machine in &standby.machines {
            let labels = &[&machine.name];
            lag.with_label_values(labels).set(seconds(machine.lag_ms));
            stopped.with_label_values(labels).set(machine.stopped.is_some().into());
            machine.expires.iter().for_each(|&at| expiry.with_label_values(labels).set(at as f64));
        }
    }

    fn of_partitions(&self, status: &Status) {
        let count = |test: &dyn Fn(Option<&str>) -> bool| {
            status.partitions.iter().filter(|partition| test(partition.leader.as_deref())).count()
                as f64
        };
        self.one(
            "partitions_led",
            "Partitions that this node leads.",
            count(&|it| it == Some(&status.seen_by)),
        );
        self.one(
            "partitions_leaderless",
            "Partitions with no leader that this node can reach.",
            count(&|it| it.is_none()),
        );
        let ready = self.add(
            "ready_replicas",
            "The fewest ready replicas that the site has of any partition.",
            &["peer_site"],
        );
        for site in ["a", "b"] {
            let nodes = status.nodes.iter().filter(|it| it.site == site && it.ready);
            let counts = status.partitions.iter().map(|partition| {
                nodes.clone().filter(|it| partition.replicas.contains(&it.name)).count()
            });
            ready.with_label_values(&[site]).set(counts.min().unwrap_or(0) as f64);
        }
        let term = self.add(
            "partition_term",
            "The partition's Raft term, which increases with each election.",
            &["partition"],
        );
        for partition in &status.partitions {
            term.with_label_values(&[partition.id.to_string()]).set(partition.term as f64);
        }
    }

    fn one(&self, name: &str, help: &str, value: f64) {
        self.add(name, help, &[]).with_label_values::<&str>(&[]).set(value);
    }

    fn add(&self, name: &str, help: &str, labels: &[&str]) -> GaugeVec {
        let gauge = GaugeVec::new(Opts::new(name, help).namespace("meridian"), labels)
            .expect("a valid name");
        self.0.register(Box::new(gauge.clone())).expect("the name is unique");
        gauge
    }
}
