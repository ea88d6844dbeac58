//! The requests that a backup makes.

use meridian_client::{BackupClient, Endpoint};
use model::ArchiveOffset;
use service::Caller;

use crate::fake::{ENDLESS, World};

/// A snapshot is fetched in the same way, and holds an audit log that only grows.
#[tokio::test]
async fn a_backup_takes_an_answer_of_more_than_64_mib() {
    const LEN: u64 = 65 << 20;
    let world = World::start();
    world.nodes[0].record_notes();
    let node = Endpoint::new(&world.cluster, &world.cluster.nodes[0], Caller::Operator).unwrap();
    let bytes =
        BackupClient::new(node).records(ENDLESS, ArchiveOffset(0)..ArchiveOffset(LEN)).await;
    assert_eq!(bytes.unwrap().len() as u64, LEN);
}
