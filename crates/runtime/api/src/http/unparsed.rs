//! JSON errors for input that could not be parsed as an HTTP request.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::response::{IntoResponse, Response};
use config::LEDGER_HEADER;
use framing::Flaw;
use uuid::Uuid;
use wire::Problem;

/// The whole response to a request that came without TLS.
pub(crate) fn tls_required(ledger: Uuid) -> String {
    let problem =
        Problem::invalid("tls_required", "use https, with a member's or an operator's certificate");
    let json = serde_json::to_string(&problem).expect("a problem is plain data");
    let headers = format!("content-type: application/json\r\ncontent-length: {}", json.len());
    format!(
        "HTTP/1.1 400 Bad Request\r\n{headers}\r\n{LEDGER_HEADER}: {ledger}\r\nconnection: close\r\n\r\n{json}"
    )
}

pub(crate) fn refuse_unreadable(flaw: Flaw) -> Response {
    let (status, reason, message) = match flaw {
        Flaw::Malformed => {
            (StatusCode::BAD_REQUEST, "malformed_request", "that is not a well-formed HTTP request")
        }
        Flaw::HeadTooLarge => (
            StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            "head_too_large",
            "a request may have at most 64 KiB of URL and headers, and 100 headers over HTTP/1.1",
        ),
    };
    (status, [(CONNECTION, "close")], Json(Problem::invalid(reason, message))).into_response()
}
