//! Tests `meridian doctor` on a lab's machines. Whether this machine is fit is not asserted.

use serde_json::Value;

use crate::harness::TestDir;

fn check<'a>(report: &'a Value, name: &str) -> &'a Value {
    let checks = report["checks"].as_array().unwrap();
    checks.iter().find(|it| it["check"] == name).unwrap_or_else(|| panic!("no {name}: {report:#}"))
}

#[test]
fn the_doctor_measures_a_machine_whether_or_not_its_peers_run() {
    let dir = TestDir::with_lab();
    dir.succeed("lab kill witness --dir .");
    let (status, report) = dir.spawn("doctor --name a1 --cluster lab.json").finish();
    assert_eq!(status, Some((report["verdict"] == "failed").into()), "{report:#}");
    for name in ["sync time", "free space", "cores", "memory", "ECC", "clock", "open files"] {
        assert!(check(&report, name)["verdict"].is_string());
    }
    let found = |name| check(&report, name)["found"].as_str().unwrap();
    assert!(found("round trip to b1").ends_with(" ms"), "{report:#}");
    assert!(found("round trip to witness").contains("refusal"), "{report:#}");

    let (status, report) =
        dir.spawn("doctor --name a1 --data unmounted --cluster lab.json").finish();
    assert_eq!((status, &check(&report, "disk")["verdict"]), (Some(1), &"failed".into()));
    dir.refuse("doctor --name c1 --cluster lab.json", "c1");
}
