//! Compiles `disk.c`, which the lab carries inside it and loads into each of its machines.

use std::env;
use std::path::Path;

fn main() {
    println!("cargo::rerun-if-changed=src/disk.c");
    let library = Path::new(&env::var_os("OUT_DIR").expect("Cargo sets it")).join("disk.so");
    let mut compiler = cc::Build::new().debug(false).get_compiler().to_command();
    compiler.args(["-shared", "-fPIC", "-o"]).arg(library).args(["src/disk.c", "-ldl"]);
    assert!(compiler.status().expect("a C compiler is needed").success(), "cannot compile disk.c");
}
