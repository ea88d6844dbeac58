//! Bytes that pass their checksum and do not parse are another release's. They stop the node, and
//! stay where they are.

use std::fs;

use meridian_store::Error;

use crate::fuzzing::framed;
use crate::machine::{Machine, entries, identity};

const SEGMENT: &str = "archive/0/000000000000.segment";

fn check_is_refused_and_kept(file: &str, change: impl Fn(&mut Vec<u8>)) {
    let (mut machine, ..) = Machine::with_history(50);
    machine.log([entries(0, 1..12, 1)]);
    machine.log([entries(0, 12..13, 1)]);
    machine.crash();
    let mut bytes = fs::read(machine.path(file)).unwrap();
    change(&mut bytes);
    fs::write(machine.path(file), &bytes).unwrap();

    let error = machine.try_start(&identity("ours", "a1")).err();
    assert!(matches!(error, Some(Error::UnknownFormat { .. })), "{error:?}");
    assert!(!machine.path("damaged").exists());
    assert!(fs::read(machine.path(file)).unwrap() == bytes, "{file} has changed");
}

/// Changes the header and the image of a small checkpoint, and gives both new checksums.
fn check_checkpoint(change: fn(&mut Vec<u8>, &mut Vec<u8>)) {
    check_is_refused_and_kept("checkpoints/0", |file| {
        let mut header = first_payload(file);
        let compressed = first_payload(&file[framed(&header).len()..]);
        let mut image = zstd::decode_all(&compressed[..]).unwrap();
        change(&mut header, &mut image);
        *file = [framed(&header), framed(&image)].concat();
    });
}

pub fn first_payload(stream: &[u8]) -> Vec<u8> {
    stream[12..][..length_at(stream, 4)].to_vec()
}

fn length_at(bytes: &[u8], at: usize) -> usize {
    u32::from_le_bytes(*bytes[at..].first_chunk().unwrap()) as usize
}

pub fn archive_record(body: &[u8], at: usize) -> Vec<u8> {
    let framed = [&[body.len() as u8], body].concat();
    [&framed[..], &(crc32fast::hash(&framed) ^ at as u32).to_le_bytes()].concat()
}

#[test]
fn a_checkpoint_of_a_later_version_is_kept() {
    check_checkpoint(|_, image| image[0] += 1);
}

#[test]
fn a_checkpoint_with_a_field_more_is_kept() {
    check_checkpoint(|header, _| header.push(0));
    check_checkpoint(|_, image| {
        let state_len = length_at(image, 1);
        image.insert(9 + state_len, 0);
        image[1..9].copy_from_slice(&(state_len as u64 + 1).to_le_bytes());
    });
}

#[test]
fn an_unknown_record_at_the_end_of_an_archive_is_not_cut_off_as_torn() {
    check_is_refused_and_kept(SEGMENT, |file| file.extend(archive_record(&[99], file.len())));
    check_is_refused_and_kept(SEGMENT, |file| {
        let longer = [&file[1..][..file[0].into()], &[0]].concat();
        file.extend(archive_record(&longer, file.len()));
    });
}

#[test]
fn an_unknown_record_within_an_archive_stops_a_running_node() {
    let (machine, ..) = Machine::with_history(50);
    let first_len = machine.archive_bytes()[0].into();
    crate::machine::overwrite(&machine.path(SEGMENT), 0, &archive_record(&vec![99; first_len], 0));
    assert!(matches!(machine.next(), Err(Error::UnknownFormat { .. })));
}

#[test]
fn a_log_with_an_unknown_record_is_not_salvaged() {
    const LABEL: usize = 9;
    // The last record is a manifest, and the first byte after its label is a `bool`.
    for place in [LABEL, LABEL + 1] {
        check_is_refused_and_kept("log/0000000002.wal", |file| {
            let record = file.windows(8).rposition(|it| it == b"\xf3MRDlog\x01").unwrap();
            let len = length_at(file, record + 8);
            let (header, body) = file[record..][..16 + len].split_at_mut(16);
            body[place] ^= 0x40;
            header[12..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        });
    }
}
