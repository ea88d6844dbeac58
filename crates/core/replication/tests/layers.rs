//! Checks that the crate's top-level modules import each other only in the order in which the table
//! in `lib.rs` lists them, so that they cannot form a cycle.

use std::fs;
use std::path::Path;

/// The code in a file, or in all the files under a directory, without its comment lines.
fn code(path: &Path) -> String {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.map(|entry| code(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap();
    text.split_inclusive('\n').filter(|line| !line.trim_start().starts_with("//")).collect()
}

#[test]
fn a_module_imports_only_those_that_are_listed_after_it() {
    let rows = include_str!("../src/lib.rs").lines().filter_map(|it| it.strip_prefix("//! | "));
    let first_column = rows.filter_map(|row| row.split('|').next());
    let order: Vec<_> = first_column.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect();

    for entry in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        if module == "lib" {
            continue;
        }
        let place = order.iter().position(|&it| it == module);
        let allowed = &order[place.unwrap_or_else(|| panic!("lib.rs does not list {module}"))..];
        for rest in code(&path).split("crate::").skip(1) {
            let import = rest.split([':', ';']).next().unwrap();
            assert!(allowed.contains(&import), "{module} must not import crate::{import}");
        }
    }
}
