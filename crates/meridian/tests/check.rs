//! Tests the exit status and the JSON report of `meridian check`.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

const HONEST: &str = r#"{"event":"opening","account":"1","member":7,"balance":"900","overdraft_limit":"0"}
{"event":"opening","account":"2","member":8,"balance":"0","overdraft_limit":"0"}
{"event":"transfer","caller":7,"site":"a","id":"975835de-1c97-46ce-8000-0a0000000001","debit":"1","credit":"2","amount":"500","sent":10,"answer":{"at":25,"outcome":"settled","time_unix_ms":1800000000000,"replayed":false}}
{"event":"read","caller":null,"site":"b","account":"1","sent":30,"answer":{"at":35,"outcome":"account","account":"1","member":7,"balance":"400","overdraft_limit":"0","status":"open"}}
"#;

fn check(directory: &Path, history: impl AsRef<[u8]>, flags: &[&str]) -> (i32, Value) {
    fs::write(directory.join("history"), history).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
    let output = command
        .current_dir(directory)
        .args(["check", "history", "--json"])
        .args(flags)
        .output()
        .unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
}

fn binary(lines: &str) -> Vec<u8> {
    let mut writer = checker::Writer::new(Vec::new()).unwrap();
    checker::read_lines(lines.as_bytes()).for_each(|event| writer.record(&event.unwrap()).unwrap());
    writer.finish().unwrap()
}

#[test]
fn an_honest_history_passes_and_can_be_exported_but_over_no_other_file() {
    let directory = tempfile::tempdir().unwrap();
    let (status, report) = check(directory.path(), binary(HONEST), &["--export", "lines"]);
    assert_eq!(
        (status, &report["violations"], &report["checked"]["reads"]),
        (0, &0.into(), &1.into())
    );
    assert_eq!(fs::read_to_string(directory.path().join("lines")).unwrap(), HONEST);
    assert_eq!(check(directory.path(), binary(HONEST), &["--export", "history"]).0, 2);
}

#[test]
fn a_stale_read_fails() {
    let (status, report) =
        check(tempfile::tempdir().unwrap().path(), HONEST.replace("\"400\"", "\"900\""), &[]);
    assert_eq!((status, &report["broken"]["P4"]["count"]), (1, &1.into()));
}

#[test]
fn a_partial_or_empty_history_is_not_a_pass() {
    for (history, expected) in
        [(&binary(HONEST)[..40], "cut short"), (&binary(""), "nothing to judge")]
    {
        let (status, report) = check(tempfile::tempdir().unwrap().path(), history, &[]);
        assert_eq!(status, 2);
        assert!(report["message"].as_str().unwrap().contains(expected), "{report}");
    }
}
