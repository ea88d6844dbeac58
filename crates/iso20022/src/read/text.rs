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
    let Some(label) = label_in(bytes) else { return Ok(UTF_8) };
    // A declaration that could be read as ASCII is not in UTF-16, whatever it says.
    let known = Encoding::for_label_no_replacement(label.as_bytes()).map(Encoding::output_encoding);
    known.ok_or_else(|| malformed(format!("the encoding {} is unknown; use UTF-8", quote(&label))))
}

/// As browsers do, the library reads ASCII and some ISO encodings as a Windows code page that extends them.
/// An XML parser does not, so the other bank would read the additional bytes differently.
pub(super) fn check_encoding(bytes: &[u8]) -> Result<(), Problem> {
    let label = label_in(bytes).filter(|_| Encoding::for_bom(bytes).is_none());
    let Some(label) = label else { return Ok(()) };
    let additional = match declared(bytes)?.name().strip_prefix("windows-") {
        _ if ASCII_LABELS.iter().any(|it| it.eq_ignore_ascii_case(&label)) => 0x80..=0xff,
        Some(page) if !label.contains(page) => 0x80..=0x9f,
        _ => return Ok(()),
    };
    match bytes.iter().any(|byte| additional.contains(byte)) {
        true => Err(not_in(&quote(&label))),
        false => Ok(()),
    }
}

fn label_in(bytes: &[u8]) -> Option<String> {
    let Ok(Event::Decl(declaration)) = Reader::from_reader(bytes).read_event() else { return None };
    Some(declaration.encoding()?.ok()?.into_owned())
}

fn not_in(encoding: &str) -> Problem {
    malformed(format!("the bytes are not {encoding}; name their encoding in the XML declaration"))
}
