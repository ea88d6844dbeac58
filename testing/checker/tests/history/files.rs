//! Tests that a history is either read back from its file complete, or rejected.

use meridian_checker::{Event, Fault, ReadError, Reader, Time, Writer, read_lines, write_line};

use crate::{reference, scenario};

const SCENARIO: &str = "
    5 cut
    10-15 7@a t1 1>2 500 => no-funds again
    20-25 op@b read 1 => -3
    30-   7@b read 1 => silence
";

fn write(events: &[Event]) -> Vec<u8> {
    let mut writer = Writer::new(Vec::new()).unwrap();
    events.iter().for_each(|event| writer.record(event).unwrap());
    writer.finish().unwrap()
}

fn read(file: &[u8]) -> Result<Vec<Event>, ReadError> {
    Reader::new(file)?.collect()
}

fn every_kind_of_event() -> Vec<Event> {
    let faults = [Fault::LinkCut, Fault::LinkHealed, Fault::Other("killed \"a1\"\n".into())];
    let faults = faults.map(|fault| Event::Fault(Time(u64::MAX), fault));
    (0..100).flat_map(|seed| reference::history(seed, None)).chain(faults).collect()
}

#[test]
fn both_forms_keep_every_event() {
    let events = every_kind_of_event();
    assert_eq!(read(&write(&events)).unwrap(), events);
    assert_eq!(read(&write(&[])).unwrap(), []);

    let mut text = Vec::new();
    events.iter().for_each(|event| write_line(event, &mut text).unwrap());
    assert_eq!(read_lines(&*text).collect::<Result<Vec<_>, _>>().unwrap(), events);
}

/// The encoding depends on types in other crates. If this test fails, raise the format's version.
#[test]
fn the_format_does_not_drift() {
    let file = write(&scenario::events(SCENARIO));
    let version_3 = "6d6572696469616e20686973746f7279034d00000059ac0fe4000107c80114000208000000\
                     030780897a00020500010007000010010000000000000000000000000000000102f4030a01\
                     0f000100000101010101011401190201070514000100070101011e00000000009e01dc67";
    assert_eq!(file.iter().map(|byte| format!("{byte:02x}")).collect::<String>(), version_3);
}

#[test]
fn any_changed_missing_or_extra_byte_is_an_error() {
    let file = write(&scenario::events(SCENARIO));
    for at in 0..file.len() {
        assert!(read(&file[..at]).is_err(), "cut at {at}");
        for bit in 0..8 {
            let mut damaged = file.clone();
            damaged[at] ^= 1 << bit;
            assert!(read(&damaged).is_err(), "bit {bit} of byte {at}");
        }
    }
    assert!(matches!(read(&[&file[..], b"x"].concat()), Err(ReadError::Damaged(_))));
    assert!(matches!(read(&file[..file.len() - 8]), Err(ReadError::CutShort(_))));
    assert!(matches!(read(b"account,member,opening_balance"), Err(ReadError::NotAHistory)));
    assert!(matches!(read(b"meridian history\x01"), Err(ReadError::Version(1))));
}

#[test]
fn a_missing_block_is_an_error() {
    let mut file = write(&every_kind_of_event());
    let first_len = u32::from_le_bytes(file[17..21].try_into().unwrap()) as usize;
    file.drain(17..17 + 8 + first_len);
    assert!(matches!(read(&file), Err(ReadError::Damaged(17))));
}

#[test]
fn a_bad_line_is_named() {
    let good =
        r#"{"event":"read","caller":null,"site":"b","account":"12","sent":30,"answer":null}"#;
    for bad in [
        good.replace("\"12\"", "12"),
        good.replace("12", "0"),
        good.replace("answer", "anwser"),
        "{".into(),
    ] {
        let events: Vec<_> = read_lines(format!("{good}\n{bad}\n").as_bytes()).collect();
        assert!(matches!(events[..], [Ok(_), Err(ReadError::Line(2, _))]), "{events:?}");
    }
}
