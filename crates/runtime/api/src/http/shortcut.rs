//! Passes a request to its handler. The two routes that carry nearly all traffic skip the router,
//! which allocates about ten times for each request.
//!
//! Invariant: a shortcut leads to the handler that the table of routes names, and only to one that
//! makes a call. A call's permission is checked when it is admitted, so no guard is skipped.

use std::convert::Infallible;

use axum::extract::{Path, Request};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tower::ServiceExt;

use crate::backend::Session;

pub(crate) fn answer(
    router: &Router,
    session: Session,
    mut request: Request,
) -> BoxFuture<'static, Result<Response, Infallible>> {
    let (method, path) = (request.method(), request.uri().path());
    if method == Method::POST && path == "/v1/transfers" {
        return super::transfer(Extension(session), request).map(respond).boxed();
    }
    if method == Method::GET
        && let Some(account) = path.strip_prefix("/v1/accounts/")
        && wire::text::account(account).is_ok()
    {
        let (account, uri) = (Ok(Path(account.to_owned())), request.into_parts().0.uri);
        return super::account(Extension(session), account, uri).map(respond).boxed();
    }
    request.extensions_mut().insert(session);
    router.clone().oneshot(request).boxed()
}

fn respond(result: impl IntoResponse) -> Result<Response, Infallible> {
    Ok(result.into_response())
}
