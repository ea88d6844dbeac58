//! gRPC reflection, with which a tool such as `grpcurl` needs no copy of the protocol.
//!
//! Its clients wait for each answer before they ask again, so the request's body is passed on as it comes.
//!
//! Invariant: a stream holds no more than [`STREAM_BYTES`], even if its client reads nothing.

use std::convert::Infallible;
use std::sync::LazyLock;

use axum::Router;
use axum::body::Body;
use bytes::Bytes;
use framing::Fields;
use futures_util::{StreamExt, stream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tonic_reflection::server::Builder;

/// This covers the input, and the few copies of the protocol's descriptor that wait to be sent.
pub(crate) const STREAM_BYTES: usize = 512 << 10;
/// All that one stream may send, which is hundreds of questions. Each piece counts as somewhat longer.
const INPUT_BYTES_MAX: usize = 64 << 10;
const PIECE_BYTES: usize = 64;

pub(crate) fn is_opened_by(head: &Fields) -> bool {
    head.get(":path").is_some_and(|path| path.starts_with(b"/grpc.reflection."))
}

/// Many tools know only the older of the two versions.
pub(super) static SERVICES: LazyLock<Router> = LazyLock::new(|| {
    let builder = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(wire::proto::DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let valid = "the descriptors were compiled with the program";
    let v1 = builder().build_v1().expect(valid).max_decoding_message_size(INPUT_BYTES_MAX);
    let alpha = builder().build_v1alpha().expect(valid).max_decoding_message_size(INPUT_BYTES_MAX);
    Router::new()
        .route_service("/grpc.reflection.v1alpha.ServerReflection/{method}", alpha)
        .fallback_service(v1)
});

/// The end of a request's body that the connection writes to.
pub(crate) struct Input {
    pieces: Option<UnboundedSender<Bytes>>,
    taken: usize,
}

impl Input {
    pub fn new() -> (Self, Body) {
        let (sender, mut receiver) = unbounded_channel();
        let pieces = stream::poll_fn(move |context| receiver.poll_recv(context));
        (
            Self { pieces: Some(sender), taken: 0 },
            Body::from_stream(pieces.map(Ok::<_, Infallible>)),
        )
    }

    /// Returns false if the stream has sent too much, and must be ended.
    pub fn take(&mut self, bytes: &[u8], ends: bool) -> bool {
        self.taken += bytes.len() + PIECE_BYTES;
        let fits = self.taken <= INPUT_BYTES_MAX;
        if fits && let Some(pieces) = &self.pieces {
            let _ = pieces.send(Bytes::copy_from_slice(bytes));
        }
        if ends {
            self.pieces = None;
        }
        fits
    }
}
