//! Lets one operator's browser in, from this machine only.
//!
//! The login is a random key, which the link carries after its `#`, where no server or log sees it.
//! The page sends it in a header. There is no cookie, so a request that another site provokes
//! proves nothing, and other programs on other ports of this machine are never sent the key.
//! Invariant: without the key there is only the empty page; with it, only reads, and a lab's
//! switches.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use axum::extract::{Path, Request, State};
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, put};
use axum::{Json, Router};
use config::{Cluster, LEDGER_HEADER};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use service::Caller;
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;

use crate::line::Line;

/// The picture waits this long for a node that is frozen or out of reach.
const VIEW_PATIENCE: Duration = Duration::from_secs(1);
const READ_PATIENCE: Duration = Duration::from_secs(3);
/// Names the node that is to answer a read.
const NODE_HEADER: &str = "meridian-node";

/// The parts of a lab that can be broken and mended. A real cluster has none, and no route to any.
pub trait Switches: Send + Sync + 'static {
    /// Whether each part is broken.
    fn broken(&self) -> Result<BTreeMap<&'static str, bool>>;
    /// May block.
    fn set(&self, part: &str, broken: bool) -> Result<()>;
}

/// Open until it is dropped. The key dies with it.
pub struct Proxy {
    link: String,
    _runtime: Runtime,
}

struct Hall {
    key: String,
    ledger: HeaderValue,
    lines: Vec<Line>,
    switches: Option<Arc<dyn Switches>>,
}

impl Proxy {
    /// With port 0, any free one is taken.
    pub fn open(cluster: &Cluster, port: u16, switches: Option<Arc<dyn Switches>>) -> Result<Self> {
        let tls = cluster.api_client_tls(Caller::Operator)?;
        let ledger = HeaderValue::try_from(cluster.id.to_string())?;
        let lines = cluster
            .nodes
            .iter()
            .map(|node| Line::new(node.clone(), ledger.clone(), tls.clone()))
            .collect();
        let key = format!("{:032x}", rand::random::<u128>());
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, port)));
        let listener =
            listener.with_context(|| format!("cannot listen on port {port}; choose another"))?;
        let link = format!("http://{}/console/#{key}", listener.local_addr()?);
        runtime.spawn(
            axum::serve(listener, router(Arc::new(Hall { key, ledger, lines, switches })))
                .into_future(),
        );
        Ok(Self { link, _runtime: runtime })
    }

    /// Whoever has this, and can reach this machine's loopback, can read every account.
    pub fn link(&self) -> &str {
        &self.link
    }
}

fn router(hall: Arc<Hall>) -> Router {
    let mut locked = Router::new()
        .route("/console/views", get(views))
        .route("/v1/accounts/{account}", get(read))
        .route("/v1/transfers/{id}", get(read))
        .route("/v1/cutoffs/latest", get(read));
    if let Some(switches) = &hall.switches {
        locked = locked.route("/console/lab/{part}", put(switch).with_state(switches.clone()));
    }
    locked
        .route_layer(middleware::from_fn_with_state(hall.clone(), check_key))
        .merge(crate::page())
        .route("/", get(Redirect::to("/console/")))
        .layer(middleware::map_response_with_state(hall.clone(), name_ledger))
        .with_state(hall)
}

/// An answer that is relayed from a node keeps the ledger that the node named.
async fn name_ledger(State(hall): State<Arc<Hall>>, mut response: Response) -> Response {
    response.headers_mut().entry(LEDGER_HEADER).or_insert(hall.ledger.clone());
    response
}

async fn check_key(State(hall): State<Arc<Hall>>, request: Request, next: Next) -> Response {
    let offered =
        request.headers().get(AUTHORIZATION).and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    if !offered.is_some_and(|key| key.ct_eq(hall.key.as_bytes()).into()) {
        return problem(
            StatusCode::UNAUTHORIZED,
            "no_key",
            "open the link that `meridian console` printed",
        );
    }
    ([(CACHE_CONTROL, "no-store")], next.run(request).await).into_response()
}

#[derive(Serialize)]
struct Gathered {
    views: Vec<Box<RawValue>>,
    /// Why each of the other nodes gave none.
    silent: BTreeMap<String, String>,
    lab: Option<BTreeMap<&'static str, bool>>,
}

async fn views(State(hall): State<Arc<Hall>>, uri: Uri) -> Json<Gathered> {
    let path = format!("{}?{}", uri.path(), uri.query().unwrap_or_default());
    let answers = join_all(hall.lines.iter().map(|line| view(line, &path))).await;
    let lab = hall.switches.as_ref().and_then(|switches| switches.broken().ok());
    let mut gathered = Gathered { views: Vec::new(), silent: BTreeMap::new(), lab };
    for (line, answer) in hall.lines.iter().zip(answers) {
        match answer {
            Ok(view) => gathered.views.push(view),
            Err(error) => {
                drop(gathered.silent.insert(line.node.name.clone(), format!("{error:#}")))
            }
        }
    }
    Json(gathered)
}

async fn view(line: &Line, path: &str) -> Result<Box<RawValue>> {
    #[derive(Deserialize)]
    struct Own {
        views: (Box<RawValue>,),
    }
    let (head, body) = line.get(path, VIEW_PATIENCE).await?.into_parts();
    if !head.status.is_success() {
        bail!(
            "{}",
            serde_json::from_slice::<Value>(&body)?["message"].as_str().unwrap_or("it refuses")
        );
    }
    Ok(serde_json::from_slice::<Own>(&body)?.views.0)
}

async fn read(State(hall): State<Arc<Hall>>, headers: HeaderMap, uri: Uri) -> Response {
    let is_chosen =
        |line: &&Line| headers.get(NODE_HEADER).is_some_and(|name| *name == line.node.name);
    let Some(line) = hall.lines.iter().find(is_chosen) else {
        return problem(StatusCode::BAD_REQUEST, "unknown_node", "there is no node to ask");
    };
    match line.get(uri.path(), READ_PATIENCE).await {
        Ok(answer) => {
            let ledger =
                answer.headers().get(LEDGER_HEADER).map(|id| [(LEDGER_HEADER, id.clone())]);
            (answer.status(), ledger, [(CONTENT_TYPE, "application/json")], answer.into_body())
                .into_response()
        }
        Err(error) => {
            problem(StatusCode::BAD_GATEWAY, "no_answer", &format!("{}: {error:#}", line.node.name))
        }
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
