//! Tests the order of a promotion's steps, on machines that only answer them.

use std::net::TcpListener;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use config::{Cluster, NodePlan, Stamp};
use ledger::{ArchiveOffset, Epoch};
use service::{PartitionPosition, StandbyPosition};

use super::step::Prepared;
use super::{Candidate, Found, Machines, Plan, Step};

fn stamp() -> Stamp {
    Stamp { at_ms: 1, by: Default::default() }
}

/// Its ledger's addresses are free ports, so that ledger has evidently stopped.
fn new_standby(dir: &std::path::Path) -> Cluster {
    let listeners = [(); 28].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut addresses = listeners.iter().map(|it| it.local_addr().unwrap().to_string());
    let [near, far] = [(); 2].map(|()| {
        ["a1", "a2", "a3", "b1", "b2", "b3", "witness"].map(|name| NodePlan {
            name: name.into(),
            site: name[..1].parse().unwrap_or(config::Site::Witness),
            api: addresses.next().unwrap(),
            peer: addresses.next().unwrap(),
        })
    });
    let ledger =
        Cluster::create(&dir.join("near/cluster.json"), 1.try_into().unwrap(), near.into());
    ledger.unwrap().create_standby(&dir.join("far/cluster.json"), far.into(), stamp()).unwrap()
}

/// What a sound machine answers, whose archive has this many gigabytes.
fn answer(gigabytes: u64, step: &Step) -> Found {
    let (archive_end, archive_digest) = (ArchiveOffset(gigabytes << 30), Default::default());
    let partitions =
        vec![PartitionPosition { archive_end, archive_digest, digest: Default::default() }];
    let position =
        StandbyPosition { epoch: Epoch(gigabytes), time: Default::default(), partitions };
    let prepared = match step {
        Step::Prepare(plan, _) | Step::Convert(plan) => {
            let is_filled = plan.position == position;
            Some(Prepared { plan: *plan.clone(), is_filled, has_other_history: false })
        }
        _ => None,
    };
    Found { position: Some(position), prepared, ..Found::default() }
}

fn prepare<'a>(
    standby: &'a Cluster,
    perform: &'a (dyn Fn(&str, &Step) -> Result<Found> + Sync),
) -> (Machines<'a>, Plan) {
    let names = ["a1", "a2", "a3"].map(String::from);
    let mut machines = Machines::inspect(standby, &names, perform).unwrap();
    let plan = machines.prepare(stamp(), |tried: &Candidate| Ok(tried.loss), &|_| {}).unwrap();
    (machines, plan)
}

#[test]
fn a_promotion_does_not_go_on_from_a_lone_machine_whose_old_records_have_rotted() {
    let dir = tempfile::tempdir().unwrap();
    let standby = new_standby(dir.path());
    for (is_rotten, filled) in [(false, &["a1"][..]), (true, &["a2", "a3"])] {
        let perform = |name: &str, step: &Step| {
            let reads_all = matches!(step, Step::CheckRecords(from) if from == &[ArchiveOffset(0)]);
            let damage = (is_rotten && name == "a1" && reads_all).then(|| "rotten".to_owned());
            Ok(Found { damage, ..answer(if name == "a1" { 2 } else { 1 }, step) })
        };
        assert_eq!(prepare(&standby, &perform).0.filled(), filled);
    }
}

#[test]
fn a_promotion_that_loses_the_first_machine_to_another_run_converts_no_other() {
    let dir = tempfile::tempdir().unwrap();
    let (standby, converted) = (new_standby(dir.path()), Mutex::new(Vec::new()));
    let perform = |name: &str, step: &Step| {
        if let Step::Convert(_) = step {
            ensure!(name != "a1", "another run has prepared it");
            converted.lock().unwrap().push(name.to_owned());
        }
        Ok(answer(1, step))
    };
    let (mut machines, plan) = prepare(&standby, &perform);
    assert!(format!("{:#}", machines.finish(&plan, &|_| {}).unwrap_err()).contains("another run"));
    assert_eq!(*converted.lock().unwrap(), [""; 0]);
}
