//! The HTTP client for S3: hyper, on the same rustls as the rest of the program.
//!
//! It connects only to the endpoint. It follows no redirect, and reads no proxy from the environment.

use std::sync::Arc;

use async_trait::async_trait;
use http_body_util::{BodyExt, Limited};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService,
};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};

use crate::OBJECT_LEN;
use crate::trust::Trust;

#[derive(Clone, Debug)]
pub struct Http(Client<HttpsConnector<HttpConnector>, HttpRequestBody>);

impl Http {
    /// Without authorities, it can reach only an `http` endpoint.
    pub fn trusting(
        authorities: Vec<CertificateDer<'static>>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?;
        let tls = if authorities.is_empty() {
            tls.with_root_certificates(RootCertStore::empty())
        } else {
            let trust = Arc::new(Trust::new(authorities, provider)?);
            tls.dangerous().with_custom_certificate_verifier(trust)
        };
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        // A connection's first request would otherwise wait 40 ms for the handshake's acknowledgement.
        tcp.set_nodelay(true);
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls.with_no_client_auth())
            .https_or_http()
            .enable_http1()
            .wrap_connector(tcp);
        Ok(Self(
            Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(connector),
        ))
    }
}

#[async_trait]
impl HttpService for Http {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.request(request).await.map_err(retryable)?;
        // The library adds one to the range's end, and an overflow would stop the node.
        let range = response.headers().get("content-range").and_then(|it| it.to_str().ok());
        if range.is_some_and(|it| it.contains(&u64::MAX.to_string())) {
            return Err(retryable(std::io::Error::other("the Content-Range is impossible")));
        }
        // It also keeps a whole body in memory, even that of an error.
        let limited = |body| Limited::new(body, OBJECT_LEN as usize).map_err(|it| retryable(&*it));
        Ok(response.map(|body| HttpResponseBody::new(limited(body))))
    }
}

impl object_store::client::HttpConnector for Http {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

/// Each of our requests may be repeated. hyper's messages leave their causes out, so this adds them.
fn retryable(error: impl std::error::Error) -> HttpError {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    let message = causes.fold(error.to_string(), |message, cause| format!("{message}: {cause}"));
    HttpError::new(HttpErrorKind::Request, std::io::Error::other(message))
}
