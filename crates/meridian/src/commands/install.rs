//! `meridian install`
//!
//! Invariant: every check comes before the first change to the machine's files, and data is never
//! replaced.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::net::{IpAddr, TcpListener, ToSocketAddrs};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use config::{Cluster, Node, Site};
use serde_json::json;
use tempfile::{NamedTempFile, TempDir};

use crate::parcel::{self, CLUSTER_FILE, Opened};
use crate::report::Report;

const UNIT: &str = include_str!("../../../../deploy/meridian.service");
const USER: &str = "meridian";
/// In the data folder, so that what is unpacked is on the right disk already.
const UNPACKING: &str = "unpacking";
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

const AFTER_HELP: &str = "\
It creates the user `meridian`, and writes:
  /etc/meridian                         the cluster file, this node's keys, and node.env
  /var/lib/meridian                     its first data, if the parcel has any; mount its disk first
  /etc/systemd/system/meridian.service

Example:
  sudo meridian install a1.tar && sudo systemctl enable --now meridian";

/// Set this machine up from its parcel, and delete the parcel
///
/// It refuses another machine's parcel, never replaces data, and starts nothing. A running node
/// takes a new certificate from a later parcel with no restart.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// What `meridian pack` made for this machine
    #[arg(value_name = "NAME.tar")]
    parcel: PathBuf,
    /// Have the node listen on this address, such as 0.0.0.0, where the cluster file's is
    /// translated on the way here
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Put all of it under this folder, as for an image, and leave users and owners alone
    #[arg(long, value_name = "DIR")]
    root: Option<PathBuf>,
}

pub fn run(Args { parcel, listen, root }: Args) -> Result<Report> {
    ensure!(
        root.is_some() || rustix::process::geteuid().is_root(),
        "this needs root; run it with sudo"
    );
    let top = std::path::absolute(root.as_deref().unwrap_or("/".as_ref()))?;
    let (files, data) = (top.join("etc/meridian"), top.join("var/lib/meridian"));
    let opened = open(&parcel, &data)?;
    let Opened { cluster, node, .. } = &opened;
    cluster.api_server_tls(node)?;
    check_vacancy(&opened, &files, &data)?;
    if listen.is_none() {
        [&node.api, &node.peer].into_iter().try_for_each(|address| check_address(node, address))?;
    }

    let owner = root.is_none().then(service_user).transpose()?;
    for file in parcel::files(cluster, node)? {
        let source = cluster.folder().join(file);
        let is_secret = source == node.key || source == cluster.placement_key;
        let (mode, owner) = if is_secret { (SECRET, owner) } else { (PUBLIC, None) };
        put(&files.join(file), &fs::read(source)?, mode, owner)?;
    }
    put(&files.join(CLUSTER_FILE), &fs::read(&cluster.file)?, PUBLIC, None)?;
    put(&files.join("node.env"), settings(node, listen).as_bytes(), PUBLIC, None)?;
    put(&top.join("etc/systemd/system/meridian.service"), UNIT.as_bytes(), PUBLIC, None)?;
    if let Some(first) = opened.data() {
        move_in(&first, &data, owner).with_context(|| format!("cannot fill {}", data.display()))?;
    }
    fs::remove_file(&parcel)
        .with_context(|| format!("installed, but cannot delete {}", parcel.display()))?;

    let json = json!({ "node": node.name, "cluster": cluster.id, "files": files, "data": data });
    let text = format!(
        "This machine is {} of cluster {}, and its parcel is deleted.\nStart it with: systemctl enable --now meridian",
        node.name, cluster.id
    );
    Ok(Report::new(&json, text))
}

fn open(parcel: &Path, data: &Path) -> Result<Opened> {
    let file = File::open(parcel).with_context(|| format!("cannot read {}", parcel.display()))?;
    let private = || -> io::Result<TempDir> {
        create_folders(data)?;
        // An install that was interrupted leaves it behind.
        let _ = fs::remove_dir_all(data.join(UNPACKING));
        let mode = Permissions::from_mode(0o700);
        tempfile::Builder::new().prefix(UNPACKING).rand_bytes(0).permissions(mode).tempdir_in(data)
    };
    let folder = private().with_context(|| format!("cannot write to {}", data.display()))?;
    Opened::new(file, folder)
        .with_context(|| format!("{} is not a whole parcel from `meridian pack`", parcel.display()))
}

/// The machine must be new, or be this same node already.
fn check_vacancy(
    opened @ Opened { cluster, node, .. }: &Opened,
    files: &Path,
    data: &Path,
) -> Result<()> {
    if files.join(CLUSTER_FILE).exists() {
        let present = Cluster::load(&files.join(CLUSTER_FILE))?;
        let resident =
            present.nodes.iter().find(|node| node.key.exists()).map_or("part", |node| &node.name);
        ensure!(
            present.id == cluster.id && resident == node.name,
            "this machine is {resident} of cluster {}, and the parcel is for {} of cluster {}. \
             If that is meant, stop the node, and move {} and the contents of {} away",
            present.id,
            node.name,
            cluster.id,
            files.display(),
            data.display()
        );
    }
    let names =
        fs::read_dir(data)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    let is_empty = names.iter().all(|name| name == "lost+found" || name == UNPACKING);
    ensure!(
        is_empty || opened.data().is_none(),
        "{} is not empty, and a parcel never replaces data. If this parcel was installed before, delete the parcel",
        data.display()
    );
    Ok(())
}

fn check_address(Node { name, .. }: &Node, address: &str) -> Result<()> {
    const OR_LISTEN: &str = "if the address is right, add --listen 0.0.0.0";
    let found = address.to_socket_addrs().ok().and_then(|mut all| all.next());
    let ip = found
        .with_context(|| format!("{name}'s address {address} is unknown here; {OR_LISTEN}"))?
        .ip();
    ensure!(
        TcpListener::bind((ip, 0)).is_ok(),
        "this parcel is for {name} at {address}, which is not this machine; {OR_LISTEN}"
    );
    // Many systems give their own name a loopback address in /etc/hosts.
    ensure!(
        !ip.is_loopback() || address.contains(&ip.to_string()),
        "{name}'s address {address} means {ip} here, which no other machine can reach; {OR_LISTEN}"
    );
    Ok(())
}

/// The one thing that differs from machine to machine in the unit.
fn settings(node: &Node, listen: Option<IpAddr>) -> String {
    let command = if node.site == Site::Witness { "witness" } else { "node" };
    let listen = listen.map(|ip| format!(" --listen {ip}")).unwrap_or_default();
    format!("# Written by `meridian install`.\nROLE=\"{command} --name {}{listen}\"\n", node.name)
}

/// Creates the user if need be.
fn service_user() -> Result<&'static str> {
    if obey(Command::new("id").arg(USER)).is_err() {
        let terms = [
            "--system",
            "--user-group",
            "--home-dir",
            "/nonexistent",
            "--shell",
            "/usr/sbin/nologin",
        ];
        obey(Command::new("useradd").args(terms).arg(USER))?;
    }
    Ok(USER)
}

/// A running node finds either the old file or the new.
fn put(path: &Path, bytes: &[u8], mode: u32, owner: Option<&str>) -> Result<()> {
    let put = || -> Result<()> {
        let folder = path.parent().context("it names no file")?;
        create_folders(folder)?;
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(bytes)?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        hand_to(owner, draft.path())?;
        draft.as_file().sync_all()?;
        Ok(rustix::fs::syncfs(draft.persist(path)?)?)
    };
    put().with_context(|| format!("cannot write {}", path.display()))
}

/// Its identity goes last, and no node starts on a folder that has files and none.
fn move_in(first: &Path, data: &Path, owner: Option<&str>) -> Result<()> {
    hand_to(owner, data)?;
    let mut entries = fs::read_dir(first)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.file_name() == "identity");
    let disk = File::open(data)?;
    for entry in entries {
        rustix::fs::syncfs(&disk)?;
        fs::rename(entry.path(), data.join(entry.file_name()))?;
    }
    Ok(rustix::fs::syncfs(&disk)?)
}

/// The node must get through them, however strict root's umask is.
fn create_folders(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|folder| !folder.exists()).collect();
    missing.into_iter().rev().try_for_each(|folder| {
        fs::create_dir(folder)
            .and_then(|()| fs::set_permissions(folder, Permissions::from_mode(0o755)))
    })
}

fn hand_to(owner: Option<&str>, path: &Path) -> Result<()> {
    owner.map_or(Ok(()), |user| {
        obey(Command::new("chown").arg("-R").arg(format!("{user}:")).arg(path))
    })
}

pub(super) fn obey(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
