//! `meridian install`
//!
//! Invariant: every check is made before any of the machine's files is changed, and existing data
//! is never replaced. Root works only in directories that the service's user cannot change, because
//! that user could swap a file, or a whole directory, between two steps.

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

use crate::bundle::{self, CLUSTER_FILE, Opened};
use crate::installed_settings;
use crate::report::Report;

const UNIT: &str = include_str!("../../../../deploy/meridian.service");
const USER: &str = "meridian";
/// Where the initial data is unpacked. It is inside the data directory, so that the data can be
/// moved into place by a rename.
const UNPACKING: &str = "unpacking";
/// Where the bundle's other files are unpacked, beside /etc/meridian.
const UNPACKING_FILES: &str = "etc/meridian.unpacking";
/// The file that makes a data directory complete.
const IDENTITY: &str = "identity";
const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;
const PRIVATE: u32 = 0o700;

const AFTER_HELP: &str = "\
The command creates the user `meridian`, and writes:
  /etc/meridian                         the cluster file, this node's keys, and node.env
  /var/lib/meridian                     the initial data, if any; mount the data disk first
  /etc/systemd/system/meridian.service

Example:
  sudo meridian install a1.tar && sudo systemctl enable --now meridian";

/// Set up this machine from its install bundle, and delete the bundle
///
/// The command refuses a bundle that was made for another machine, never replaces data, and does
/// not start the node. If a later bundle holds a new certificate, the running node picks it up
/// without a restart. Settings that were made on this machine are kept, unless the bundle has others.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    /// The bundle that `meridian pack` made for this machine
    #[arg(value_name = "NAME.tar")]
    bundle: PathBuf,
    /// Make the node listen on this address, such as 0.0.0.0. Use it when the address in the
    /// cluster file reaches this machine through NAT
    #[arg(long, value_name = "IP")]
    listen: Option<IpAddr>,
    /// Install under this directory, for example to build an image, without creating the user or
    /// changing file owners
    #[arg(long, value_name = "DIR")]
    root: Option<PathBuf>,
}

pub fn run(Args { bundle, listen, root }: Args) -> Result<Report> {
    ensure!(
        root.is_some() || rustix::process::geteuid().is_root(),
        "this needs root; run it with sudo"
    );
    let top = std::path::absolute(root.as_deref().unwrap_or("/".as_ref()))?;
    let (files, data) = (top.join("etc/meridian"), top.join("var/lib/meridian"));
    create_directories(&data).with_context(|| format!("cannot create {}", data.display()))?;
    let opened = open(&bundle, &top.join(UNPACKING_FILES))?;
    let Opened { cluster, node, .. } = &opened;
    cluster.api_server_tls(node)?;
    check_unused_or_same_node(&opened, &files, &data)?;
    let listen = listen.or_else(|| installed_settings::listen(&files.join("node.env")));
    let mut remarks = Vec::new();
    let cluster_file =
        installed_settings::cluster_file(&cluster.file, &files.join(CLUSTER_FILE), &mut remarks)?;
    installed_settings::mark_file(&cluster.mark_file(), &files.join("mark.json"), &mut remarks)?;
    if listen.is_none() {
        [&node.api, &node.peer].into_iter().try_for_each(|address| check_address(node, address))?;
    }

    let owner = root.is_none().then(service_user).transpose()?;
    let cannot_fill = || format!("cannot fill {}", data.display());
    let unpacked = opened.has_data.then(|| unpack_data(&opened, &data, owner.is_some()));
    let unpacked = unpacked.transpose().with_context(cannot_fill)?;
    let secrets = bundle::secrets(cluster, node)?;
    for file in bundle::files(cluster, node)? {
        let source = cluster.directory().join(&file);
        let is_secret = secrets.contains(&source);
        let (mode, owner) = if is_secret { (SECRET, owner) } else { (PUBLIC, None) };
        write_atomically(&files.join(file), &fs::read(source)?, mode, owner)?;
    }
    write_atomically(&files.join(CLUSTER_FILE), &cluster_file, PUBLIC, None)?;
    write_atomically(&files.join("node.env"), settings(node, listen).as_bytes(), PUBLIC, None)?;
    write_atomically(
        &top.join("etc/systemd/system/meridian.service"),
        UNIT.as_bytes(),
        PUBLIC,
        None,
    )?;
    if let Some((unpacking, initial_data)) = unpacked {
        move_in(&initial_data, &data).with_context(cannot_fill)?;
        drop(unpacking);
        set_owner(owner, &data)?;
    }
    fs::remove_file(&bundle)
        .with_context(|| format!("installed, but cannot delete {}", bundle.display()))?;

    let json = json!({ "node": node.name, "cluster": cluster.id, "files": files, "data": data, "remarks": remarks });
    let text = format!(
        "This machine is {} of cluster {}, and its bundle is deleted.\nStart it with: systemctl \
         enable --now meridian",
        node.name, cluster.id
    );
    remarks.push(text);
    Ok(Report::new(&json, remarks.join("\n")))
}

fn open(bundle: &Path, unpacking: &Path) -> Result<Opened> {
    let file = File::open(bundle).with_context(|| format!("cannot read {}", bundle.display()))?;
    Opened::new(file, private_directory(unpacking)?)
        .with_context(|| format!("{} is not a whole bundle from `meridian pack`", bundle.display()))
}

/// Takes the empty data directory from the service's user, and unpacks the initial data inside it.
fn unpack_data(opened: &Opened, data: &Path, is_root: bool) -> Result<(TempDir, PathBuf)> {
    if is_root {
        std::os::unix::fs::chown(data, Some(0), Some(0))?;
    }
    fs::set_permissions(data, Permissions::from_mode(PRIVATE))?;
    check_is_empty(data)?;
    let unpacking = private_directory(&data.join(UNPACKING))?;
    opened.unpack_data(unpacking.path()).map(|initial_data| (unpacking, initial_data))
}

fn private_directory(path: &Path) -> Result<TempDir> {
    let (parent, name) = path.parent().zip(path.file_name()).context("it has no name")?;
    let create = || {
        create_directories(parent)?;
        // An interrupted install may have left this directory behind.
        let _ = fs::remove_dir_all(path);
        let mode = Permissions::from_mode(PRIVATE);
        tempfile::Builder::new().prefix(name).rand_bytes(0).permissions(mode).tempdir_in(parent)
    };
    create().with_context(|| format!("cannot write to {}", parent.display()))
}

/// Checks that the machine is either unused or already set up as this same node, or as its forerunner.
fn check_unused_or_same_node(
    opened @ Opened { cluster, node, .. }: &Opened,
    files: &Path,
    data: &Path,
) -> Result<()> {
    if files.join(CLUSTER_FILE).exists() {
        let present = Cluster::load(&files.join(CLUSTER_FILE))?;
        let installed =
            present.nodes.iter().find(|node| node.key.exists()).map_or("part", |node| &node.name);
        // After a planned move the old machines become the standby, and keep their archives.
        let continued = cluster.follows.as_ref().and_then(|follows| follows.ledger.continues);
        if continued == Some(present.id) && installed == node.name {
            return Ok(());
        }
        ensure!(
            present.id == cluster.id && installed == node.name,
            "this machine is {installed} of cluster {}, and the bundle is for {} of cluster {}. \
             If that is intended, stop the node, and move {} and the contents of {} away",
            present.id,
            node.name,
            cluster.id,
            files.display(),
            data.display()
        );
        ensure!(
            present.node(&node.name)?.since <= node.since,
            "this machine has replaced the {} that the bundle is for; run `meridian machines \
             refresh` on the admin host, and pack again",
            node.name
        );
    }
    if opened.has_data { check_is_empty(data) } else { Ok(()) }
}

fn check_is_empty(data: &Path) -> Result<()> {
    let names =
        fs::read_dir(data)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<Vec<_>>>()?;
    let is_empty = names.iter().all(|name| name == "lost+found" || name == UNPACKING);
    ensure!(
        is_empty || names.iter().any(|it| it == IDENTITY),
        "{} is not empty, and installing never replaces data. An interrupted install may have left \
         it so. Keep the bundle, move that directory's contents away, and install again",
        data.display()
    );
    ensure!(
        is_empty,
        "{} is not empty, and installing never replaces data. If this bundle is already \
         installed, see that the user {USER} owns all of that directory, and delete the bundle",
        data.display()
    );
    Ok(())
}

fn check_address(Node { name, .. }: &Node, address: &str) -> Result<()> {
    const OR_LISTEN: &str = "if the address is right, add --listen 0.0.0.0";
    let found = address.to_socket_addrs().ok().and_then(|mut all| all.next());
    let ip = found
        .with_context(|| {
            format!("{name}'s address {address} does not resolve on this machine; {OR_LISTEN}")
        })?
        .ip();
    ensure!(
        TcpListener::bind((ip, 0)).is_ok(),
        "this bundle is for {name} at {address}, which is not this machine; {OR_LISTEN}"
    );
    // Many systems give their own name a loopback address in /etc/hosts.
    ensure!(
        !ip.is_loopback() || address.contains(&ip.to_string()),
        "{name}'s address {address} resolves to {ip} here, which no other machine can reach; \
         {OR_LISTEN}"
    );
    Ok(())
}

/// Returns the contents of `node.env`, which holds the only part of the systemd unit that differs
/// between machines.
fn settings(node: &Node, listen: Option<IpAddr>) -> String {
    let command = if node.site == Site::Witness { "witness" } else { "node" };
    let listen = listen.map(|ip| format!(" --listen {ip}")).unwrap_or_default();
    format!("# Written by `meridian install`.\nROLE=\"{command} --name {}{listen}\"\n", node.name)
}

/// Returns the name of the service's user, and creates that user if it does not exist.
fn service_user() -> Result<&'static str> {
    if run_command(Command::new("id").arg(USER)).is_err() {
        let options = [
            "--system",
            "--user-group",
            "--home-dir",
            "/nonexistent",
            "--shell",
            "/usr/sbin/nologin",
        ];
        run_command(Command::new("useradd").args(options).arg(USER))?;
    }
    Ok(USER)
}

/// Writes a file atomically, so that a running node reads either the old contents or the new.
fn write_atomically(path: &Path, bytes: &[u8], mode: u32, owner: Option<&str>) -> Result<()> {
    let write_atomically = || -> Result<()> {
        let directory = path.parent().context("the path has no file name")?;
        create_directories(directory)?;
        let mut draft = NamedTempFile::new_in(directory)?;
        draft.write_all(bytes)?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        set_owner(owner, draft.path())?;
        draft.as_file().sync_all()?;
        Ok(rustix::fs::syncfs(draft.persist(path)?)?)
    };
    write_atomically().with_context(|| format!("cannot write {}", path.display()))
}

/// Moves the initial data into the data directory.
///
/// The `identity` file is moved last. A node refuses to start on a directory that has files but no
/// identity, so an interrupted move is never mistaken for complete data.
fn move_in(initial_data: &Path, data: &Path) -> Result<()> {
    let mut entries = fs::read_dir(initial_data)?.collect::<io::Result<Vec<_>>>()?;
    entries.sort_by_key(|entry| entry.file_name() == IDENTITY);
    let disk = File::open(data)?;
    for entry in entries {
        rustix::fs::syncfs(&disk)?;
        fs::rename(entry.path(), data.join(entry.file_name()))?;
    }
    Ok(rustix::fs::syncfs(&disk)?)
}

/// Creates any missing directories with mode 0755, so that the node can enter them whatever root's
/// umask is.
fn create_directories(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|directory| !directory.exists()).collect();
    missing.into_iter().rev().try_for_each(|directory| {
        fs::create_dir(directory)
            .and_then(|()| fs::set_permissions(directory, Permissions::from_mode(0o755)))
    })
}

fn set_owner(owner: Option<&str>, path: &Path) -> Result<()> {
    owner.map_or(Ok(()), |user| {
        run_command(Command::new("chown").arg("-R").arg(format!("{user}:")).arg(path))
    })
}

pub(super) fn run_command(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?}: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
