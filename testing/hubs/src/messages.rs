//! The messages that the hubs send. Each follows from its payment alone, so its recipient can check every byte.

use crate::hub::Run;
use crate::record::{Fate, Payment};

pub const REJECTION: &str = "AC04";
const CREATED: &str = "<CreDtTm>2026-01-01T09:30:00Z</CreDtTm>";

fn document(kind: &str, element: &str, content: String) -> String {
    format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\
         <Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:{kind}\"><{element}>{content}</{element}></Document>\n"
    )
}

fn agent(role: &str, member: impl std::fmt::Display) -> String {
    format!(
        "<{role}><FinInstnId><ClrSysMmbId><MmbId>{member}</MmbId></ClrSysMmbId></FinInstnId></{role}>"
    )
}

fn customer(role: &str, name: &str, iban: &str) -> String {
    format!(
        "<{role}><Nm>{name}</Nm><PstlAdr><StrtNm>Lange Straße</StrtNm><BldgNb>12</BldgNb><PstCd>10115</PstCd>\
         <TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr></{role}><{role}Acct><Id><IBAN>{iban}</IBAN></Id></{role}Acct>"
    )
}

fn name(prefix: &str, payment: &Payment) -> String {
    match &payment.tx_id {
        Some(tx_id) => format!("<{prefix}TxId>{tx_id}</{prefix}TxId>"),
        None => format!("<{prefix}UETR>{}</{prefix}UETR>", payment.id),
    }
}

/// The text of the first element with this name. It suffices for the gateway's own messages.
pub fn field<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
}

impl Run {
    fn amount(&self, role: &str, minor_units: i64) -> String {
        let (currency, decimals) = (&self.money.0, usize::from(self.money.1));
        let digits = format!("{minor_units:0width$}", width = decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - decimals);
        format!("<{role} Ccy=\"{currency}\">{whole}.{fraction}</{role}>")
    }

    fn payees_agents(&self, payment: &Payment) -> String {
        agent("InstgAgt", self.hubs[payment.payee()].member)
            + &agent("InstdAgt", self.hubs[payment.payer].member)
    }

    fn assignment(&self, payment: &Payment, from: usize) -> String {
        let [from, to] = [from, 1 - from].map(|bank| agent("Agt", self.hubs[bank].member));
        format!(
            "<Assgnmt><Id>C{}</Id><Assgnr>{from}</Assgnr><Assgne>{to}</Assgne>{CREATED}</Assgnmt>",
            payment.id.simple()
        )
    }

    pub fn credit_transfer(&self, payment: &Payment) -> String {
        let payee = match payment.fate {
            Fate::UnknownPayee => "NOBODY".to_owned(),
            _ => self.hubs[payment.payee()].member.to_string(),
        };
        let content = format!(
            "<GrpHdr><MsgId>M{id}</MsgId>{CREATED}<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\
             <CdtTrfTxInf><PmtId><EndToEndId>E{id}</EndToEndId>{}</PmtId><PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl>\
             <LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>{}<ChrgBr>SLEV</ChrgBr>{}{}{}{}\
             <RmtInf><Ustrd>Invoice {id}, for rent &amp; heating in January, with thanks</Ustrd></RmtInf></CdtTrfTxInf>",
            name("", payment),
            self.amount("IntrBkSttlmAmt", payment.amount),
            customer("Dbtr", "Jürgen Müller", "DE02120300000000202051"),
            agent("DbtrAgt", self.hubs[payment.payer].member),
            agent("CdtrAgt", payee),
            customer("Cdtr", "Zoë Ångström", "DE02500105170137075030"),
            id = payment.id.simple(),
        );
        document("pacs.008.001.08", "FIToFICstmrCdtTrf", content)
    }

    pub fn verdict(&self, payment: &Payment) -> String {
        let status = match payment.fate {
            Fate::Reject => &format!(
                "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>{REJECTION}</Cd></Rsn></StsRsnInf>"
            ),
            _ => "<TxSts>ACCP</TxSts>",
        };
        let (id, name, agents) =
            (payment.id.simple(), name("Orgnl", payment), self.payees_agents(payment));
        let content = format!(
            "<GrpHdr><MsgId>V{id}</MsgId>{CREATED}</GrpHdr><TxInfAndSts>{name}{status}{agents}</TxInfAndSts>"
        );
        document("pacs.002.001.10", "FIToFIPmtStsRpt", content)
    }

    pub fn status_request(&self, payment: &Payment) -> String {
        let (id, name) = (payment.id.simple(), name("Orgnl", payment));
        let content =
            format!("<GrpHdr><MsgId>S{id}</MsgId>{CREATED}</GrpHdr><TxInf>{name}</TxInf>");
        document("pacs.028.001.03", "FIToFIPmtStsReq", content)
    }

    pub fn payment_return(&self, payment: &Payment) -> String {
        let content = format!(
            "<GrpHdr><MsgId>R{}</MsgId>{CREATED}<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\
             <TxInf>{}{}{}<RtrRsnInf><Rsn><Cd>FOCR</Cd></Rsn></RtrRsnInf></TxInf>",
            payment.id.simple(),
            name("Orgnl", payment),
            self.amount("RtrdIntrBkSttlmAmt", payment.returned_amount()),
            self.payees_agents(payment),
        );
        document("pacs.004.001.10", "PmtRtr", content)
    }

    pub fn recall(&self, payment: &Payment) -> String {
        let (assignment, name) = (self.assignment(payment, payment.payer), name("Orgnl", payment));
        document(
            "camt.056.001.08",
            "FIToFIPmtCxlReq",
            format!("{assignment}<Undrlyg><TxInf>{name}</TxInf></Undrlyg>"),
        )
    }

    pub fn recall_answer(&self, payment: &Payment) -> String {
        let (assignment, name) =
            (self.assignment(payment, payment.payee()), name("Orgnl", payment));
        let content = format!(
            "{assignment}<Sts><Conf>CNCL</Conf></Sts><CxlDtls><TxInfAndSts>{name}</TxInfAndSts></CxlDtls>"
        );
        document("camt.029.001.09", "RsltnOfInvstgtn", content)
    }
}
