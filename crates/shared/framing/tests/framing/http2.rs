use http::StatusCode;
use meridian_framing::{Event, Http2, Protocol};

use crate::events;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
/// `POST https://a1/`, in HPACK.
pub const POST: &[u8] = b"\x83\x87\x84\x01\x02a1";
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const WINDOW: u32 = 4 << 20;
/// The requests of RFC 7541, appendix C.4, which use the Huffman code and the dynamic table.
pub const EXAMPLES: [&[u8]; 3] = [
    b"\x82\x86\x84\x41\x8c\xf1\xe3\xc2\xe5\xf2\x3a\x6b\xa0\xab\x90\xf4\xff",
    b"\x82\x86\x84\xbe\x58\x86\xa8\xeb\x10\x64\x9c\xbf",
    b"\x82\x87\x85\xbf\x40\x88\x25\xa8\x49\xe9\x5b\xa9\x7d\x7f\x89\x25\xa8\x49\xe9\x5b\xb8\xe8\xb4\xbf",
];

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload]
        .concat()
}

/// A server that allows two streams.
struct Server(Http2);

impl Server {
    fn new() -> Self {
        let mut server = Self(Http2::server(2, WINDOW));
        server.hear(PREFACE);
        server.0.output().clear();
        server
    }

    fn hear(&mut self, mut bytes: &[u8]) -> Vec<String> {
        events(&mut self.0, &mut bytes)
    }

    /// The kind and the error code of the last frame, if that ends a stream or the connection.
    fn last_error(&mut self) -> Option<(u8, u8)> {
        let (output, mut last) = (std::mem::take(self.0.output()), None);
        let mut rest = &output[..];
        while let [_, high, low, kind, ..] = *rest {
            let frame = rest.split_off(..9 + usize::from(u16::from_be_bytes([high, low]))).unwrap();
            last = Some((kind, frame[frame.len() - 1]));
        }
        last.filter(|it| matches!(it.0, RST_STREAM | GOAWAY))
    }
}

#[test]
fn a_refused_stream_still_changes_the_table_of_headers() {
    let mut server = Server::new();
    let head = |stream, block| frame(HEADERS, END_HEADERS, stream, block);
    let first = ":method=GET :scheme=http :path=/ :authority=www.example.com";
    assert_eq!(server.hear(&head(1, EXAMPLES[0])), [format!("1 {first}")]);
    server.hear(&head(3, POST));
    assert_eq!(server.hear(&head(5, EXAMPLES[1])), ["Reset(5)"]);
    assert_eq!(server.last_error(), Some((RST_STREAM, 7)));
    server.hear(&frame(RST_STREAM, 0, 1, &[0; 4]));
    let third = "7 :method=GET :scheme=https :path=/index.html :authority=www.example.com";
    assert_eq!(server.hear(&head(7, EXAMPLES[2])), [format!("{third} custom-key=custom-value")]);
}

#[test]
fn padding_priorities_continuations_trailers_and_unknown_frames_are_understood() {
    let frames = [
        frame(HEADERS, 0x28, 1, &[&[2, 0, 0, 0, 0, 9], &POST[..4], &[0, 0]].concat()),
        frame(CONTINUATION, END_HEADERS, 1, &POST[4..]),
        frame(0x77, 0xff, 9, b"?"),
        frame(DATA, 8, 1, b"\x01hi\0"),
        frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\0\x01a\x01b"),
    ];
    let head = "1 :method=POST :scheme=https :path=/ :authority=a1";
    assert_eq!(Server::new().hear(&frames.concat()), [head, "1 'hi'", "1 '' END"]);
}

#[test]
fn a_malformed_request_never_ends_and_costs_only_its_stream() {
    let with = |more: &[u8]| [POST, more].concat();
    for block in [
        POST[1..].to_vec(),
        with(b"\x84"),
        with(b"\x88"),
        [b"\0\x01a\x01b", POST].concat(),
        with(b"\0\x01A\x01b"),
        with(b"\0\x01a\x02\r\n"),
        with(b"\0\x0aconnection\x05close"),
        with(b"\0\x02te\x04gzip"),
        with(b"\x0f\x0d\x011"),
        with(b"\x0f\x0d\x013"),
        with(b"\x0f\x0d\x012\x0f\x0d\x013"),
    ] {
        let mut server = Server::new();
        let request = [frame(HEADERS, END_HEADERS, 1, &block), frame(DATA, END_STREAM, 1, b"hi")];
        let heard = server.hear(&request.concat());
        assert!(heard.iter().all(|it| !it.ends_with("END")), "{heard:?}");
        assert_eq!(server.last_error(), Some((RST_STREAM, 1)), "{heard:?}");
    }
}

#[test]
fn a_frame_that_breaks_the_protocol_ends_the_connection() {
    let endless_head =
        [frame(HEADERS, 0, 3, POST), frame(CONTINUATION, 0, 3, &[0x90; 16_000]).repeat(9)];
    // It adds a field of 4,000 bytes to the table, and then names that 10,000 times.
    let bomb = [&b"\x40\x01a\x7f\xa1\x1e"[..], &[b'x'; 4_000], &[0xbe; 10_000]].concat();
    for (bytes, code) in [
        (frame(DATA, 0, 0, b""), 1),
        (frame(DATA, 0, 3, b""), 1),
        (frame(DATA, 8, 1, b"\x01"), 1),
        (frame(DATA, 0, 1, &[0; 16_385]), 6),
        (frame(HEADERS, END_HEADERS, 2, POST), 1),
        ([frame(HEADERS, 0, 3, POST), frame(PING, 0, 0, &[0; 8])].concat(), 1),
        (frame(CONTINUATION, END_HEADERS, 1, b""), 1),
        (endless_head.concat(), 11),
        (frame(HEADERS, END_HEADERS, 3, &bomb), 9),
        (frame(HEADERS, END_HEADERS, 3, b"\xbe"), 9),
        (frame(HEADERS, END_HEADERS, 3, b"\x3f\xe2\x1f"), 9),
        (frame(HEADERS, END_HEADERS, 3, b"\x04\x81\x00"), 9),
        (frame(HEADERS, END_HEADERS, 3, b"\x04\x84\xff\xff\xff\xff"), 9),
        (frame(SETTINGS, 0, 0, b"\0\x04\x80\0\0\0"), 3),
        (frame(SETTINGS, 0, 0, b"\0"), 6),
        (frame(PING, 0, 1, &[0; 8]), 1),
        (frame(PRIORITY, 0, 1, &[0, 0, 0, 1, 9]), 1),
        (frame(HEADERS, 0x2c, 3, &[&[0, 0x80, 0, 0, 3, 9], POST].concat()), 1),
        (frame(WINDOW_UPDATE, 0, 0, &[0; 4]), 1),
        (frame(WINDOW_UPDATE, 0, 0, &[0xff; 4]), 3),
    ] {
        let mut server = Server::new();
        server.hear(&frame(HEADERS, END_HEADERS, 1, POST));
        assert!(server.hear(&bytes).is_empty() && server.0.is_finished());
        assert_eq!(server.last_error(), Some((GOAWAY, code)), "{:?}", &bytes[..9]);
    }
}

#[test]
fn a_request_on_a_stream_that_was_skipped_ends_the_connection_and_late_trailers_do_not() {
    let mut server = Server::new();
    server.hear(&frame(HEADERS, END_HEADERS, 3, POST));
    server.0.respond(3, StatusCode::OK, [].into_iter(), None, true);
    server.hear(&frame(HEADERS, END_HEADERS | END_STREAM, 3, b"\0\x01a\x01b"));
    assert!(!server.0.is_finished());
    assert!(server.hear(&frame(HEADERS, END_HEADERS, 1, POST)).is_empty());
    assert_eq!(server.last_error(), Some((GOAWAY, 1)));
}

#[test]
fn data_on_a_stream_that_the_client_knows_to_have_ended_is_refused_once() {
    let mut server = Server::new();
    server.hear(&frame(HEADERS, END_HEADERS | END_STREAM, 1, POST));
    server.0.respond(1, StatusCode::OK, [].into_iter(), None, true);
    server.hear(&[frame(HEADERS, END_HEADERS, 3, POST), frame(RST_STREAM, 0, 3, &[0; 4])].concat());
    for (stream, error) in [(1, Some((RST_STREAM, 5))), (3, Some((RST_STREAM, 5))), (3, None)] {
        assert!(server.hear(&frame(DATA, 0, stream, b"hi")).is_empty());
        assert_eq!(server.last_error(), error);
    }
}

#[test]
fn a_request_that_is_answered_early_is_reset_only_if_streams_are_scarce() {
    let mut server = Server::new();
    for (stream, error) in [(1, None), (3, Some((RST_STREAM, 0)))] {
        server.hear(&frame(HEADERS, END_HEADERS, stream, &[POST, b"\x0f\x0d\x019"].concat()));
        server.0.respond(stream, StatusCode::UNAUTHORIZED, [].into_iter(), None, true);
        assert_eq!(server.last_error(), error);
    }
    assert!(server.hear(&frame(DATA, END_STREAM, 1, b"short")).is_empty());
    server.hear(&[5, 7].map(|stream| frame(HEADERS, END_HEADERS, stream, POST)).concat());
    assert_eq!(server.last_error(), None);
}

#[test]
fn a_client_that_expects_it_is_told_to_continue() {
    let (mut server, head) = (Server::new(), [POST, b"\0\x06expect\x0c100-Continue"].concat());
    server.hear(&frame(HEADERS, END_HEADERS, 1, &head));
    assert_eq!(*server.0.output(), frame(HEADERS, END_HEADERS, 1, b"\x20\x08\x03100"));
}

#[test]
fn a_client_cannot_send_beyond_a_streams_window() {
    let mut server = Server::new();
    server.hear(&frame(HEADERS, END_HEADERS, 1, POST));
    assert_eq!(server.hear(&frame(DATA, 0, 1, &[b'x'; 1 << 14]).repeat(70))[64..], ["Reset(1)"]);
    assert_eq!(server.last_error(), Some((RST_STREAM, 3)));
}

#[test]
fn a_response_waits_for_its_window_and_its_trailers_wait_behind_it() {
    let (mut server, window) =
        (Server::new(), |size| frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, size]));
    server.hear(&[window(2), frame(HEADERS, END_HEADERS | END_STREAM, 1, POST)].concat());
    server.0.respond(1, StatusCode::OK, [].into_iter(), None, false);
    server.0.send(1, b"abcd", false);
    server.0.send_trailers(1, [("a", &b"b"[..])].into_iter());
    assert!(server.0.output().ends_with(&frame(DATA, 0, 1, b"ab")) && server.0.is_held_back(1));
    assert!(
        server.hear(&[window(0), frame(WINDOW_UPDATE, 0, 1, &[0, 0, 0, 2])].concat()).is_empty()
    );
    assert_eq!(server.hear(&window(2)), ["Drained(1)"]);
    let rest =
        [frame(DATA, 0, 1, b"cd"), frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\0\x01a\x01b")];
    assert!(std::mem::take(server.0.output()).ends_with(&rest.concat()));
    assert_eq!(server.0.held_bytes(), 0);
}

/// Together the requests are ten times the connection's window, and the server releases none of them.
#[test]
fn requests_that_are_answered_unread_give_their_part_of_the_window_back() {
    let (mut client, mut server) = (Http2::client(WINDOW), Http2::server(2, WINDOW));
    let (head, long) =
        ([(":method", &b"POST"[..]), (":scheme", b"https"), (":path", b"/")], [b'x'; 40_000]);
    for round in 0..80 {
        let stream = client.request(head.into_iter(), false);
        client.send(stream, &vec![0; WINDOW as usize / 8], true);
        let mut is_answered = false;
        while !is_answered {
            let bytes = std::mem::take(client.output());
            assert!(!bytes.is_empty(), "the client is stuck in round {round}");
            let input = &mut &bytes[..];
            while let Some(event) = server.next_event(input) {
                if matches!(event, Event::Data { ends, .. } if ends || round % 2 == 0) {
                    server.respond(
                        stream,
                        StatusCode::OK,
                        [("long", &long[..])].into_iter(),
                        None,
                        true,
                    );
                }
            }
            let bytes = std::mem::take(server.output());
            is_answered =
                events(&mut client, &mut &bytes[..]).iter().any(|it| it.ends_with("xx END"));
        }
    }
}
