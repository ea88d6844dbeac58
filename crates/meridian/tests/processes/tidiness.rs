//! Tests that a command that creates a temporary lab leaves nothing behind, however it ends.

use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{LIGHT_LOAD, PATIENCE, Room};

/// Returns the files in the test's directory, and the processes whose command line names a path
/// inside it.
fn leftovers(room: &Room) -> Vec<String> {
    let inside = format!("{}/", room.folder().display());
    let entries = |folder| fs::read_dir(folder).unwrap().flatten().map(|entry| entry.path());
    let commands = entries("/proc".as_ref())
        .filter_map(|process| fs::read_to_string(process.join("cmdline")).ok());
    let files = entries(room.folder()).map(|path| path.display().to_string());
    commands.filter(|command| command.contains(&inside)).chain(files).collect()
}

#[test]
fn a_demo_that_is_interrupted_is_gone_when_it_exits() {
    let room = Room::new();
    let demo = room.spawn("demo").under_way();
    assert_eq!(
        leftovers(&room).len(),
        10,
        "seven nodes, the relay, the watchdog and the directory"
    );
    kill_process(Pid::from_child(&demo.0), Signal::INT).unwrap();
    assert_eq!(demo.finish().0, Some(0));
    assert_eq!(leftovers(&room), [""; 0]);
}

#[test]
fn a_benchmark_that_is_killed_outright_is_cleaned_up_after() {
    let room = Room::new();
    drop(room.spawn(&format!("bench {LIGHT_LOAD}")).under_way());
    let killed = Instant::now();
    while !leftovers(&room).is_empty() {
        assert!(killed.elapsed() < PATIENCE, "{:?}", leftovers(&room));
        thread::sleep(Duration::from_millis(50));
    }
}
