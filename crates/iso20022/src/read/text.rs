//! Turns a message's bytes into text, by its byte-order mark or its declaration as XML prescribes.

use std::borrow::Cow;

use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use quick_xml::Reader;
use quick_xml::events::Event;
use wire::Problem;

use super::{malformed, quote};

/// A message in UTF-8 is returned as it is. Any other loses its declaration, which would now be wrong.
pub fn decode(bytes: &[u8]) -> Result<Cow<'_, str>, Problem> {
    let encoding = match (Encoding::for_bom(bytes), bytes) {
        (Some((marked, _)), _) => marked,
        (None, [b'<', 0, ..]) => UTF_16LE,
        (None, [0, b'<', ..]) => UTF_16BE,
        (None, _) => declared(bytes)?,
    };
    let text =
        encoding.decode_without_bom_handling_and_without_replacement(bytes).ok_or_else(|| {
            let name = encoding.name();
            malformed(format!(
                "the bytes are not {name}; name their encoding in the XML declaration"
            ))
        })?;
    if text.as_bytes() == bytes {
        return Ok(text);
    }
    let text = text.trim_start_matches('\u{feff}');
    let declaration = text.strip_prefix("<?xml").filter(|it| it.starts_with(char::is_whitespace));
    let rest = declaration.and_then(|it| it.split_once("?>"));
    Ok(rest.map_or(text, |(_, rest)| rest).to_owned().into())
}

fn declared(bytes: &[u8]) -> Result<&'static Encoding, Problem> {
    let Ok(Event::Decl(declaration)) = Reader::from_reader(bytes).read_event() else {
        return Ok(UTF_8);
    };
    let Some(Ok(label)) = declaration.encoding() else { return Ok(UTF_8) };
    // A declaration that could be read as ASCII is not in UTF-16, whatever it says.
    let known = Encoding::for_label_no_replacement(label.as_bytes()).map(Encoding::output_encoding);
    known.ok_or_else(|| malformed(format!("the encoding {} is unknown; use UTF-8", quote(&label))))
}
