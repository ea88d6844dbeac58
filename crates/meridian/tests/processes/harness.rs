//! Runs `meridian` as a script would, in a directory that is cleaned up however the test ends.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use config::Cluster;
use lab::{Lab, Roster, Watchdog};
use rustls::{ClientConnection, StreamOwned};
use serde_json::Value;
use service::Caller;

use crate::berths::Berth;

const PROGRAM: &str = env!("CARGO_BIN_EXE_meridian");
pub const LIGHT_LOAD: &str = "--rate 400 --accounts 1000";
/// The file in which the nodes look for a generation counter.
pub const VMCLOCK: &str = "vmclock";
/// The timeout for anything that should take only a moment, so that a hang fails the test.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A temporary directory for a lab. Commands run inside it, so they name the lab as `--dir .`.
pub struct TestDir {
    watchdog: Watchdog,
    berth: Berth,
}

impl TestDir {
    pub fn new() -> Self {
        Self::in_berth(Berth::wait().confine_this_thread())
    }

    /// For a test that needs more cores than one lab is given, or chooses them itself.
    pub fn on_any_cores() -> Self {
        Self::in_berth(Berth::wait())
    }

    fn in_berth(berth: Berth) -> Self {
        Self { watchdog: Watchdog::of_temporary_lab(PROGRAM.as_ref()).unwrap(), berth }
    }

    pub fn with_lab() -> Self {
        let dir = Self::new();
        dir.succeed("lab up --dir . --sample 10");
        dir
    }

    pub fn lab(&self) -> &Lab {
        self.watchdog.lab()
    }

    pub fn path(&self) -> &Path {
        self.lab().directory()
    }

    pub fn cluster(&self) -> Cluster {
        self.lab().cluster().unwrap()
    }

    /// The option with which a payment says that its sender has taken the steps after a loss.
    pub fn reconciled(&self) -> String {
        format!("--reconciled {}", self.cluster().id)
    }

    pub fn spawn(&self, words: &str) -> Running {
        self.spawn_with(words, Stdio::null())
    }

    pub fn spawn_with(&self, words: &str, input: Stdio) -> Running {
        Running(self.command(words).stdin(input).spawn().unwrap())
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(words.split_whitespace()).arg("--json").current_dir(self.path());
        // A script must choose the ID of each payment.
        if ["transfer ", "accounts fund "].iter().any(|it| words.starts_with(it))
            && !words.contains("--id")
        {
            command.args(["--id", &uuid::Uuid::new_v4().to_string()]);
        }
        command.env("TMPDIR", self.path()).env_remove("MERIDIAN_CLUSTER");
        command.env(lab::NETWORK_VARIABLE, self.berth.network().to_string());
        // Whatever the host is, the nodes take it for a virtual machine. It has no counter until a test writes one.
        command.env(server::VMCLOCK_VARIABLE, self.path().join(VMCLOCK));
        command.env("XDG_STATE_HOME", self.path().join("state"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    /// If the command restores the lab or recovers it with a loss, this also ends the pause. Otherwise a test
    /// that expects something else to stop a payment could pass for the wrong reason.
    #[track_caller]
    pub fn succeed(&self, words: &str) -> Value {
        let report = self.succeed_and_leave_paused(words);
        let has_lost = report["recovered"] == true && report["may_lose_transfers"] == true;
        if has_lost || words.starts_with("lab restore ") {
            let option = |name| words.split_whitespace().skip_while(|&word| word != name).nth(1);
            self.confirm_blocks_in(option("--cluster").unwrap_or("lab.json"), option("--as"));
        }
        report
    }

    #[track_caller]
    pub fn succeed_and_leave_paused(&self, words: &str) -> Value {
        let (status, report) = self.spawn(words).finish();
        assert_eq!(status, Some(0), "{words}: {report}");
        report
    }

    /// Ends the pause after a loss, for every member.
    #[track_caller]
    pub fn confirm_blocks(&self) {
        self.confirm_blocks_in("lab.json", None);
    }

    #[track_caller]
    fn confirm_blocks_in(&self, file: &str, operator: Option<&str>) {
        let ledger = Cluster::load(&self.path().join(file)).unwrap().id;
        let signer = operator.map(|name| format!("--as {name}"));
        self.succeed_and_leave_paused(&format!(
            "members confirm-blocks --all --ledger {ledger} --cluster {file} --timeout 60 {}",
            signer.unwrap_or_default()
        ));
    }

    #[track_caller]
    pub fn refuse(&self, words: &str, expected: &str) {
        let (status, report) = self.spawn(words).finish();
        assert_eq!(status, Some(2), "{words}: {report}");
        assert!(report["message"].as_str().unwrap().contains(expected), "{words}: {report}");
    }
}

impl Drop for TestDir {
    fn drop(&mut self) {
        for machine in
            self.lab().roster().into_iter().flat_map(Roster::all).filter(|_| thread::panicking())
        {
            let log = fs::read_to_string(self.lab().log_file(&machine.name())).unwrap_or_default();
            println!("---- {machine} ----\n{log}");
        }
    }
}

/// A running command, which is killed when this is dropped.
pub struct Running(pub Child);

impl Running {
    /// Returns once the command's progress output shows that transfers are being answered.
    pub fn under_way(mut self) -> Self {
        let mut lines = BufReader::new(self.0.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
        let mut seen = lines.by_ref().inspect(|line| println!("{line}"));
        assert!(seen.any(|line| line.contains("transfers/s") && !line.contains(" 0 transfers/s")));
        self
    }

    /// Waits for the command. Returns its exit status and its JSON report, or null if it printed
    /// none.
    pub fn finish(mut self) -> (Option<i32>, Value) {
        let (progress, report) = (self.0.stderr.take().unwrap(), self.0.stdout.take().unwrap());
        let progress = thread::spawn(|| io::read_to_string(progress).unwrap());
        let report = io::read_to_string(report).unwrap();
        print!("{}", progress.join().unwrap());
        let report =
            if report.is_empty() { Value::Null } else { serde_json::from_str(&report).unwrap() };
        (self.0.wait().unwrap().code(), report)
    }

    /// Waits for a bench or a drill. Asserts that every request had a final answer, that every
    /// answer kept the promises, and that nothing crashed.
    #[track_caller]
    pub fn keeps_the_promises(self) -> Value {
        let (status, report) = self.finish();
        assert_eq!(report["violations"], 0, "{report:#}");
        assert_eq!(report["failures"], Value::Array(Vec::new()), "{report:#}");
        let checked = &report["verdict"]["checked"];
        assert_eq!(checked["unresolved"], 0, "{report:#}");
        assert_eq!(checked["accounts_reconciled"], checked["accounts_moved"], "{report:#}");
        assert!(
            ["settled", "declined", "repeats", "reads"].iter().all(|kind| checked[kind] != 0),
            "{report:#}"
        );
        let met_its_targets = report["missed"].as_array().unwrap().is_empty();
        assert_eq!(status, Some(if met_its_targets { 0 } else { 1 }), "{report:#}");
        report
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn member(number: u64) -> Caller {
    Caller::Member(number.try_into().unwrap())
}

#[track_caller]
pub fn until(mut condition: impl FnMut() -> bool) {
    let started = Instant::now();
    while !condition() {
        assert!(started.elapsed() < TIMEOUT, "the condition did not become true in time");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Sends an HTTPS request with the caller's certificate, and retries it while the answer is 503.
pub fn https(
    cluster: &Cluster,
    caller: Caller,
    node: &str,
    request: &str,
    body: &Value,
) -> io::Result<(u16, Value)> {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    for _ in 0..TIMEOUT.as_secs() {
        match https_once(cluster, caller, node, request, &body)? {
            (503, _) => thread::sleep(Duration::from_secs(1)),
            (status, body) => return Ok((status, serde_json::from_str(&body)?)),
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

pub fn https_once(
    cluster: &Cluster,
    caller: Caller,
    node: &str,
    request: &str,
    body: &str,
) -> io::Result<(u16, String)> {
    // Only the routes that may lift a restriction get the cluster file's ledger ID.
    let may_lift = ["/changes", "/unblock", "/approve", "/confirm", "POST /v1/policy"];
    let names_ledger = may_lift.iter().any(|route| request.ends_with(route));
    let header =
        if names_ledger { format!("meridian-ledger: {}\r\n", cluster.id) } else { String::new() };
    let response =
        io::read_to_string(https_stream(cluster, caller, node, request, &header, body)?)?;
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    Ok((head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned()))
}

/// Sends an HTTPS request, and returns the raw response as a stream, including its headers.
pub fn https_stream(
    cluster: &Cluster,
    caller: Caller,
    node: &str,
    request: &str,
    more_headers: &str,
    body: &str,
) -> io::Result<impl Read + use<>> {
    let address = &cluster.node(node).unwrap().api;
    let headers = format!(
        "{more_headers}host: {address}\r\nconnection: close\r\ncontent-type: application/json"
    );
    let mut stream = connect(cluster, caller, node)?;
    write!(
        stream,
        "{request} HTTP/1.1\r\n{headers}\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )?;
    Ok(stream)
}

pub fn connect(
    cluster: &Cluster,
    caller: Caller,
    node: &str,
) -> io::Result<impl Read + Write + use<>> {
    let address: SocketAddr = cluster.node(node).unwrap().api.parse().unwrap();
    let mut config = (*cluster.api_client_tls(caller).unwrap()).clone();
    config.alpn_protocols.clear();
    let tls = ClientConnection::new(config.into(), address.ip().into()).unwrap();
    let stream = StreamOwned::new(tls, TcpStream::connect(address)?);
    stream.sock.set_read_timeout(Some(TIMEOUT))?;
    Ok(stream)
}
