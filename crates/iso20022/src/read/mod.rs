//! Reads what the ledger needs from a message, and ignores the rest.
//!
//! It does not validate against a schema. The few paths that it reads are the same in every version, and
//! each scheme has its own rules for the others.
//!
//! Invariant: no entity is resolved and nothing is fetched, because a message with a DTD is refused.

mod element;
mod fields;
#[cfg(test)]
mod tests;
mod text;

use model::{ReasonCode, Timestamp, TransferId};
use roxmltree::{Document, Node, ParsingOptions};
use wire::Problem;

use self::element::Element;
pub use self::text::decode;

/// The parser compares an element's attributes in pairs, and copies the namespaces that are in scope.
const ATTRIBUTES_MAX: u32 = 64;
const NAMESPACES_MAX: u32 = 4_096;
const QUOTED_CHARS_MAX: usize = 80;
/// What comes before a message's type in its namespace.
const NAMESPACES: [&str; 2] = ["urn:iso:std:iso:20022:tech:xsd:", "urn:swift:xsd:"];

type Reader = fn(Element, &str) -> Result<Content, Problem>;

/// Each message's family, the name of its element, and its reader.
const FAMILIES: [(&str, &str, Reader); 6] = [
    ("pacs.008", "FIToFICstmrCdtTrf", fields::payment),
    ("pacs.002", "FIToFIPmtStsRpt", fields::verdict),
    ("pacs.028", "FIToFIPmtStsReq", fields::status_request),
    ("pacs.004", "PmtRtr", fields::payment_return),
    ("camt.056", "FIToFIPmtCxlReq", fields::recall),
    ("camt.029", "RsltnOfInvstgtn", fields::recall_answer),
];

#[derive(Debug, PartialEq)]
pub struct Message {
    /// Such as `pacs.008.001.08`.
    pub kind: String,
    pub content: Content,
}

#[derive(Debug, PartialEq)]
pub enum Content {
    Payment(Payment),
    Accept(Original),
    Reject(Original, ReasonCode),
    StatusRequest(Original),
    Return(Return),
    Recall(Original),
    RecallAnswer(Original),
}

#[derive(Debug, PartialEq)]
pub struct Payment {
    pub name: Name,
    pub labels: Labels,
    pub money: Money,
    /// The group header's, which must be the same.
    pub total: Option<Money>,
    pub payer: Side,
    pub payee: Side,
    /// `None` too if it has no offset from UTC, because its time zone is then unknown.
    pub accepted_at: Option<Timestamp>,
}

#[derive(Debug, PartialEq)]
pub struct Return {
    pub original: Original,
    /// The `RtrId`, or else the `MsgId`.
    pub name: String,
    /// Those of the return's own message, for the status report about it.
    pub labels: Labels,
    pub money: Money,
    pub total: Option<Money>,
    pub code: ReasonCode,
}

/// How a later message names its payment.
#[derive(Debug, PartialEq)]
pub struct Original {
    pub name: Name,
    pub labels: Labels,
    /// The later message's own sender and receiver.
    pub agents: [Agent; 2],
    pub debtor_agent: Agent,
}

#[derive(Debug, PartialEq)]
pub enum Name {
    Uetr(TransferId),
    /// It is unique only among one payer's.
    TxId(String),
}

/// The identifiers that a report repeats, so that a hub can tell what it is about.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Labels {
    /// The `MsgId`, and the message's type.
    pub message: Option<(String, String)>,
    pub instruction: Option<String>,
    pub end_to_end: Option<String>,
    pub transaction: Option<String>,
}

#[derive(Debug, PartialEq)]
pub struct Money {
    pub currency: String,
    pub text: String,
}

#[derive(Debug, PartialEq)]
pub struct Side {
    /// The instructing or instructed agent, and then the debtor's or creditor's.
    pub agents: Vec<Agent>,
    /// The customer's IBAN, or other account number.
    pub account: Option<String>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Agent {
    /// Its BIC and its member ID, as far as the message has them.
    pub names: Vec<String>,
}

impl Message {
    pub fn read(bytes: &[u8]) -> Result<Self, Problem> {
        let text = decode(bytes)?;
        let options = ParsingOptions {
            allow_dtd: false,
            attributes_limit: ATTRIBUTES_MAX,
            namespaces_limit: NAMESPACES_MAX,
            ..ParsingOptions::default()
        };
        let document =
            Document::parse_with_options(&text, options).map_err(|error| match error {
                roxmltree::Error::DtdDetected => malformed("a message must not have a DTD"),
                error => malformed(format!("the XML is not accepted: {:.200}", error.to_string())),
            })?;
        let mut messages = document.descendants().filter_map(recognise);
        let (element, kind, reader) = messages.next().ok_or_else(|| unsupported(&document))?;
        if messages.next().is_some() {
            return Err(one_transaction_only("the envelope has several messages"));
        }
        Ok(Self { kind: kind.to_owned(), content: reader(element, kind)? })
    }
}

fn recognise<'a>(node: Node<'a, 'a>) -> Option<(Element<'a>, &'a str, Reader)> {
    let name = node.tag_name();
    let &(family, _, reader) = FAMILIES.iter().find(|(_, element, _)| *element == name.name())?;
    let kind = kind_in(name.namespace()?).filter(|kind| kind.starts_with(family))?;
    Some((Element(node), kind, reader))
}

/// A scheme may put its own name before the type, or a suffix after it.
fn kind_in(namespace: &str) -> Option<&str> {
    let rest = NAMESPACES.iter().find_map(|start| namespace.strip_prefix(start))?;
    let kind = rest.rsplit(':').next()?.get(.."pacs.008.001.08".len())?;
    kind.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.').then_some(kind)
}

fn unsupported(document: &Document) -> Problem {
    let mut kinds = document.descendants().filter_map(|it| kind_in(it.tag_name().namespace()?));
    let found = match kinds.find(|kind| !kind.starts_with("head.")) {
        Some(kind) => format!("this {kind} has no message that the gateway takes"),
        None => format!("no element is in a namespace such as {}pacs.008.001.08", NAMESPACES[0]),
    };
    let taken = FAMILIES.map(|(family, element, _)| format!("{element} in {family}")).join(", ");
    Problem::invalid("unsupported_message", format!("{found}; it takes {taken}"))
}

fn malformed(message: impl Into<String>) -> Problem {
    Problem::invalid("malformed_xml", message)
}

fn one_transaction_only(found: &str) -> Problem {
    Problem::invalid("one_transaction_only", format!("{found}; send one transaction at a time"))
}

/// Makes a user's text safe and short enough for an error or a log.
pub fn quote(text: &str) -> String {
    format!("{:?}", text.chars().take(QUOTED_CHARS_MAX).collect::<String>())
}
