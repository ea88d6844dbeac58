//! Tests `meridian recover --shell`, on machines that were installed from bundles and each have
//! their own cluster file.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use config::Cluster;
use ledger::TransferId;
use serde_json::{Value, json};

use crate::certificates::superseded_in;
use crate::harness::{TestDir, until};
use crate::recovery::contents;

const SITE_A: [&str; 3] = ["a1", "a2", "a3"];
const SITE_B: [&str; 3] = ["b1", "b2", "b3"];
const SURVIVORS: [&str; 4] = ["b1", "b2", "b3", "witness"];
const RECOVER: &str =
    "recover --lost a --yes --accept-loss --keep-unanswered --timeout 60 --shell=./{name}/ssh";

/// A fake `systemctl`, which runs in the machine's root directory. The node's parent process holds
/// the lock on the file `running` until the node has exited.
const SYSTEMCTL: &str = r#"#!/bin/sh
exec 9>running
case $1 in
start)
    flock -n 9 || exit 0
    . etc/meridian/node.env
    mkfifo started
    (
        "PROGRAM" $ROLE --cluster etc/meridian/cluster.json --data var/lib/meridian &
        echo $! >started
        wait
    ) </dev/null >>log 2>&1 &
    cat started >pid
    rm started ;;
stop)
    flock -n 9 || { kill -9 "$(cat pid)"; flock 9; } ;;
esac
"#;

/// A fake `ssh`. It fails before or after a step of the recovery if the machine has a file such as
/// `fail-before-Seal`, and always if it has the file `unreachable`. After the step it runs a script
/// such as `after-Seal`, if there is one.
const SSH: &str = r#"#!/bin/sh
cd "$(dirname "$0")"
[ ! -e unreachable ] || { echo "no route to host" >&2; exit 255; }
request=$(cat)
step=$(printf %s "$request" | sed -E 's/.*"step":\{?"([A-Za-z]+).*/\1/')
fail() { if rm "fail-$1-$step" 2>/dev/null; then echo "connection lost" >&2; exit 255; fi; }
export MERIDIAN_NODE_CLUSTER=etc/meridian/cluster.json MERIDIAN_NODE_DATA=var/lib/meridian
export MERIDIAN_NODE_SYSTEMCTL=./systemctl
echo "Welcome to this machine."
fail before
shift
printf %s "$request" | "PROGRAM" "$@" || exit
[ ! -e "after-$step" ] || sh "after-$step"
fail after
"#;

/// Seven machines, each in a directory of its own, and the operator's files in `prod`.
pub struct Installation(pub TestDir);

impl Installation {
    /// Installs a cluster in which account 1 opened with 1,000. Site A then holds the grant,
    /// settles transfer 0 alone, and is lost. The witness has had no room for that transfer.
    fn after_the_loss_of_the_holder() -> Self {
        Self::with_witness_space(Some(0)).lose_the_holder()
    }

    fn lose_the_holder(self) -> Self {
        self.systemctl("stop", &SITE_B);
        until(|| self.run("status").1["grant"] == "a");
        assert_eq!(self.pay(0)["outcome"], "settled");
        self.systemctl("stop", &SITE_A);
        self
    }

    /// Account 1 has 1,000, and both sites serve.
    pub fn serving() -> Self {
        Self::with_witness_space(None)
    }

    fn with_witness_space(witness_space_mib: Option<u32>) -> Self {
        let this = Self(TestDir::new());
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        let [a, b] = [1, 4]
            .map(|first| [0, 1, 2].map(|step| format!("{network}.{}", first + step)).join(","));
        fs::create_dir(this.0.path().join("mark")).unwrap();
        this.0.succeed(&format!(
            "init --dir prod --site-a {a} --site-b {b} --witness {network}.7 --mark mark --single-operator"
        ));
        Cluster { witness_space_mib, ..this.operators_file() }.save().unwrap();
        this.succeed("pack");
        for name in SITE_A.into_iter().chain(SURVIVORS) {
            this.install(name);
            this.systemctl("start", &[name]);
        }
        until(|| this.run("status").1["mode"] == "normal");
        let accounts = "account,member,opening_balance,overdraft_limit\n1,7,1000,0\n2,7,0,0\n";
        fs::write(this.path(".", "accounts.csv"), accounts).unwrap();
        this.succeed("accounts import accounts.csv");
        this.succeed("verify --wait 60");
        this
    }

    fn install(&self, name: &str) {
        self.install_from(&format!("prod/bundles/{name}.tar"), name);
    }

    pub fn install_from(&self, bundle: &str, name: &str) {
        self.0.succeed(&format!("install {bundle} --root {name}"));
        for (file, script) in [("systemctl", SYSTEMCTL), ("ssh", SSH)] {
            let (draft, file) = (self.path(name, "draft"), self.path(name, file));
            fs::write(&draft, script.replace("PROGRAM", env!("CARGO_BIN_EXE_meridian"))).unwrap();
            fs::set_permissions(&draft, Permissions::from_mode(0o755)).unwrap();
            // The script is copied by another process. If this process had it open for writing,
            // another test's child could inherit that descriptor, and running the script would
            // fail with "text file busy".
            assert!(Command::new("cp").arg(draft).arg(file).status().unwrap().success());
        }
    }

    /// Installs a new, empty witness, whose address ends in the given byte. The old witness's
    /// machine is moved to the directory `old`.
    pub fn replace_the_witness(&self, host: u8) {
        let api = self.operators_file().node("witness").unwrap().api.clone();
        let (network, _) = api.rsplit_once('.').unwrap();
        self.succeed(&format!("machines replace witness --at {network}.{host} --for-recovery"));
        self.succeed("pack witness");
        let _ = fs::remove_dir_all(self.path("old", ""));
        fs::rename(self.path("witness", ""), self.path("old", "")).unwrap();
        self.install("witness");
    }

    fn empty(&self, machine: &str) {
        let data = self.path(machine, "var/lib/meridian");
        fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data)).unwrap();
    }

    /// Restarts lost machines with empty data directories and the operator's cluster file.
    fn start_empty(&self, machines: &[&str]) {
        self.systemctl("stop", machines);
        for machine in machines {
            self.empty(machine);
            let file = self.path(machine, "etc/meridian/cluster.json");
            fs::copy(self.path("prod", "cluster.json"), file).unwrap();
        }
        self.systemctl("start", machines);
    }

    /// The same, and waits until they have rejoined.
    pub fn rejoin(&self, machines: &[&str]) {
        self.start_empty(machines);
        until(|| self.run("status").1["mode"] == "normal");
        assert_eq!(self.succeed("verify --wait 60")["verdict"], "sound");
    }

    pub fn path(&self, machine: &str, file: &str) -> PathBuf {
        self.0.path().join(machine).join(file)
    }

    pub fn systemctl(&self, action: &str, machines: &[&str]) {
        for machine in machines {
            let _ = Command::new("sh")
                .args(["systemctl", action])
                .current_dir(self.path(machine, ""))
                .status();
        }
    }

    fn is_running(&self, machine: &str) -> bool {
        fs::File::open(self.path(machine, "running")).unwrap().try_lock().is_err()
    }

    fn run(&self, words: &str) -> (Option<i32>, Value) {
        self.0.spawn(&format!("{words} --cluster prod/cluster.json")).finish()
    }

    #[track_caller]
    fn succeed(&self, words: &str) -> Value {
        self.0.succeed(&format!("{words} --cluster prod/cluster.json"))
    }

    fn pay(&self, number: u128) -> Value {
        let id = wire::text::of_id(TransferId(number + 1));
        let word = format!("--reconciled {}", self.operators_file().id);
        self.succeed(&format!(
            "transfer --debit 1 --credit 2 --amount 1 --id {id} --timeout 60 {word}"
        ))
    }

    fn operators_file(&self) -> Cluster {
        Cluster::load(&self.path("prod", "cluster.json")).unwrap()
    }

    /// Makes a recovery fail just before `step` on each survivor in turn, and once just after that
    /// step. Each recovery is finished by running the command again, and the next one begins with
    /// the resulting ledger.
    fn survives_failures_at(&self, step: &str) {
        self.systemctl("start", &SITE_B);
        let failures =
            SURVIVORS.map(|machine| (machine, "before")).into_iter().chain([("b2", "after")]);
        for (round, (machine, when)) in (0..).zip(failures) {
            let (old, case) = (self.operators_file().id, format!("{machine} failed {when} {step}"));
            fs::write(self.path(machine, &format!("fail-{when}-{step}")), "").unwrap();
            let (status, report) = self.run(RECOVER);
            let message = report["message"].as_str().unwrap_or_default();
            assert!(status == Some(2) && message.contains("connection lost"), "{case}: {report}");
            assert!(
                message.contains(machine) && message.contains("run the command again"),
                "{message}"
            );
            // A real operator would take a while to run the command again, so this gives the nodes
            // that did start the time to make progress.
            if step == "Start" {
                self.run(&format!("balance 1 --timeout {}", if when == "after" { 60 } else { 2 }));
            }

            let report = self.succeed(RECOVER);
            let new = self.operators_file();
            assert_eq!(report["ledger"], json!(new.id), "{case}: {report}");
            assert_eq!(
                new.predecessor.map(|it| it.ledger),
                Some(old),
                "{case}: only one new ledger may be created"
            );
            for survivor in SURVIVORS {
                let own = Cluster::load(&self.path(survivor, "etc/meridian/cluster.json")).unwrap();
                assert_eq!(
                    (own.id, own.predecessor),
                    (new.id, new.predecessor),
                    "{case}: {survivor}"
                );
                assert!(self.is_running(survivor), "{case}: {survivor} was left stopped: {report}");
            }
            // The first recovery loses transfer 0, and no later one may lose anything.
            assert_eq!(self.pay(round)["replayed"], false, "{case}");
            assert_eq!(
                self.succeed("balance 2 --timeout 60")["balance"],
                (round + 1).to_string(),
                "{case}"
            );
            self.systemctl("stop", &SITE_B);
        }
    }
}

impl Drop for Installation {
    fn drop(&mut self) {
        for machine in SITE_A.into_iter().chain(SURVIVORS).chain(["old"]) {
            self.systemctl("stop", &[machine]);
            if std::thread::panicking() {
                let log = fs::read_to_string(self.path(machine, "log")).unwrap_or_default();
                println!("---- {machine} ----\n{log}");
            }
        }
    }
}

#[test]
fn a_recovery_that_cannot_read_every_survivor_changes_nothing() {
    let machines = Installation::after_the_loss_of_the_holder();
    machines.systemctl("stop", &["witness"]);
    let directories =
        |name| ["etc", "var"].map(|directory| contents(&machines.path(name, directory)));
    let everything = || (SURVIVORS.map(directories), machines.operators_file());
    let before = everything();
    let fails = |words: &str, why: &str| {
        let (status, report) = machines.run(words);
        assert!(status == Some(2) && report["message"].as_str().unwrap().contains(why), "{report}");
    };
    for machine in SURVIVORS {
        fs::write(machines.path(machine, "fail-before-Inspect"), "").unwrap();
        fails(RECOVER, &format!("nothing has changed: on {machine}"));
    }
    fails("recover --lost a --yes", "--shell");
    fails("recover --lost a --yes --shell=./b1/ssh", "this machine is not b2");
    let dry_run = machines.succeed(&RECOVER.replace("--yes", "--dry-run"));
    assert_eq!(dry_run["may_lose_transfers"], true);
    assert_eq!(everything(), before);

    // Another operator still has the old cluster file. Running the command with it must not cause a
    // second recovery.
    let stale = Cluster { file: machines.path("prod", "stale.json"), ..machines.operators_file() };
    stale.save().unwrap();
    let ledger = machines.succeed(RECOVER)["ledger"].clone();
    assert_eq!(machines.pay(0)["replayed"], false);
    assert_eq!(
        machines.0.succeed(&format!("{RECOVER} --cluster prod/stale.json"))["ledger"],
        ledger
    );
    assert_eq!(machines.pay(0)["replayed"], true);

    // A lost machine rejoins with an empty data directory and the new cluster file.
    for machine in SITE_A {
        let (data, file) =
            (machines.path(machine, "var/lib/meridian"), "etc/meridian/cluster.json");
        fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data)).unwrap();
        fs::copy(machines.path("b1", file), machines.path(machine, file)).unwrap();
    }
    machines.systemctl("start", &SITE_A);
    until(|| machines.run("status").1["mode"] == "normal");
    assert_eq!(machines.succeed("verify --wait 60")["verdict"], "sound");
}

#[test]
fn a_recovery_that_fails_while_it_copies_the_witnesss_entries_still_loses_nothing() {
    let machines = Installation::serving().lose_the_holder();
    let recover = "recover --lost a --yes --timeout 60 --shell=./{name}/ssh";
    for (machine, moment) in [("witness", "after-ReadSealed"), ("b1", "before-Extend")] {
        fs::write(machines.path(machine, &format!("fail-{moment}")), "").unwrap();
        let (status, report) = machines.run(recover);
        assert!(status == Some(2) && report.to_string().contains("connection lost"), "{report}");
    }
    assert_eq!(machines.succeed(recover)["may_lose_transfers"], false);
    assert_eq!(machines.pay(0)["replayed"], true);
}

#[test]
fn an_interrupted_recovery_goes_on_with_other_survivors_only_when_the_operator_says_so() {
    let machines = Installation::after_the_loss_of_the_holder();
    fs::write(machines.path("b2", "fail-before-Convert"), "").unwrap();
    assert_eq!(machines.run(RECOVER).0, Some(2));
    let directory = || contents(&machines.path("b2", "var"));
    let (before, shell) = (directory(), "--shell=./{name}/ssh");

    let (status, report) = machines.run(&format!("recover --yes {shell}"));
    let message = report["message"].as_str().unwrap();
    assert!(status == Some(1) && message.contains("name a1 as lost"), "{report}");
    let (status, report) = machines.run(&format!("recover --lost a,b3 {shell}"));
    assert_eq!((status, &report["reason"]), (Some(1), &json!("not_confirmed")), "{report}");
    let report = machines.succeed(&format!("recover --lost a,b3 --dry-run {shell}"));
    assert!(report["verdict"].as_str().unwrap().contains("a second one will follow"), "{report}");
    assert_eq!(directory(), before);
}

#[test]
fn a_site_and_the_witness_are_lost_together_and_a_new_witness_at_another_address_restores_service()
{
    let machines = Installation::serving();
    assert_eq!(machines.pay(0)["outcome"], "settled");
    machines.systemctl("stop", &["witness", "a1", "a2", "a3"]);
    SITE_A.iter().for_each(|it| fs::write(machines.path(it, "unreachable"), "").unwrap());
    let (status, refusal) = machines.run(&RECOVER.replace("--lost a", "--lost a,witness"));
    let refusal = refusal["message"].as_str().unwrap();
    assert!(status == Some(1) && refusal.contains("--for-recovery"), "{refusal}");

    machines.succeed("machines refresh");
    machines.replace_the_witness(8);
    let (status, report) =
        machines.run(&RECOVER.replace("{name}", "$(echo${IFS}{name}|sed${IFS}s/witness/old/)"));
    let message = report["message"].as_str().unwrap();
    assert!(status == Some(2) && message.contains("is not the witness"), "{report}");
    let dry_run = machines.succeed(&RECOVER.replace("--yes", "--dry-run"));
    let verdict = dry_run["verdict"].as_str().unwrap().trim_end_matches('.');
    assert!(verdict.contains("may have served alone") && refusal.contains(verdict), "{verdict}");
    assert!(machines.run(RECOVER).1["message"].as_str().unwrap().ends_with("--stopped a1,a2,a3"));
    assert_eq!(machines.succeed(&format!("{RECOVER} --stopped a"))["grant"], "b");
    assert_eq!(machines.pay(0)["replayed"], true);
    let old = superseded_in(&machines.operators_file(), "--node witness");
    machines.succeed(&format!("certs revoke {old} --stopped a1,a2,a3"));

    // The lost machines return as they were. Site B loses power, and the new witness its disk.
    machines.systemctl("start", &["old", "a1", "a2", "a3"]);
    machines.systemctl("stop", &SURVIVORS);
    let [data, volume] = ["var/lib/meridian", "volume"].map(|it| machines.path("witness", it));
    fs::rename(&data, &volume).and_then(|()| fs::create_dir(&data)).unwrap();
    machines.systemctl("start", &SURVIVORS);
    // They wait for site A, and its machines of the old ledger do not count.
    let waiting_for = || machines.run("status").1["waiting_for"].to_string();
    until(|| waiting_for().contains("site a to say what it has"));
    assert_ne!(machines.run("balance 2 --timeout 3").0, Some(0));
    // Nor can one empty machine speak for the other two.
    machines.start_empty(&["a3"]);
    until(|| waiting_for().contains("a1, a2 to come back"));
    assert_ne!(machines.run("balance 2 --timeout 3").0, Some(0));
    machines.start_empty(&["a1", "a2"]);
    // Only that disk can show that site B's are the newest.
    until(|| waiting_for().contains("the witness's own disk"));
    machines.systemctl("stop", &["witness"]);
    fs::remove_dir_all(&data).and_then(|()| fs::rename(volume, data)).unwrap();
    machines.systemctl("start", &["witness"]);
    assert_eq!(machines.pay(1)["outcome"], "settled");
    machines.rejoin(&SITE_A);

    // The old witness is emptied and told the new ID, and it still cannot be a second witness.
    machines.systemctl("stop", &["old"]);
    machines.empty("old");
    let file = Cluster::load(&machines.path("old", "etc/meridian/cluster.json")).unwrap();
    Cluster { id: machines.operators_file().id, ..file }.save().unwrap();
    machines.systemctl("start", &["old"]);
    until(|| !machines.is_running("old"));

    machines.systemctl("stop", &SITE_B);
    assert_eq!(machines.pay(2)["outcome"], "settled");
    assert_eq!(machines.succeed("balance 2 --timeout 60")["balance"], "3");
}

#[test]
fn an_interrupted_recovery_whose_witness_is_then_lost_is_finished_with_a_new_one() {
    let machines = Installation::after_the_loss_of_the_holder();
    fs::write(machines.path("b2", "fail-before-Convert"), "").unwrap();
    assert_eq!(machines.run(RECOVER).0, Some(2));

    machines.replace_the_witness(8);
    assert_eq!(machines.succeed(RECOVER)["may_lose_transfers"], true);
    assert_eq!(machines.pay(0)["replayed"], false);
    machines.rejoin(&SITE_A);
    assert!(machines.is_running("witness"));
}

/// The operator puts back a file from before the second witness was installed, and installs a third.
#[test]
fn a_new_witness_from_an_out_of_date_cluster_file_is_never_taken_for_the_lost_one() {
    let machines = Installation::serving();
    assert_eq!(machines.pay(0)["outcome"], "settled");
    let stale = machines.operators_file();
    machines.systemctl("stop", &["witness", "a1", "a2", "a3"]);
    machines.replace_the_witness(8);
    machines.succeed(RECOVER);
    let current = machines.operators_file();

    machines.systemctl("stop", &SURVIVORS);
    stale.save().unwrap();
    machines.replace_the_witness(9);
    let since = |file: &Cluster| file.node("witness").unwrap().since;
    assert_ne!(since(&machines.operators_file()), since(&current));
    machines.succeed(RECOVER);
    assert_eq!(machines.pay(0)["replayed"], true);

    // The second witness is emptied and told the new ID, and it learns that it has been replaced.
    machines.empty("old");
    let file = Cluster::load(&machines.path("old", "etc/meridian/cluster.json")).unwrap();
    Cluster { id: machines.operators_file().id, ..file }.save().unwrap();
    machines.systemctl("start", &["old"]);
    until(|| !machines.is_running("old"));
    assert!(fs::read_to_string(machines.path("old", "log")).unwrap().contains("has been replaced"));
    assert_eq!(machines.pay(1)["outcome"], "settled");
}

/// If the file passed for a current one, the new ledger would list the a3 that has been replaced.
#[test]
fn new_witnesses_do_not_make_an_out_of_date_cluster_file_pass_for_a_current_one() {
    let machines = Installation::serving();
    let stale = machines.operators_file();
    let (network, _) = stale.node("a3").unwrap().api.rsplit_once('.').unwrap();
    machines.systemctl("stop", &["a3"]);
    until(|| machines.run(&format!("machines replace a3 --at {network}.10")).0 == Some(0));
    assert_eq!(machines.pay(0)["outcome"], "settled");
    machines.systemctl("stop", &["witness", "a1", "a2"]);

    stale.save().unwrap();
    for host in [8, 9] {
        machines.replace_the_witness(host);
        let (status, report) = machines.run(&RECOVER.replace("--yes", "--dry-run"));
        assert_eq!(status, Some(1), "{report}");
        assert!(report["message"].as_str().unwrap().contains("out of date about a3"), "{report}");
    }
}

/// The second run finishes the stored plan on the witness, and is then refused.
#[test]
fn the_survivors_are_recovered_after_the_loss_of_the_only_machine_that_stored_the_plan() {
    let machines = Installation::serving();
    assert_eq!(machines.pay(0)["outcome"], "settled");
    machines.systemctl("stop", &SITE_A);
    machines.systemctl("stop", &SURVIVORS);
    for machine in SITE_B {
        fs::write(machines.path(machine, "fail-before-Store"), "").unwrap();
    }
    assert_eq!(machines.run(RECOVER).0, Some(2));
    assert_eq!(machines.run(&RECOVER.replace("--lost a", "--lost a,b")).0, Some(1));

    machines.empty("witness");
    machines.succeed(RECOVER);
    assert_eq!(machines.pay(0)["replayed"], true);
}

/// A concurrent recovery has written a greater ledger ID to one machine, and may go on to convert
/// it.
#[test]
fn of_two_recoveries_at_once_the_one_with_the_earlier_id_converts_nothing() {
    let machines = Installation::after_the_loss_of_the_holder();
    let file = machines.path("b2", "etc/meridian/cluster.json");
    Cluster { id: uuid::Uuid::max(), ..Cluster::load(&file).unwrap() }.save().unwrap();
    let (status, report) = machines.run(RECOVER);
    assert!(
        status == Some(2) && report["message"].as_str().unwrap().contains("another recovery"),
        "{report}"
    );
    assert!(
        SURVIVORS.iter().all(|name| !machines.path(name, "var/lib/meridian/recovery").exists())
    );
}

#[test]
fn a_recovery_that_fails_while_it_seals_is_finished_by_the_next_run() {
    Installation::after_the_loss_of_the_holder().survives_failures_at("Seal");
}

#[test]
fn a_recovery_that_fails_while_it_writes_the_cluster_files_is_finished_by_the_next_run() {
    Installation::after_the_loss_of_the_holder().survives_failures_at("Adopt");
}

/// Another operator's run, with a witness of its own, reaches b1 just after this one has.
#[test]
fn a_recovery_that_loses_one_survivor_to_another_run_converts_nothing() {
    let machines = Installation::after_the_loss_of_the_holder();
    let rival = Cluster::load(&machines.path("b1", "etc/meridian/cluster.json")).unwrap();
    let file = machines.path("b1", "etc/meridian/rival.json");
    Cluster { id: uuid::Uuid::max(), file, ..rival }.save().unwrap();
    let adopt = "cp etc/meridian/rival.json etc/meridian/cluster.json";
    fs::write(machines.path("b1", "after-Adopt"), adopt).unwrap();
    let (status, report) = machines.run(RECOVER);
    assert!(status == Some(2) && report.to_string().contains("another recovery"), "{report}");
    for machine in SURVIVORS {
        let directory = store::offline::read(&machines.path(machine, "var/lib/meridian")).unwrap();
        assert!(directory.sealed, "{machine} has been converted");
    }

    // The other run has come to nothing, so this one can still be finished.
    fs::remove_file(machines.path("b1", "after-Adopt")).unwrap();
    machines.succeed(RECOVER);
    assert_eq!(machines.pay(0)["outcome"], "settled");
}

#[test]
fn a_recovery_that_fails_while_it_stores_the_plan_is_finished_by_the_next_run() {
    Installation::after_the_loss_of_the_holder().survives_failures_at("Store");
}

#[test]
fn a_recovery_that_fails_while_it_converts_is_finished_by_the_next_run() {
    Installation::after_the_loss_of_the_holder().survives_failures_at("Convert");
}

#[test]
fn a_recovery_that_fails_while_it_starts_the_nodes_is_finished_by_the_next_run() {
    Installation::after_the_loss_of_the_holder().survives_failures_at("Start");
}

#[test]
fn a_site_that_returns_while_the_survivors_are_sealed_can_still_be_kept() {
    let machines = Installation::after_the_loss_of_the_holder();
    let (old, hook) = (machines.operators_file().id, machines.path("b1", "after-Seal"));
    let start =
        "cd ../a1; rm log; sh systemctl start; until grep -q started log; do sleep 0.1; done";
    fs::write(&hook, start).unwrap();
    let (status, report) = machines.run(RECOVER);
    assert!(status == Some(2) && report.to_string().contains("a1 answers again"), "{report}");
    assert_eq!(machines.operators_file().id, old);

    fs::remove_file(hook).unwrap();
    let report = machines.succeed("recover --yes --timeout 60 --shell=./{name}/ssh");
    assert_eq!(report["may_lose_transfers"], false, "{report}");
    assert_eq!(machines.pay(0)["replayed"], true);
}

#[test]
fn a_lost_machine_that_the_shell_reaches_and_cannot_read_is_not_taken_for_a_dead_one() {
    let machines = Installation::after_the_loss_of_the_holder();
    fs::write(machines.path("a2", "var/lib/meridian/identity"), "meridian-format 999\n").unwrap();
    let (status, report) = machines.run(RECOVER);
    assert!(status == Some(1) && report.to_string().contains("--stopped a2"), "{report}");
    machines.succeed(&format!("{RECOVER} --stopped a2"));
}

/// A first run has sealed b3 alone. At the second, only the survivors reach site A.
#[test]
fn one_sealed_survivor_does_not_let_a_recovery_give_up_a_site_that_the_others_hear() {
    let machines = Installation::serving();
    for name in SITE_A.into_iter().chain(["b1", "b2", "witness"]) {
        fs::write(machines.path(name, "fail-before-Seal"), "").unwrap();
    }
    let first =
        "recover --announce-loss --yes --accept-loss --keep-unanswered --shell=./{name}/ssh";
    assert_eq!(machines.run(first).0, Some(2));
    assert!(!machines.is_running("b3"));
    SITE_A.iter().for_each(|it| fs::write(machines.path(it, "unreachable"), "").unwrap());

    let mut file = machines.operators_file();
    let site_a = file.nodes.iter_mut().filter(|it| it.site == config::Site::A);
    site_a.for_each(|it| it.api = it.api.replace(":7400", ":7409"));
    file.save().unwrap();
    let (status, report) = machines.run(RECOVER);
    assert!(status == Some(1) && report.to_string().contains("still answers "), "{report}");
    assert_eq!(machines.operators_file().id, file.id);
}

/// Site A serves with the old witness. Neither the operator's calls nor site B reach it, but the shell does.
#[test]
fn a_recovery_stops_and_seals_the_lost_machines_that_its_shell_reaches() {
    let machines = Installation::after_the_loss_of_the_holder();
    machines.systemctl("start", &SITE_A);
    assert_eq!(machines.pay(1)["outcome"], "settled");
    // A witness that ran while its directory was moved would write into the new one's.
    machines.systemctl("stop", &["witness"]);
    machines.replace_the_witness(8);
    machines.systemctl("start", &["old"]);
    assert_eq!(machines.pay(2)["outcome"], "settled");
    let mut cut_off = machines.operators_file();
    for node in cut_off.nodes.iter_mut().filter(|node| SITE_A.contains(&node.name.as_str())) {
        node.api = format!("{}:1", node.api.rsplit_once(':').unwrap().0);
    }
    cut_off.save().unwrap();
    // The shell to a3 hangs until the command has ended.
    fs::write(machines.path("a3", "after-Probe"), "while [ -e after-Probe ]; do sleep 0.2; done")
        .unwrap();

    let report = machines.succeed(&format!("{RECOVER} --stopped a3"));
    fs::remove_file(machines.path("a3", "after-Probe")).unwrap();
    for machine in ["a1", "a2"] {
        assert!(!machines.is_running(machine), "{machine} still serves the old ledger");
        machines.systemctl("start", &[machine]);
        until(|| !machines.is_running(machine));
        assert!(fs::read_to_string(machines.path(machine, "log")).unwrap().contains("is sealed"));
    }
    assert_eq!(report["lost_in_reach"], json!(["a1", "a2"]));
}

/// The second operator reaches nothing of the new ledger, and takes its machines for stopped.
#[test]
fn fenced_machines_are_not_recovered_to_a_second_ledger() {
    let machines = Installation::after_the_loss_of_the_holder();
    let old_file = machines.operators_file();
    machines.succeed(RECOVER);
    machines.systemctl("stop", &SURVIVORS);
    SITE_B.iter().for_each(|it| fs::write(machines.path(it, "unreachable"), "").unwrap());
    old_file.save().unwrap();
    machines.replace_the_witness(8);
    let recover = RECOVER.replace("--lost a", "--lost b --stopped b");
    let (status, report) = machines.run(&recover);
    assert!(status == Some(1) && report.to_string().contains("a1 has heard that"), "{report}");

    // This is the way out if nothing is left of the new ledger.
    for machine in SITE_A {
        fs::remove_file(machines.path(machine, "var/lib/meridian/superseded")).unwrap();
    }
    machines.succeed(&format!("{recover} --announce-loss"));
    assert_eq!(machines.pay(0)["replayed"], true);
}

/// The first run's survivors are sealed, so to the second operator they look dead.
#[test]
fn a_recovery_with_a_new_witness_does_not_give_up_the_survivors_of_another() {
    let machines = Installation::after_the_loss_of_the_holder();
    let first_file = machines.operators_file();
    SITE_A.iter().for_each(|it| fs::write(machines.path(it, "fail-before-Probe"), "").unwrap());
    fs::write(machines.path("witness", "fail-before-Convert"), "").unwrap();
    assert_eq!(machines.run(RECOVER).0, Some(2));

    machines.replace_the_witness(8);
    let site_a = || SITE_A.map(|machine| contents(&machines.path(machine, "var")));
    let before = site_a();
    let (status, report) = machines.run(&RECOVER.replace("--lost a", "--lost b --stopped b"));
    assert!(
        status == Some(1) && report.to_string().contains("knows of another recovery"),
        "{report}"
    );
    assert_eq!(site_a(), before);

    fs::remove_dir_all(machines.path("witness", "")).unwrap();
    fs::rename(machines.path("old", ""), machines.path("witness", "")).unwrap();
    first_file.save().unwrap();
    machines.succeed(RECOVER);
    machines.rejoin(&SITE_A);
}

#[test]
fn a_loss_is_announced_although_an_interrupted_run_has_stored_a_plan_that_loses_nothing() {
    let machines = Installation::serving();
    machines.systemctl("stop", &SITE_A);
    machines.systemctl("stop", &SURVIVORS);
    let recover = RECOVER.replace("--lost a", "");
    fs::write(machines.path("b2", "fail-before-Convert"), "").unwrap();
    assert_eq!(machines.run(&recover).0, Some(2));
    machines.succeed(&format!("{recover} --announce-loss"));
    assert_eq!(machines.operators_file().predecessor.unwrap().loss, config::Loss::Unknown);
}

/// The witness is converted in the first run, and b2 only in the second.
#[test]
fn a_revocation_that_only_the_witness_has_is_saved_by_each_survivor_before_it_starts() {
    let machines = Installation::serving();
    machines.succeed("certs issue --member 7");
    let certificate = machines.path("prod", "members/7.pem");
    let serial = config::Certificate::load(&certificate).unwrap().serial;
    let has_saved = |machine| {
        let policy = config::PolicyFile::open(&machines.path(machine, "var/lib/meridian"));
        policy.unwrap().current().is_revoked(serial)
    };
    machines.systemctl("stop", &SITE_B);
    until(|| machines.run("status").1["grant"] == "a");
    assert_eq!(machines.pay(0)["outcome"], "settled");
    machines.succeed("certs revoke --member 7");
    let statements = machines.path("witness", "var/lib/meridian/statements");
    until(|| fs::read_to_string(&statements).unwrap().contains(&serial.to_string()));
    machines.systemctl("stop", &SITE_A);
    assert!(!SITE_B.into_iter().any(has_saved));

    fs::write(machines.path("b2", "fail-before-Convert"), "").unwrap();
    assert_eq!(machines.run(RECOVER).0, Some(2));
    assert_eq!(SITE_B.map(has_saved), [true, false, true]);
    for machine in SURVIVORS {
        fs::write(machines.path(machine, "fail-before-Start"), "").unwrap();
    }
    assert_eq!(machines.run(RECOVER).0, Some(2));
    assert!(has_saved("b2"), "the stolen certificate works again");
    machines.succeed(RECOVER);
}

/// Only the witness and b1 are converted at first, and b1 is later lost. The second recovery
/// takes no statement of the first ledger, so b2 and b3 must have had the revocation from the plan.
#[test]
fn a_recovery_that_is_resumed_without_the_witness_keeps_the_revocation_that_only_it_had() {
    let machines = Installation::serving();
    machines.succeed("certs issue --member 7");
    let certificate = machines.path("prod", "members/7.pem");
    let serial = config::Certificate::load(&certificate).unwrap().serial;
    machines.systemctl("stop", &SITE_B);
    until(|| machines.run("status").1["grant"] == "a");
    assert_eq!(machines.pay(0)["outcome"], "settled");
    machines.succeed("certs revoke --member 7");
    let statements = machines.path("witness", "var/lib/meridian/statements");
    until(|| fs::read_to_string(&statements).unwrap().contains(&serial.to_string()));
    machines.systemctl("stop", &SITE_A);

    for machine in ["b2", "b3"] {
        fs::write(machines.path(machine, "fail-before-Convert"), "").unwrap();
    }
    assert_eq!(machines.run(RECOVER).0, Some(2));
    let (status, refusal) = machines.run(&RECOVER.replace("--lost a", "--lost a,witness"));
    assert_eq!(status, Some(1), "{refusal}");
    machines.succeed(&RECOVER.replace("--lost a", "--lost a,b1"));
    for machine in ["b2", "b3"] {
        let policy = config::PolicyFile::open(&machines.path(machine, "var/lib/meridian")).unwrap();
        assert!(policy.current().is_revoked(serial), "the stolen certificate works again");
    }
}
