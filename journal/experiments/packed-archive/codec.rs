//! Packs the plain segments of a stopped node's archive, and prints the bytes and the time for each payment.
//!
//! usage: cargo run --release -p meridian-store --example codec -- DATA_DIR/archive
#![allow(dead_code, unused_imports)]

#[path = "../../../crates/runtime/store/src/archive/codec/mod.rs"]
mod codec;

use std::hint::black_box;
use std::time::Instant;

use codec::{BLOCK_LEN, Packer, Unpacker};
use ledger::{ArchiveOffset, Record};

fn list(dir: &std::path::Path) -> Vec<std::path::PathBuf> {
    let mut paths = Vec::from_iter(std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    paths
}

/// The least time of five rounds, in ns, since other programs share the machine.
fn timed(mut work: impl FnMut()) -> f64 {
    let round = |_| (Instant::now(), work()).0.elapsed().as_nanos() as f64;
    (0..5).map(round).min_by(f64::total_cmp).unwrap()
}

/// The benchmark gives every payment the same reference, which would flatter the codec. This gives each
/// payment 32 hexadecimal digits of its own.
fn vary_reference(record: &mut [u8], at: u64) {
    const SAME: &[u8] = b"E2E-0123456789-0123456789-012345678";
    let id = match Record::decode(record, ArchiveOffset(at)).unwrap().0 {
        Record::StepDecided(it) => it.step.payment.id,
        Record::StepPosted(it, _) => it.transfer,
        Record::Notified(_, it, _) => it.hold.transfer,
        Record::Declined(_, it) => it.key.id,
        _ => return,
    };
    if let Some(place) = record.windows(SAME.len()).position(|it| it == SAME) {
        let digits = id.0.rotate_left(41).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        record[place + 3..place + 35].copy_from_slice(format!("{digits:032x}").as_bytes());
        let (framed, checksum) = record.split_last_chunk_mut().unwrap();
        *checksum = ledger::record_checksum(framed, ArchiveOffset(at));
    }
}

fn main() {
    let (mut blocks, mut count) = (Vec::new(), 0.0);
    for dir in list(std::env::args().nth(1).unwrap().as_ref()) {
        let files = list(&dir).into_iter().filter(|it| it.extension() == Some("segment".as_ref()));
        let mut bytes = Vec::from_iter(files.flat_map(|it| std::fs::read(it).unwrap()));
        let (mut at, mut opened) = (0, 0);
        while let Ok((record, len)) = Record::decode(&bytes[at..], ArchiveOffset(at as u64)) {
            vary_reference(&mut bytes[at..at + len], at as u64);
            at += len;
            opened = if matches!(record, Record::Opened(_)) { at } else { opened };
            count += f64::from(record.decided_key().is_some_and(|it| it.number == 0));
        }
        let chunks = (0..).step_by(BLOCK_LEN as usize).zip(bytes[..at].chunks(BLOCK_LEN as usize));
        blocks.extend(chunks.filter(|it| it.0 >= opened as u64).map(|it| (it.0, it.1.to_vec())));
    }
    let (mut packer, mut packed) = (Packer::default(), Vec::new());
    let pack =
        timed(|| packed = blocks.iter().map(|it| (it.0, packer.pack(it.0, &it.1))).collect());
    let read = |part: fn(std::ops::Range<u64>) -> std::ops::Range<u64>| {
        timed(|| {
            for (start, bytes) in &packed {
                let mut unpacker = Unpacker::new(*start, bytes).unwrap();
                black_box(unpacker.read(part(unpacker.range())).unwrap());
            }
        })
    };
    let (unpack, one) =
        (read(|it| it), read(|it| it.start.midpoint(it.end)..it.start.midpoint(it.end) + 1));
    let as_is = packed.iter().zip(&blocks).filter(|(a, b)| a.1.len() > b.1.len()).count();
    let len = |blocks: &[(u64, Vec<u8>)]| blocks.iter().map(|it| it.1.len()).sum::<usize>() as f64;
    println!(
        "{count} payments: {:.1} B, packed {:.1} B with the table; pack and compare {:.0} ns, unpack {:.0} ns; \
         one record {:.1} us; {as_is} of {} blocks as they are",
        len(&blocks) / count,
        (len(&packed) + 8.0 * packed.len() as f64) / count,
        pack / count,
        unpack / count,
        one / packed.len() as f64 / 1e3,
        packed.len(),
    );
}
