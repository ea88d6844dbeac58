//! Two real S3 servers on loopback, `a` with TLS and `b` without. `VERSITYGW` names the program.

use std::collections::HashSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use meridian_objects::{Backend, Deadlines, Location, S3};
use tempfile::TempDir;
use tokio::net::TcpSocket;

use crate::contract::Pair;
use crate::{BRIEF, PATIENCE, PATIENT, SERIES, assert_says, key, segment, stores};

struct Server {
    process: Option<Child>,
    address: SocketAddr,
    /// Bound, and never listening. It keeps the port from other tests' servers while this one is down.
    _reservation: TcpSocket,
    certificate: Option<String>,
    dir: TempDir,
}

/// A certificate for the loopback address, and its key.
fn self_signed() -> (String, String) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    (made.cert.pem(), made.signing_key.serialize_pem())
}

impl Server {
    fn stopped(has_tls: bool) -> Self {
        let (dir, (certificate, key)) = (TempDir::new().unwrap(), self_signed());
        fs::create_dir_all(dir.path().join("data/bucket")).unwrap();
        fs::write(dir.path().join("cert"), &certificate).unwrap();
        fs::write(dir.path().join("key"), key).unwrap();
        let reservation = TcpSocket::new_v4().unwrap();
        reservation.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        reservation.set_reuseaddr(true).unwrap();
        let (address, certificate) =
            (reservation.local_addr().unwrap(), has_tls.then_some(certificate));
        Self { process: None, address, _reservation: reservation, certificate, dir }
    }

    fn start(&mut self) {
        let program = std::env::var_os("VERSITYGW").expect("VERSITYGW must name the program");
        let tls =
            ["cert", "key"].map(|it| format!("--{it}={}", self.dir.path().join(it).display()));
        let process = Command::new(program)
            .env_clear()
            .args(["--access", "tester", "--secret", "secret", "--port", &self.address.to_string()])
            .args(self.certificate.iter().flat_map(|_| &tls))
            .args(["--keep-alive", "posix"])
            .arg(self.dir.path().join("data"))
            .stdout(Stdio::null())
            .spawn();
        let (process, began) = (self.process.insert(process.unwrap()), Instant::now());
        while TcpStream::connect(self.address).is_err() {
            assert!(process.try_wait().unwrap().is_none() && began.elapsed() < PATIENCE);
            std::thread::sleep(BRIEF);
        }
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().and_then(|()| process.wait()).unwrap();
        }
    }

    fn pause(&self) {
        let id = self.process.as_ref().unwrap().id().to_string();
        assert!(Command::new("kill").args(["-STOP", &id]).status().unwrap().success());
    }

    fn folder(&self) -> PathBuf {
        self.dir.path().join("data/bucket/old/history")
    }

    fn settings(&self) -> S3 {
        let scheme = if self.certificate.is_some() { "https" } else { "http" };
        S3 {
            endpoint: format!("{scheme}://{}", self.address),
            region: "us-east-1".into(),
            bucket: "bucket".into(),
            prefix: "old/history".into(),
            key: key("tester", "secret"),
            authorities_pem: self.certificate.clone().unwrap_or_default(),
        }
    }

    fn backend(&self, name: &str) -> Backend {
        Backend::open(name, Location::S3(self.settings())).unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

fn two_servers() -> ([Server; 2], Pair) {
    let mut servers = [true, false].map(Server::stopped);
    servers.iter_mut().for_each(Server::start);
    let stores = stores([servers[0].backend("a"), servers[1].backend("b")], PATIENT);
    let folders = servers.each_ref().map(Server::folder);
    (servers, Pair { stores, folders })
}

crate::contract::tests!(
    #[ignore = "needs versitygw"]
    two_servers
);

#[test]
#[ignore = "needs versitygw"]
fn reads_outlast_a_paused_or_killed_server_and_uploads_wait_for_it() {
    let (([mut a, mut b], _), bytes) = (two_servers(), segment(0));
    let stores = stores([a.backend("a"), b.backend("b")], Deadlines { hedge: BRIEF, ..PATIENT });
    let read = || stores.read(SERIES.name(0), 8..16).map(|it| assert_eq!(it, bytes[8..16]));
    stores.upload(SERIES.name(0), &bytes).unwrap();
    a.pause();
    read().unwrap();
    a.kill();
    read().unwrap();
    assert_says(stores.upload(SERIES.name(1), &bytes), "store a failed");
    b.kill();
    assert_says(read(), "Connection refused");
    a.start();
    read().unwrap();
    b.start();
    stores.upload(SERIES.name(1), &bytes).unwrap();
}

#[test]
#[ignore = "needs versitygw"]
fn a_wrong_secret_bucket_or_authority_is_named_as_the_cause() {
    let (mut server, bytes) = (Server::stopped(true), segment(0));
    server.start();
    for (settings, cause) in [
        (S3 { key: key("tester", "wrong"), ..server.settings() }, "SignatureDoesNotMatch"),
        (S3 { bucket: "absent".into(), ..server.settings() }, "NoSuchBucket"),
        (S3 { authorities_pem: self_signed().0, ..server.settings() }, "invalid peer certificate"),
    ] {
        let stores = stores([Backend::open("a", Location::S3(settings)).unwrap()], PATIENT);
        assert_says(stores.upload(SERIES.name(0), &bytes), cause);
    }
}

#[test]
fn no_two_servers_get_the_same_port_although_none_listens_yet() {
    let servers: Vec<_> = (0..500).map(|_| Server::stopped(false)).collect();
    let addresses: HashSet<_> = servers.iter().map(|it| it.address).collect();
    assert_eq!(addresses.len(), servers.len());
}

#[test]
fn settings_that_cannot_work_are_refused_before_any_request() {
    let server = Server::stopped(true);
    for (settings, cause) in [
        (S3 { endpoint: server.address.to_string(), ..server.settings() }, "must be a URL"),
        (S3 { endpoint: format!("https://{}?x", server.address), ..server.settings() }, "no query"),
        (
            S3 { endpoint: format!("https://u:p@{}", server.address), ..server.settings() },
            "no query",
        ),
        (S3 { key: key("", "secret"), ..server.settings() }, "access key ID"),
        (S3 { key: key("tester\r", "secret"), ..server.settings() }, "access key ID"),
        (S3 { bucket: "my bucket".into(), ..server.settings() }, "the bucket"),
        (S3 { authorities_pem: String::new(), ..server.settings() }, "its authority"),
    ] {
        assert_says(Backend::open("a", Location::S3(settings)), cause);
    }
}

#[test]
#[ignore = "needs versitygw"]
fn a_bucket_that_locks_its_objects_takes_uploads() {
    let mut server = Server::stopped(false);
    server.start();
    let put = |path: &str, more: &[&str]| {
        let status = Command::new("curl")
            .args(["-fsS", "--noproxy", "*", "-X", "PUT", "--user", "tester:secret"])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3"])
            .args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .args(more)
            .arg(format!("http://{}/{path}", server.address))
            .status();
        assert!(status.unwrap().success());
    };
    put("locked", &["-H", "x-amz-bucket-object-lock-enabled: true"]);
    let rule = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
        <DefaultRetention><Mode>COMPLIANCE</Mode><Years>10</Years></DefaultRetention>\
        </Rule></ObjectLockConfiguration>";
    put("locked?object-lock=", &["-H", "content-md5: gaQcYiywHvpnRGo3UR4yfQ==", "-d", rule]);
    let settings = S3 { bucket: "locked".into(), ..server.settings() };
    let stores = stores([Backend::open("a", Location::S3(settings)).unwrap()], PATIENT);
    (0..2).for_each(|_| stores.upload(SERIES.name(0), &segment(0)).unwrap());
}
