//! A local HTTP proxy that gives one operator's browser read-only access to the cluster.
//!
//! The browser authenticates with a random key. The link carries the key in its fragment, which is
//! never sent to a server or logged, and the page then sends it in a header. No cookie is used. A
//! request that another site triggers therefore carries no credentials, and programs on other ports
//! of this machine never receive the key.
//!
//! Invariant: without the key, only the static page can be fetched. With the key, only reads and a
//! lab's fault switches are possible.
//!
//! Invariant: the witness speaks only for itself, and says nothing of money. It runs at the least
//! guarded location, and the page believes whatever it is given.

use std::collections::BTreeMap;
use std::fmt;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use axum::extract::{Path, Request, State};
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, put};
use axum::{Json, Router};
use config::{Cluster, LEDGER_HEADER, Site};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use service::{RetryReason, Status};
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;

use crate::upstream::{Roster, Upstream};

/// How long a refresh of the page waits for a node that is frozen or unreachable.
const VIEW_TIMEOUT: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// The request header that names the node to send a read to.
const NODE_HEADER: &str = "meridian-node";

/// The faults that can be injected into a lab. A real cluster has none, and its proxy has no route
/// for them.
pub trait Switches: Send + Sync + 'static {
    /// Returns whether each part is currently broken.
    fn broken(&self) -> Result<BTreeMap<&'static str, bool>>;
    /// Breaks or repairs a part. This may block.
    fn set(&self, part: &str, broken: bool) -> Result<()>;
}

/// A running proxy. Dropping it stops the proxy, and its key is then no longer valid.
pub struct Proxy {
    link: String,
    _runtime: Runtime,
}

struct Shared {
    key: String,
    ledger: HeaderValue,
    roster: Mutex<Roster>,
    switches: Option<Arc<dyn Switches>>,
}

impl Shared {
    fn roster(&self) -> MutexGuard<'_, Roster> {
        self.roster.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Proxy {
    /// Starts the proxy on 127.0.0.1. Port 0 means any free port.
    pub fn open(cluster: &Cluster, port: u16, switches: Option<Arc<dyn Switches>>) -> Result<Self> {
        let ledger = HeaderValue::try_from(cluster.id.to_string())?;
        let roster = Mutex::new(Roster::new(cluster, ledger.clone())?);
        let key = format!("{:032x}", rand::random::<u128>());
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port)));
        let listener =
            listener.with_context(|| format!("cannot listen on port {port}; choose another"))?;
        let link = format!("http://{}/console/#{key}", listener.local_addr()?);
        runtime.spawn(
            axum::serve(listener, router(Arc::new(Shared { key, ledger, roster, switches })))
                .into_future(),
        );
        Ok(Self { link, _runtime: runtime })
    }

    /// Returns the console's URL, including the key. Anyone who has it and can reach this machine's
    /// loopback interface can read every account.
    pub fn link(&self) -> &str {
        &self.link
    }
}

fn router(shared: Arc<Shared>) -> Router {
    let mut authenticated = Router::new()
        .route("/console/views", get(views))
        .route("/v1/accounts/{account}", get(read))
        .route("/v1/transfers/{id}", get(read))
        .route("/v1/accounts/{account}/statement", get(read))
        .route("/v1/members/{member}/position", get(read))
        .route("/v1/audit", get(read))
        .route("/v1/proposals", get(read))
        .route("/v1/cutoffs", get(read))
        .route("/v1/cutoffs/latest", get(read));
    if let Some(switches) = &shared.switches {
        authenticated =
            authenticated.route("/console/lab/{part}", put(switch).with_state(switches.clone()));
    }
    authenticated
        .route_layer(middleware::from_fn_with_state(shared.clone(), check_key))
        .merge(crate::page())
        .route("/", get(Redirect::to("/console/")))
        .layer(middleware::map_response_with_state(shared.clone(), name_ledger))
        .with_state(shared)
}

/// Adds the ledger ID header, unless the response was relayed from a node and already has the
/// node's own.
async fn name_ledger(State(shared): State<Arc<Shared>>, mut response: Response) -> Response {
    response.headers_mut().entry(LEDGER_HEADER).or_insert(shared.ledger.clone());
    response
}

async fn check_key(State(shared): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    let offered =
        request.headers().get(AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    if !offered.is_some_and(|key| key.ct_eq(shared.key.as_bytes()).into()) {
        return problem(
            StatusCode::UNAUTHORIZED,
            "no_key",
            "open the link that `meridian console` printed",
        );
    }
    ([(CACHE_CONTROL, "no-store")], next.run(request).await).into_response()
}

#[derive(Default, Serialize)]
struct Gathered {
    views: Vec<Box<RawValue>>,
    /// The error for each node that returned no view.
    silent: BTreeMap<String, String>,
    lab: Option<BTreeMap<&'static str, bool>>,
    /// The later ledger that a data node serves, if any does.
    replaced_by: Option<String>,
    /// Whether a data node says that the operator's certificate is revoked.
    revoked: bool,
}

/// The body of a node's error.
#[derive(Debug, Deserialize)]
struct Refusal {
    reason: String,
    message: String,
    ledger: Option<String>,
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

async fn views(State(shared): State<Arc<Shared>>, uri: Uri) -> Json<Gathered> {
    let path = format!("{}?{}", uri.path(), uri.query().unwrap_or_default());
    let upstreams = shared.roster().upstreams();
    let answers = join_all(upstreams.iter().map(|upstream| view(upstream, &path))).await;
    let lab = shared.switches.as_ref().and_then(|switches| switches.broken().ok());
    let mut gathered = Gathered { lab, ..Gathered::default() };
    for (upstream, answer) in upstreams.iter().zip(answers) {
        if upstream.node.site != Site::Witness {
            learn(&shared, &answer, &mut gathered);
        }
        match answer {
            Ok(view) => gathered.views.push(view),
            Err(error) => {
                drop(gathered.silent.insert(upstream.node.name.clone(), format!("{error:#}")))
            }
        }
    }
    Json(gathered)
}

/// Takes from a data node's answer what it says of the machines, the ledger and the certificate.
fn learn(shared: &Shared, answer: &Result<Box<RawValue>>, gathered: &mut Gathered) {
    #[derive(Deserialize)]
    struct View {
        status: Status,
    }
    match answer.as_ref().map_err(anyhow::Error::downcast_ref) {
        Ok(view) => {
            if let Ok(View { status }) = serde_json::from_str(view.get()) {
                shared.roster().follow(&status);
            }
        }
        Err(Some(Refusal { reason, ledger, .. })) => {
            gathered.revoked |= reason == "certificate_revoked";
            // A later ledger has a greater ID, also as text.
            if ledger.as_ref().is_some_and(|it| shared.ledger < *it) {
                gathered.replaced_by.clone_from(ledger);
            }
        }
        Err(None) => {}
    }
}

async fn view(upstream: &Upstream, path: &str) -> Result<Box<RawValue>> {
    #[derive(Deserialize)]
    struct Own {
        views: (Box<RawValue>,),
    }
    let (head, body) = upstream.get(path, VIEW_TIMEOUT).await?.into_parts();
    if !head.status.is_success() {
        return Err(anyhow!(serde_json::from_slice::<Refusal>(&body)?));
    }
    let view = serde_json::from_slice::<Own>(&body)?.views.0;
    if upstream.node.site == Site::Witness {
        of_witness(&upstream.node.name, &view)
    } else {
        Ok(view)
    }
}

/// The page files a view under the name that it gives, and prefers any view that says that it is a
/// data node's. It also adds up the traffic in all views.
fn of_witness(name: &str, view: &RawValue) -> Result<Box<RawValue>> {
    let mut view: Value = serde_json::from_str(view.get())?;
    let mut nodes = view["status"]["nodes"].as_array().into_iter().flatten();
    let site = nodes.find(|node| node["name"] == name).map(|node| &node["site"]);
    if view["status"]["seen_by"] != name || site.is_none_or(|it| it != Site::Witness.name()) {
        bail!("it poses as another node, so its key may have been stolen");
    }
    (view["hottest"], view["seconds"]) = (json!([]), json!([]));
    view["duties"] = Value::Null;
    Ok(serde_json::value::to_raw_value(&view)?)
}

async fn read(State(shared): State<Arc<Shared>>, headers: HeaderMap, uri: Uri) -> Response {
    let is_chosen = |upstream: &Arc<Upstream>| {
        headers.get(NODE_HEADER).is_some_and(|name| *name == upstream.node.name)
    };
    let Some(upstream) = shared.roster().upstreams().into_iter().find(is_chosen) else {
        return problem(
            StatusCode::BAD_REQUEST,
            "unknown_node",
            "the request does not name a known node",
        );
    };
    if upstream.node.site == Site::Witness {
        return problem(StatusCode::SERVICE_UNAVAILABLE, "witness", RetryReason::Witness.message());
    }
    let path = uri.path_and_query().map_or(uri.path(), |it| it.as_str());
    match upstream.get(path, READ_TIMEOUT).await {
        Ok(answer) => {
            let ledger =
                answer.headers().get(LEDGER_HEADER).map(|id| [(LEDGER_HEADER, id.clone())]);
            (answer.status(), ledger, [(CONTENT_TYPE, "application/json")], answer.into_body())
                .into_response()
        }
        Err(error) => problem(
            StatusCode::BAD_GATEWAY,
            "no_answer",
            &format!("{}: {error:#}", upstream.node.name),
        ),
    }
}

#[derive(Deserialize)]
struct Setting {
    broken: bool,
}

async fn switch(
    State(switches): State<Arc<dyn Switches>>,
    Path(part): Path<String>,
    Json(Setting { broken }): Json<Setting>,
) -> Response {
    match spawn_blocking(move || switches.set(&part, broken))
        .await
        .unwrap_or_else(|error| Err(error.into()))
    {
        Ok(()) => Json(json!({ "broken": broken })).into_response(),
        Err(error) => problem(StatusCode::CONFLICT, "lab_refused", &format!("{error:#}")),
    }
}

fn problem(status: StatusCode, reason: &str, message: &str) -> Response {
    (status, Json(json!({ "reason": reason, "message": message }))).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_witness_has_a_view_only_under_its_own_name_and_without_traffic() {
        let shown = |seen_by: &str| {
            let status =
                json!({ "seen_by": seen_by, "nodes": [{ "name": "w", "site": "witness" }] });
            let view = json!({ "status": status, "hottest": [1], "seconds": [2], "duties": {} });
            let view = of_witness("w", &serde_json::value::to_raw_value(&view).unwrap()).ok()?;
            serde_json::from_str::<Value>(view.get()).ok()
        };
        assert_eq!(shown("a1"), None);
        let view = shown("w").unwrap();
        assert_eq!([&view["hottest"], &view["seconds"]], [&json!([]); 2]);
        assert!(view["duties"].is_null());
    }
}
