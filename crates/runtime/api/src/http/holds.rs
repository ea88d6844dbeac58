//! The route for a member's open holds.

use axum::Json;
use axum::http::Uri;
use ledger::OpenHold;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use service::MemberCall;
use wire::text;

use super::members::ask;
use super::pages::{Segment, parameters, segment};
use super::{Caller, ErrorResponse};
use crate::json::{AccountNumber, Amount, PageLimit, Uuid};

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct HoldsParameters {
    /// `payer`, the default, lists the holds on the member's funds, and `payee` those that would credit it.
    #[schemars(extend("enum" = ["payer", "payee"]))]
    side: Option<String>,
    /// The previous page's `next`.
    after: String,
    #[schemars(with = "PageLimit")]
    limit: u64,
}

pub(super) async fn list(
    session: Caller,
    member: Segment,
    uri: Uri,
) -> Result<Json<Value>, ErrorResponse> {
    let HoldsParameters { side, after, limit } = parameters(&uri)?;
    let side = side.as_deref().map(text::hold_side).transpose()?.unwrap_or_default();
    let (after, limit) = (wire::cursor(after)?, wire::page_limit(limit));
    ask(session, &segment(member), MemberCall::Holds { side, after, limit }).await
}

#[derive(JsonSchema, Serialize)]
pub(super) struct HoldList {
    holds: Vec<OpenHoldJson>,
    /// Null on the last page. A page may be short or empty before that.
    next: Option<String>,
}

#[derive(JsonSchema, Serialize)]
#[schemars(rename = "OpenHold")]
struct OpenHoldJson {
    transfer: Uuid,
    /// The member's own.
    account: AccountNumber,
    /// The sum of the legs that would debit or credit that account.
    amount: Amount,
}

impl From<&service::HoldList> for HoldList {
    fn from(list: &service::HoldList) -> Self {
        let json = |it: &OpenHold| OpenHoldJson {
            transfer: it.transfer.into(),
            account: it.account.into(),
            amount: it.amount.into(),
        };
        let next = list.next.as_ref().map(|it| it.0.clone());
        Self { holds: list.holds.iter().map(json).collect(), next }
    }
}
