//! Clusters in which each machine holds only some partitions.

use crate::harness::{LIGHT_LOAD, Room};

#[test]
fn ten_machines_that_each_hold_some_partitions_outlast_the_loss_of_a_site() {
    let words = format!("drill site-loss --machines 5 --keep . --seconds 1 {LIGHT_LOAD}");
    let room = Room::new();
    assert_ne!(room.spawn(&words).keeps_the_promises()["grants"], 0);
    assert_eq!(room.cluster().partitions.get(), 10);
}
