//! A single gRPC stream to one node, which carries tagged calls and tagged replies. This layer
//! never retries.

use std::collections::VecDeque;
use std::error::Error;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use config::{Certificate, Cluster, LEDGER_HEADER, Node, Serial, Site};
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use hyper::Uri;
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper::http::uri::PathAndQuery;
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use service::{Call, Caller, FeedQuery, OPENINGS_MAX, Reply};
use tokio::io::AsyncBufReadExt;
use tokio::sync::mpsc::{self, error::TrySendError};
use tokio_rustls::TlsConnector;
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use uuid::Uuid;
use wire::proto::call::Kind;
use wire::{BATCH_MAX, checksum, proto};

use crate::KnownLedger;
use crate::attempt_error::{AttemptError, silent};

/// How many calls may wait to be written.
const UNSENT_MAX: usize = 65_536;
/// A full message of calls with cursors of this length is within a node's limit of 512 KiB.
const SHORT_CURSOR_LEN_MAX: usize = 300;
pub(crate) const REPLIES_BYTES_MAX: usize = 64 * 1024 * 1024;

/// The messages that come on a stream.
pub(crate) type Received<M> = BoxStream<'static, Result<M, AttemptError>>;

/// A node's address, and the certificate with which to call it.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The node's name in the cluster file.
    pub name: String,
    /// The site that the node is in.
    pub site: Site,
    /// The `host:port` of the node's API.
    pub address: String,
    /// The ledger that every request names. An answer from any other ledger is rejected.
    pub ledger: KnownLedger,
    server_name: ServerName<'static>,
    tls: Arc<ClientConfig>,
}

/// The sending half of a stream. Once it is dropped, the stream ends after its last reply.
#[derive(Clone, Debug)]
pub struct Calls(mpsc::Sender<Outgoing>);

/// The receiving half of a stream.
pub struct Replies {
    batches: Received<proto::Replies>,
    /// The ledger that was named when the stream was opened.
    named: Uuid,
    known: KnownLedger,
}

/// The reason why [`Calls::send`] did not queue a call.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
pub enum NotSent {
    #[error("too many calls are waiting to be sent")]
    Full,
    #[error("the stream is broken")]
    Broken,
    #[error(
        "one call makes at most {BATCH_MAX} transfers, or opens at most {OPENINGS_MAX} accounts"
    )]
    TooLarge,
}

#[derive(Debug)]
enum Outgoing {
    Call(proto::Call),
    Ping,
}

impl Endpoint {
    /// Creates an endpoint for one node, which is called with `caller`'s certificate.
    pub fn new(cluster: &Cluster, node: &Node, caller: Caller) -> Result<Self, config::Error> {
        Ok(Self::with_tls(node, cluster.api_client_tls(caller)?, KnownLedger::new(cluster.id)))
    }

    /// Returns an endpoint for each node of the two sites, in the order of the cluster file. They
    /// share one [`KnownLedger`].
    pub fn all(cluster: &Cluster, caller: Caller) -> Result<Vec<Self>, config::Error> {
        Self::all_with_ledger(cluster, caller, &KnownLedger::new(cluster.id))
    }

    /// Returns the same endpoints as [`Self::all`], but they share the given `ledger`.
    pub fn all_with_ledger(
        cluster: &Cluster,
        caller: Caller,
        ledger: &KnownLedger,
    ) -> Result<Vec<Self>, config::Error> {
        ledger.learn_from_file(cluster);
        let tls = cluster.api_client_tls(caller)?;
        Ok(cluster
            .data_nodes()
            .map(|node| Self::with_tls(node, tls.clone(), ledger.clone()))
            .collect())
    }

    /// Creates an endpoint for a node whose name, site and ledger are not known yet.
    pub(crate) fn at(address: &str, tls: Arc<ClientConfig>) -> Result<Self, AttemptError> {
        let host = address.rsplit_once(':').map_or(address, |it| it.0).trim_matches(['[', ']']);
        let server_name = host.to_owned().try_into().map_err(AttemptError::because)?;
        let ledger = KnownLedger::new(Uuid::nil());
        Ok(Self {
            name: host.into(),
            site: Site::A,
            address: address.into(),
            ledger,
            server_name,
            tls,
        })
    }

    fn with_tls(node: &Node, tls: Arc<ClientConfig>, ledger: KnownLedger) -> Self {
        let (name, address) = (node.name.clone(), node.api.clone());
        Self { name, site: node.site, address, ledger, server_name: node.server_name(), tls }
    }

    /// Opens a stream, and returns once the node has accepted it. There is no timeout, so a paused
    /// node makes this wait indefinitely.
    pub async fn connect(&self) -> Result<(Calls, Replies), AttemptError> {
        let (calls, mut replies) = self.open();
        calls.ping();
        replies.next().await?;
        Ok((calls, replies))
    }

    /// Sends one call on a new connection, without retrying, and waits at most `timeout` for its
    /// reply.
    pub async fn ask(&self, call: Call, timeout: Duration) -> Result<Reply, AttemptError> {
        let (calls, mut replies) = self.open();
        calls.send(0, call)?;
        let mut received =
            tokio::time::timeout(timeout, replies.next()).await.map_err(|_| silent())??;
        received.pop().map(|(_, reply)| reply).ok_or_else(silent)
    }

    /// Opens a stream without waiting. The connection is made when the first replies are awaited.
    pub(crate) fn open(&self) -> (Calls, Replies) {
        let (sender, outgoing) = mpsc::channel(UNSENT_MAX);
        let (named, known) = (self.ledger.id(), self.ledger.clone());
        let replies = self.clone().dial(named, outgoing);
        (Calls(sender), Replies { batches: replies.try_flatten_stream().boxed(), named, known })
    }

    /// Opens a new connection, and returns it with the serial number of the node's certificate.
    /// `presented` is told that number as soon as it is known, even if the node then rejects the caller.
    pub(crate) async fn connect_http2<B>(
        &self,
        presented: impl FnOnce(Serial),
    ) -> Result<(http2::SendRequest<B>, Serial), AttemptError>
    where
        B: hyper::body::Body<Data: Send, Error: Into<Box<dyn Error + Send + Sync>>>
            + Send
            + Unpin
            + 'static,
    {
        let explained = |error| AttemptError(config::explain(&error));
        let socket = crate::dial::connect(&self.address).await.map_err(explained)?;
        socket.set_nodelay(true).map_err(AttemptError::because)?;
        let mut secured = TlsConnector::from(self.tls.clone())
            .connect(self.server_name.clone(), socket)
            .await
            .map_err(explained)?;
        let node = Certificate::of_peer(secured.get_ref().1)
            .ok_or_else(|| AttemptError("it is not a node".into()))?;
        presented(node.serial);
        // In TLS 1.3, a client learns that its certificate was rejected only when it first reads.
        secured.fill_buf().await.map_err(explained)?;
        let mut http = http2::Builder::new(TokioExecutor::new());
        let handshake = http
            .initial_connection_window_size(wire::CONNECTION_WINDOW)
            .handshake(TokioIo::new(secured));
        let (requests, connection) = handshake.await.map_err(AttemptError::because)?;
        tokio::spawn(connection);
        Ok((requests, node.serial))
    }

    async fn dial(
        self,
        ledger: Uuid,
        outgoing: mpsc::Receiver<Outgoing>,
    ) -> Result<Received<proto::Replies>, AttemptError> {
        let messages = Messages { outgoing, due: Vec::new(), packed: VecDeque::new() };
        self.stream(ledger, "/meridian.v1.Ledger/Exchange", messages).await
    }

    /// Opens a live feed on a new connection.
    pub(crate) async fn follow(
        &self,
        ledger: Uuid,
        query: &FeedQuery,
    ) -> Result<Received<proto::Reply>, AttemptError> {
        let query = futures_util::stream::iter([proto::FeedQuery::from(query)]);
        self.clone().stream(ledger, "/meridian.v1.Ledger/FollowFeed", query).await
    }

    /// Calls a gRPC method on a new connection, with [checksums](checksum) in both directions.
    async fn stream<M: Message + Default + 'static>(
        self,
        ledger: Uuid,
        method: &'static str,
        messages: impl Stream<Item = impl Message + 'static> + Send + 'static,
    ) -> Result<Received<M>, AttemptError> {
        let (requests, _) = self.connect_http2(drop).await?;
        let known = self.ledger;
        let transport = tower::service_fn(move |request: hyper::Request<Body>| {
            let (mut requests, known) = (requests.clone(), known.clone());
            async move { send_in_ledger(&mut requests, request, ledger, &known).await }
        });
        let origin =
            Uri::try_from(format!("https://{}", self.address)).map_err(AttemptError::because)?;
        let mut grpc =
            Grpc::with_origin(transport, origin).max_decoding_message_size(REPLIES_BYTES_MAX);
        let mut request = tonic::Request::new(messages.map(|message| checksum::encode(&message)));
        request
            .metadata_mut()
            .insert(checksum::HEADER, MetadataValue::from_static(checksum::ALGORITHM));
        let response =
            grpc.streaming(request, PathAndQuery::from_static(method), checksum::RawCodec);
        let response = response.await.map_err(AttemptError::because)?;
        // A node of an earlier release sends none.
        let is_checked = response.metadata().contains_key(checksum::HEADER);
        let decode = move |message| checksum::decode(message?, is_checked);
        Ok(response.into_inner().map(decode).map_err(AttemptError::because).boxed())
    }
}

/// Sends a request that names `ledger`, and fails if the answer comes from another ledger or a
/// newer ledger is known. Every request goes through this function.
pub(crate) async fn send_in_ledger<B: hyper::body::Body + 'static>(
    requests: &mut http2::SendRequest<B>,
    mut request: hyper::Request<B>,
    ledger: Uuid,
    known: &KnownLedger,
) -> Result<hyper::Response<Incoming>, AttemptError> {
    request
        .headers_mut()
        .insert(LEDGER_HEADER, ledger.to_string().try_into().expect("a UUID is ASCII"));
    let answer = requests.send_request(request).await.map_err(AttemptError::because)?;
    known.check_response(ledger, answer.headers()).map(|()| answer)
}

/// Turns the queued calls into gRPC messages. It sends whatever is queued, and never waits to fill
/// a batch.
struct Messages {
    outgoing: mpsc::Receiver<Outgoing>,
    due: Vec<Outgoing>,
    packed: VecDeque<Vec<proto::Call>>,
}

impl Messages {
    /// Packs the queued calls into messages. Small calls share one message, which is sent first.
    /// Each large call gets its own message, and a ping is an empty message.
    fn pack(&mut self) {
        let mut small = Vec::with_capacity(self.due.len());
        for outgoing in self.due.drain(..) {
            match outgoing {
                Outgoing::Ping => self.packed.push_back(Vec::new()),
                Outgoing::Call(call) if is_large(&call) => self.packed.push_back(vec![call]),
                Outgoing::Call(call) => small.push(call),
            }
        }
        if !small.is_empty() {
            self.packed.push_front(small);
        }
    }
}

fn is_large(call: &proto::Call) -> bool {
    match &call.kind {
        Some(Kind::Openings(_) | Kind::Batch(_) | Kind::PaymentBatch(_)) => true,
        Some(Kind::Feed(query)) => query.after.len() > SHORT_CURSOR_LEN_MAX,
        Some(Kind::Accounts(query)) => query.after.len() > SHORT_CURSOR_LEN_MAX,
        Some(Kind::Holds(query)) => query.after.len() > SHORT_CURSOR_LEN_MAX,
        Some(Kind::Declines(query)) => query.after.len() > SHORT_CURSOR_LEN_MAX,
        Some(Kind::Statement(query)) => query.cursor.len() > SHORT_CURSOR_LEN_MAX,
        _ => false,
    }
}

impl Stream for Messages {
    type Item = proto::Calls;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<proto::Calls>> {
        let this = self.get_mut();
        if this.packed.is_empty() {
            ready!(this.outgoing.poll_recv_many(context, &mut this.due, BATCH_MAX));
            this.pack();
        }
        Poll::Ready(this.packed.pop_front().map(|calls| proto::Calls { calls }))
    }
}

impl Calls {
    /// Queues a call, whose reply will carry `tag`. This never blocks, and may be called from any
    /// thread.
    pub fn send(&self, tag: u64, call: Call) -> Result<(), NotSent> {
        if matches!(&call, Call::OpenAccounts(openings, _) if openings.len() > OPENINGS_MAX)
            || call.step_count() > BATCH_MAX
        {
            return Err(NotSent::TooLarge);
        }
        let call = proto::Call { tag, kind: Some(wire::encode_call(&call)) };
        self.0.try_send(Outgoing::Call(call)).map_err(|error| match error {
            TrySendError::Full(_) => NotSent::Full,
            TrySendError::Closed(_) => NotSent::Broken,
        })
    }

    /// Sends a ping, which the node answers with an empty batch of replies. This distinguishes a
    /// slow node from one that is down.
    pub fn ping(&self) {
        let _ = self.0.try_send(Outgoing::Ping);
    }
}

impl Replies {
    /// Returns the next batch of replies, each with its call's tag, in any order. It is
    /// cancellation safe: dropping the future loses no reply.
    ///
    /// It fails once a newer ledger is known, because a machine of the old ledger would keep
    /// answering on a stream that is already open.
    pub async fn next(&mut self) -> Result<Vec<(u64, Reply)>, AttemptError> {
        self.next_results().await?.into_iter().map(|(tag, reply)| Ok((tag, reply?))).collect()
    }

    /// Like [`Self::next`], but a reply that cannot be read fails only its own call.
    pub(crate) async fn next_results(
        &mut self,
    ) -> Result<Vec<(u64, Result<Reply, AttemptError>)>, AttemptError> {
        let batch = self
            .batches
            .next()
            .await
            .unwrap_or_else(|| Err(AttemptError("the stream has ended".into())))?;
        self.check_ledger()?;
        Ok(batch.replies.into_iter().map(|reply| (reply.tag, decode(reply.kind))).collect())
    }

    pub(crate) fn ledger(&self) -> Uuid {
        self.named
    }

    pub(crate) fn check_ledger(&self) -> Result<(), AttemptError> {
        Ok(self.known.check(self.named)?)
    }
}

fn decode(reply: Option<proto::reply::Kind>) -> Result<Reply, AttemptError> {
    let why = match &reply {
        Some(proto::reply::Kind::Invalid(problem)) => Some(problem.message.clone()),
        _ => None,
    };
    let unreadable = || "the node sent a reply that this version cannot read".into();
    wire::decode_reply(reply).ok_or_else(|| AttemptError(why.unwrap_or_else(unreadable)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With many partitions, the cursors of 140 members would exceed a node's limit on a message.
    #[test]
    fn long_cursors_do_not_share_a_message() {
        let feed = |len| {
            let query = proto::FeedQuery { after: "x".repeat(len), ..Default::default() };
            Outgoing::Call(proto::Call { tag: 0, kind: Some(Kind::Feed(query)) })
        };
        let (outgoing, due) = (mpsc::channel(1).1, [5_000, 5_000, 100, 100].map(feed).into());
        let mut messages = Messages { outgoing, due, packed: VecDeque::new() };
        messages.pack();
        assert_eq!(messages.packed.iter().map(Vec::len).collect::<Vec<_>>(), [2, 1, 1]);
    }
}
