//! Every HTTP route, with the [`Operation`] that it performs, and the types that it takes and gives.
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
use config::{Amendment, PolicyFile, Sightings, VouchRequest, Vouched};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use service::{
    Handling, MachineChange, Operation, Reply, StandbyReport, Status, Verification, VerifyRequest,
};
use wire::{Class, Problem};

use super::postings::{DecisionJson, FeedJson, StatementJson};
use super::proposals::ProposalJson;
use super::{
    AccountJson, BatchResults, Caller, ErrorResponse, OPENAPI, OpeningResults, Shared,
    TransferResult, admin, backup, certificates, closure, console, health, holds, members, pages,
    payments, policy, proposals, refuse, request, standby, upgrade, verdicts, verification, vouch,
};
use crate::admin_json::{ChangeResult, Cutoff, CutoffList};
use crate::audit_json::AuditPage;
use crate::standby::PolicyToSave;

#[cfg_attr(not(test), expect(dead_code, reason = "a test generates the OpenAPI document"))]
pub(super) struct Route {
    pub method: Method,
    pub path: &'static str,
    pub operation: Operation,
    handler: MethodRouter<Arc<Shared>>,
    pub request: fn(&mut SchemaGenerator) -> Schema,
    pub answer: fn(&mut SchemaGenerator) -> Schema,
}

impl Route {
    fn new(
        method: Method,
        path: &'static str,
        operation: Operation,
        handler: MethodRouter<Arc<Shared>>,
    ) -> Self {
        let none = SchemaGenerator::subschema_for::<()>;
        Self { method, path, operation, handler, request: none, answer: none }
    }

    /// `Request` is the body of a POST, or the query of a GET. `Answer` is the JSON of a success.
    /// `()` stands for none.
    fn types<Request: JsonSchema, Answer: JsonSchema>(self) -> Self {
        Self {
            request: SchemaGenerator::subschema_for::<Request>,
            answer: SchemaGenerator::subschema_for::<Answer>,
            ..self
        }
    }
}

pub(super) fn all() -> Vec<Route> {
    use Operation::*;
    vec![
        post("/v1/transfers", Transfer, super::transfer)
            .types::<request::TransferFields, TransferResult>(),
        post("/v1/transfers/batch", Transfer, super::transfers)
            .types::<request::BatchRequest, BatchResults>(),
        get("/v1/transfers/{id}", LookUpTransfer, pages::look_up).types::<(), DecisionJson>(),
        post("/v1/transfers/{id}/post", FollowUpPayment, payments::post)
            .types::<payments::PostRequest, TransferResult>(),
        post("/v1/transfers/{id}/void", FollowUpPayment, payments::void)
            .types::<payments::VoidRequest, TransferResult>(),
        post("/v1/transfers/{id}/returns", FollowUpPayment, payments::give_back)
            .types::<payments::ReturnRequest, TransferResult>(),
        get("/v1/members", ListMembers, members::list).types::<(), members::MemberList>(),
        get("/v1/members/{member}/feed", ReadFeed, pages::feed)
            .types::<pages::FeedParameters, FeedJson>(),
        get("/v1/members/{member}/position", ReadPosition, members::position)
            .types::<(), members::Position>(),
        get("/v1/members/{member}/declines", ListDeclines, members::declines)
            .types::<members::DeclinesParameters, members::DeclineList>(),
        get("/v1/members/{member}/holds", ListHolds, holds::list)
            .types::<holds::HoldsParameters, holds::HoldList>(),
        get("/v1/members/{member}/accounts", ListAccounts, members::accounts)
            .types::<members::AccountsParameters, members::AccountList>(),
        post("/v1/members/{member}/accounts", OpenOwnAccount, members::open)
            .types::<members::OwnOpeningRequest, members::OwnChangeResult>(),
        post("/v1/members/{member}/accounts/{account}/block", BlockOwnAccount, members::block)
            .types::<members::BlockRequest, members::OwnChangeResult>(),
        post(
            "/v1/members/{member}/accounts/{account}/unblock",
            UnblockOwnAccount,
            members::unblock,
        )
        .types::<members::BlockRequest, members::OwnChangeResult>(),
        post("/v1/members/{member}/blocks/confirm", ConfirmBlocks, members::confirm_own)
            .types::<(), members::Confirmed>(),
        post("/v1/blocks/confirm", Release, members::confirm_many)
            .types::<members::ConfirmationRequest, members::Confirmed>(),
        post("/v1/accounts", OpenAccounts, super::open_accounts)
            .types::<request::OpeningsRequest, OpeningResults>(),
        get("/v1/accounts/{account}", ReadAccount, super::account).types::<(), AccountJson>(),
        get("/v1/accounts/{account}/statement", ReadStatement, pages::statement)
            .types::<pages::StatementParameters, StatementJson>(),
        post("/v1/cutoffs", AdminOp, admin::take_cutoff).types::<admin::CutoffRequest, Cutoff>(),
        get("/v1/cutoffs", ListCutoffs, admin::cutoffs)
            .types::<admin::PageParameters, CutoffList>(),
        get("/v1/cutoffs/{cutoff}", ReadCutoff, admin::cutoff).types::<(), Cutoff>(),
        post("/v1/changes", AdminOp, admin::make_change)
            .types::<admin::ChangeFields, ChangeResult>(),
        get("/v1/audit", ReadAuditLog, admin::audit).types::<admin::PageParameters, AuditPage>(),
        get("/v1/proposals", ReadProposals, proposals::list)
            .types::<proposals::ListParameters, proposals::ProposalList>(),
        post("/v1/proposals", Propose, proposals::propose)
            .types::<proposals::ProposalRequest, ProposalJson>(),
        get("/v1/proposals/{proposal}", ReadProposals, proposals::show).types::<(), ProposalJson>(),
        post("/v1/proposals/{proposal}/approve", Approve, proposals::approve)
            .types::<(), ProposalJson>(),
        post("/v1/proposals/{proposal}/cancel", Propose, proposals::cancel)
            .types::<(), ProposalJson>(),
        post("/v1/machines", ChangeMachines, super::change_machines)
            .types::<MachineChange, Status>(),
        get("/v1/policy", ReadPolicy, policy::read).types::<(), policy::NodePolicy>(),
        post("/v1/policy", AmendPolicy, policy::amend).types::<Amendment, policy::NodePolicy>(),
        post("/v1/vouch", Vouch, vouch::vouch).types::<VouchRequest, Vouched>(),
        post("/v1/upgrade", Upgrade, upgrade::upgrade)
            .types::<upgrade::UpgradeRequest, upgrade::Upgraded>(),
        post("/v1/verification", Verify, verification::verify)
            .types::<VerifyRequest, Verification>(),
        post("/v1/verification/verdict", Verify, verdicts::of_verification)
            .types::<verdicts::VerdictRequest, backup::Accepted>(),
        post("/v1/backup/verdict", FinishBackup, verdicts::of_backup)
            .types::<verdicts::VerdictRequest, backup::Accepted>(),
        post("/v1/backup/cuts", BeginBackupCut, backup::begin_cut)
            .types::<backup::CutRequest, backup::Accepted>(),
        post("/v1/backup/finished", FinishBackup, backup::finish)
            .types::<backup::CutRequest, backup::Accepted>(),
        get("/v1/backup/partitions/{partition}/snapshot", ReadBackupSnapshot, backup::snapshot),
        get("/v1/backup/partitions/{partition}/records", ReadBackupRecords, backup::records)
            .types::<backup::RangeParameters, ()>(),
        post("/v1/standby/reports", ReportStandby, standby::report)
            .types::<StandbyReport, PolicyToSave>(),
        get("/v1/standby/succession", ReportStandby, standby::succession)
            .types::<(), config::Succession>(),
        post("/v1/standby/succession", ReportStandby, standby::hear_succession)
            .types::<config::Succession, config::Succession>(),
        post("/v1/standby/cuts", FollowAsStandby, standby::make_cut)
            .types::<(), standby::CutEpoch>(),
        get("/v1/standby/partitions/{partition}/snapshot", FollowAsStandby, standby::snapshot)
            .types::<standby::CutEpoch, ()>(),
        get("/v1/standby/partitions/{partition}/records", FollowAsStandby, standby::records)
            .types::<backup::RangeParameters, ()>(),
        get("/v1/certificates", ReadCertificates, certificates::sightings).types::<(), Sightings>(),
        get("/console/views", ViewConsole, console::views).types::<(), console::ConsoleViews>(),
        get("/v1/status", ReadStatus, super::show_status).types::<(), Status>(),
        get("/livez", ReadStatus, health::live).types::<(), health::Liveness>(),
        get("/readyz", ReadStatus, health::ready).types::<(), health::Readiness>(),
        get("/metrics", ReadStatus, health::metrics),
        get("/openapi.json", ReadOpenApi, ([(CONTENT_TYPE, "application/json")], OPENAPI)),
    ]
}

fn get<T: 'static>(
    path: &'static str,
    operation: Operation,
    handler: impl Handler<T, Arc<Shared>>,
) -> Route {
    Route::new(Method::GET, path, operation, axum::routing::get(handler))
}

fn post<T: 'static>(
    path: &'static str,
    operation: Operation,
    handler: impl Handler<T, Arc<Shared>>,
) -> Route {
    Route::new(Method::POST, path, operation, axum::routing::post(handler))
}

pub(super) fn guarded(policy: &Arc<PolicyFile>) -> Router<Arc<Shared>> {
    let routes = all()
        .into_iter()
        .map(|it| (it.operation, Router::new().route(it.path, it.handler)))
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
        // Which operations an amendment asks for depends on its body, so its handler checks those.
        if operation != Operation::AmendPolicy
            && let Err(problem) = closure::check_standing(operator.backend.standing(), operation)
        {
            return Err(refuse(request, problem).await.into());
        }
        request.extensions_mut().insert(operator);
    } else {
        session.count_local_read().map_err(Problem::from)?;
    }
    Ok(next.run(request).await)
}

/// What to tell a caller that lacks the permission.
fn refusal(reply: Reply, operation: Operation, uri: &Uri) -> Problem {
    match operation {
        _ if reply != Reply::Forbidden => wire::refusal(reply),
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
    use std::fs;

    /// An axum router cannot list its routes, so this test reads the source code.
    #[test]
    fn no_route_is_added_outside_the_table() {
        let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/src/http")).unwrap();
        let source: String =
            files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        assert_eq!(source.matches(concat!(".route", "(")).count(), 1);
    }
}
