//! Tests that a command that creates a temporary lab leaves nothing behind, however it ends, and
//! that the end of one machine takes no other with it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::{Pid, Signal, getpgid, kill_process};

use crate::harness::{LIGHT_LOAD, TIMEOUT, TestDir, until};

/// Returns the files in the test's directory, and the processes whose command line names a path
/// inside it.
fn leftovers(dir: &TestDir) -> Vec<String> {
    let inside = format!("{}/", dir.path().display());
    let entries = |directory| fs::read_dir(directory).unwrap().flatten().map(|entry| entry.path());
    let commands = entries("/proc".as_ref())
        .filter_map(|process| fs::read_to_string(process.join("cmdline")).ok());
    let files = entries(dir.path()).map(|path| path.display().to_string());
    commands.filter(|command| command.contains(&inside)).chain(files).collect()
}

#[test]
fn a_demo_that_is_interrupted_is_gone_when_it_exits() {
    let dir = TestDir::new();
    let demo = dir.spawn("demo").under_way();
    assert_eq!(leftovers(&dir).len(), 10, "seven nodes, the relay, the watchdog and the directory");
    kill_process(Pid::from_child(&demo.0), Signal::INT).unwrap();
    assert_eq!(demo.finish().0, Some(0));
    assert_eq!(leftovers(&dir), [""; 0]);
}

#[test]
fn a_benchmark_that_is_killed_outright_is_cleaned_up_after() {
    let dir = TestDir::new();
    drop(dir.spawn(&format!("bench {LIGHT_LOAD}")).under_way());
    let killed = Instant::now();
    while !leftovers(&dir).is_empty() {
        assert!(killed.elapsed() < TIMEOUT, "{:?}", leftovers(&dir));
        thread::sleep(Duration::from_millis(50));
    }
}

/// Linux can send SIGHUP to a whole process group when one member exits while another is stopped.
/// In a shared group, killing one machine could therefore kill the paused ones, and the relay.
#[test]
fn no_two_machines_of_a_lab_share_a_process_group() {
    let dir = TestDir::with_lab();
    for node in dir.cluster().nodes {
        let pid = Pid::from_raw(node.pid.unwrap() as i32);
        assert_eq!(getpgid(pid).ok(), pid, "{} does not lead its own group", node.name);
    }
}

/// A restore takes its lab down and starts it again, and no new lab may take its ports meanwhile.
#[test]
fn the_program_that_takes_a_lab_down_keeps_its_ports_from_new_labs() {
    let dir = TestDir::with_lab();
    let first: SocketAddr = dir.cluster().nodes[0].api.parse().unwrap();
    let claim = format!("@meridian-lab-{}\n", first.port() - 1);
    dir.lab().down().unwrap();
    // One reading of the list can skip a socket while others come and go.
    until(|| String::from_utf8_lossy(&fs::read("/proc/net/unix").unwrap()).contains(&claim));
}
