//! Finds the one message that a body carries.
//!
//! Invariant: only the outermost message counts. The schemas let `SplmtryData` hold any XML, so a claim or
//! a reversal may quote a whole pacs.008, which nobody has asked to be paid.

use roxmltree::{Document, Node};
use wire::Problem;

use super::terms::unsupported_term;
use super::{Element, FAMILIES, Reader, one_transaction_only, quote};

/// What comes before a message's type in its namespace.
const NAMESPACES: [&str; 2] = ["urn:iso:std:iso:20022:tech:xsd:", "urn:swift:xsd:"];
/// ISO's own headers and envelopes, which have a type but are no messages.
const WRAPPERS: [&str; 2] = ["head.", "nvlp."];

pub struct Opened<'a> {
    pub element: Element<'a>,
    pub kind: &'a str,
    pub reader: Reader,
    /// Whether the envelope's header agrees with the message.
    pub header: Result<(), Problem>,
}

pub fn open<'a>(document: &'a Document<'a>) -> Result<Opened<'a>, Problem> {
    let (mut messages, mut headers, mut kind_seen) = (Vec::new(), Vec::new(), None);
    let mut unopened = vec![document.root_element()];
    while let Some(node) = unopened.pop() {
        let name = node.tag_name().name();
        if let Some(kind) = node.tag_name().namespace().and_then(kind_in) {
            let family = FAMILIES.iter().find(|(family, ..)| kind.starts_with(family));
            let &(_, element, reader) = family.ok_or_else(|| unsupported(Some(kind)))?;
            kind_seen = Some(kind);
            if name == element {
                messages.push((Element(node), kind, reader));
                continue;
            }
        }
        match name {
            "AppHdr" => headers.push(node),
            "SplmtryData" => {}
            _ => unopened.extend(node.children().filter(Node::is_element)),
        }
    }
    match messages[..] {
        [] => Err(unsupported(kind_seen)),
        [(element, kind, reader)] => {
            let header = headers.into_iter().try_for_each(|header| check_header(header, kind));
            Ok(Opened { element, kind, reader, header })
        }
        _ => Err(one_transaction_only("the envelope has several messages")),
    }
}

/// The other bank's hub may go by the header, so that must not say anything else than the message does.
fn check_header(header: Node, kind: &str) -> Result<(), Problem> {
    for field in header.children().filter(Node::is_element).map(Element) {
        match field.name() {
            "CpyDplct" if ["COPY", "CODU"].contains(&&*field.value()?) => {
                return Err(unsupported_term("AppHdr/CpyDplct marks this as a mere copy"));
            }
            "MsgDefIdr" => {
                let named = field.value()?.to_ascii_lowercase();
                if type_at_start(&named).is_some_and(|named| named[..8] != kind[..8]) {
                    let message =
                        format!("AppHdr/MsgDefIdr is {}, but this is a {kind}", quote(&named));
                    return Err(Problem::invalid("unsupported_message", message));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// A scheme may put its own name before the type, or a suffix after it.
fn kind_in(namespace: &str) -> Option<&str> {
    let rest = NAMESPACES.iter().find_map(|start| namespace.strip_prefix(start))?;
    let kind = type_at_start(rest.rsplit(':').next()?)?;
    (!WRAPPERS.iter().any(|it| kind.starts_with(it))).then_some(kind)
}

fn type_at_start(text: &str) -> Option<&str> {
    const FORM: &str = "pacs.008.001.08";
    let fits = |(byte, model): (u8, u8)| match model {
        b'.' => byte == b'.',
        _ => byte.is_ascii_alphanumeric(),
    };
    text.get(..FORM.len()).filter(|kind| kind.bytes().zip(FORM.bytes()).all(fits))
}

fn unsupported(kind: Option<&str>) -> Problem {
    let found = match kind {
        Some(kind) => format!("this {kind} has no message that the gateway takes"),
        None => format!("no element is in a namespace such as {}pacs.008.001.08", NAMESPACES[0]),
    };
    let taken = FAMILIES.map(|(family, element, _)| format!("{element} in {family}")).join(", ");
    Problem::invalid("unsupported_message", format!("{found}; it takes {taken}"))
}
