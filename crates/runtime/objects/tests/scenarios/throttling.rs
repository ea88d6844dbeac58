//! A store that gives its label and withholds its objects has not lost them, unless it says that they have rotted.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_objects::{Backend, Fault, Location, Name, Stores};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::odd_answers::{respond, server};
use crate::{PATIENT, SERIES, at, segment, stores};

const NAME: Name = Name { series: SERIES, segment: 0 };
type Refusal = (&'static str, &'static str);
const SLOW_DOWN: Refusal = ("503 Slow Down", "<Error><Code>SlowDown</Code></Error>");

/// An S3 server that has one intact object, beside a folder that has it too.
struct Bucket {
    stores: Stores,
    /// How many more requests for the object it refuses.
    refusals: Arc<Mutex<usize>>,
    writes: Arc<Mutex<usize>>,
    _folders: [TempDir; 2],
}

fn bucket(refusal: Refusal, count: usize) -> Bucket {
    bucket_refusing_for(refusal, count, Duration::MAX)
}

/// Its refusals also end this long after the first.
fn bucket_refusing_for(refusal: Refusal, count: usize, time: Duration) -> Bucket {
    let began = std::sync::OnceLock::new();
    let folders = [(); 2].map(|()| TempDir::new().unwrap());
    let folder = |name, at: usize| Backend::open(name, Location::Folder(folders[at].path().into()));
    let filled = stores([folder("a", 0).unwrap(), folder("b", 1).unwrap()], PATIENT);
    filled.upload(NAME, &segment(0)).unwrap();
    let (refusals, writes) = (Arc::new(Mutex::new(count)), Arc::new(Mutex::new(0)));
    let (left, written, root) = (refusals.clone(), writes.clone(), folders[0].path().to_owned());
    let server = server("a", move |head, stream| {
        let key = head.split(' ').nth(1).unwrap().trim_start_matches("/bucket/");
        if head.starts_with("PUT") {
            *written.lock() += 1;
            return respond(stream, "412 Precondition Failed", "");
        }
        if key != "label" && *left.lock() > 0 && began.get_or_init(Instant::now).elapsed() < time {
            *left.lock() -= 1;
            return respond(stream, refusal.0, refusal.1);
        }
        let whole = std::fs::read(root.join(key))?;
        let range = head.lines().find_map(|line| line.strip_prefix("range: bytes="));
        let (status, body) = match range.and_then(|range| range.split_once('-')) {
            Some((first, last)) => (
                format!("206 Partial\r\ncontent-range: bytes {first}-{last}/{}", whole.len()),
                &whole[first.parse::<usize>().unwrap()..=last.parse().unwrap()],
            ),
            None => ("200 OK".into(), &whole[..]),
        };
        let len = body.len();
        write!(stream, "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n")?;
        stream.write_all(body)
    });
    let stores = stores([server, folder("b", 1).unwrap()], PATIENT);
    Bucket { stores, refusals, writes, _folders: folders }
}

#[test]
fn a_burst_of_refusals_is_waited_out() {
    for refusal in [SLOW_DOWN, ("429 Too Many Requests", ""), ("500 Internal Server Error", "")] {
        let Bucket { stores, refusals, _folders, .. } = bucket(refusal, 4);
        assert_eq!(stores.inspect(NAME, &["a".into()]).faults, [], "{refusal:?}");
        assert_eq!(*refusals.lock(), 0);
    }
}

#[test]
fn two_seconds_of_internal_errors_are_not_taken_for_rot() {
    let refusal = ("500 Internal Server Error", "<Error><Code>InternalError</Code></Error>");
    let Bucket { stores, refusals, _folders, .. } =
        bucket_refusing_for(refusal, usize::MAX, Duration::from_secs(2));
    assert_eq!(stores.inspect(NAME, &["a".into()]).faults, []);
    assert!(*refusals.lock() < usize::MAX);
}

#[test]
fn a_store_that_withholds_an_object_is_reported_and_not_overwritten() {
    for refusal in [SLOW_DOWN, ("404 Not Found", "404 page not found"), ("400 Bad Request", "")] {
        let Bucket { stores, refusals, writes, _folders } = bucket(refusal, usize::MAX);
        assert_eq!(stores.read(NAME, 0..8).unwrap(), segment(0)[0..8]);
        assert_eq!(stores.take_suspects(), [], "{refusal:?}");
        assert_eq!(stores.mend(NAME).unwrap_err().is_only_throttling(), refusal == SLOW_DOWN);
        assert_eq!(*writes.lock(), 0, "{refusal:?}");
        for _ in 0..2 {
            assert!(matches!(stores.faults_to_report()[..], [(_, Some(_)), (_, None)]));
        }
        *refusals.lock() = 0;
        assert!(matches!(stores.faults_to_report()[..], [(_, None), (_, None)]));
    }
}

#[test]
fn minios_word_for_rot_is_not_taken_for_throttling() {
    let body = "<Error><Code>SlowDownRead</Code><Message>Resource requested is unreadable, please \
        reduce your request rate</Message></Error>";
    // These last for the whole object's two attempts, and for the first piece's reads and their checks of length.
    let Bucket { stores, _folders, .. } = bucket(("503 Service Unavailable", body), 14);
    assert_eq!(stores.inspect(NAME, &["a".into()]).faults, [at("a", Fault::Damaged)]);
}
