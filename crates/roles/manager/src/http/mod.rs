//! The routes, and how errors look on the wire.

mod admin;
mod console;
mod door;
mod lobby;
mod openapi;
mod operator;
mod plain;
mod sync;

use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::middleware::{map_request, map_request_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
pub(crate) use door::{Caller, TlsListener, Tokens};
pub(crate) use plain::serve_plain;
use twinsite_api::admin::{Client, ErrorBody};

use crate::error::Error;
use crate::manager::Manager;
use crate::office::Office;
use crate::watch::Watcher;

/// For a [`TlsListener`], which says who the [`Caller`] is.
pub(crate) fn entrance(office: Office) -> Router {
    lobby::routes(office, |incumbent| &incumbent.routes)
}

/// For the plain listener on loopback, which serves operators only.
pub(crate) fn local_entrance(office: Office, tokens: Tokens) -> Router {
    lobby::routes(office, |incumbent| &incumbent.local_routes)
        .layer(map_request_with_state(tokens, door::token_holders_only))
        .merge(console::files())
}

pub(crate) fn router(manager: Manager, watcher: Arc<Watcher>) -> Router {
    console::routes(watcher)
        .nest("/v1", admin::routes(&manager))
        .layer(map_request(door::operators_only))
        .merge(sync::routes().route_layer(map_request(door::peers_only)))
        .layer(DefaultBodyLimit::max(twinsite_api::BODY_BYTES_MAX))
        .with_state(manager)
}

pub(crate) fn local_router(manager: Manager, watcher: Arc<Watcher>) -> Router {
    console::routes(watcher)
        .nest("/v1", admin::routes(&manager))
        .layer(DefaultBodyLimit::max(twinsite_api::BODY_BYTES_MAX))
        .with_state(manager)
}

/// For a plain listener on an operator's own machine.
pub(crate) fn relay(manager: Client, token: &str) -> Router {
    let tokens = Tokens { admin: token.into(), viewer: None };
    console::relayed_routes(manager)
        .layer(map_request_with_state(tokens, door::token_holders_only))
        .merge(console::files())
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let close = matches!(self, Error::NodeRemoved(_)).then_some([(CONNECTION, "close")]);
        (status_of(&self), close, Json(ErrorBody { error: self.to_string() })).into_response()
    }
}

fn status_of(error: &Error) -> StatusCode {
    use Error::*;
    match error {
        NoToken => StatusCode::UNAUTHORIZED,
        Forbidden { .. } | OnlyAViewer | NodeRemoved(_) => StatusCode::FORBIDDEN,
        Malformed(_)
        | BadSize { .. }
        | BadShape
        | RepeatedRow(_)
        | MixedPreference { .. }
        | CapTooLow
        | BadScrubPeriod
        | LossNotAccepted => StatusCode::BAD_REQUEST,
        NoSuchGroup(_) | NoSuchVolume(_) | NoSuchNode(_) | NotAttached { .. } => {
            StatusCode::NOT_FOUND
        }
        GroupExists(_)
        | VolumeExists { .. }
        | NameTaken { .. }
        | StillFounding(_)
        | BeingDeleted(_)
        | GroupNotEmpty { .. }
        | UnlistedVolumes(_)
        | Shrink { .. }
        | TooFewNodes { .. }
        | NodeExists { .. }
        | WrongSite { .. }
        | NowhereToGo { .. }
        | NodeNotEmpty { .. }
        | NodeKeepsDiverged { .. }
        | ResumesByItself(_)
        | PromotionUnderWay(_)
        | StillGivingUp(_)
        | OlderImageNotAccepted { .. }
        | LostVolumesNotDiverged { .. }
        | PromotionNeedsLink { .. }
        | NoEmptyCopy(_)
        | ImageTurnedUp(_)
        | RefusedAfterDeletion { .. }
        | PromotionRefused { .. } => StatusCode::CONFLICT,
        Standby | Superseded => StatusCode::MISDIRECTED_REQUEST,
        CannotFound { .. }
        | Unavailable { .. }
        | Uncommitted { .. }
        | MembersUnheard(_)
        | DetachUncommitted { .. }
        | FencesUnheard { .. }
        | Stranded
        | CatalogDown
        | NoWitness(_)
        | EmptyCopyUnheard(_)
        | KeeperSilent(_)
        | PromotionUnfinished { .. }
        | ResumeUnheard(_)
        | PreferencePending { .. }
        | NotCompared { .. }
        | NotInSync { .. } => StatusCode::SERVICE_UNAVAILABLE,
        DivergedUnreadable { .. } | Catalog(_) => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
