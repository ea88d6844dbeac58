//! No input may make a server panic, and what it makes of the input must not depend on how the network
//! has split that.

use http::StatusCode;
use meridian_framing::{Event, Http1, Http2, Protocol};

use crate::http2::*;

/// Serves the input, which arrives in pieces of this length, by echoing each body. Returns the output.
fn echo(mut server: impl Protocol, input: &[u8], piece_len: usize) -> Vec<u8> {
    let (mut unparsed, mut body) = (Vec::new(), Vec::new());
    for piece in input.chunks(piece_len) {
        unparsed.extend(piece);
        let mut rest = &unparsed[..];
        while let Some(event) = server.next_event(&mut rest) {
            if let Event::Data { stream, bytes, .. } = event {
                body.extend(bytes);
                server.release(stream);
            }
            if let Event::Head { stream, ends: true, .. }
            | Event::Data { stream, ends: true, .. }
            | Event::Unreadable(stream, _) = event
            {
                server.respond(stream, StatusCode::OK, [].into_iter(), None, false);
                server.send(stream, &std::mem::take(&mut body), true);
            }
        }
        assert!(!server.can_continue(), "its connection would spin");
        unparsed = rest.to_vec();
    }
    std::mem::take(server.output())
}

fn fuzz<P: Protocol>(server: fn() -> P, example: Vec<u8>) {
    let kinds = mutate::run(30_000, vec![example], mutate::spoil_bytes, |input| {
        let output = echo(server(), input, usize::MAX);
        assert_eq!(echo(server(), input, 1 + input.len() % 7), output);
        output.len().min(400).to_string()
    });
    assert!(kinds.len() > 10, "{kinds:?}");
}

#[test]
fn http1() {
    let others = "POST / HTTP/1.1\r\ncontent-length: 2\r\n\r\nhiGET / HTTP/1.0\r\n\r\n";
    fuzz(Http1::default, [crate::http1::CHUNKED, others].concat().into());
}

#[test]
fn http2() {
    let frames = [
        PREFACE.to_vec(),
        frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 2]),
        frame(HEADERS, END_HEADERS, 1, EXAMPLES[0]),
        frame(HEADERS, 0, 3, EXAMPLES[1]),
        frame(CONTINUATION, END_HEADERS, 3, b"\x0f\x0d\x015"),
        frame(DATA, END_STREAM, 3, b"hello"),
        frame(DATA, END_STREAM | 8, 1, b"\x01hello\0"),
        frame(WINDOW_UPDATE, 0, 3, &[0, 0, 0, 1]),
        frame(RST_STREAM, 0, 1, &[0; 4]),
        frame(PING, 0, 0, &[0; 8]),
        frame(HEADERS, END_HEADERS | END_STREAM, 5, EXAMPLES[2]),
        frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 9]),
    ];
    fuzz(|| Http2::server(2, WINDOW), frames.concat());
}
