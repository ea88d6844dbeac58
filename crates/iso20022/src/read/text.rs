//! Turns a message's bytes into text, by its byte-order mark or its declaration as XML prescribes.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::Reader;
use quick_xml::events::Event;
use wire::Problem;

use super::{malformed, quote};

const ASCII_LABELS: [&str; 3] = ["us-ascii", "ascii", "ansi_x3.4-1968"];

/// The text has no byte-order mark. One that was not UTF-8 loses its declaration, which would now be wrong.
pub fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, Problem> {
    let text = decode_whole(bytes)?;
    if bytes.ends_with(text.as_bytes()) {
        return Ok(text);
    }
    let declaration = text.strip_prefix("<?xml").filter(|it| it.starts_with(char::is_whitespace));
    let rest = declaration.and_then(|it| it.split_once("?>"));
    Ok(rest.map_or(&*text, |(_, rest)| rest).to_owned().into())
}

pub(super) fn decode_whole(bytes: &[u8]) -> Result<Cow<'_, str>, Problem> {
    let (encoding, mark_len) = match (Encoding::for_bom(bytes), bytes) {
        (Some(marked), _) => marked,
        (None, [b'<', 0, ..]) => (UTF_16LE, 0),
        (None, [0, b'<', ..]) => (UTF_16BE, 0),
        (None, _) => (declared(bytes)?, 0),
    };
    let text = encoding.decode_without_bom_handling_and_without_replacement(&bytes[mark_len..]);
    text.filter(|text| !text.starts_with('\u{feff}')).ok_or_else(|| not_in(encoding.name()))
}

fn declared(bytes: &[u8]) -> Result<&'static Encoding, Problem> {
    let Ok(Event::Decl(declaration)) = Reader::from_reader(bytes).read_event() else {
        return Ok(UTF_8);
    };
    let Some(Ok(label)) = declaration.encoding() else { return Ok(UTF_8) };
    let unknown = || malformed(format!("the encoding {} is unknown; use UTF-8", quote(&label)));
    let encoding = Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(unknown)?;
    // As browsers do, the library reads ASCII and some ISO encodings as a Windows code page that extends
    // them. An XML parser does not, so the other bank would read the additional bytes differently.
    let additional = match encoding.name().strip_prefix("windows-") {
        _ if ASCII_LABELS.iter().any(|it| it.eq_ignore_ascii_case(&label)) => Some(0x80..=0xff),
        Some(page) if !label.contains(page) => Some(0x80..=0x9f),
        _ => None,
    };
    if additional.is_some_and(|range| bytes.iter().any(|byte| range.contains(byte))) {
        return Err(not_in(&quote(&label)));
    }
    // A declaration that could be read as ASCII is not in UTF-16, whatever it says.
    Ok(encoding.output_encoding())
}

fn not_in(encoding: &str) -> Problem {
    malformed(format!("the bytes are not {encoding}; name their encoding in the XML declaration"))
}
