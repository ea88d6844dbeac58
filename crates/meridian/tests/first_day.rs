//! An operator's first day: `meridian init`, the files handed out as it says, and the everyday commands.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

const NODES: [&str; 6] = ["a1", "a2", "a3", "b1", "b2", "b3"];
const HEADER: &str = "account,member,opening_balance,overdraft_limit";

/// A folder with a new cluster in `prod/`, and whichever of its processes have been started.
struct Desk {
    folder: TempDir,
    init: String,
    processes: Vec<Child>,
}

impl Desk {
    fn init() -> Self {
        // All of 127/8 is loopback, so a random corner of it is as good as seven machines of our own.
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        let site = |first: u8| [0, 1, 2].map(|step| format!("{network}.{}", first + step)).join(",");
        let init = format!("init --dir prod --site-a {} --site-b {} --witness {network}.7", site(1), site(4));
        let desk = Self { folder: TempDir::new().unwrap(), init, processes: Vec::new() };
        assert_eq!(desk.run(&desk.init).0, 0);
        desk
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.folder.path().join(name)
    }

    /// The exit status, and the one JSON value that must be all there is on stdout.
    fn run(&self, words: &str) -> (i32, Value) {
        let mut command = meridian(self.folder.path(), words);
        let output = command.env("MERIDIAN_CLUSTER", "prod/cluster.json").arg("--json").output().unwrap();
        (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
    }

    fn refuses(&self, words: &str, complaint: &str) {
        let (status, error) = self.run(words);
        assert!(status == 2 && error["reason"].is_string(), "{words}: {error}");
        assert!(error["message"].as_str().unwrap().contains(complaint), "{words}: {error}");
    }

    /// Each on a machine that has nothing but its own files.
    fn start_all(&mut self) {
        for name in NODES.into_iter().chain(["witness"]) {
            let machine = self.path(name);
            let mut files = vec!["cluster.json", "ca.pem"];
            let mut words = "witness --cluster cluster.json".to_owned();
            if name != "witness" {
                files.push("sites/placement.key");
                words = format!("node --cluster cluster.json --name {name}");
            }
            ["nodes", "sites"].iter().for_each(|folder| fs::create_dir_all(machine.join(folder)).unwrap());
            for file in files {
                fs::copy(self.path("prod").join(file), machine.join(file)).unwrap();
            }
            fs::rename(self.path("prod/nodes").join(name), machine.join("nodes").join(name)).unwrap();
            self.processes.push(meridian(&machine, &words).stderr(Stdio::null()).spawn().unwrap());
        }
        let deadline = Instant::now() + Duration::from_secs(60);
        while self.run("status").1["mode"] != "normal" {
            assert!(Instant::now() < deadline, "the cluster never came up");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

fn meridian(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
    command.current_dir(folder).args(words.split(' '));
    command
}

#[test]
fn a_cluster_set_up_as_init_says_settles_a_transfer_once() {
    let mut desk = Desk::init();
    desk.start_all();

    // A bad row anywhere opens nothing. A good file can be imported twice, but not changed.
    let import = |rows: &str| {
        fs::write(desk.path("accounts.csv"), format!("{HEADER}\n{rows}")).unwrap();
        desk.run("accounts import accounts.csv")
    };
    assert_eq!(import("12,7,5000,0\n34,8,2.50,0").0, 2);
    assert_eq!(desk.run("balance 12").1["reason"], "unknown_account");
    assert_eq!(import("12,7,5000,0\n34,8,-250,1000").0, 0);
    assert_eq!(import("12,7,5000,0\n34,8,-250,1000").1["already_open"], 2);
    let (status, tally) = import("12,7,9999,0");
    assert_eq!((status, &tally["conflicting"]), (1, &json!(["12"])));

    // A member is let in while the nodes run.
    desk.refuses("balance 12 --member 7", "meridian certs issue --member 7");
    assert_eq!(desk.run("certs issue --member 7").0, 0);
    let (status, first) = desk.run("transfer --member 7 --site a --debit 12 --credit 34 --amount 500");
    assert_eq!((status, &first["outcome"]), (0, &json!("settled")));

    let id = first["id"].as_str().unwrap();
    let outcome = |words: &str| {
        let (status, result) = desk.run(&format!("transfer --member 7 --site b {words}"));
        format!("{status} {}", result["outcome"].as_str().unwrap())
    };
    assert_eq!(outcome(&format!("--debit 12 --credit 34 --amount 500 --id {id}")), "0 settled");
    assert_eq!(outcome(&format!("--debit 12 --credit 34 --amount 501 --id {id}")), "1 conflict");
    assert_eq!(outcome("--debit 12 --credit 34 --amount 4501"), "1 declined");
    assert_eq!(outcome("--debit 34 --credit 12 --amount 1"), "1 forbidden");
    assert_eq!(desk.run("balance 34 --site b").1["balance"], "250");
    assert_eq!(desk.run("balance 34 --member 7").0, 1);
}

#[test]
fn with_no_node_running_nothing_hangs_and_no_outcome_is_invented() {
    let desk = Desk::init();
    let (status, view) = desk.run("status");
    assert_eq!((status, &view["mode"]), (1, &json!("unavailable")));
    let (status, result) = desk.run("transfer --debit 1 --credit 2 --amount 5 --timeout 1");
    assert_eq!(
        (status, &result["outcome"], &result["reason"]),
        (2, &json!("retry"), &json!("outcome_unknown"))
    );
    assert!(result["message"].as_str().unwrap().contains(result["id"].as_str().unwrap()));
}

#[test]
fn a_mistake_gets_a_clear_error() {
    let desk = Desk::init();
    desk.refuses(&desk.init, "already exists");
    desk.refuses("init --dir x --site-a h1,h2 --site-b h3,h4,h5 --witness h6", "site a needs at least 3");
    desk.refuses("transfer --debit 1 --credit 2 --amount 1.5", "whole number of minor units");
    desk.refuses("transfer --debit 1 --credit 1 --amount 5", "the same account");
    desk.refuses("transfer --debit 1", "--credit");
    desk.refuses("status --cluster prod/ca.pem", "cannot read the cluster file");
    desk.refuses("accounts import missing.csv", "missing.csv");
    desk.refuses("node --name c1", "its nodes are a1, a2");
}
