//! JSON errors for input that could not be parsed as an HTTP request.
//!
//! hyper answers an unparsable HTTP/1.1 request itself, with a status and no body, and has no hook
//! to change that. All of our own errors have a body, so hyper's response can be recognised in the
//! outgoing bytes and replaced.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::http::StatusCode;
use bytes::{Buf, Bytes};
use config::LEDGER_HEADER;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use uuid::Uuid;
use wire::Problem;

/// Builds a complete HTTP/1.1 error response, after which the connection is closed.
pub(crate) fn closing_response(status: u16, problem: &Problem, ledger: Uuid) -> Bytes {
    let status = StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_REQUEST);
    let json = serde_json::to_string(problem).expect("a problem is plain data");
    let headers = format!("content-type: application/json\r\ncontent-length: {}", json.len());
    format!("HTTP/1.1 {status}\r\n{headers}\r\n{LEDGER_HEADER}: {ledger}\r\nconnection: close\r\n\r\n{json}")
        .into()
}

pub(crate) fn head_too_large() -> Problem {
    let message =
        "a request may have at most 64 KiB of URL and headers, and 100 headers over HTTP/1.1";
    Problem::invalid("head_too_large", message)
}

/// A stream wrapper that replaces hyper's bodyless error response with a JSON one.
pub(crate) struct JsonErrorStream<S> {
    stream: S,
    ledger: Uuid,
    unsent: Bytes,
}

impl<S> JsonErrorStream<S> {
    pub fn new(stream: S, ledger: Uuid) -> Self {
        Self { stream, ledger, unsent: Bytes::new() }
    }
}

fn replacement_for(written: &[u8], ledger: Uuid) -> Option<Bytes> {
    let head = written.strip_prefix(b"HTTP/1.1 ").filter(|head| head.starts_with(b"4"))?;
    let head =
        str::from_utf8(head).ok().filter(|head| head.contains("\r\ncontent-length: 0\r\n"))?;
    let malformed =
        Problem::invalid("malformed_request", "that is not a well-formed HTTP/1.1 request");
    Some(match head.get(..3)?.parse().ok()? {
        414 | 431 => closing_response(431, &head_too_large(), ledger),
        status => closing_response(status, &malformed, ledger),
    })
}

impl<S: AsyncWrite + Unpin> AsyncWrite for JsonErrorStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Some(response) = replacement_for(bytes, self.ledger) else {
            return Pin::new(&mut self.stream).poll_write(context, bytes);
        };
        self.unsent = response;
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, unsent, .. } = self.get_mut();
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => unsent.advance(sent),
            }
        }
        Pin::new(stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for JsonErrorStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, into)
    }
}
