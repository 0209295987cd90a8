//! Gives each error its HTTP status.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::response::{IntoResponse, Response};
use twinsite_api::admin::{ErrorBody, UNSETTLED_HEADER};

use crate::error::Error;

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
        | TooFewEncrypt { .. }
        | ExpiredBeforeMaintenance(_)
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
