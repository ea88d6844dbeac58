//! Checks that the shipped program cannot switch a safety rule off.

use std::process::Command;

/// Returns the crates that `cargo build` would compile with the feature `simulation`.
///
/// The test asks Cargo and does not examine its own build, because `cargo test --workspace` also
/// builds the simulator, which turns the feature on for every package in that command.
fn built_with_simulation(packages: &[&str]) -> Vec<String> {
    let tree = Command::new(env!("CARGO"))
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
        .args(["tree", "--locked", "--edges=no-dev", "--prefix=none", "--format={lib},{f},"])
        .args(packages)
        .output()
        .unwrap();
    assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
    let tree = String::from_utf8(tree.stdout).unwrap();
    tree.lines().filter(|line| line.contains(",simulation,")).map(str::to_owned).collect()
}

#[test]
fn the_shipped_program_is_built_without_the_simulation_feature() {
    // `cargo build` and `cargo run` select the default members. `cargo install` selects one
    // package.
    for packages in [&[][..], &["--package=meridian"]] {
        let crates = built_with_simulation(packages);
        assert!(
            crates.is_empty(),
            "`cargo build` with {packages:?} turns the feature on in {crates:?}"
        );
    }
    let simulator = built_with_simulation(&["--package=meridian-sim"]);
    assert!(!simulator.is_empty(), "this test no longer detects the feature");
}
