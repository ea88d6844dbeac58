//! Finds the commit that `meridian --version` names. A build without Git can set `MERIDIAN_COMMIT`.

use std::path::Path;
use std::process::Command;

/// It is named, so that a copy of the source inside another repository does not get that one's commit.
const GIT_DIR: &str = "--git-dir=../../.git";

fn git(words: &[&str]) -> Option<String> {
    let output = Command::new("git").arg(GIT_DIR).args(words).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    println!("cargo::rerun-if-env-changed=MERIDIAN_COMMIT");
    // The reflog grows whenever HEAD moves to another commit.
    let watched = ["HEAD", "logs/HEAD"].map(|name| git(&["rev-parse", "--git-path", name]));
    for file in watched.into_iter().flatten().filter(|file| Path::new(file).exists()) {
        println!("cargo::rerun-if-changed={file}");
    }
    let commit = std::env::var("MERIDIAN_COMMIT").ok();
    let commit = commit.or_else(|| git(&["rev-parse", "--short=8", "HEAD"]));
    println!("cargo::rustc-env=MERIDIAN_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
