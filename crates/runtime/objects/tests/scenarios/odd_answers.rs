//! An S3 server, or a proxy before it, that answers wrongly. That may fail a request, and do nothing else.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use meridian_objects::{AccessKey, Backend, KeySource, Location, S3, Stores};

use crate::{PATIENT, SERIES, key, stores};

/// A store on loopback, which gives this answer to every request.
fn store_that(answer: fn(&mut TcpStream) -> io::Result<()>) -> Stores {
    stores([server("a", move |_, stream| answer(stream))], PATIENT)
}

/// A server on loopback, which is given the head of each request.
pub fn server(
    name: &str,
    answer: impl FnMut(&str, &mut TcpStream) -> io::Result<()> + Send + 'static,
) -> Backend {
    server_called_with(key("tester", "secret"), name, answer)
}

fn server_called_with(
    key: KeySource,
    name: &str,
    mut answer: impl FnMut(&str, &mut TcpStream) -> io::Result<()> + Send + 'static,
) -> Backend {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let s3 = S3 {
        endpoint: format!("http://{}", listener.local_addr().unwrap()),
        region: "us-east-1".into(),
        bucket: "bucket".into(),
        prefix: String::new(),
        key,
        authorities_pem: String::new(),
    };
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty())).join("\n");
            drop(answer(&head, &mut stream));
        }
    });
    Backend::open(name, Location::S3(s3)).unwrap()
}

pub fn respond(stream: &mut TcpStream, head: &str, body: &str) -> io::Result<()> {
    let len = body.len();
    write!(stream, "HTTP/1.1 {head}\r\nconnection: close\r\ncontent-length: {len}\r\n\r\n{body}")
}

fn fault_of(stores: &Stores) -> String {
    stores.faults().remove(0).1.expect("the store passes for healthy").to_string()
}

/// A server that subtracts one from the length of an empty object sends this.
#[test]
fn a_range_that_ends_at_the_greatest_number_does_not_stop_the_node() {
    let stores = store_that(|stream| {
        respond(stream, &format!("206 Partial\r\ncontent-range: bytes 0-{}/0", u64::MAX), "")
    });
    assert!(stores.read(SERIES.name(0), 0..8).is_err());
}

/// A fault goes to every peer, and to the operator's terminal.
#[test]
fn an_error_page_becomes_one_short_line() {
    let stores =
        store_that(|stream| respond(stream, "403 Forbidden", &"Zürich\x1b[2J\n".repeat(100_000)));
    let fault = fault_of(&stores);
    assert!(fault.contains("403") && fault.len() < 2_000 && !fault.contains(char::is_control));
}

#[test]
fn a_body_without_end_is_not_kept_in_memory() {
    static SENT_MIB: AtomicUsize = AtomicUsize::new(0);
    fault_of(&store_that(|stream| {
        write!(stream, "HTTP/1.1 403 Forbidden\r\nconnection: close\r\n\r\n")?;
        while SENT_MIB.fetch_add(1, Relaxed) < 200 {
            stream.write_all(&vec![b'x'; 1 << 20])?;
        }
        Ok(())
    }));
    assert!(SENT_MIB.load(Relaxed) < 200);
}

/// A server that ignores the continuation token sends this.
#[test]
fn a_listing_without_end_is_not_kept_in_memory() {
    static PAGES: AtomicUsize = AtomicUsize::new(0);
    let stores = store_that(|stream| {
        let object = "<Contents><Key>x</Key><Size>1</Size>\
            <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>";
        let token = "<NextContinuationToken>again</NextContinuationToken>";
        let page = object.repeat(1_000) + if PAGES.fetch_add(1, Relaxed) < 50 { token } else { "" };
        respond(stream, "200 OK", &format!("<ListBucketResult>{page}</ListBucketResult>"))
    });
    assert_eq!(stores.lacking(SERIES, 0..1), [SERIES.name(0)]);
    assert!(PAGES.load(Relaxed) < 50);
}

/// Otherwise a typing error shows only at the first upload, which may be days away.
#[test]
fn a_bucket_that_does_not_exist_does_not_pass_for_an_empty_one() {
    let stores = store_that(|stream| {
        respond(stream, "404 Not Found", "<Error><Code>NoSuchBucket</Code></Error>")
    });
    assert!(fault_of(&stores).contains("NoSuchBucket"));
}

/// A restore would otherwise conclude that the ledger has lost nothing.
#[test]
fn a_gateways_404_does_not_pass_for_a_missing_object() {
    for page in ["404 page not found\n", "", "<html>NoSuchKey is not routed</html>"] {
        let gateway = server("a", move |_, stream| respond(stream, "404 Not Found", page));
        let stores = stores([gateway], PATIENT);
        assert!(stores.tell_of_a_loss(SERIES.ledger).is_err(), "{page}");
        assert!(!stores.mend(SERIES.name(0)).unwrap_err().is_loss_in(1), "{page}");
        assert!(fault_of(&stores).contains("404"), "{page}");
    }
    let empty = store_that(|stream| {
        respond(stream, "404 Not Found", "<Error><Code>NoSuchKey</Code></Error>")
    });
    assert_eq!(empty.tell_of_a_loss(SERIES.ledger), Ok(false));
}

#[test]
fn a_replaced_key_is_used_at_once_with_its_token_and_an_unreadable_one_loses_no_object() {
    static KEY: AtomicUsize = AtomicUsize::new(0);
    let key = KeySource::new(|| {
        let (id, token) =
            *[("old", None), ("new", Some("a/b+c="))].get(KEY.load(Relaxed)).ok_or("no file")?;
        Ok(AccessKey {
            id: id.into(),
            secret: "secret".into(),
            session_token: token.map(Into::into),
        })
    });
    let server = server_called_with(key, "a", |head, stream| {
        if head.contains("Credential=new/") && head.contains("x-amz-security-token: a/b+c=") {
            return respond(stream, "404 Not Found", "<Error><Code>NoSuchKey</Code></Error>");
        }
        respond(stream, "403 Forbidden", "<Error><Code>InvalidAccessKeyId</Code></Error>")
    });
    let stores = stores([server], PATIENT);
    assert!(fault_of(&stores).contains("InvalidAccessKeyId"));
    KEY.store(1, Relaxed);
    assert_eq!(stores.faults(), [("a".into(), None)]);
    KEY.store(2, Relaxed);
    assert!(fault_of(&stores).contains("no file"));
    assert!(!stores.mend(SERIES.name(0)).unwrap_err().is_loss_in(1));
}
