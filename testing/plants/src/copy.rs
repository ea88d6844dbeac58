//! Makes the planted copy of the source, and runs this program again from there.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::ensure;
use walkdir::WalkDir;

use crate::lists::{Lists, SWITCH};
use crate::source_root;

const COPY: &str = "target/plants";

/// Whether the running program was built from the copy.
pub fn is_this_program() -> bool {
    option_env!("MERIDIAN_PLANTED_COPY").is_some()
}

/// Returns whether the suite passed.
pub fn run(lists: &Lists) -> anyhow::Result<bool> {
    let copy = source_root().join(COPY);
    update(lists, source_root(), &copy)?;
    eprintln!("Building the planted copy in {}", copy.display());
    let build = cargo(&copy).args(["build", "--package", env!("CARGO_PKG_NAME")]).output()?;
    ensure!(
        build.status.success(),
        "the copy does not build:\n{}",
        String::from_utf8_lossy(&build.stderr)
    );
    let program = copy.join("target/debug").join(env!("CARGO_PKG_NAME"));
    Ok(Command::new(program).args(env::args_os().skip(1)).status()?.success())
}

/// The copy has a target folder of its own, so that a planted program is never mistaken for the
/// product.
pub fn cargo(copy: &Path) -> Command {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.current_dir(copy).env("CARGO_TARGET_DIR", copy.join("target"));
    cargo.env("MERIDIAN_PLANTED_COPY", "1");
    cargo
}

/// Writes only the files that differ, so that Cargo rebuilds no more than it must.
fn update(lists: &Lists, root: &Path, copy: &Path) -> anyhow::Result<()> {
    let mut changed = lists.apply(root)?;
    let crates: BTreeSet<PathBuf> =
        changed.keys().map(|path| path.iter().take(3).collect()).collect();
    for manifest in crates.iter().map(|folder| folder.join("Cargo.toml")) {
        let dependency =
            "package = \"meridian-plants-switch\"\npath = \"../../../testing/plants/switch\"";
        let text = fs::read_to_string(root.join(&manifest))?;
        changed.insert(manifest, format!("{text}\n[dependencies.{SWITCH}]\n{dependency}\n"));
    }
    fs::create_dir_all(copy)?;
    let paths = sources(root)?;
    for gone in sources(copy)?.difference(&paths) {
        let gone = copy.join(gone);
        fs::remove_file(&gone)?;
        // Cargo would take an empty folder in crates/ for a broken crate.
        gone.ancestors().skip(1).map_while(|folder| fs::remove_dir(folder).ok()).for_each(drop);
    }
    for path in paths {
        let bytes = changed
            .remove(&path)
            .map_or_else(|| fs::read(root.join(&path)), |text| Ok(text.into()))?;
        let path = copy.join(path);
        if fs::read(&path).ok().as_ref() != Some(&bytes) {
            fs::create_dir_all(path.parent().expect("a file is in a folder"))?;
            fs::write(path, bytes)?;
        }
    }
    Ok(())
}

/// The files under a folder, without the hidden ones and what builds have made.
fn sources(root: &Path) -> anyhow::Result<BTreeSet<PathBuf>> {
    let is_source = |name: &str| name != "target" && !name.starts_with('.');
    let walk = WalkDir::new(root).min_depth(1).into_iter();
    let mut paths = BTreeSet::new();
    for entry in walk.filter_entry(|entry| entry.file_name().to_str().is_some_and(is_source)) {
        let entry = entry?;
        if entry.file_type().is_file() {
            paths.insert(entry.path().strip_prefix(root)?.to_owned());
        }
    }
    Ok(paths)
}
