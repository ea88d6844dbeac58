//! Reads what the ledger needs from a message, and ignores the rest.
//!
//! It does not validate against a schema. The few paths that it reads are the same in every version, and
//! each scheme has its own rules for the others.
//!
//! Invariant: no entity is resolved and nothing is fetched, because a message with a DTD is refused.

mod element;
mod envelope;
mod fields;
mod kind;
mod syntax;
mod terms;
#[cfg(test)]
mod tests;
mod text;

use model::{ReasonCode, Timestamp, TransferId};
use wire::Problem;

use self::element::Element;
pub use self::kind::{Kind, PLACEHOLDERS};
pub use self::terms::{Terms, unsupported_term};
pub use self::text::decode;

const QUOTED_CHARS_MAX: usize = 80;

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
    pub sums: Sums,
    pub payer: Side,
    pub payee: Side,
    pub accepted_at: Option<Timestamp>,
    /// An error refuses only a new payment. One that an earlier release has paid must stay readable.
    pub terms: Result<Terms, Problem>,
}

#[derive(Debug, PartialEq)]
pub struct Return {
    pub original: Original,
    /// The `RtrId`, or else the `MsgId`.
    pub name: String,
    /// The return's own `MsgId` and type, and its `RtrId` as the instruction.
    pub labels: Labels,
    pub sums: Sums,
    pub code: ReasonCode,
    /// As a payment's.
    pub terms: Result<Terms, Problem>,
}

/// All that a later message says about its payment. None of it has been checked.
#[derive(Debug, PartialEq)]
pub struct Original {
    pub name: Name,
    /// Each `OrgnlMsgNmId` that names a type, and the kind of that type.
    pub kinds: Vec<(Kind, String)>,
    pub message_id: Option<String>,
    pub instruction: Option<String>,
    pub end_to_end: Option<String>,
    pub transaction: Option<String>,
    pub money: Option<Money>,
    /// The later message's own sender and receiver.
    pub hop: [Agent; 2],
    /// The payment's `DbtrAgt` and `CdtrAgt`, which may be other banks than its payer and its payee.
    pub ends: [Agent; 2],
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

impl Labels {
    pub fn message_id(&self) -> Option<&str> {
        self.message.as_ref().map(|(id, _)| id.as_str())
    }
}

/// A transaction's amount, and the totals in its group header, which must be the same.
#[derive(Debug, PartialEq)]
pub struct Sums {
    pub money: Money,
    pub totals: Vec<Money>,
}

#[derive(Debug, PartialEq)]
pub struct Money {
    pub currency: String,
    pub text: String,
}

#[derive(Debug, PartialEq)]
pub struct Side {
    /// The instructing or the instructed agent.
    pub hop: Agent,
    /// The debtor's or the creditor's agent.
    pub end: Agent,
    pub account: Option<Account>,
}

/// A customer's account.
#[derive(Debug, PartialEq)]
pub enum Account {
    Iban(String),
    /// Such a number is unique only among one agent's.
    Other(String),
}

#[derive(Debug, Default, PartialEq)]
pub struct Agent {
    /// Its BIC and its member ID, as far as the message has them.
    pub names: Vec<String>,
}

impl Message {
    pub fn read(bytes: &[u8]) -> Result<Self, Problem> {
        let text = text::decode_whole(bytes)?;
        let document = syntax::parse(&text)?;
        let envelope::Opened { element, kind, reader, header } = envelope::open(&document)?;
        let form = text::check_encoding(bytes).and_then(|()| syntax::check(&text)).and(header);
        let mut content = reader(element, kind)?;
        // Release 9 did not make these checks, so such a message may have moved money already.
        match &mut content {
            Content::Payment(Payment { terms, .. }) | Content::Return(Return { terms, .. }) => {
                form.unwrap_or_else(|flaw| *terms = Err(flaw))
            }
            _ => form?,
        }
        Ok(Self { kind: kind.to_owned(), content })
    }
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
