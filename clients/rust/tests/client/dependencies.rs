//! What a bank links when it depends on this crate.

use std::collections::BTreeSet;
use std::process::Command;

/// The only crates of ours that the client may link. Any other is part of the server or of its
/// tests.
const OURS: [&str; 5] =
    ["meridian-client", "meridian-config", "meridian-model", "meridian-service", "meridian-wire"];

/// The server's consensus, HTTP routing, metrics and certificate generation.
const SERVER_LIBRARIES: [&str; 4] = ["raft", "axum", "prometheus", "rcgen"];

#[test]
fn the_client_links_no_part_of_the_server() {
    let tree = Command::new(env!("CARGO"))
        .args(["tree", "--frozen", "--package", env!("CARGO_PKG_NAME")])
        .args(["--edges", "normal", "--prefix", "none"])
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    let packages: BTreeSet<_> = tree.lines().filter_map(|line| line.split(' ').next()).collect();

    let ours: BTreeSet<_> =
        packages.iter().copied().filter(|name| name.starts_with("meridian")).collect();
    assert_eq!(ours, BTreeSet::from(OURS));
    for library in SERVER_LIBRARIES {
        assert!(!packages.contains(library), "the client links {library}");
    }
}
