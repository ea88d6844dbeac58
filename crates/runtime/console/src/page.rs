//! The page's files, which are built into the program.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::Redirect;
use axum::routing::get;

/// The Content Security Policy, with which the browser blocks loading anything from another origin,
/// and blocks other pages from framing this one.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 14] = [
    ("", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("icon.svg", "image/svg+xml", include_str!("../page/icon.svg")),
    ("style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("books.js", SCRIPT, include_str!("../page/books.js")),
    ("charts.js", SCRIPT, include_str!("../page/charts.js")),
    ("cluster.js", SCRIPT, include_str!("../page/cluster.js")),
    ("draw.js", SCRIPT, include_str!("../page/draw.js")),
    ("ledger.js", SCRIPT, include_str!("../page/ledger.js")),
    ("main.js", SCRIPT, include_str!("../page/main.js")),
    ("map.js", SCRIPT, include_str!("../page/map.js")),
    ("oversight.js", SCRIPT, include_str!("../page/oversight.js")),
    ("parts.js", SCRIPT, include_str!("../page/parts.js")),
    ("request.js", SCRIPT, include_str!("../page/request.js")),
    ("timeline.js", SCRIPT, include_str!("../page/timeline.js")),
];

/// Returns the routes under `/console` for the static files, which contain no ledger data.
pub fn page<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let router = Router::new().route("/console", get(Redirect::to("/console/")));
    FILES.into_iter().fold(router, |router, (name, kind, text)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(&format!("/console/{name}"), get((headers, text)))
    })
}
