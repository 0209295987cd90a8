//! Assembles the HTTP routes, and maps errors to status codes.

mod admin;
mod auth;
mod console;
mod dispatch;
pub(crate) mod joining;
mod openapi;
mod permissions;
mod plain;
mod recorded;
mod strict;
mod sync;
mod tls;
mod unexpected;
mod versions;

use std::sync::Arc;

pub(crate) use auth::{Caller, Tokens};
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::middleware::{from_fn_with_state, map_request, map_request_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
pub(crate) use plain::serve_plain;
pub(crate) use tls::serve_tls;
use twinsite_api::admin::{Client, ErrorBody, UNSETTLED_HEADER};

use crate::error::Error;
use crate::leadership::Leadership;
use crate::manager::Manager;
use crate::monitoring::CaptureCache;

/// The most bytes of a request's headers.
const HEAD_LEN_MAX: usize = 16 << 10;

/// The service behind [`serve_tls`], which identifies each [`Caller`] by its certificate.
pub(crate) fn tls_service(leadership: Leadership) -> Router {
    dispatch::routes(leadership.clone(), |leader| &leader.routes)
        .layer(map_request_with_state(leadership.clone(), dispatch::note_caller))
        .layer(from_fn_with_state(leadership, recorded::other_callers))
}

/// The service behind the plain listener on loopback, which serves operators only.
pub(crate) fn local_service(leadership: Leadership, tokens: Tokens) -> Router {
    dispatch::routes(leadership.clone(), |leader| &leader.local_routes)
        .layer(map_request_with_state(tokens, auth::token_holders_only))
        .layer(from_fn_with_state(leadership, recorded::other_callers))
        .merge(console::files())
}

pub(crate) fn router(manager: Manager, captures: Arc<CaptureCache>) -> Router {
    operators_routes(&manager, captures)
        .layer(map_request(auth::operators_only))
        .merge(sync::routes(&manager).route_layer(map_request(auth::peers_only)))
        .layer(DefaultBodyLimit::max(twinsite_api::BODY_BYTES_MAX))
        .with_state(manager)
}

pub(crate) fn local_router(manager: Manager, captures: Arc<CaptureCache>) -> Router {
    operators_routes(&manager, captures)
        .layer(DefaultBodyLimit::max(twinsite_api::BODY_BYTES_MAX))
        .with_state(manager)
}

fn operators_routes(manager: &Manager, captures: Arc<CaptureCache>) -> Router<Manager> {
    console::routes(captures)
        .nest("/v1", admin::routes(manager))
        .layer(from_fn_with_state(manager.clone(), recorded::operators))
}

/// The service of `twinsite console`, which runs on an operator's own machine.
pub(crate) fn relay(manager: Client, token: &str) -> Router {
    let tokens = Tokens { admin: token.into(), viewer: None };
    console::relayed_routes(manager)
        .layer(map_request_with_state(tokens, auth::token_holders_only))
        .merge(console::files())
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let close = matches!(self, Error::NodeRemoved(_)).then_some([(CONNECTION, "close")]);
        let unsettled = is_unsettled(&self).then_some([(UNSETTLED_HEADER, "1")]);
        let body = Json(ErrorBody { error: self.to_string() });
        (status_of(&self), close, unsettled, body).into_response()
    }
}

/// Whether the error leaves open what its command has done, or will still do.
fn is_unsettled(error: &Error) -> bool {
    use Error::*;
    matches!(
        error,
        Superseded | CommitHangs | Catalog(_) | RollbackUndecided { .. } | Uncommitted { .. }
    )
}

fn status_of(error: &Error) -> StatusCode {
    use Error::*;
    match error {
        NoToken => StatusCode::UNAUTHORIZED,
        Forbidden { .. } | MayOnlyLook | AdminRequired | BeyondReach(_) | NodeRemoved(_) => {
            StatusCode::FORBIDDEN
        }
        WrittenSince(_) | DeletedLate { .. } => StatusCode::PRECONDITION_FAILED,
        TicketLapsed => StatusCode::GONE,
        TooManyTickets => StatusCode::TOO_MANY_REQUESTS,
        TicketUsed | MadeVoid => StatusCode::CONFLICT,
        NoSuchCommand => StatusCode::NOT_FOUND,
        Malformed(_)
        | BadSize { .. }
        | BadShape
        | RepeatedRow(_)
        | MixedPreference { .. }
        | CapTooLow
        | BadShare
        | LinkTooSlow
        | TooManyHosts
        | BadScrubPeriod
        | LimitTooLow
        | NoRateNamed
        | LossNotAccepted => StatusCode::BAD_REQUEST,
        NoSuchGroup(_)
        | NoSuchVolume(_)
        | NoSuchNode(_)
        | NoSuchSchedule { .. }
        | NoSuchDeletedVolume(_)
        | VolumeDeleted(_)
        | NoSuchProcess(_)
        | NoSuchGateway(_)
        | NoSuchSeat { .. }
        | NoSuchSnapshot { .. }
        | NotInSnapshot { .. }
        | NoSuchHostSet(_)
        | NoSuchHost(_)
        | NotInHostSet { .. }
        | UnheardHost(_)
        | MisspeltHost { .. }
        | NotAttached { .. } => StatusCode::NOT_FOUND,
        GroupExists(_)
        | VolumeExists { .. }
        | NameTaken { .. }
        | FormerSurvivorServes { .. }
        | StillBeingCreated(_)
        | BeingDeleted(_)
        | SeveralDeleted { .. }
        | NameReused(_)
        | OpenAtRename { .. }
        | SnapshotLocked { .. }
        | GroupNotEmpty { .. }
        | GatewayInUse(_)
        | HostSetInUse(_)
        | CannotRegister { .. }
        | HostInUse { .. }
        | UnlistedVolumes(_)
        | NotAdopted { .. }
        | UnvouchedSurvivor(_)
        | NameAtGateway(_)
        | NameNotYetFree { .. }
        | NamesUnknown
        | Upgrade(_)
        | Joining(_)
        | NameLost(_)
        | NamesUnheard(_)
        | Shrink { .. }
        | TooFewNodes { .. }
        | MaintenanceWouldStop(_)
        | NotBack(_)
        | Unsettled { .. }
        | UnfitSite { .. }
        | NoNodeForCopy { .. }
        | NodeExists { .. }
        | WrongSite { .. }
        | NowhereToGo { .. }
        | VolumeInUse { .. }
        | SnapshotExists { .. }
        | SnapshotGivenUp { .. }
        | VolumeGivenUp(_)
        | SnapshotHasClones { .. }
        | RollbackUnderWay(_)
        | RollbackWhileHeld(_)
        | NothingToSnapshot(_)
        | TooManySnapshots { .. }
        | SnapshotUnderWay { .. }
        | NodeNotEmpty { .. }
        | NodeKeepsDiverged { .. }
        | NodeKeepsUnsaved { .. }
        | UnsavedLeft { .. }
        | NodeWasLeftOut { .. }
        | NodeMayHaveOnlyCopy { .. }
        | NodeMayHaveLostBlocks { .. }
        | HoldingsUnknown(_)
        | NodeRunning(_)
        | ResumesByItself(_)
        | PromotionUnderWay(_)
        | WriteBackTooEarly { .. }
        | StillSavingDiverged(_)
        | StillSavingImage { .. }
        | DivergedMayHaveLostBlocks(_)
        | DivergedNotExported { .. }
        | PromotionNotAccepted { .. }
        | PlanChanged { .. }
        | PromotedOtherImages { .. }
        | ImageUnreached { .. }
        | PromotionNeedsLink { .. }
        | NoEmptyCopy(_)
        | ImageTurnedUp(_)
        | DivergedLeft(_)
        | RefusedAfterDeletion { .. }
        | PromotionRefused { .. } => StatusCode::CONFLICT,
        Standby | Superseded => StatusCode::MISDIRECTED_REQUEST,
        CannotCreate { .. }
        | Unavailable { .. }
        | Uncommitted { .. }
        | WriteBackUnfinished { .. }
        | LockUncommitted { .. }
        | ScheduleUnconfirmed(_)
        | ScheduleUnheard(_)
        | MembersUnheard(_)
        | DetachUncommitted { .. }
        | AttachmentWithheld { .. }
        | FencesUnheard { .. }
        | Isolated
        | CatalogDown
        | CommitHangs
        | NoWitness(_)
        | PromotionUnanswered(_)
        | PromotedMeanwhile(_)
        | EmptyCopyUnheard(_)
        | GroupsUnheard(_)
        | DivergedNodeSilent(_)
        | DiscardUnconfirmed(_)
        | PromotionUnfinished { .. }
        | ResumeUnheard(_)
        | PreferencePending { .. }
        | NotCompared { .. }
        | NotRolledBack { .. }
        | RollbackUndecided { .. }
        | SnapshotNotTaken { .. }
        | NotInSync { .. } => StatusCode::SERVICE_UNAVAILABLE,
        DivergedUnreadable { .. } | Catalog(_) => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
