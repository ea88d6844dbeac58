//! Calls that a client gives up do no harm to the others on their connection.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fake::{World, member};
use crate::secure;

const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const ENDS_HEADERS_AND_STREAM: u8 = 5;
const CANCEL: [u8; 4] = [0, 0, 0, 8];
/// `GET https://a1/livez`, in HPACK.
const REQUEST: &[u8] = b"\x82\x87\x04\x06/livez\x01\x02a1";

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes()[..], payload]
        .concat()
}

/// The frames arrive all at once, as they do at a node that wakes from a stall.
#[tokio::test]
async fn a_call_is_answered_although_a_thousand_before_it_have_timed_out() {
    let world = World::start();
    let mut stream = secure(&world, member(7), b"h2").await.into_inner();
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(SETTINGS, 0, 0, &[]));
    let last = 2_001;
    for late in (1..last).step_by(2) {
        bytes.extend(frame(HEADERS, ENDS_HEADERS_AND_STREAM, late, REQUEST));
        bytes.extend(frame(RST_STREAM, 0, late, &CANCEL));
    }
    bytes.extend(frame(HEADERS, ENDS_HEADERS_AND_STREAM, last, REQUEST));
    stream.write_all(&bytes).await.unwrap();
    let mut head = [0; 9];
    while head[3] != HEADERS || head[5..] != last.to_be_bytes() {
        stream.read_exact(&mut head).await.expect("the connection stays open");
        assert_ne!(head[3], GOAWAY, "the node has closed the connection");
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        stream.read_exact(&mut payload).await.unwrap();
    }
}
