//! Checks what a script sees of `meridian-sim`: one JSON value on stdout, and the exit status.

use std::process::Command;

use serde_json::Value;

fn run(command: &str) -> (i32, Value) {
    let arguments = command.strip_prefix("meridian-sim ").unwrap().split(' ');
    let output = Command::new(env!("CARGO_BIN_EXE_meridian-sim"))
        .args(arguments)
        .arg("--json")
        .output()
        .unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

#[test]
fn a_failed_run_prints_a_command_that_fails_in_the_same_way() {
    let (status, summary) = run("meridian-sim --script link_is_cut --seeds 1");
    assert_eq!((status, &summary["failed"]), (0, &0.into()));

    let (status, summary) =
        run("meridian-sim --script link_is_cut --seeds 1 --without witness_gate");
    assert_eq!((status, &summary["failed"]), (1, &1.into()));

    let failed = &summary["failures"][0];
    let (status, replayed) = run(failed["replay"].as_str().unwrap());
    assert_eq!((status, &replayed["failure"]["kind"]), (1, &failed["kind"]));
}

#[test]
fn an_error_is_json_too() {
    for (command, reason) in
        [("meridian-sim --script none", "could_not_run"), ("meridian-sim --none", "usage")]
    {
        let (status, error) = run(command);
        assert_eq!((status, &error["reason"]), (2, &reason.into()));
    }
}
