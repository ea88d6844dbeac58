//! Whatever a peer asks of a store, the worst that it gets is an error.

use std::io::{Read, Write};

use mutate::spoil_bytes;

use crate::machine::{Machine, PARTITION};

/// With checksums that match, or nothing would get past them.
pub fn framed(request: &[u8]) -> Vec<u8> {
    let (mut stream, mut checksum) = (b"MRD\x01".to_vec(), crc32fast::Hasher::new());
    for payload in [request, &[]] {
        let len = (payload.len() as u32).to_le_bytes();
        checksum.update(&[&len, payload].concat());
        stream.extend([&len, &checksum.clone().finalize().to_le_bytes(), payload].concat());
    }
    stream
}

/// What is asked, and how much is answered.
struct Visit<'a>(&'a [u8], usize);

impl Read for Visit<'_> {
    fn read(&mut self, into: &mut [u8]) -> std::io::Result<usize> {
        self.0.read(into)
    }
}

impl Write for Visit<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.1 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn fuzz_a_peers_requests() {
    let (machine, _, decisions) = Machine::with_history(100);
    let requests = (0..5).map(|kind| vec![kind, PARTITION.0 as u8, 0, 100]).collect();
    let kinds = mutate::run(3_000, requests, spoil_bytes, |request| {
        let answered = [request.clone(), framed(request)].map(|bytes| {
            let mut visit = Visit(&bytes, 0);
            let _ = machine.store().serve(&mut visit);
            visit.1
        });
        format!("{:?}", answered.map(|len| len.checked_ilog2()))
    });
    assert!(kinds.len() > 3, "nothing was answered: {kinds:?}");
    machine.expect_to_recall(&decisions);
}
