//! Where each kind of message has the fields that the ledger needs.

use model::{ReasonCode, Timestamp};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use wire::{Problem, text};

use super::{
    Agent, Content, Element, Labels, Money, Name, Original, Payment, Return, Side, malformed,
    one_transaction_only, quote,
};

pub fn payment(message: Element, kind: &str) -> Result<Content, Problem> {
    let transaction = only_transaction(message, "CdtTrfTxInf")?;
    let labels = Labels {
        message: message.identifier("GrpHdr/MsgId")?.map(|id| (id, kind.to_owned())),
        instruction: transaction.identifier("PmtId/InstrId")?,
        end_to_end: transaction.identifier("PmtId/EndToEndId")?,
        transaction: transaction.identifier("PmtId/TxId")?,
    };
    let side = |direct, customers, account: &str| {
        let iban = transaction.text(&format!("{account}/Id/IBAN"))?;
        Ok::<_, Problem>(Side {
            agents: vec![hop(message, transaction, direct)?, agent(transaction, customers)?],
            account: iban.or(transaction.text(&format!("{account}/Id/Othr/Id"))?),
        })
    };
    Ok(Content::Payment(Payment {
        name: name(transaction, "PmtId/UETR", "PmtId/TxId")?,
        labels,
        money: required_money(transaction, "IntrBkSttlmAmt")?,
        total: money(message, "GrpHdr/TtlIntrBkSttlmAmt")?,
        payer: side("InstgAgt", "DbtrAgt", "DbtrAcct")?,
        payee: side("InstdAgt", "CdtrAgt", "CdtrAcct")?,
        accepted_at: time(transaction, "AccptncDtTm")?,
    }))
}

/// Some schemes give the status and its reason only for the group.
pub fn verdict(message: Element, _: &str) -> Result<Content, Problem> {
    let transaction = only_transaction(message, "TxInfAndSts")?;
    let original = original(message, transaction, "OrgnlGrpInfAndSts")?;
    let of_group = message.text("OrgnlGrpInfAndSts/GrpSts")?;
    let status = transaction.text("TxSts")?.or(of_group.clone()).unwrap_or_default();
    let unsupported = |why| Err(Problem::invalid("unsupported_status", why));
    match status.as_str() {
        "RJCT" => {
            let of_group = || code(message, "OrgnlGrpInfAndSts/StsRsnInf");
            let code = code(transaction, "StsRsnInf").or_else(of_group);
            Ok(Content::Reject(original, code.unwrap_or_default()))
        }
        _ if of_group.as_deref() == Some("RJCT") => {
            unsupported(format!("GrpSts is RJCT, but TxSts is {}", quote(&status)))
        }
        "ACCP" | "ACTC" | "ACSP" => Ok(Content::Accept(original)),
        _ => unsupported(format!(
            "the status is {}; accept a payment with ACCP, ACTC or ACSP, or reject it with RJCT",
            quote(&status)
        )),
    }
}

pub fn status_request(message: Element, _: &str) -> Result<Content, Problem> {
    let transaction = only_transaction(message, "TxInf")?;
    original(message, transaction, "OrgnlGrpInf").map(Content::StatusRequest)
}

pub fn payment_return(message: Element, kind: &str) -> Result<Content, Problem> {
    let transaction = only_transaction(message, "TxInf")?;
    let mut original = original(message, transaction, "OrgnlGrpInf")?;
    if original.debtor_agent.names.is_empty() {
        // A return's chain runs the other way.
        original.debtor_agent = agent(transaction, "RtrChain/CdtrAgt")?;
    }
    let (message_id, return_id) =
        (message.identifier("GrpHdr/MsgId")?, transaction.identifier("RtrId")?);
    let unnamed = || Problem::invalid("invalid_id", "a return needs a RtrId, or else a MsgId");
    Ok(Content::Return(Return {
        name: return_id.clone().or(message_id.clone()).ok_or_else(unnamed)?,
        labels: Labels {
            message: message_id.map(|id| (id, kind.to_owned())),
            instruction: return_id,
            ..original.labels.clone()
        },
        original,
        money: required_money(transaction, "RtrdIntrBkSttlmAmt")?,
        total: money(message, "GrpHdr/TtlRtrdIntrBkSttlmAmt")?,
        code: code(transaction, "RtrRsnInf").unwrap_or_default(),
    }))
}

pub fn recall(message: Element, _: &str) -> Result<Content, Problem> {
    let transaction = only_transaction(message, "Undrlyg/TxInf")?;
    original(message, transaction, "Undrlyg/OrgnlGrpInfAndCxl").map(Content::Recall)
}

pub fn recall_answer(message: Element, _: &str) -> Result<Content, Problem> {
    let transaction = only_transaction(message, "CxlDtls/TxInfAndSts")?;
    let original = original(message, transaction, "CxlDtls/OrgnlGrpInfAndSts")?;
    let agents = [agent(message, "Assgnmt/Assgnr/Agt")?, agent(message, "Assgnmt/Assgne/Agt")?];
    Ok(Content::RecallAnswer(Original { agents, ..original }))
}

fn only_transaction<'a>(message: Element<'a>, path: &str) -> Result<Element<'a>, Problem> {
    let count = message.text("GrpHdr/NbOfTxs")?.filter(|it| it.trim_start_matches('0') != "1");
    match (&message.all(path)[..], count) {
        (&[one], None) => Ok(one),
        ([_], Some(count)) => Err(one_transaction_only(&format!("NbOfTxs is {}", quote(&count)))),
        (all, _) => Err(one_transaction_only(&format!("the message has {} {path}", all.len()))),
    }
}

fn original(message: Element, transaction: Element, group: &str) -> Result<Original, Problem> {
    let group = transaction.one("OrgnlGrpInf")?.or(message.one(group)?);
    let of_group = |path| group.map_or(Ok(None), |group| group.identifier(path));
    Ok(Original {
        name: name(transaction, "OrgnlUETR", "OrgnlTxId")?,
        labels: Labels {
            message: of_group("OrgnlMsgId")?.zip(of_group("OrgnlMsgNmId")?),
            instruction: transaction.identifier("OrgnlInstrId")?,
            end_to_end: transaction.identifier("OrgnlEndToEndId")?,
            transaction: transaction.identifier("OrgnlTxId")?,
        },
        agents: [hop(message, transaction, "InstgAgt")?, hop(message, transaction, "InstdAgt")?],
        debtor_agent: agent(transaction, "OrgnlTxRef/DbtrAgt")?,
    })
}

fn name(transaction: Element, uetr: &str, tx_id: &str) -> Result<Name, Problem> {
    if let Some(id) = transaction.text(uetr)? {
        return text::id(&id)
            .map(Name::Uetr)
            .map_err(|it| it.within(format!("{uetr} {}", quote(&id))));
    }
    let unnamed = || Problem::invalid("invalid_id", format!("the message needs {uetr} or {tx_id}"));
    transaction.identifier(tx_id)?.map(Name::TxId).ok_or_else(unnamed)
}

/// The instructing or the instructed agent, which may be in the transaction or in the group header.
fn hop(message: Element, transaction: Element, role: &str) -> Result<Agent, Problem> {
    match agent(transaction, role)? {
        own if own.names.is_empty() => agent(message, &format!("GrpHdr/{role}")),
        own => Ok(own),
    }
}

fn agent(parent: Element, path: &str) -> Result<Agent, Problem> {
    let Some(institution) = parent.one(&format!("{path}/FinInstnId"))? else {
        return Ok(Agent::default());
    };
    // Early versions have `BIC`.
    let names = ["BICFI", "BIC", "ClrSysMmbId/MmbId"].map(|path| institution.text(path));
    Ok(Agent { names: names.into_iter().filter_map(Result::transpose).collect::<Result<_, _>>()? })
}

fn money(parent: Element, path: &str) -> Result<Option<Money>, Problem> {
    let Some(amount) = parent.one(path)? else { return Ok(None) };
    let currency = amount.0.attribute("Ccy").unwrap_or_default().to_owned();
    Ok(Some(Money { currency, text: amount.value()? }))
}

fn required_money(parent: Element, path: &str) -> Result<Money, Problem> {
    let missing = || Problem::invalid("invalid_amount", format!("the message has no {path}"));
    money(parent, path)?.ok_or_else(missing)
}

/// The first reason that the ledger can store, which takes four letters or digits.
fn code(parent: Element, reasons: &str) -> Option<ReasonCode> {
    let codes =
        ["Cd", "Prtry"].into_iter().flat_map(|it| parent.all(&format!("{reasons}/Rsn/{it}")));
    codes.filter_map(|it| it.value().ok()).find_map(|text| text.parse().ok())
}

fn time(parent: Element, path: &str) -> Result<Option<Timestamp>, Problem> {
    let Some(text) = parent.text(path)? else { return Ok(None) };
    match OffsetDateTime::parse(&text, &Rfc3339) {
        Ok(time) => Ok(Some(Timestamp((time.unix_timestamp_nanos().max(0) / 1_000_000) as u64))),
        Err(_) if OffsetDateTime::parse(&format!("{text}Z"), &Rfc3339).is_ok() => Ok(None),
        Err(_) => Err(malformed(format!(
            "{path} {} is not a time such as 2026-01-01T09:30:00+01:00",
            quote(&text)
        ))),
    }
}
