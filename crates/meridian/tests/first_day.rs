//! Tests an operator's first day: `meridian init`, installing a bundle on each machine, and the
//! everyday commands.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

const MACHINES: [&str; 7] = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"];
const HEADER: &str = "account,member,opening_balance,overdraft_limit";

/// A directory that has a new cluster in `prod/`, with those of its processes that have been
/// started.
struct AdminHost {
    directory: TempDir,
    init: String,
    processes: Vec<Child>,
}

impl AdminHost {
    fn init() -> Self {
        // Every address in 127/8 is loopback, so a random subnet gives this test seven addresses
        // that no other test uses.
        let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
        let site =
            |first: u8| [0, 1, 2].map(|step| format!("{network}.{}", first + step)).join(",");
        let init = format!(
            "init --dir prod --site-a {} --site-b {} --witness {network}.7",
            site(1),
            site(4)
        );
        let admin = Self { directory: TempDir::new().unwrap(), init, processes: Vec::new() };
        assert_eq!(admin.run(&admin.init).0, 0);
        admin
    }

    fn path(&self, name: &str) -> std::path::PathBuf {
        self.directory.path().join(name)
    }

    /// Returns the exit status and the JSON report, which must be the only output on stdout.
    fn run(&self, words: &str) -> (i32, Value) {
        let mut command = meridian(self.directory.path(), words);
        let output =
            command.env("MERIDIAN_CLUSTER", "prod/cluster.json").arg("--json").output().unwrap();
        (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
    }

    /// Gives the transfer a new ID, unless it has one.
    fn transfer(&self, words: &str) -> (i32, Value) {
        match words.contains("--id") {
            true => self.run(&format!("transfer {words}")),
            false => self.run(&format!("transfer {words} --id {}", uuid::Uuid::new_v4())),
        }
    }

    fn refuses(&self, words: &str, expected: &str) {
        let (status, error) = self.run(words);
        assert!(status == 2 && error["reason"].is_string(), "{words}: {error}");
        assert!(error["message"].as_str().unwrap().contains(expected), "{words}: {error}");
    }

    /// Runs the command from the systemd unit, with only the files that the machine's bundle
    /// installed.
    fn start(&mut self, name: &str) {
        let setting = |file: &str, key: &str| {
            let text = fs::read_to_string(self.path(name).join(file)).unwrap();
            text.lines()
                .find_map(|line| line.strip_prefix(key))
                .unwrap()
                .trim_matches('"')
                .to_owned()
        };
        let words = setting("etc/systemd/system/meridian.service", "ExecStart=meridian ")
            .replace("$ROLE", &setting("etc/meridian/node.env", "ROLE="))
            .replace(" $OPTIONS", "")
            .replace(" /", " ");
        self.processes
            .push(meridian(&self.path(name), &words).stderr(Stdio::null()).spawn().unwrap());
    }

    fn install(&self, name: &str) {
        let (status, report) = self.run(&format!("install prod/bundles/{name}.tar --root {name}"));
        assert_eq!(status, 0, "{report}");
    }

    fn install_all(&self) {
        assert_eq!(self.run("pack").0, 0);
        MACHINES.into_iter().for_each(|name| self.install(name));
    }

    fn start_all(&mut self) {
        self.install_all();
        MACHINES.into_iter().for_each(|name| self.start(name));
        let deadline = Instant::now() + Duration::from_secs(60);
        while self.run("status").1["mode"] != "normal" {
            assert!(Instant::now() < deadline, "the cluster never came up");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for AdminHost {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

fn meridian(directory: &Path, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meridian"));
    command.current_dir(directory).args(words.split(' '));
    // These machines share one clock, whether or not the host synchronizes it.
    command.env(server::SYNCHRONIZED_VARIABLE, "/");
    command
}

#[test]
fn a_cluster_set_up_as_init_says_settles_a_transfer_once() {
    let mut admin = AdminHost::init();
    admin.start_all();

    // If any row is invalid, no account is opened. Importing a valid file again is harmless, but an
    // import cannot change an account that exists.
    let import = |rows: &str| {
        fs::write(admin.path("accounts.csv"), format!("{HEADER}\n{rows}")).unwrap();
        admin.run("accounts import accounts.csv")
    };
    assert_eq!(import("12,7,5000,0\n34,8,2.50,0").0, 2);
    // Not even the first act of a new ledger gets by with one operator.
    // If an earlier attempt has had no answer, the command rightly calls that refusal not final.
    let (_, report) = import("12,7,5000,0\n34,8,-250,1000");
    let is_in_doubt = report.to_string().contains("refused with approval_required, but an earlier");
    assert!(report["reason"] == "approval_required" || is_in_doubt, "{report}");
    assert_eq!(admin.run("balance 12").1["reason"], "unknown_account");
    assert_eq!(admin.run("certs issue --operator bob --role treasury").0, 0);
    assert_eq!(admin.run("accounts import accounts.csv --propose").1["proposal"], "1");
    assert_eq!(admin.run("approvals approve 1 --accounts accounts.csv --as bob").0, 0);
    assert_eq!(import("12,7,5000,0\n34,8,-250,1000").0, 0);
    assert_eq!(import("12,7,5000,0\n34,8,-250,1000").1["already_open"], 2);
    let (status, tally) = import("12,7,9999,0");
    assert_eq!((status, &tally["conflicting"]), (1, &json!(["12"])));

    // Members can be admitted while the nodes run. Member 8 keeps its private key, and sends a
    // signing request that asks to be an operator. It must get only a member's rights.
    let key = rcgen::KeyPair::generate().unwrap();
    let mut terms = rcgen::CertificateParams::default();
    terms.distinguished_name.push(rcgen::DnType::CommonName, "operator mallory");
    fs::write(admin.path("8.csr"), terms.serialize_request(&key).unwrap().pem().unwrap()).unwrap();
    assert_eq!(admin.run("certs issue --member 8 --request 8.csr").0, 0);
    admin.refuses("balance 34 --member 8", "there is no key");
    fs::write(admin.path("prod/members/8.key"), key.serialize_pem()).unwrap();
    assert_eq!(
        (admin.run("balance 34 --member 8").0, admin.run("balance 12 --member 8").0),
        (0, 1)
    );
    admin.refuses("balance 12 --member 7", "meridian certs issue --member 7");
    assert_eq!(admin.run("certs issue --member 7").0, 0);
    let (status, first) = admin.transfer("--member 7 --site a --debit 12 --credit 34 --amount 500");
    assert_eq!((status, &first["outcome"]), (0, &json!("settled")));

    let id = first["id"].as_str().unwrap();
    let outcome = |words: &str| {
        let (status, result) = admin.transfer(&format!("--member 7 --site b {words}"));
        format!("{status} {}", result["outcome"].as_str().unwrap())
    };
    assert_eq!(outcome(&format!("--debit 12 --credit 34 --amount 500 --id {id}")), "0 settled");
    assert_eq!(outcome(&format!("--debit 12 --credit 34 --amount 501 --id {id}")), "1 conflict");
    assert_eq!(outcome("--debit 12 --credit 34 --amount 4501"), "1 declined");
    assert_eq!(outcome("--debit 34 --credit 12 --amount 1"), "1 forbidden");
    assert_eq!(admin.run("balance 34 --site b").1["balance"], "250");
    assert_eq!(admin.run("balance 34 --member 7").0, 1);
}

/// Returns the private keys and the install bundles under `directory`, and checks that only their
/// owner can read them.
fn secrets(directory: &Path) -> Vec<String> {
    let mut found = Vec::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_name().unwrap().to_str().unwrap();
        if path.is_dir() {
            found.extend(secrets(&path).into_iter().map(|inner| format!("{name}/{inner}")));
        } else if name.ends_with(".key") || name.ends_with(".tar") {
            assert_eq!(
                path.metadata().unwrap().permissions().mode() & 0o077,
                0,
                "others can read {name}"
            );
            found.push(name.to_owned());
        }
    }
    found.sort();
    found
}

#[test]
fn each_machine_has_only_the_keys_that_it_needs() {
    let admin = AdminHost::init();
    admin.install_all();
    let on = |machine| secrets(&admin.path(machine));
    assert_eq!(on("b2"), ["etc/meridian/nodes/b2/node.key", "etc/meridian/sites/placement.key"]);
    assert_eq!(on("witness"), ["etc/meridian/nodes/witness/node.key"]);
    assert_eq!(on("prod"), ["authority/ca.key", "operator/operator.key", "sites/placement.key"]);
}

#[test]
fn a_later_install_keeps_what_was_set_on_the_machine_and_names_what_it_changes() {
    let admin = AdminHost::init();
    let read = |file: &str| fs::read_to_string(admin.path(file)).unwrap();
    let settings = |file: &str| serde_json::from_str::<serde_json::Value>(&read(file)).unwrap();
    let set = |file: &str, field: &str, value: serde_json::Value| {
        let mut settings = settings(file);
        settings[field] = value;
        fs::write(admin.path(file), settings.to_string()).unwrap();
    };
    let mark = r#"{"stores": [{"name": "third", "folder": "/mnt/third"}]}"#;
    fs::write(admin.path("prod/mark.json"), mark).unwrap();
    assert_eq!(admin.run("pack").0, 0);
    assert_eq!(admin.run("install prod/bundles/a1.tar --root a1 --listen 0.0.0.0").0, 0);

    let installed = "a1/etc/meridian/cluster.json";
    let followers = serde_json::json!({ settings(installed)["id"].as_str().unwrap(): [8] });
    set(installed, "awaited_followers", followers.clone());
    set(installed, "filter_memory_mib", 100.into());
    set("prod/cluster.json", "filter_memory_mib", 200.into());
    assert_eq!((admin.run("certs rotate --node a1").0, admin.run("pack").0), (0, 0));
    let (status, report) = admin.run("install prod/bundles/a1.tar --root a1");

    assert_eq!((status, &settings(installed)["awaited_followers"]), (0, &followers));
    assert_eq!(settings(installed)["filter_memory_mib"], 200);
    assert!(report["remarks"].to_string().contains("from 100 to 200"), "{report}");
    assert!(read("a1/etc/meridian/node.env").contains("--listen 0.0.0.0"));
    assert_eq!(read("a1/etc/meridian/mark.json"), mark);
}

#[test]
fn data_that_an_interrupted_pack_has_left_goes_into_no_later_keys_bundle() {
    let admin = AdminHost::init();
    let file = |node: &str, name: &str| admin.path(&format!("prod/nodes/{node}/{name}"));
    // Packing was interrupted for a1 and a2 once their keys were gone, and for a3 just before.
    for node in ["a1", "a2", "a3"] {
        fs::copy(file(node, "node.pem"), file(node, "data.packed")).unwrap();
    }
    ["a1", "a2"].iter().for_each(|node| fs::remove_file(file(node, "node.key")).unwrap());
    assert_eq!((admin.run("certs rotate --node a1 --node b1").0, admin.run("pack").0), (0, 0));
    let has_data = |node| {
        admin.install(node);
        admin.path(&format!("{node}/var/lib/meridian/identity")).exists()
    };
    assert_eq!(["a1", "a3", "b1"].map(has_data), [false, true, true]);
    assert!(!file("a2", "data").exists());
}

#[test]
fn an_install_that_was_killed_while_it_moved_the_data_says_to_keep_the_bundle() {
    let admin = AdminHost::init();
    assert_eq!(admin.run("pack").0, 0);
    fs::copy(admin.path("prod/bundles/a1.tar"), admin.path("copy.tar")).unwrap();
    admin.install("a1");
    let data = admin.path("a1/var/lib/meridian");
    fs::create_dir(data.join("unpacking")).unwrap();
    fs::rename(data.join("identity"), data.join("unpacking/identity")).unwrap();
    admin.refuses("install copy.tar --root a1", "Keep the bundle");
    // An install that ends with an error removes this folder.
    fs::remove_dir_all(data.join("unpacking")).unwrap();
    admin.refuses("install copy.tar --root a1", "Keep the bundle");
    fs::rename(data, admin.path("away")).unwrap();
    assert_eq!(admin.run("install copy.tar --root a1").0, 0);
}

#[test]
fn a_bundle_fits_only_its_own_machine_and_never_replaces_data() {
    let admin = AdminHost::init();
    assert_eq!(admin.run("pack").0, 0);
    admin.refuses("pack a1", "packed only once");
    let bundle = fs::read(admin.path("prod/bundles/a1.tar")).unwrap();
    for len in (0..bundle.len() - 1_536).step_by(512) {
        fs::write(admin.path("copy.tar"), &bundle[..len]).unwrap();
        admin.refuses("install copy.tar --root a1", "not a whole bundle");
    }
    fs::create_dir_all(admin.path("a1/var/lib/meridian/unpacking/by/an/interrupted/install"))
        .unwrap();
    admin.install("a1");
    fs::write(admin.path("copy.tar"), &bundle).unwrap();
    admin.refuses("install copy.tar --root a1", "never replaces data");
    admin.refuses("install prod/bundles/a2.tar --root a1", "this machine is a1");
    admin.refuses(
        "pack --cluster a1/etc/meridian/cluster.json",
        "where the cluster's certificates are issued",
    );
    admin.refuses(
        "status --cluster a1/etc/meridian/cluster.json",
        "run this on a machine that has a key",
    );

    // A later bundle installs a new certificate, and leaves the data alone.
    let cert = || fs::read(admin.path("a1/etc/meridian/nodes/a1/node.pem")).unwrap();
    let old = cert();
    assert_eq!((admin.run("certs rotate --node a1").0, admin.run("pack").0), (0, 0));
    admin.install("a1");
    assert!(cert() != old && admin.path("a1/var/lib/meridian/identity").exists());

    admin.run("init --dir far --site-a 203.0.113.1,h2,h3 --site-b h4,h5,h6 --witness h7");
    admin.run("pack --cluster far/cluster.json");
    admin.refuses("install far/bundles/a1.tar --root new", "is not this machine");
    admin.refuses(
        "install far/bundles/a1.tar --root a1 --listen 0.0.0.0",
        "this machine is a1 of cluster",
    );
    assert_eq!(admin.run("install far/bundles/a1.tar --root new --listen 0.0.0.0").0, 0);
}

#[test]
fn a_bundle_for_an_earlier_machine_of_the_same_name_is_refused() {
    let admin = AdminHost::init();
    admin.install_all();
    let mut installed = config::Cluster::load(&admin.path("b2/etc/meridian/cluster.json")).unwrap();
    installed.topology_version = 1;
    installed.nodes.iter_mut().find(|node| node.name == "b2").unwrap().since = 1;
    installed.save().unwrap();

    assert_eq!((admin.run("certs rotate --node b2").0, admin.run("pack").0), (0, 0));
    admin.refuses("install prod/bundles/b2.tar --root b2", "machines refresh");
}

#[test]
fn an_object_stores_credentials_go_only_to_the_data_nodes_and_stay_secret() {
    let admin = AdminHost::init();
    let mut cluster = config::Cluster::load(&admin.path("prod/cluster.json")).unwrap();
    let s3 = json!({ "endpoint": "https://s3.invalid", "region": "r", "bucket": "b", "credentials": "sites/s3.json" });
    let history = json!({ "keep_local": "1 GB", "stores": [{ "name": "x", "s3": s3 }] });
    cluster.history = serde_json::from_value(history).unwrap();
    cluster.save().unwrap();
    admin.refuses("pack", "two object stores");
    cluster.history.as_mut().unwrap().accept_one_location = true;
    cluster.save().unwrap();
    fs::write(admin.path("prod/sites/s3.json"), "secret").unwrap();
    admin.install_all();
    let mode = |name: &str| {
        let file = admin.path(&format!("{name}/etc/meridian/sites/s3.json"));
        fs::metadata(file).ok().map(|it| it.permissions().mode() & 0o077)
    };
    assert_eq!([mode("a1"), mode("witness")], [Some(0), None]);
}

/// Copies a1's bundle to `edited.tar`. `edit` may change each entry's header and contents.
fn edit_bundle(admin: &AdminHost, edit: impl Fn(&str, &mut tar::Header, &mut Vec<u8>)) {
    let mut old = tar::Archive::new(fs::File::open(admin.path("prod/bundles/a1.tar")).unwrap());
    let mut new = tar::Builder::new(fs::File::create(admin.path("edited.tar")).unwrap());
    for mut entry in old.entries().unwrap().map(Result::unwrap) {
        let (mut header, mut bytes) = (entry.header().clone(), Vec::new());
        std::io::copy(&mut entry, &mut bytes).unwrap();
        edit(entry.path().unwrap().to_str().unwrap(), &mut header, &mut bytes);
        header.set_size(bytes.len() as u64);
        header.set_cksum();
        new.append(&header, &bytes[..]).unwrap();
    }
    new.finish().unwrap();
}

#[test]
fn an_edited_bundle_can_neither_write_nor_read_outside_its_directories() {
    let admin = AdminHost::init();
    assert_eq!(admin.run("pack a1").0, 0);
    // Root would read any file, and give a copy to the service's user.
    edit_bundle(&admin, |name, header, bytes| {
        if name.ends_with("placement.key") {
            header.set_entry_type(tar::EntryType::Symlink);
            header.set_link_name("/etc/passwd").unwrap();
            bytes.clear();
        }
    });
    admin.refuses("install edited.tar --root a1", "does not belong in a bundle");

    fs::create_dir_all(admin.path("a1/etc/meridian")).unwrap();
    edit_bundle(&admin, |name, header, bytes| match name {
        "files/ca.pem" => header.set_path("data/extra").unwrap(),
        "files/cluster.json" => {
            *bytes = String::from_utf8_lossy(bytes).replace("\"ca.pem", "\"../data/extra").into()
        }
        _ => {}
    });
    admin.refuses("install edited.tar --root a1", "outside the cluster file's directory");
    assert!(!admin.path("a1/etc/data").exists());
}

/// The service's user owns that directory, and could swap whatever root unpacked there.
#[test]
fn installing_a_new_certificate_does_not_touch_the_data_directory() {
    let admin = AdminHost::init();
    assert_eq!(admin.run("pack a1").0, 0);
    admin.install("a1");
    let data = fs::File::open(admin.path("a1/var/lib/meridian")).unwrap();
    data.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!((admin.run("certs rotate --node a1").0, admin.run("pack a1").0), (0, 0));
    admin.install("a1");
    assert_eq!(data.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
}

#[test]
fn a_node_that_starts_before_its_address_exists_is_started_again() {
    let admin = AdminHost::init();
    let (status, report) = admin.run("node --name a1 --listen 192.0.2.1");
    assert!(report["message"].as_str().unwrap().contains("cannot listen"), "{report}");
    let unit = include_str!("../../../deploy/meridian.service");
    let setting = |key| unit.lines().find_map(|line| line.strip_prefix(key)).unwrap();
    assert_eq!(setting("Restart="), "on-failure");
    let mut last_words = setting("RestartPreventExitStatus=").split(' ').chain(["0"]);
    assert!(last_words.all(|it| it != status.to_string()), "systemd gives up on status {status}");
}

#[test]
fn status_says_why_a_node_cannot_be_reached() {
    let mut admin = AdminHost::init();
    admin.install_all();
    admin.start("a1");
    let says = |cluster: &str, cause: &str| {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let awaited =
                admin.run(&format!("status --cluster {cluster}")).1["waiting_for"].to_string();
            if awaited.contains(cause) {
                return;
            }
            assert!(Instant::now() < deadline, "{awaited}");
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    admin.run(&admin.init.replace("prod", "second"));
    says("second/cluster.json", "belongs to another cluster");
    says("second/cluster.json", "it is not running");

    let file = fs::read_to_string(admin.path("prod/cluster.json")).unwrap();
    let swap = |one, other| file.replace(one, "@").replace(other, one).replace('@', other);
    for (edited, cause) in [
        (swap(".1:7400", ".2:7400"), "another node answers"),
        (swap(":7400", ":7401"), "mixed up"),
        (file.replace("operator/operator", "../second/operator/operator"), "as another cluster's"),
        (file.replace("operator/operator", "../a2/etc/meridian/nodes/a2/node"), "the wrong kind"),
    ] {
        fs::write(admin.path("prod/edited.json"), edited).unwrap();
        says("prod/edited.json", cause);
    }
}

#[test]
fn a_shell_can_complete_the_commands() {
    let script = AdminHost::init().run("completions bash").1;
    assert!(script["script"].as_str().unwrap().contains("--site-a"));
}

#[test]
fn with_no_node_running_nothing_hangs_and_no_outcome_is_invented() {
    let admin = AdminHost::init();
    let (status, view) = admin.run("status");
    assert_eq!((status, &view["mode"]), (1, &json!("unavailable")));
    let (status, result) = admin.transfer("--debit 1 --credit 2 --amount 5 --timeout 1");
    assert_eq!(
        (status, &result["outcome"], &result["reason"]),
        (2, &json!("retry"), &json!("outcome_unknown"))
    );
    assert!(result["message"].as_str().unwrap().contains(result["id"].as_str().unwrap()));
}

#[test]
fn a_mistake_gets_a_clear_error() {
    let admin = AdminHost::init();
    admin.refuses(&admin.init, "already exists");
    admin.refuses(
        "init --dir x --site-a h1,h2 --site-b h3,h4,h5 --witness h6",
        "site a needs at least 3",
    );
    admin.refuses("transfer --debit 1 --credit 2 --amount 1.5", "whole number of minor units");
    admin.refuses("transfer --debit 1 --credit 1 --amount 5", "the same account");
    admin.refuses("transfer --debit 1", "--credit");
    admin.refuses("status --cluster prod/ca.pem", "cannot read the cluster file");
    admin.refuses("accounts import missing.csv", "missing.csv");
    admin.refuses("node --name c1", "its nodes are a1, a2");
    admin.refuses("node --name a1 --data prod/ca.pem/data", "cannot use the data directory");
    admin.refuses(
        "certs issue --member 7 --request prod/ca.pem",
        "cannot read the certificate request",
    );
}

/// Unlike a lab, this cluster has no relay with fixed addresses. The nodes must learn a new
/// machine's address from the topology.
#[test]
fn machines_are_replaced_added_and_removed_as_the_guide_says() {
    let mut admin = AdminHost::init();
    admin.start_all();
    let network = admin.init.rsplit_once(' ').unwrap().1.strip_suffix(".7").unwrap().to_owned();
    let await_status = |admin: &AdminHost, is_so: &dyn Fn(&Value) -> bool| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !is_so(&admin.run("status").1) {
            assert!(Instant::now() < deadline, "{}", admin.run("status").1);
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    let is_whole =
        |status: &Value| status["mode"] == "normal" && status["waiting_for"] == json!([]);
    let bring_in = |admin: &mut AdminHost, name: &str, words: &str| {
        let (status, report) = admin.run(&format!("machines {words}"));
        assert_eq!(status, 0, "{report}");
        let _ = fs::remove_file(admin.path(&format!("prod/bundles/{name}.tar")));
        let _ = fs::remove_dir_all(admin.path(name));
        assert_eq!(admin.run(&format!("pack {name}")).0, 0);
        admin.install(name);
        admin.start(name);
        await_status(admin, &is_whole);
    };

    await_status(&admin, &is_whole);
    assert_eq!(admin.run("certs issue --operator bob --role cluster").0, 0);
    for (place, host) in [(4, 15), (6, 17)] {
        admin.processes[place].kill().and_then(|()| admin.processes[place].wait()).unwrap();
        let name = MACHINES[place];
        let replace = format!("replace {name} --at {network}.{host}");
        let (status, report) = admin.run(&format!("machines {replace}"));
        assert!(status == 1 && report.to_string().contains("a second operator"), "{report}");
        bring_in(&mut admin, name, &format!("{replace} --as bob"));
    }
    bring_in(&mut admin, "b4", &format!("add b4 --site b --at {network}.8"));
    assert_eq!(admin.run("machines remove b3").0, 0);
    assert_eq!(
        admin.processes[5].wait().unwrap().code(),
        Some(2),
        "a removed node should exit by itself"
    );
    await_status(&admin, &is_whole);
}
