//! Tests a standby whose machines were installed from bundles, with a planned move to it and back, and a recovery from it.

use std::fs;

use config::Cluster;
use serde_json::{Value, json};

use crate::harness::until;
use crate::recovery_by_shell::Installation;

const MACHINES: [&str; 7] = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"];

/// The operator's files of one region are in `files`, and its machines in the directories `PREFIXa1` and so on.
struct Region<'a> {
    all: &'a Installation,
    files: &'static str,
    prefix: &'static str,
}

impl Region<'_> {
    fn cluster(&self) -> Cluster {
        Cluster::load(&self.all.path(self.files, "cluster.json")).unwrap()
    }

    fn run(&self, words: &str) -> (Option<i32>, Value) {
        self.all.0.spawn(&format!("{words} --cluster {}/cluster.json", self.files)).finish()
    }

    #[track_caller]
    fn succeed(&self, words: &str) -> Value {
        let (status, report) = self.run(words);
        assert_eq!(status, Some(0), "{words}: {report}");
        report
    }

    fn by_shell(&self, words: &str) -> (Option<i32>, Value) {
        self.run(&format!("standby {words} --shell=./{}{{name}}/ssh", self.prefix))
    }

    fn systemctl(&self, action: &str) {
        MACHINES
            .iter()
            .for_each(|name| self.all.systemctl(action, &[&format!("{}{name}", self.prefix)]));
    }

    /// Makes this region the other's standby, at the addresses 1 to 7 of the network.
    fn follow(&self, other: &Self, network: &str) {
        let [a, b] = [1, 4]
            .map(|first| [0, 1, 2].map(|step| format!("{network}.{}", first + step)).join(","));
        self.all.0.succeed(&format!(
            "standby init --of {}/cluster.json --dir {} --site-a {a} --site-b {b} --witness {network}.7",
            other.files, self.files
        ));
        self.succeed("pack");
        for name in MACHINES {
            self.all.install_from(
                &format!("{}/bundles/{name}.tar", self.files),
                &format!("{}{name}", self.prefix),
            );
        }
        self.systemctl("start");
        self.await_following();
    }

    fn await_following(&self) {
        let follows = |machine: &Value| machine["state"] == "following";
        until(|| self.by_shell("status").1["machines"].as_array().unwrap().iter().all(follows));
    }

    fn pay(&self, number: u64) -> Value {
        let id = format!("00000000-0000-4000-8000-{number:012}");
        self.succeed(&format!(
            "transfer --debit 1 --credit 2 --amount {number} --id {id} --timeout 60"
        ))
    }

    fn assert_sound_with(&self, balance: &str) {
        until(|| self.run("status").1["mode"] == "normal");
        assert_eq!(self.succeed("balance 1 --timeout 60")["balance"], balance);
        assert_eq!(self.succeed("verify --wait 60")["verdict"], "sound");
    }
}

impl Drop for Region<'_> {
    fn drop(&mut self) {
        self.systemctl("stop");
    }
}

#[test]
fn a_ledger_moves_to_its_standby_and_back_without_a_loss_whichever_step_fails() {
    let all = &Installation::serving();
    let [near, far, back] = [("prod", ""), ("far", "far-"), ("back", "")]
        .map(|(files, prefix)| Region { all, files, prefix });
    let (first, api) = (near.cluster().id, near.cluster().nodes[0].api.clone());
    let network = api.rsplit_once('.').unwrap().0;
    far.follow(&near, &format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>()));
    let wrong_machines = far.run("standby promote --planned --yes --shell=./{name}/ssh").1;
    assert!(wrong_machines["message"].as_str().unwrap().contains("not one of the standby"));

    let fail = |when: &str, machine: &str| {
        fs::write(all.path(&format!("far-{machine}"), &format!("fail-{when}")), "").unwrap();
        let (status, report) = far.by_shell("promote --planned --yes");
        assert!(
            status == Some(2) && report.to_string().contains("connection lost"),
            "{when}: {report}"
        );
    };
    let mut paid = Vec::new();
    for (number, when) in (1..).zip(["after-stop", "before-prepare", "after-prepare"]) {
        fail(when, "b2");
        paid.push(near.pay(number));
    }
    MACHINES[1..].iter().for_each(|name| {
        fs::write(all.path(&format!("far-{name}"), "fail-before-convert"), "").unwrap()
    });
    fail("before-convert", "a1");
    assert_eq!(near.run("standby reopen").0, Some(2));
    assert_eq!(near.run("balance 1 --timeout 1").0, Some(2), "the ledger is closed for good");
    MACHINES.iter().for_each(|name| {
        _ = fs::remove_file(all.path(&format!("far-{name}"), "fail-before-convert"))
    });
    for when in ["before-convert", "after-convert", "before-start"] {
        fail(when, "b2");
    }
    let (status, moved) = far.by_shell("promote --planned --yes");
    assert_eq!(
        (status, &moved["old_ledger"], &moved["resend_since"]),
        (Some(0), &json!(first), &Value::Null),
        "{moved}"
    );
    far.assert_sound_with("994");
    let again = far.pay(3);
    assert_eq!((&again["replayed"], &again["time"]), (&json!(true), &paid[2]["time"]));
    far.pay(4);

    near.systemctl("stop");
    back.follow(&far, network);
    far.pay(5);
    let (status, moved) = back.by_shell("promote --planned --yes");
    assert_eq!((status, &moved["resend_since"]), (Some(0), &Value::Null), "{moved}");
    back.assert_sound_with("985");
    assert_eq!(back.pay(1)["replayed"], true);
}

#[test]
fn a_recovery_takes_the_standbys_cut_whichever_step_fails_and_needs_no_standby_to_finish() {
    let all = &Installation::serving();
    let [near, far] =
        [("prod", ""), ("far", "far-")].map(|(files, prefix)| Region { all, files, prefix });
    far.follow(&near, &format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>()));
    all.systemctl("stop", &MACHINES[3..6]);
    let paid = near.pay(5);
    near.succeed("certs issue --member 7");
    until(|| near.run("limits set 7 --reads 50").1["saved_at_standby"] == true);
    near.systemctl("stop");
    let cut_off = |machine: &str| fs::write(all.path(machine, "unreachable"), "").unwrap();
    ["a1", "a2", "a3", "far-a1"].into_iter().for_each(cut_off);
    all.replace_the_witness(8);

    let recover = "recover --lost a --stopped a --yes --accept-loss --timeout 60 --shell=./{name}/ssh \
                   --standby far/cluster.json --standby-shell=./far-{name}/ssh --cluster prod/cluster.json";
    let wrong_machines = recover.replace("--standby-shell=./far-{name}/ssh", "");
    all.0.refuse(&wrong_machines, "none of its machines can be reached");
    let fail = |when: &str, machines: &[String]| {
        let files = || machines.iter().map(|it| all.path(it, &format!("fail-{when}")));
        files().for_each(|file| fs::write(file, "").unwrap());
        all.0.refuse(recover, "connection lost");
        files().for_each(|file| _ = fs::remove_file(file));
    };
    for when in ["before-export", "after-export", "after-read"] {
        fail(when, &MACHINES.map(|name| format!("far-{name}")));
    }
    for step in ["Deliver", "CheckDelivery", "Adopt"] {
        ["before", "after"].iter().for_each(|it| fail(&format!("{it}-{step}"), &["b2".into()]));
    }

    // What a survivor has been sent is checked before anything is given up.
    let spoil = "for file in var/lib/meridian/incoming/*/*.records; do : >$file; done";
    fs::write(all.path("b3", "after-Deliver"), spoil).unwrap();
    all.0.refuse(recover, "do not continue this machine's");
    fs::remove_file(all.path("b3", "after-Deliver")).unwrap();

    fail("before-Store", &["b2".into()]);
    MACHINES.iter().for_each(|name| cut_off(&format!("far-{name}")));
    ["before-Convert", "after-Convert"].iter().for_each(|when| fail(when, &["b2".into()]));
    assert_eq!(all.0.succeed(recover)["from_standby"], true);
    let again = near.succeed("lookup 00000000-0000-4000-8000-000000000005 --timeout 60");
    assert_eq!((&again["outcome"], &again["time"]), (&json!("settled"), &paid["time"]));
    assert!(near.succeed("limits show").to_string().contains("50"));
    assert!(!all.path("b1", "var/lib/meridian/incoming").exists());
    all.rejoin(&MACHINES[..3]);
    near.assert_sound_with("995");
}
