//! The messages that list postings: the notification, camt.054, and the statement, camt.053.

use model::{AccountId, Balance, CutoffNumber, Line, PostingCause, Timestamp};

use super::{Written, Xml, clearing_reference, uetr};
use crate::read::Labels;
use crate::{Currency, ids};

/// The schemas' `Max35Text`.
const ID_LEN_MAX: usize = 35;

/// A posting, with the labels of its payment's message as far as they are known.
pub struct Entry {
    pub posting: Line,
    pub labels: Labels,
}

/// One page of an account's statement for the period that ends with a cut-off.
pub struct Statement {
    pub account: AccountId,
    pub cutoff: CutoffNumber,
    /// When the cut-off before was taken, if there was one.
    pub opened_at: Option<Timestamp>,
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
    /// Tells the posting from every other in one ledger. [`ids::event_of_posting`] outlasts a restore.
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
            xml.text("NtryRef", &ids::event_of_posting(posting));
            signed(xml, currency, posting.change);
            xml.text("Sts/Cd", "BOOK");
            xml.time("BookgDt/DtTm", posting.time);
            xml.text("AcctSvcrRef", &ids::key_of(Self::key_of(posting).as_bytes()));
            xml.text("BkTxCd/Prtry/Cd", kind);
            xml.within("NtryDtls/TxDtls", |xml| {
                xml.within("Refs", |xml| {
                    xml.optional("MsgId", labels.message_id());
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
    let (event, time) = (ids::event_of_posting(&entry.posting), entry.posting.time);
    Xml::message(
        "camt.054.001.08",
        "BkToCstmrDbtCdtNtfctn",
        (&event, time),
        |_| {},
        |xml| {
            xml.within("Ntfctn", |xml| {
                xml.text("Id", &event);
                account(xml, entry.posting.account, currency);
                entry.write(xml, currency);
            });
        },
    )
}

impl Statement {
    pub fn write(&self, currency: &Currency) -> Written {
        let &Self { cutoff, opened_at, taken_at, page, is_last, before, ref entries, .. } = self;
        // A restore can lose a cut-off, and its number is then taken again at another time.
        let moment = ids::key_of(taken_at.0.to_string().as_bytes());
        let id = format!("{:.ID_LEN_MAX$}", format!("{}-{cutoff}-{moment:.8}", self.account));
        let after = entries.last().map_or(before, |entry| entry.posting.balance);
        let [oldest, newest] = [entries.first(), entries.last()].map(|it| Some(it?.posting.time));
        // A cut-off has the time at which it was asked for, and postings may join it a moment later.
        let opened_at = [opened_at, oldest, Some(taken_at)].into_iter().flatten().min();
        let balances = [
            if is_last { ("OPBD", before, opened_at) } else { ("ITBD", before, oldest) },
            if page == 1 {
                ("CLBD", after, newest.max(Some(taken_at)))
            } else {
                ("ITBD", after, newest)
            },
        ];
        let subject = format!("{}-{cutoff} {page} {}", self.account, taken_at.0);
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
                    for (kind, Balance(balance), time) in balances {
                        xml.within("Bal", |xml| {
                            xml.text("Tp/CdOrPrtry/Cd", kind);
                            signed(xml, currency, balance);
                            xml.time("Dt/DtTm", time.unwrap_or(taken_at));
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
