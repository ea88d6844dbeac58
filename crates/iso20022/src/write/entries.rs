//! The messages that list postings: the notification, camt.054, and the statement, camt.053.

use model::{AccountId, Balance, CutoffNumber, Line, PostingCause, Timestamp};

use super::{Written, Xml, clearing_reference, uetr};
use crate::read::Labels;
use crate::{Currency, ids};

/// A posting, with the labels of its payment's message as far as they are known.
pub struct Entry {
    pub posting: Line,
    pub labels: Labels,
}

/// One page of an account's statement for the period that ends with a cut-off.
pub struct Statement {
    pub account: AccountId,
    pub cutoff: CutoffNumber,
    pub taken_at: Timestamp,
    /// Page 1 has the newest entries.
    pub page: u32,
    pub is_last: bool,
    /// The balance before this page's entries.
    pub before: Balance,
    /// Oldest first.
    pub entries: Vec<Entry>,
}

impl Entry {
    /// Tells the posting from every other.
    pub fn key_of(Line { movement, detail, .. }: &Line) -> String {
        let (step, leg) =
            detail.as_ref().map_or((0, 0), |it| (it.cause.step_number(), it.cause.leg()));
        format!("{}/{step}/{leg}/{}", wire::text::of_id(movement.transfer), movement.account)
    }

    fn write(&self, xml: &mut Xml, currency: &Currency) {
        let Self { posting, labels } = self;
        let returned = posting.detail.as_ref().and_then(|detail| match detail.cause {
            PostingCause::Return(label) => Some(label),
            PostingCause::Pay { .. } | PostingCause::Post { .. } | PostingCause::Other { .. } => {
                None
            }
        });
        let is_credit = posting.change > 0;
        let kind = match (posting.counterparty, returned) {
            (None, _) if is_credit => "FUNDING",
            (None, _) => "WITHDRAWAL",
            (Some(_), Some(_)) => "RETURN",
            (Some(_), None) => "PAYMENT",
        };
        xml.within("Ntry", |xml| {
            signed(xml, currency, posting.change);
            xml.text("Sts/Cd", "BOOK");
            xml.time("BookgDt/DtTm", posting.time);
            xml.text("AcctSvcrRef", &ids::key_of(Self::key_of(posting).as_bytes()));
            xml.text("BkTxCd/Prtry/Cd", kind);
            xml.within("NtryDtls/TxDtls", |xml| {
                xml.within("Refs", |xml| {
                    xml.optional("MsgId", labels.message.as_ref().map(|(id, _)| id));
                    xml.optional("InstrId", labels.instruction.as_ref());
                    xml.optional("EndToEndId", labels.end_to_end.as_ref());
                    xml.optional("UETR", posting.counterparty.and(uetr(posting.transfer)));
                    xml.optional("TxId", labels.transaction.as_ref());
                    xml.text("ClrSysRef", &clearing_reference(posting.transfer));
                    if let Some(reference) =
                        posting.detail.as_ref().and_then(|it| it.reference.get())
                    {
                        xml.within("Prtry", |xml| {
                            xml.text("Tp", "REFERENCE");
                            xml.text("Ref", reference);
                        });
                    }
                });
                let role = if is_credit { "DbtrAcct" } else { "CdtrAcct" };
                let counterparty = posting.counterparty.map(|it| it.to_string());
                xml.optional(&format!("RltdPties/{role}/Id/Othr/Id"), counterparty);
                xml.optional("RtrInf/Rsn/Cd", returned.as_ref().and_then(|it| it.code.get()));
            });
        });
    }
}

pub fn notification(entry: &Entry, currency: &Currency) -> Written {
    let (key, time) = (Entry::key_of(&entry.posting), entry.posting.time);
    Xml::message(
        "camt.054.001.08",
        "BkToCstmrDbtCdtNtfctn",
        (&key, time),
        |_| {},
        |xml| {
            xml.within("Ntfctn", |xml| {
                xml.text("Id", &ids::key_of(key.as_bytes()));
                account(xml, entry.posting.account, currency);
                entry.write(xml, currency);
            });
        },
    )
}

impl Statement {
    pub fn write(&self, currency: &Currency) -> Written {
        let &Self { cutoff, taken_at, page, is_last, before, ref entries, .. } = self;
        let id = format!("{}-{cutoff}", self.account);
        let after = entries.last().map_or(before, |entry| entry.posting.balance);
        let balances = [
            (if is_last { "OPBD" } else { "ITBD" }, before),
            (if page == 1 { "CLBD" } else { "ITBD" }, after),
        ];
        let subject = format!("{id} {page} {}", taken_at.0);
        Xml::message(
            "camt.053.001.08",
            "BkToCstmrStmt",
            (&subject, taken_at),
            |_| {},
            |xml| {
                xml.within("Stmt", |xml| {
                    xml.text("Id", &id);
                    xml.within("StmtPgntn", |xml| {
                        xml.text("PgNb", &page.to_string());
                        xml.text("LastPgInd", &is_last.to_string());
                    });
                    xml.text("ElctrncSeqNb", &cutoff.to_string());
                    account(xml, self.account, currency);
                    for (kind, Balance(balance)) in balances {
                        xml.within("Bal", |xml| {
                            xml.text("Tp/CdOrPrtry/Cd", kind);
                            signed(xml, currency, balance);
                            xml.time("Dt/DtTm", taken_at);
                        });
                    }
                    entries.iter().for_each(|entry| entry.write(xml, currency));
                });
            },
        )
    }
}

fn account(xml: &mut Xml, account: AccountId, currency: &Currency) {
    xml.within("Acct", |xml| {
        xml.text("Id/Othr/Id", &account.to_string());
        xml.text("Ccy", currency.code());
    });
}

fn signed(xml: &mut Xml, currency: &Currency, minor_units: i64) {
    xml.money("Amt", currency, minor_units.unsigned_abs());
    xml.text("CdtDbtInd", if minor_units < 0 { "DBIT" } else { "CRDT" });
}
