//! The routes, and how errors look on the wire.

mod admin;
mod sync;

use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use twinsite_api::admin::ErrorBody;

use crate::error::Error;
use crate::manager::Manager;

pub(crate) fn router(manager: Manager) -> Router {
    Router::new()
        .nest("/v1", admin::routes(&manager))
        .merge(sync::routes())
        .layer(DefaultBodyLimit::max(twinsite_api::BODY_BYTES_MAX))
        .with_state(manager)
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        (status_of(&self), Json(ErrorBody { error: self.to_string() })).into_response()
    }
}

fn status_of(error: &Error) -> StatusCode {
    use Error::*;
    match error {
        Malformed(_)
        | BadSize { .. }
        | BadShape
        | RepeatedRow(_)
        | MixedPreference { .. }
        | CapTooLow
        | LossNotAccepted => StatusCode::BAD_REQUEST,
        NoSuchGroup(_) | NoSuchVolume(_) | NoSuchNode(_) => StatusCode::NOT_FOUND,
        GroupExists(_)
        | VolumeExists { .. }
        | StillFounding(_)
        | BeingDeleted(_)
        | GroupNotEmpty { .. }
        | UnlistedVolumes(_)
        | Shrink { .. }
        | TooFewNodes { .. }
        | NodeExists { .. }
        | NowhereToGo { .. }
        | NodeNotEmpty { .. }
        | NodeKeepsGivenUp { .. }
        | ResumesByItself(_)
        | PromotionUnderWay(_)
        | StillGivingUp(_)
        | PromotionRefused { .. } => StatusCode::CONFLICT,
        CannotFound { .. }
        | Unavailable { .. }
        | Uncommitted { .. }
        | NoWitness(_)
        | KeeperSilent(_)
        | PromotionUnfinished { .. }
        | ResumeUnheard(_)
        | PreferencePending { .. }
        | NotCompared { .. }
        | NotInSync { .. } => StatusCode::SERVICE_UNAVAILABLE,
        GivenUpUnreadable { .. } | Catalog(_) => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
