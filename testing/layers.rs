//! Checks that a crate's top-level modules import each other only in the order in which the table in
//! its `lib.rs` lists them, so that they cannot form a cycle. Each crate with such a table names this
//! file as a test in its `Cargo.toml`.

use std::fs;
use std::path::{Path, PathBuf};

fn files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|letter: char| !letter.is_alphanumeric() && letter != '_')
        .filter(|word| !word.is_empty())
}

/// The names that the code takes from the crate's root: modules, and the items that it re-exports.
fn imports(code: &str) -> impl Iterator<Item = &str> {
    code.split("crate::")
        .skip(1)
        .flat_map(|rest| match rest.strip_prefix('{') {
            Some(list) => list.split(';').next().unwrap().split(',').collect(),
            None => vec![rest],
        })
        .filter_map(|path| words(path).next())
}

/// The module from which `lib.rs` re-exports the name, or else the name itself.
fn module_of<'a>(name: &'a str, lib: &'a str) -> &'a str {
    let exports = lib.split("\npub use ").skip(1).map(|rest| rest.split(';').next().unwrap());
    let mut exports = exports.filter(|export| words(export).skip(1).any(|word| word == name));
    let is_module = lib.contains(&format!("mod {name};"));
    exports.next().filter(|_| !is_module).map_or(name, |export| words(export).next().unwrap())
}

#[test]
fn a_module_imports_only_those_that_are_listed_after_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let lib = fs::read_to_string(source.join("lib.rs")).unwrap();
    let rows = lib.lines().filter_map(|line| line.strip_prefix("//! | "));
    let first_column = rows.filter_map(|row| row.split('|').next());
    let order: Vec<_> = first_column.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();

    let mut faults = Vec::new();
    for file in files(&source).into_iter().filter(|file| !file.ends_with("src/lib.rs")) {
        let path = file.strip_prefix(&source).unwrap();
        let module = words(path.to_str().unwrap()).next().unwrap();
        let place = order.iter().position(|&listed| listed == module);
        let above = &order[..place.unwrap_or_else(|| panic!("lib.rs does not list {module}"))];

        let text = fs::read_to_string(&file).unwrap();
        let lines = text.split_inclusive('\n').filter(|line| !line.trim_start().starts_with("//"));
        let code: String = lines.collect();
        let end = if path.ends_with("tests.rs") { Some(0) } else { code.find("\nmod tests {") };
        let (product, tests) = code.split_at(end.unwrap_or(code.len()));
        // A unit test may use what the crate exports, as any other test may.
        let is_private = |name: &&str| lib.contains(&format!("\nmod {name};"));
        let in_tests = imports(tests).filter(is_private);
        for name in imports(product).chain(in_tests) {
            if above.contains(&module_of(name, &lib)) {
                faults.push(format!("{} must not import crate::{name}", path.display()));
            }
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
