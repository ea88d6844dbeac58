//! Writes a call as JSON, and reads the answer back into the reply that gRPC would have given.
//!
//! The reading follows `proto/openapi.json`, and shares none of the code with which a node writes.

mod feed;
mod payments;

use std::borrow::Cow;
use std::io::Write;
use std::str::FromStr;
use std::time::UNIX_EPOCH;

use http::StatusCode;
use model::{Account, AccountStatus, Decision, Outcome, Timestamp, Transfer, TransferId};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde::de::value::{Error, StrDeserializer};
use service::{Batch, Call, Reply, RetryReason};
use uuid::Uuid;
use wire::text;

pub(super) use self::feed::feed_page;

/// Stands for an answer that is malformed, names another ID, or has the wrong HTTP status. It fits
/// no call, so the run fails. Retrying would hide the fault.
pub(super) const MALFORMED: Reply = Reply::Batch(Vec::new());
const TRANSFER_BYTES: usize = 144;

/// Returns the request's path, and its body if it is a POST.
pub(super) fn request(call: &Call) -> (Cow<'static, str>, Option<Vec<u8>>) {
    let mut body = Vec::with_capacity(TRANSFER_BYTES * call.transfers().len());
    let path = match call {
        Call::Balance(account) => return (format!("/v1/accounts/{account}").into(), None),
        Call::Lookup(id) => {
            return (format!("/v1/transfers/{}", Uuid::from_u128(id.0)).into(), None);
        }
        Call::Transfer(transfer) => {
            write_transfer(&mut body, transfer);
            "/v1/transfers"
        }
        Call::Batch(Batch { transfers, ordered }) => {
            write!(body, r#"{{"ordered":{ordered},"transfers":["#).expect("memory takes it");
            for (place, transfer) in transfers.iter().enumerate() {
                body.extend((place > 0).then_some(b','));
                write_transfer(&mut body, transfer);
            }
            body.extend(b"]}");
            "/v1/transfers/batch"
        }
        Call::Payment(call) => return payments::request(call),
        _ => unreachable!("the workload makes no such call"),
    };
    (path.into(), Some(body))
}

fn write_transfer(body: &mut Vec<u8>, &Transfer { id, debit, credit, amount, .. }: &Transfer) {
    let (id, amount) = (Uuid::from_u128(id.0), amount.get());
    write!(body, r#"{{"id":"{id}","debit":"{debit}","credit":"{credit}","amount":"{amount}"}}"#)
        .expect("memory takes it");
}

/// The fields of every kind of answer.
#[derive(Deserialize)]
struct Fields<'a> {
    id: Option<&'a str>,
    outcome: Option<&'a str>,
    reason: Option<&'a str>,
    time: Option<&'a str>,
    replayed: Option<bool>,
    results: Option<Vec<Fields<'a>>>,
    debit: Option<&'a str>,
    credit: Option<&'a str>,
    amount: Option<&'a str>,
    account: Option<&'a str>,
    member: Option<u64>,
    balance: Option<&'a str>,
    overdraft_limit: Option<&'a str>,
    status: Option<AccountStatus>,
    step: Option<u8>,
    expires: Option<&'a str>,
    reference: Option<String>,
    deadline: Option<&'a str>,
    hold_seconds: Option<u32>,
    linked: Option<Vec<Fields<'a>>>,
    steps: Option<Vec<Fields<'a>>>,
    kind: Option<&'a str>,
    code: Option<&'a str>,
    return_id: Option<&'a str>,
    state: Option<&'a str>,
    returned: Option<&'a str>,
}

pub(super) fn reply(call: &Call, status: StatusCode, body: &[u8]) -> Reply {
    let fields = str::from_utf8(body).ok().and_then(|body| serde_json::from_str(body).ok());
    fields.and_then(|fields| read(call, status.as_u16(), fields)).unwrap_or(MALFORMED)
}

fn read(call: &Call, status: u16, fields: Fields) -> Option<Reply> {
    Some(match (call, status, fields.reason) {
        (_, 429, _) => Reply::Retry(RetryReason::RateLimited),
        (_, 503, _) => fields.retry(),
        (Call::Transfer(transfer), ..) => match (fields.result(transfer.id)?, status) {
            (reply @ Reply::Decided { .. }, 200)
            | (reply @ Reply::Conflict, 409)
            | (reply @ Reply::Forbidden, 403) => reply,
            _ => return None,
        },
        (Call::Batch(Batch { transfers, .. }), 200, _) => {
            let results = fields.results.filter(|results| results.len() == transfers.len())?;
            let replies = results.iter().zip(transfers).map(|(result, it)| result.result(it.id));
            Reply::Batch(replies.collect::<Option<_>>()?)
        }
        (Call::Payment(call), ..) => fields.step_reply(call.id(), status)?,
        (Call::Lookup(_), 200, _) if fields.hold_seconds.is_some() => fields.history()?,
        (Call::Balance(_), 200, _) => Reply::Account(fields.account()?.into()),
        (Call::Balance(_), 404, Some("unknown_account")) => Reply::UnknownAccount,
        (Call::Lookup(_), 200, _) => Reply::Decision(fields.decision()?.into()),
        (Call::Lookup(_), 404, Some("unknown_transfer")) => Reply::UnknownTransfer,
        (Call::Lookup(_), 404, Some("funding_id")) => Reply::FundingId,
        (Call::Balance(_) | Call::Lookup(_), 403, _) => Reply::Forbidden,
        _ => return None,
    })
}

impl Fields<'_> {
    fn result(&self, id: TransferId) -> Option<Reply> {
        text::id(self.id?).ok().filter(|&named| named == id)?;
        Some(match self.outcome? {
            "conflict" => Reply::Conflict,
            "forbidden" => Reply::Forbidden,
            "retry" => self.retry(),
            _ => Reply::Decided {
                outcome: self.outcome()?,
                time: self.time()?,
                replayed: self.replayed?,
            },
        })
    }

    fn retry(&self) -> Reply {
        Reply::Retry(self.reason().unwrap_or(RetryReason::OutcomeUnknown))
    }

    fn decision(&self) -> Option<Decision> {
        let [debit, credit] = [self.debit?, self.credit?].map(|it| text::account(it).ok());
        let (id, amount) = (text::id(self.id?).ok()?, text::amount(self.amount?).ok()?);
        let transfer = Transfer::new(id, debit?, credit?, amount).ok()?;
        Some(Decision { transfer, outcome: self.outcome()?, time: self.time()? })
    }

    fn account(&self) -> Option<Account> {
        Some(Account {
            id: text::account(self.account?).ok()?,
            member: self.member?.try_into().ok()?,
            balance: text::balance(self.balance?).ok()?,
            limit: text::limit(self.overdraft_limit?).ok()?,
            status: self.status?,
        })
    }

    fn outcome(&self) -> Option<Outcome> {
        match self.outcome? {
            "settled" => self.reason.is_none().then_some(Outcome::Settled),
            "declined" => self.reason().map(Outcome::Declined),
            _ => None,
        }
    }

    fn reason<T: DeserializeOwned>(&self) -> Option<T> {
        reason(self.reason?)
    }

    fn time(&self) -> Option<Timestamp> {
        timestamp(self.time?)
    }
}

fn reason<T: DeserializeOwned>(name: &str) -> Option<T> {
    T::deserialize(StrDeserializer::<Error>::new(name)).ok()
}

/// Reads a reference or a code, either of which may be absent.
fn parsed<T: Default + FromStr>(text: Option<&str>) -> Option<T> {
    text.map_or_else(|| Some(T::default()), |text| text.parse().ok())
}

fn timestamp(text: &str) -> Option<Timestamp> {
    let time = humantime::parse_rfc3339(text).ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(Timestamp(time.as_millis() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_with_the_wrong_id_status_or_number_of_results_is_not_accepted() {
        let [debit, credit] = [12, 34].map(|number| number.try_into().unwrap());
        let transfer = Transfer::new(TransferId(1), debit, credit, 5.try_into().unwrap()).unwrap();
        let settled = |id| {
            let rest = r#""outcome":"settled","time":"1970-01-01T00:00:01.042Z","replayed":false"#;
            format!(r#"{{"id":"{}",{rest}}}"#, Uuid::from_u128(id))
        };
        let read = |call: &Call, status: u16, body: &str| {
            reply(call, status.try_into().unwrap(), body.as_bytes())
        };
        let single = Call::Transfer(transfer);
        let decided =
            Reply::Decided { outcome: Outcome::Settled, time: Timestamp(1_042), replayed: false };
        assert_eq!(read(&single, 200, &settled(1)), decided);
        assert_eq!(read(&single, 200, &settled(2)), MALFORMED);
        assert_eq!(read(&single, 409, &settled(1)), MALFORMED);
        let no_quorum = Reply::Retry(RetryReason::NoQuorum);
        assert_eq!(read(&single, 503, r#"{"reason":"no_quorum"}"#), no_quorum);

        let batch = |len| Call::Batch(Batch { transfers: vec![transfer; len], ordered: false });
        let results = format!(r#"{{"results":[{}]}}"#, settled(1));
        assert_eq!(read(&batch(1), 200, &results), Reply::Batch(vec![decided]));
        assert_eq!(read(&batch(2), 200, &results), MALFORMED);
    }
}
