//! Writes the messages that a gateway makes by itself.
//!
//! Invariant: they follow from the ledger and the messages at the relays. Their `MsgId` and `CreDtTm` do
//! too, so a page of the inbox that is read again, through any gateway, has the same ones.

mod entries;
mod payment_return;
mod status;

use std::io;

use model::{Timestamp, TransferId};
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};
use time::OffsetDateTime;
use time::macros::format_description;
use uuid::{Uuid, Variant};

pub use self::entries::{Entry, Statement, notification};
pub use self::payment_return::payment_return;
pub use self::status::{Report, Status};
use crate::read::Labels;
use crate::{Currency, ids};

/// A message's type, such as `pacs.002.001.10`, and its text.
pub struct Written {
    pub kind: &'static str,
    pub xml: String,
}

/// Escapes all text. A path such as `Rsn/Cd` stands for nested elements.
struct Xml(Writer<Vec<u8>>);

impl Xml {
    /// `subject` must tell the message from every other of its type.
    fn message(
        kind: &'static str,
        element: &str,
        (subject, created): (&str, Timestamp),
        rest_of_header: impl FnOnce(&mut Self),
        body: impl FnOnce(&mut Self),
    ) -> Written {
        let mut xml = Self(Writer::new(Vec::new()));
        xml.write(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)));
        let namespace = format!("urn:iso:std:iso:20022:tech:xsd:{kind}");
        xml.write(Event::Start(
            BytesStart::new("Document").with_attributes([("xmlns", &*namespace)]),
        ));
        xml.within(element, |xml| {
            xml.within("GrpHdr", |xml| {
                xml.text("MsgId", &ids::key_of(format!("{kind} {subject}").as_bytes()));
                xml.time("CreDtTm", created);
                rest_of_header(xml);
            });
            body(xml);
        });
        xml.write(Event::End(BytesEnd::new("Document")));
        Written { kind, xml: String::from_utf8(xml.0.into_inner()).expect("it was all text") }
    }

    fn write(&mut self, event: Event) {
        let written: io::Result<()> = self.0.write_event(event);
        written.expect("memory takes every write");
    }

    fn within(&mut self, path: &str, content: impl FnOnce(&mut Self)) {
        path.split('/').for_each(|name| self.write(Event::Start(BytesStart::new(name))));
        content(self);
        path.rsplit('/').for_each(|name| self.write(Event::End(BytesEnd::new(name))));
    }

    fn text(&mut self, path: &str, text: &str) {
        self.within(path, |xml| xml.write(Event::Text(BytesText::new(text))));
    }

    fn optional(&mut self, path: &str, text: Option<impl AsRef<str>>) {
        text.into_iter().for_each(|text| self.text(path, text.as_ref()));
    }

    fn time(&mut self, path: &str, time: Timestamp) {
        self.text(path, &time_text(time));
    }

    fn money(&mut self, name: &str, currency: &Currency, minor_units: u64) {
        self.write(Event::Start(BytesStart::new(name).with_attributes([("Ccy", currency.code())])));
        self.write(Event::Text(BytesText::new(&currency.text(minor_units))));
        self.write(Event::End(BytesEnd::new(name)));
    }

    /// The elements with which a transaction in a pacs.002 or a pacs.004 names its payment.
    fn original(&mut self, id: TransferId, labels: &Labels) {
        if let Some((message_id, kind)) = &labels.message {
            self.within("OrgnlGrpInf", |xml| {
                xml.text("OrgnlMsgId", message_id);
                xml.text("OrgnlMsgNmId", kind);
            });
        }
        self.optional("OrgnlInstrId", labels.instruction.as_ref());
        self.optional("OrgnlEndToEndId", labels.end_to_end.as_ref());
        self.optional("OrgnlTxId", labels.transaction.as_ref());
        self.optional("OrgnlUETR", uetr(id));
    }
}

/// The schemas allow only a UUID of version 4 as a UETR.
fn uetr(id: TransferId) -> Option<String> {
    let uuid = Uuid::from_u128(id.0);
    (uuid.get_version_num() == 4 && uuid.get_variant() == Variant::RFC4122)
        .then(|| uuid.to_string())
}

/// Any ID, without its hyphens so that it fits in 35 characters.
fn clearing_reference(id: TransferId) -> String {
    format!("{:032x}", id.0)
}

pub fn time_text(Timestamp(unix_ms): Timestamp) -> String {
    let form =
        format_description!("[year]-[month]-[day]T[hour]:[minute]:[second].[subsecond digits:3]Z");
    let nanos =
        i128::from(unix_ms.min(model::Deadline::LATEST.get().unwrap_or_default().0)) * 1_000_000;
    let time =
        OffsetDateTime::from_unix_timestamp_nanos(nanos).expect("it is before the year 10000");
    time.format(form).expect("the time has all those parts")
}
