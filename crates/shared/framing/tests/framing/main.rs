//! What a peer sees of the state machines, byte by byte. The API's tests add independent clients.

mod fuzzing;
mod http1;
mod http2;

use meridian_framing::{Event, Protocol};

/// Offers the bytes, and describes each event but the protocol's own.
fn events(protocol: &mut impl Protocol, input: &mut &[u8]) -> Vec<String> {
    let end = |ends| if ends { " END" } else { "" };
    let describe = |event| match event {
        Event::Head { stream, fields, ends } => {
            let fields = fields
                .iter()
                .map(|(name, value)| format!(" {}={}", name.escape_ascii(), value.escape_ascii()));
            Some(format!("{stream}{}{}", String::from_iter(fields), end(ends)))
        }
        Event::Data { stream, bytes, ends } => {
            Some(format!("{stream} '{}'{}", bytes.escape_ascii(), end(ends)))
        }
        Event::Control => None,
        other => Some(format!("{other:?}")),
    };
    std::iter::from_fn(|| protocol.next_event(input)).filter_map(describe).collect()
}
