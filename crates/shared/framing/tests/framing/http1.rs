use http::StatusCode;
use meridian_framing::{Http1, Protocol};

use crate::events;

pub const CHUNKED: &str = "POST /a HTTP/1.1\r\nTransfer-Encoding: Chunked\r\nExpect: 100-continue\r\n\r\n\
    2;x=y\r\nhi\r\n1\r\n!\r\n0\r\nsum: 3\r\n\r\n";

fn written(server: &mut Http1) -> String {
    String::from_utf8(std::mem::take(server.output())).unwrap()
}

fn answer(server: &mut Http1, stream: u32, length: Option<u64>) -> String {
    server.respond(stream, StatusCode::OK, [].into_iter(), length, false);
    server.send(stream, b"ok", true);
    written(server)
}

#[test]
fn a_pipelined_request_is_read_once_the_one_before_has_been_answered() {
    let (mut server, text) = (Http1::default(), format!("{CHUNKED}GET /b HTTP/1.1\r\n\r\n"));
    let input = &mut text.as_bytes();
    assert_eq!(events(&mut server, input)[1..], ["1 'hi'", "1 '!'", "1 '' END"]);
    assert_eq!(written(&mut server), "HTTP/1.1 100 Continue\r\n\r\n");
    assert!(!server.can_continue());
    assert_eq!(answer(&mut server, 1, Some(2)), "HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok");
    assert!(server.can_continue());
    assert_eq!(events(&mut server, input), ["2 :method=GET :path=/b END"]);
    assert!(answer(&mut server, 2, None).ends_with("chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"));
    assert!(!server.is_finished());
}

#[test]
fn nothing_is_read_after_a_request_whose_length_is_in_doubt() {
    let chunked = |body| format!("transfer-encoding: chunked\r\n\r\n{body}");
    let heads = [
        "content-length: 0\r\ntransfer-encoding: chunked",
        "content-length: 0\r\ncontent-length: 19",
        "content-length: 0, 0",
        "content-length: +0",
        "content-length : 0",
        "content-length: 18446744073709551616",
        "transfer-encoding: gzip, chunked",
        "transfer-encoding: chunked\r\ntransfer-encoding: identity",
        "x: y\r\n content-length: 19",
    ];
    let bodies = ["\r\n\r\n", "1\r\nab\r\n0\r\n\r\n", "1;\nx\r\na\r\n0\r\n\r\n", "-1\r\n", "0\n\n"];
    for rest in heads.map(|it| format!("{it}\r\n\r\n")).into_iter().chain(bodies.map(chunked)) {
        let (mut server, text) =
            (Http1::default(), format!("POST /a HTTP/1.1\r\n{rest}GET /b HTTP/1.1\r\n\r\n"));
        let input = &mut text.as_bytes();
        assert_eq!(
            events(&mut server, input).last().unwrap(),
            "Unreadable(1, Malformed)",
            "{rest}"
        );
        assert!(answer(&mut server, 1, Some(2)).contains("connection: close"));
        assert!(events(&mut server, input).is_empty() && server.is_finished());
    }
}

#[test]
fn the_body_of_a_request_that_is_answered_early_is_not_taken_for_a_request() {
    let mut server = Http1::default();
    events(&mut server, &mut &b"POST /a HTTP/1.1\r\ncontent-length: 19\r\n\r\n"[..]);
    assert!(answer(&mut server, 1, Some(2)).contains("connection: close"));
    assert!(events(&mut server, &mut &b"GET /b HTTP/1.1\r\n\r\n"[..]).is_empty());
}

#[test]
fn a_connection_is_kept_only_if_the_client_can_use_it_again() {
    for (request, length, is_kept) in [
        ("1.1\r\nConnection: TE, Close", Some(2), false),
        ("1.0", Some(2), false),
        ("1.0\r\nConnection: Keep-Alive", Some(2), true),
        ("1.0\r\nConnection: Keep-Alive", None, false),
    ] {
        let mut server = Http1::default();
        events(&mut server, &mut format!("GET / HTTP/{request}\r\n\r\n").as_bytes());
        let end = if is_kept { "keep-alive\r\n\r\nok" } else { "close\r\n\r\nok" };
        assert!(answer(&mut server, 1, length).ends_with(end), "{request}");
        assert_eq!(server.is_finished(), !is_kept);
    }
}
