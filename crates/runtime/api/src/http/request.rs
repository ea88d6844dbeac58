//! Parses and validates request bodies.
//!
//! An unknown or repeated field is refused. The sender meant something by it, and ignoring it could
//! move money in a way that the sender did not intend.

use axum::extract::Request;
use axum::http::Uri;
use axum::http::header::{CONTENT_TYPE, ORIGIN};
use ledger::{AccountId, Leg, Opening, PaymentStep, Transfer, TransferId};
use schemars::JsonSchema;
use serde::Deserialize;
use serde_json::value::RawValue;
use service::Call;
use wire::{BATCH_MAX, Problem, Terms, text};

use crate::json::{AccountNumber, Amount, Balance, Member, OverdraftLimit, Time, Uuid};

/// A request has this if its body is incomplete, and it says why.
#[derive(Clone)]
pub(crate) struct CutShort(pub Problem);

/// The result of parsing one submitted transfer.
pub(crate) struct ParsedTransfer {
    /// The ID exactly as the sender wrote it, or `None` if it is not a valid ID.
    pub id: Option<String>,
    pub transfer: Result<PaymentStep, Problem>,
}

pub(super) struct Batch<'a> {
    /// Each is valid JSON, and has yet to be read by [`transfer`].
    pub transfers: Vec<&'a RawValue>,
    pub ordered: bool,
}

impl ParsedTransfer {
    pub fn unreadable(problem: Problem) -> Self {
        Self { id: None, transfer: Err(problem) }
    }
}

pub(super) async fn body(request: Request, bytes_max: usize) -> Result<Vec<u8>, Problem> {
    check_content_type(&request)?;
    // No route that has a body takes parameters too.
    no_parameters(request.uri())?;
    let (mut head, body) = request.into_parts();
    // The body is in memory, so only its size can make this fail.
    let body = axum::body::to_bytes(body, bytes_max).await.map_err(|_| {
        Problem::invalid("body_too_large", format!("this path takes at most {bytes_max} bytes"))
    })?;
    match head.extensions.remove() {
        Some(CutShort(problem)) => Err(problem),
        None => Ok(body.into()),
    }
}

/// Refuses a query string. If it were ignored, `?ordered=true` would run a batch in any order.
pub(super) fn no_parameters(uri: &Uri) -> Result<(), Problem> {
    match uri.query() {
        None | Some("") => Ok(()),
        Some(_) => {
            Err(Problem::invalid("invalid_parameter", "this path takes no query parameters"))
        }
    }
}

/// Prevents cross-site request forgery.
///
/// Any content type is normally accepted, because plain `curl -d` labels its body as a form.
/// However, a web page can make a browser post a form to any site, with its user's client
/// certificate. A request from a browser must therefore be JSON, which a browser sends across
/// origins only after a CORS preflight that this API never allows.
fn check_content_type(request: &Request) -> Result<(), Problem> {
    let content_type = request.headers().get(CONTENT_TYPE);
    let is_json = content_type.is_some_and(|name| name.as_bytes().starts_with(b"application/json"));
    if request.headers().contains_key(ORIGIN) && !is_json {
        return Err(Problem::invalid("wrong_content_type", "a browser must send application/json"));
    }
    Ok(())
}

pub(super) type Field<'a> = Option<&'a RawValue>;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Transfer")]
pub(super) struct TransferFields<'a> {
    /// The idempotency key: any 128 bits. The client chooses it, and the ledger remembers it
    /// permanently.
    #[serde(borrow)]
    #[schemars(with = "Uuid")]
    id: Field<'a>,
    #[schemars(with = "AccountNumber")]
    debit: Field<'a>,
    #[schemars(with = "AccountNumber")]
    credit: Field<'a>,
    /// Minor units, from 1 to 2^63 - 1.
    #[schemars(with = "Amount")]
    amount: Field<'a>,
    /// What it is for. Both parties see it on every posting
    /// and notice. It is stored permanently, so it must hold no personal data.
    #[schemars(with = "Option<String>", pattern("^[ -~]{1,35}$"))]
    reference: Field<'a>,
    /// It is declined if its time is at or after this, and a hold expires no later.
    #[schemars(with = "Option<Time>")]
    deadline: Field<'a>,
    /// Hold the funds for this long, instead of moving them. The payee can post or void the hold
    /// until it expires. The payer cannot cancel it.
    #[schemars(with = "Option<u32>", range(min = 1, max = 604_800))]
    hold_seconds: Field<'a>,
    /// More legs, such as fees. All the legs settle together, or none does.
    #[schemars(with = "Option<Vec<LegFields>>", length(max = 3))]
    linked: Option<Vec<&'a RawValue>>,
}

pub(crate) fn transfer(json: &[u8]) -> ParsedTransfer {
    let read = |fields: TransferFields| ParsedTransfer {
        id: string("id", fields.id, |id| text::id(id).map(|_| id.to_owned())).ok(),
        transfer: (|| {
            let transfer = Transfer::new(
                string("id", fields.id, text::id)?,
                string("debit", fields.debit, text::account)?,
                string("credit", fields.credit, text::account)?,
                string("amount", fields.amount, text::amount)?,
            )?;
            let hold = |it| number("hold_seconds", Some(it), text::hold_seconds);
            let linked = fields.linked.iter().flatten().map(|it| leg(it));
            let terms = Terms {
                reference: optional("reference", fields.reference, text::reference)?
                    .unwrap_or_default(),
                deadline: optional("deadline", fields.deadline, text::deadline)?
                    .unwrap_or_default(),
                hold: fields.hold_seconds.map(hold).transpose()?,
                linked: linked.collect::<Result<_, _>>().map_err(|it| it.within("linked"))?,
            };
            Ok(terms.first_step(transfer)?)
        })(),
    };
    object(json).map_or_else(ParsedTransfer::unreadable, read)
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Leg")]
pub(super) struct LegFields<'a> {
    /// It must be the transfer's own.
    #[serde(borrow)]
    #[schemars(with = "AccountNumber")]
    debit: Field<'a>,
    #[schemars(with = "AccountNumber")]
    credit: Field<'a>,
    #[schemars(with = "Amount")]
    amount: Field<'a>,
}

fn leg(json: &RawValue) -> Result<(AccountId, Leg), Problem> {
    let fields: LegFields = object(json.get().as_bytes())?;
    let debit = string("debit", fields.debit, text::account)?;
    let credit = string("credit", fields.credit, text::account)?;
    Ok((debit, Leg { credit, amount: string("amount", fields.amount, text::amount)? }))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BatchRequest<'a> {
    #[serde(borrow)]
    #[schemars(with = "Vec<TransferFields>", length(max = BATCH_MAX))]
    transfers: Vec<&'a RawValue>,
    // Order lets a transfer rely on the earlier ones in its batch. It is off because each
    // change of the debit account costs a round, about 4 ms in a lab. A payroll of 1,000 from
    // one account took about twice one transfer's wait, in order or not. Turn it on when it
    // matters which transfers get the funds. See
    // journal/decisions/111-batches-are-independent-and-chains-keep-order.md and
    // journal/bugs/clients-10-ordered-batch-overtakes.md.
    /// Make the transfers take effect as if they had been sent one after another. Successive debits
    /// of one account are decided together, so a payroll is about as fast as without this. Any
    /// other transfer waits for the answer to the one before it.
    #[serde(default)]
    ordered: bool,
}

pub(super) fn batch(json: &[u8]) -> Result<Batch<'_>, Problem> {
    let BatchRequest { transfers, ordered } = object(json)?;
    if transfers.len() > BATCH_MAX {
        return Err(Problem::too_many("transfers", BATCH_MAX));
    }
    Ok(Batch { transfers, ordered })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OpeningsRequest<'a> {
    #[serde(borrow)]
    #[schemars(with = "Vec<OpeningFields>", length(max = service::OPENINGS_MAX))]
    accounts: Vec<&'a RawValue>,
    /// A random ID for this list. If you send it again with the same one, the accounts that it has
    /// opened get `opened` again, and not `already_open`.
    #[schemars(with = "Option<Uuid>")]
    id: Field<'a>,
    /// Allows owners that have no account yet. It is not needed until a cut-off shows
    /// any member.
    #[serde(default)]
    new_members: bool,
}

/// Returns the call, and whether it may add members.
pub(super) fn openings(json: &[u8]) -> Result<(Call, bool), Problem> {
    let OpeningsRequest { accounts, id, new_members } = object(json)?;
    let mut call = wire::open_accounts(accounts, opening)?;
    if let Some(TransferId(id)) = optional("id", id, text::id)? {
        call.identify_openings(|| (id >> 64) as u64 ^ id as u64);
    }
    Ok((call, new_members))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Opening")]
pub(super) struct OpeningFields<'a> {
    #[serde(borrow)]
    #[schemars(with = "AccountNumber")]
    account: Field<'a>,
    #[schemars(with = "Member")]
    member: &'a RawValue,
    #[schemars(with = "Balance")]
    opening_balance: Field<'a>,
    #[schemars(with = "OverdraftLimit")]
    overdraft_limit: Field<'a>,
}

fn opening(json: &RawValue) -> Result<Opening, Problem> {
    let fields: OpeningFields = object(json.get().as_bytes())?;
    Ok(Opening::new(
        string("account", fields.account, text::account)?,
        number("member", Some(fields.member), text::member)?,
        string("opening_balance", fields.opening_balance, text::balance)?,
        string("overdraft_limit", fields.overdraft_limit, text::limit)?,
    )?)
}

pub(super) fn object<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T, Problem> {
    let json = text::without_bom(json);
    // Serde would also fill a struct from an array, by position.
    if !json.trim_ascii_start().starts_with(b"{") {
        return Err(Problem::invalid("malformed_json", "expected a JSON object"));
    }
    // Given bytes, the parser would check the encoding of each string by itself, which is slower.
    let text = str::from_utf8(json).map_err(|error| error.to_string());
    text.and_then(|text| serde_json::from_str(text).map_err(|error| error.to_string()))
        .map_err(|why| Problem::invalid("malformed_json", why))
}

/// Like [`object`], for a body that may be left out because all its fields may.
pub(super) fn object_or_empty<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T, Problem> {
    object(if text::without_bom(json).trim_ascii().is_empty() { b"{}" } else { json })
}

/// Reads a small number. No digit of it can be lost, so it may be a JSON number or a string.
pub(super) fn number<T>(
    name: &str,
    field: Field,
    read: impl Fn(&str) -> Result<T, Problem>,
) -> Result<T, Problem> {
    match field.map(RawValue::get).filter(|text| !text.starts_with('"')) {
        Some(digits) => read(digits).map_err(|problem| problem.within(name)),
        None => string(name, field, read),
    }
}

pub(super) fn optional<T>(
    name: &str,
    field: Field,
    read: impl Fn(&str) -> Result<T, Problem>,
) -> Result<Option<T>, Problem> {
    field.map(|_| string(name, field, read)).transpose()
}

pub(super) fn string<T>(
    name: &str,
    field: Field,
    read: impl Fn(&str) -> Result<T, Problem>,
) -> Result<T, Problem> {
    let field =
        field.ok_or_else(|| Problem::invalid("missing_field", format!("{name} is missing")))?;
    // The parser has checked the field already, so only an escape needs it again.
    let quoted = field.get().strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    if let Some(text) = quoted.filter(|it| !it.bytes().any(|byte| byte == b'\\')) {
        return read(text).map_err(|problem| problem.within(name));
    }
    let text: String = serde_json::from_str(field.get()).map_err(|_| {
        Problem::invalid(
            "not_a_string",
            format!("{name} must be a string, since JSON numbers lose digits"),
        )
    })?;
    read(&text).map_err(|problem| problem.within(name))
}

/// Reads the body of a request that takes no field.
pub(super) async fn empty_body(request: Request) -> Result<(), Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Fields {}
    let Fields {} = object_or_empty(&body(request, super::SMALL_BYTES_MAX).await?)?;
    Ok(())
}
