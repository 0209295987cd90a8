//! Gives each error its code and its HTTP status.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::response::{IntoResponse, Response};
use twinsite_api::admin::{ErrorBody, ErrorCode, UNSETTLED_HEADER};

use crate::error::Error;

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let close = matches!(self, Error::NodeRemoved(_)).then_some([(CONNECTION, "close")]);
        let unsettled = is_unsettled(&self).then_some([(UNSETTLED_HEADER, "1")]);
        let code = code_of(&self);
        let body = Json(ErrorBody { error: self.to_string(), code });
        (status_of(code), close, unsettled, body).into_response()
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

fn status_of(code: ErrorCode) -> StatusCode {
    use ErrorCode::*;
    match code {
        Invalid => StatusCode::BAD_REQUEST,
        Unauthenticated => StatusCode::UNAUTHORIZED,
        Forbidden => StatusCode::FORBIDDEN,
        NoSuchGroup | NoSuchVolume | NoSuchSnapshot | NoSuchHost | NotAttached | NotFound => {
            StatusCode::NOT_FOUND
        }
        WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
        Exists | InUse | Locked | NoRoom | Busy | Conflict => StatusCode::CONFLICT,
        TicketLapsed => StatusCode::GONE,
        WrittenSince => StatusCode::PRECONDITION_FAILED,
        NotActive => StatusCode::MISDIRECTED_REQUEST,
        TooManyTickets => StatusCode::TOO_MANY_REQUESTS,
        Internal => StatusCode::INTERNAL_SERVER_ERROR,
        Unavailable => StatusCode::SERVICE_UNAVAILABLE,
    }
}

fn code_of(error: &Error) -> ErrorCode {
    use Error::*;
    match error {
        NoSuchGroup(_) => ErrorCode::NoSuchGroup,
        NoSuchVolume(_) | NoSuchDeletedVolume(_) | VolumeDeleted(_) => ErrorCode::NoSuchVolume,
        NoSuchSnapshot { .. } => ErrorCode::NoSuchSnapshot,
        NoSuchHost(_) => ErrorCode::NoSuchHost,
        NotAttached { .. } => ErrorCode::NotAttached,
        GroupExists(_)
        | VolumeExists { .. }
        | NameTaken { .. }
        | NameReused(_)
        | NameAtGateway(_)
        | NodeExists { .. }
        | SnapshotExists { .. } => ErrorCode::Exists,
        OpenAtRename { .. }
        | GroupNotEmpty { .. }
        | GatewayInUse(_)
        | HostSetInUse(_)
        | HostInUse { .. }
        | VolumeInUse { .. }
        | NodeNotEmpty { .. } => ErrorCode::InUse,
        SnapshotLocked { .. } => ErrorCode::Locked,
        TooFewNodes { .. }
        | TooFewEncrypt { .. }
        | NoNodeForCopy { .. }
        | NowhereToGo { .. }
        | TooManySnapshots { .. }
        | ChainTooDeep(_) => ErrorCode::NoRoom,
        StillBeingCreated(_)
        | BeingDeleted(_)
        | RollbackUnderWay(_)
        | SnapshotUnderWay { .. }
        | PromotionUnderWay(_) => ErrorCode::Busy,
        NoToken => ErrorCode::Unauthenticated,
        Forbidden { .. }
        | MayOnlyLook
        | AdminRequired
        | BeyondReach(_)
        | ForeignHost(_)
        | NodeRemoved(_) => ErrorCode::Forbidden,
        WrittenSince(_) | DeletedLate { .. } => ErrorCode::WrittenSince,
        TicketLapsed => ErrorCode::TicketLapsed,
        TooManyTickets => ErrorCode::TooManyTickets,
        TicketUsed | MadeVoid => ErrorCode::Conflict,
        WrongMethod => ErrorCode::WrongMethod,
        NoSuchCommand | NoSuchPath => ErrorCode::NotFound,
        Malformed(_)
        | BadSize { .. }
        | BadShape
        | RepeatedRow(_)
        | MixedPreference { .. }
        | CapTooLow
        | BadShare
        | LinkTooSlow
        | TooManyHosts
        | TooManyLabels
        | BadScrubPeriod
        | LimitTooLow
        | NoRateNamed
        | LossNotAccepted => ErrorCode::Invalid,
        NoSuchNode(_)
        | NoSuchSchedule { .. }
        | NoSuchProcess(_)
        | NoSuchGateway(_)
        | NoSuchSeat { .. }
        | NotInSnapshot { .. }
        | NoSuchHostSet(_)
        | NotInHostSet { .. }
        | UnheardHost(_)
        | NothingToFence(_)
        | MisspeltHost { .. } => ErrorCode::NotFound,
        FormerSurvivorServes { .. }
        | SeveralDeleted { .. }
        | CannotRegister { .. }
        | HostBeyondReach { .. }
        | UnlistedVolumes(_)
        | NotAdopted { .. }
        | UnvouchedSurvivor(_)
        | NameNotYetFree { .. }
        | NamesUnknown
        | Upgrade(_)
        | Joining(_)
        | NameLost(_)
        | NamesUnheard(_)
        | Shrink { .. }
        | MaintenanceWouldStop(_)
        | ExpiredBeforeMaintenance(_)
        | NotBack(_)
        | Unsettled { .. }
        | UnfitSite { .. }
        | WrongSite { .. }
        | SnapshotGivenUp { .. }
        | VolumeGivenUp(_)
        | RollbackWhileHeld(_)
        | NothingToSnapshot(_)
        | NodeKeepsDiverged { .. }
        | NodeKeepsUnsaved { .. }
        | UnsavedLeft { .. }
        | NodeWasLeftOut { .. }
        | NodeMayHaveOnlyCopy { .. }
        | NodeMayHaveLostBlocks { .. }
        | HoldingsUnknown(_)
        | NodeRunning(_)
        | ResumesByItself(_)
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
        | PromotionRefused { .. } => ErrorCode::Conflict,
        Standby | Superseded => ErrorCode::NotActive,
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
        | NotInSync { .. } => ErrorCode::Unavailable,
        DivergedUnreadable { .. } | Catalog(_) => ErrorCode::Internal,
    }
}
