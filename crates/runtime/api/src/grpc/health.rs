//! The standard gRPC health service. A node is `SERVING` whenever `/readyz` would succeed.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use service::{Call, Reply};
use tokio::time::sleep;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};
use wire::proto::ledger_server::SERVICE_NAME;

use crate::backend::Session;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);

#[tonic::async_trait]
impl Health for Session {
    type WatchStream = stream::BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        match status(self, &request.get_ref().service).await {
            ServingStatus::ServiceUnknown => Err(Status::not_found("there is no such service")),
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let first = (self.clone(), request.into_inner().service, None);
        let changes = stream::unfold(first, |(session, service, sent)| async move {
            loop {
                let status = status(&session, &service).await;
                if sent != Some(status) {
                    let response = HealthCheckResponse { status: status.into() };
                    return Some((Ok(response), (session, service, Some(status))));
                }
                sleep(WATCH_INTERVAL).await;
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}

/// The empty name stands for the whole node.
async fn status(session: &Session, service: &str) -> ServingStatus {
    if !["", SERVICE_NAME].contains(&service) {
        return ServingStatus::ServiceUnknown;
    }
    match session.call(Call::Status).await {
        Reply::Status(status) if status.is_ready() => ServingStatus::Serving,
        _ => ServingStatus::NotServing,
    }
}
