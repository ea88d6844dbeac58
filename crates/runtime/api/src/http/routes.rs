//! Every HTTP route, with the [`Operation`] that it performs.
//!
//! Invariant: no handler checks a permission. A route that makes a call is checked when the call is
//! admitted, as a gRPC call is. Every other route is behind [`guard`], which gives its handler the
//! [`Operator`](crate::backend::Operator) through which it reaches the node.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::handler::Handler;
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, Uri};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::MethodRouter;
use config::PolicyFile;
use service::{Handling, Operation, Reply};
use wire::{Class, Problem};

use super::{
    Caller, ErrorResponse, OPENAPI, Shared, admin, backup, certificates, console, health, members,
    pages, payments, policy, proposals, refuse, upgrade, verification,
};

type Route = (Method, &'static str, Operation, MethodRouter<Arc<Shared>>);

fn all() -> Vec<Route> {
    use Operation::*;
    vec![
        post("/v1/transfers", Transfer, super::transfer),
        post("/v1/transfers/batch", Transfer, super::transfers),
        get("/v1/transfers/{id}", LookUpTransfer, pages::look_up),
        post("/v1/transfers/{id}/post", FollowUpPayment, payments::post),
        post("/v1/transfers/{id}/void", FollowUpPayment, payments::void),
        post("/v1/transfers/{id}/returns", FollowUpPayment, payments::give_back),
        get("/v1/members/{member}/feed", ReadFeed, pages::feed),
        get("/v1/members/{member}/position", ReadPosition, members::position),
        get("/v1/members/{member}/declines", ListDeclines, members::declines),
        get("/v1/members/{member}/accounts", ListAccounts, members::accounts),
        post("/v1/members/{member}/accounts", ChangeOwnAccount, members::open),
        post("/v1/members/{member}/accounts/{account}/block", ChangeOwnAccount, members::block),
        post("/v1/members/{member}/accounts/{account}/unblock", ChangeOwnAccount, members::unblock),
        post("/v1/accounts", OpenAccounts, super::open_accounts),
        get("/v1/accounts/{account}", ReadAccount, super::account),
        get("/v1/accounts/{account}/statement", ReadStatement, pages::statement),
        post("/v1/cutoffs", AdminOp, admin::take_cutoff),
        get("/v1/cutoffs", ListCutoffs, admin::cutoffs),
        get("/v1/cutoffs/{cutoff}", ReadCutoff, admin::cutoff),
        post("/v1/changes", AdminOp, admin::make_change),
        get("/v1/audit", ReadAuditLog, admin::audit),
        get("/v1/proposals", ReadProposals, proposals::list),
        post("/v1/proposals", Propose, proposals::propose),
        get("/v1/proposals/{proposal}", ReadProposals, proposals::show),
        post("/v1/proposals/{proposal}/approve", Propose, proposals::approve),
        post("/v1/proposals/{proposal}/cancel", Propose, proposals::cancel),
        post("/v1/machines", ChangeMachines, super::change_machines),
        get("/v1/policy", ReadPolicy, policy::read),
        post("/v1/policy", AmendPolicy, policy::amend),
        post("/v1/upgrade", Upgrade, upgrade::upgrade),
        post("/v1/verification", Verify, verification::verify),
        post("/v1/backup/cuts", BeginBackupCut, backup::begin_cut),
        get("/v1/backup/partitions/{partition}/snapshot", ReadBackupSnapshot, backup::snapshot),
        get("/v1/backup/partitions/{partition}/records", ReadBackupRecords, backup::records),
        get("/v1/certificates", ReadCertificates, certificates::sightings),
        get("/console/views", ViewConsole, console::views),
        get("/v1/status", ReadStatus, super::show_status),
        get("/livez", ReadStatus, health::live),
        get("/readyz", ReadStatus, health::ready),
        get("/metrics", ReadStatus, health::metrics),
        get("/openapi.json", ReadOpenApi, ([(CONTENT_TYPE, "application/json")], OPENAPI)),
    ]
}

fn get<T: 'static>(
    path: &'static str,
    operation: Operation,
    handler: impl Handler<T, Arc<Shared>>,
) -> Route {
    (Method::GET, path, operation, axum::routing::get(handler))
}

fn post<T: 'static>(
    path: &'static str,
    operation: Operation,
    handler: impl Handler<T, Arc<Shared>>,
) -> Route {
    (Method::POST, path, operation, axum::routing::post(handler))
}

pub(super) fn guarded(policy: &Arc<PolicyFile>) -> Router<Arc<Shared>> {
    let routes = all()
        .into_iter()
        .map(|(_, path, operation, handler)| (operation, Router::new().route(path, handler)))
        .chain([(Operation::ViewConsole, ::console::page())]);
    routes.fold(Router::new(), |router, (operation, route)| {
        router.merge(match operation.spec().handling {
            Handling::AsTransfer(_) | Handling::AsRead(_) => route,
            Handling::Local | Handling::LocalInTouch => {
                route.route_layer(from_fn_with_state((policy.clone(), operation), guard))
            }
        })
    })
}

async fn guard(
    State((policy, operation)): State<(Arc<PolicyFile>, Operation)>,
    session: Caller,
    mut request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    if operation.spec().handling == Handling::LocalInTouch
        && let Err(problem) = policy::confirm(&policy, &session).await
    {
        return Err(refuse(request, problem).await.into());
    }
    if let Err(reply) = session.check_permission(operation) {
        let refusal = ErrorResponse(refusal(reply, operation, request.uri()));
        let has_body = request.method() == Method::POST;
        return Err(if has_body { refuse(request, refusal).await } else { refusal });
    }
    if let Some(operator) = session.operator() {
        request.extensions_mut().insert(operator);
    }
    Ok(next.run(request).await)
}

/// What to tell a caller that lacks the permission.
fn refusal(reply: Reply, operation: Operation, uri: &Uri) -> Problem {
    match operation {
        _ if let Reply::LacksRole(role) = reply => Problem::lacks_role(role),
        Operation::ViewConsole => {
            let message = "the console needs an operator's certificate";
            Problem::new(Class::Forbidden, "forbidden", message)
        }
        Operation::ReadBackupRecords => backup::range(uri).err().unwrap_or_else(Problem::forbidden),
        _ => Problem::forbidden(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs;

    use super::*;

    #[test]
    fn the_routes_are_those_of_the_openapi_document() {
        let document: serde_json::Value = serde_json::from_str(OPENAPI).unwrap();
        let documented = document["paths"].as_object().unwrap().iter().flat_map(|(path, it)| {
            it.as_object().unwrap().keys().map(move |it| format!("{} {path}", it.to_uppercase()))
        });
        let served = all().into_iter().map(|(method, path, ..)| format!("{method} {path}"));
        assert_eq!(served.collect::<BTreeSet<_>>(), documented.collect());
    }

    /// An axum router cannot list its routes, so this test reads the source code.
    #[test]
    fn no_route_is_added_outside_the_table() {
        let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/http")).unwrap();
        let source: String =
            files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        assert_eq!(source.matches(concat!(".route", "(")).count(), 1);
    }
}
