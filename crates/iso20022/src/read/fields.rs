//! Where each kind of message has the fields that the ledger needs.

use model::ReasonCode;
use wire::{Problem, text};

use super::{
    Account, Agent, Content, Element, Kind, Labels, Money, Name, Original, Payment, Return, Side,
    Sums, Terms, malformed, one_transaction_only, quote, terms,
};

pub fn payment(message: Element, kind: &str) -> Result<Content, Problem> {
    let transaction = only_transaction(message, "CdtTrfTxInf")?;
    let labels = Labels {
        message: message.identifier("GrpHdr/MsgId")?.map(|id| (id, kind.to_owned())),
        instruction: transaction.identifier("PmtId/InstrId")?,
        end_to_end: transaction.identifier("PmtId/EndToEndId")?,
        transaction: transaction.identifier("PmtId/TxId")?,
    };
    let side = |direct, customers, customers_account| {
        Ok::<_, Problem>(Side {
            hop: hop(message, transaction, direct)?,
            end: agent(transaction, customers)?,
            account: account(transaction, customers_account)?,
        })
    };
    Ok(Content::Payment(Payment {
        name: name(transaction, "PmtId/UETR", "PmtId/TxId")?,
        labels,
        sums: sums(message, transaction, "IntrBkSttlmAmt")?,
        payer: side("InstgAgt", "DbtrAgt", "DbtrAcct")?,
        payee: side("InstdAgt", "CdtrAgt", "CdtrAcct")?,
        accepted_at: terms::time(transaction, "AccptncDtTm")?,
        terms: Terms::read(message, transaction),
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
            let of_group = code(message, "OrgnlGrpInfAndSts/StsRsnInf")?;
            let code = code(transaction, "StsRsnInf")?.or(of_group);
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
    // A return's chain runs the other way.
    for (end, path) in original.ends.iter_mut().zip(["RtrChain/CdtrAgt", "RtrChain/DbtrAgt"]) {
        if end.names.is_empty() {
            *end = agent(transaction, path)?;
        }
    }
    let (message_id, return_id) =
        (message.identifier("GrpHdr/MsgId")?, transaction.identifier("RtrId")?);
    let unnamed = || Problem::invalid("invalid_id", "a return needs a RtrId, or else a MsgId");
    Ok(Content::Return(Return {
        name: return_id.clone().or(message_id.clone()).ok_or_else(unnamed)?,
        labels: Labels {
            message: message_id.map(|id| (id, kind.to_owned())),
            instruction: return_id,
            ..Labels::default()
        },
        original,
        sums: sums(message, transaction, "RtrdIntrBkSttlmAmt")?,
        code: code(transaction, "RtrRsnInf")?.unwrap_or_default(),
        terms: Terms::read(message, transaction),
    }))
}

pub fn recall(message: Element, _: &str) -> Result<Content, Problem> {
    assigned(message, "Undrlyg/TxInf", "Undrlyg/OrgnlGrpInfAndCxl").map(Content::Recall)
}

pub fn recall_answer(message: Element, _: &str) -> Result<Content, Problem> {
    assigned(message, "CxlDtls/TxInfAndSts", "CxlDtls/OrgnlGrpInfAndSts").map(Content::RecallAnswer)
}

/// The messages of an investigation name their sender and receiver in an assignment.
fn assigned(message: Element, transaction: &str, group: &str) -> Result<Original, Problem> {
    let hop = [agent(message, "Assgnmt/Assgnr/Agt")?, agent(message, "Assgnmt/Assgne/Agt")?];
    Ok(Original { hop, ..original(message, only_transaction(message, transaction)?, group)? })
}

fn only_transaction<'a>(message: Element<'a>, path: &str) -> Result<Element<'a>, Problem> {
    let count = message.text("GrpHdr/NbOfTxs")?.filter(|it| it.trim_start_matches('0') != "1");
    match (&message.all(path)?[..], count) {
        (&[one], None) => Ok(one),
        ([_], Some(count)) => Err(one_transaction_only(&format!("NbOfTxs is {}", quote(&count)))),
        (all, _) => Err(one_transaction_only(&format!("the message has {} {path}", all.len()))),
    }
}

fn original(message: Element, transaction: Element, group: &str) -> Result<Original, Problem> {
    let (mut kinds, mut message_id) = (Vec::new(), None);
    for group in [transaction.one("OrgnlGrpInf")?, message.one(group)?].into_iter().flatten() {
        let named = group.identifier("OrgnlMsgNmId")?;
        kinds.extend(named.and_then(|text| Some((Kind::named(&text)?, text))));
        message_id = message_id.or(group.identifier("OrgnlMsgId")?);
    }
    let of_reference = money(transaction, "OrgnlTxRef/IntrBkSttlmAmt")?;
    Ok(Original {
        name: name(transaction, "OrgnlUETR", "OrgnlTxId")?,
        kinds,
        message_id,
        instruction: transaction.identifier("OrgnlInstrId")?,
        end_to_end: transaction.identifier("OrgnlEndToEndId")?,
        transaction: transaction.identifier("OrgnlTxId")?,
        money: money(transaction, "OrgnlIntrBkSttlmAmt")?.or(of_reference),
        hop: [hop(message, transaction, "InstgAgt")?, hop(message, transaction, "InstdAgt")?],
        ends: [
            agent(transaction, "OrgnlTxRef/DbtrAgt")?,
            agent(transaction, "OrgnlTxRef/CdtrAgt")?,
        ],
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
    let (own, of_group) = (agent(transaction, role)?, agent(message, &format!("GrpHdr/{role}"))?);
    Ok(Agent { names: [own.names, of_group.names].concat() })
}

fn agent(parent: Element, path: &str) -> Result<Agent, Problem> {
    let Some(institution) = parent.one(&format!("{path}/FinInstnId"))? else {
        return Ok(Agent::default());
    };
    // Early versions have `BIC`.
    let names = ["BICFI", "BIC", "ClrSysMmbId/MmbId"].map(|path| institution.text(path));
    Ok(Agent { names: names.into_iter().filter_map(Result::transpose).collect::<Result<_, _>>()? })
}

fn account(transaction: Element, role: &str) -> Result<Option<Account>, Problem> {
    let number = |path| transaction.text(&format!("{role}/Id/{path}"));
    match (number("IBAN")?, number("Othr/Id")?) {
        (Some(_), Some(_)) => Err(malformed(format!("{role} has both an IBAN and another number"))),
        (iban, other) => Ok(iban.map(Account::Iban).or(other.map(Account::Other))),
    }
}

fn money(parent: Element, path: &str) -> Result<Option<Money>, Problem> {
    let Some(amount) = parent.one(path)? else { return Ok(None) };
    let currency = amount.attribute("Ccy")?.unwrap_or_default().to_owned();
    Ok(Some(Money { currency, text: amount.value()? }))
}

fn sums(message: Element, transaction: Element, name: &str) -> Result<Sums, Problem> {
    let missing = || Problem::invalid("invalid_amount", format!("the message has no {name}"));
    let total = money(message, &format!("GrpHdr/Ttl{name}"))?;
    let money = money(transaction, name)?.ok_or_else(missing)?;
    let in_its_currency = |text| Money { currency: money.currency.clone(), text };
    let control = message.text("GrpHdr/CtrlSum")?.map(in_its_currency);
    Ok(Sums { money, totals: total.into_iter().chain(control).collect() })
}

/// The first reason that the ledger can store, which takes four letters or digits.
fn code(parent: Element, reasons: &str) -> Result<Option<ReasonCode>, Problem> {
    let all = |form| parent.all(&format!("{reasons}/Rsn/{form}"));
    let codes = [all("Cd")?, all("Prtry")?].concat();
    Ok(codes.into_iter().filter_map(|it| it.value().ok()).find_map(|text| text.parse().ok()))
}
