//! One call in JSON to one node, on a connection of its own. It is for what concerns that node alone.

use std::time::Duration;

use cluster::Serial;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::{Method, Request, StatusCode};
use serde::de::DeserializeOwned;

use crate::link::silent;
use crate::stream::REPLIES_BYTES_MAX;
use crate::{Broken, Endpoint};

const TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Failure {
    /// `None` unless the node answered, and refused.
    pub status: Option<StatusCode>,
    pub why: Broken,
}

impl From<Broken> for Failure {
    fn from(why: Broken) -> Self {
        Self { status: None, why }
    }
}

impl Endpoint {
    /// Also returns the serial number of the certificate that the node presented.
    pub(crate) async fn call_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<(T, Serial), Failure> {
        let request = Request::builder().method(method).uri(format!("https://{}{path}", self.address));
        let request = request.body(Full::new(Bytes::from(body))).map_err(Broken::because)?;
        let exchange = async {
            let (mut requests, serial) = self.speak_http2().await?;
            let (head, body) = requests.send_request(request).await.map_err(Broken::because)?.into_parts();
            let body = Limited::new(body, REPLIES_BYTES_MAX).collect().await;
            Ok::<_, Broken>((
                head.status,
                body.map_err(|error| Broken(error.to_string()))?.to_bytes(),
                serial,
            ))
        };
        let (status, json, serial) =
            tokio::time::timeout(TIMEOUT, exchange).await.map_err(|_| silent())??;
        if !status.is_success() {
            let problem: serde_json::Value = serde_json::from_slice(&json).unwrap_or_default();
            let why = Broken(problem["message"].as_str().unwrap_or(status.as_str()).to_owned());
            return Err(Failure { status: Some(status), why });
        }
        Ok((serde_json::from_slice(&json).map_err(Broken::because)?, serial))
    }
}
