//! Converts commands, answers and errors between the NVMe target's types and the protocol's.

use twinsite_nvme::Status;
use twinsite_nvme::reservation::{Change, Kind, Registrant, Report};
use twinsite_nvme::target::{self, Answer, Payload, Request};
use twinsite_protocol::gateway::{Demand, HostRequest};
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::fence::{
    self, ReservationChange, ReservationKind, ReservationReport,
};
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::types::validate::{PART_MAX, SPAN_MAX};

// A command must be one entry of the log, so that it gets one verdict.
const _: () = assert!(twinsite_nvme::TRANSFER_MAX as u64 <= PART_MAX);
const _: () = assert!(twinsite_nvme::DEALLOCATION_MAX <= SPAN_MAX);

fn extent(target::Extent { offset, len }: target::Extent) -> Extent {
    Extent { offset, len }
}

pub(super) fn demand(request: Request, since: Instant) -> Demand {
    if let Some(whole) = without_payload(request) {
        return whole.demand(since);
    }
    let bytes = if let Request::Write(extent) = request { extent.len } else { 0 };
    let is_exempt = request == Request::ChangeReservation;
    Demand { bytes, writes: true, is_glance: false, is_exempt, is_unseen: false, since }
}

pub(super) fn without_payload(request: Request) -> Option<HostRequest> {
    match request {
        Request::Read(it) => Some(HostRequest::Read(extent(it))),
        Request::Flush => Some(HostRequest::Flush),
        Request::ReportReservation => Some(HostRequest::Reservations),
        Request::Write(_) | Request::Deallocate | Request::ChangeReservation => None,
    }
}

/// Or else the answer, if it asks for nothing.
pub(super) fn with_payload(payload: Payload) -> Result<HostRequest, Result<Answer, Status>> {
    match payload {
        Payload::Write { offset, data } => {
            Ok(HostRequest::Write(Piece { offset, content: Content::Data(data) }))
        }
        Payload::Deallocate(target::Extent { len: 0, .. }) => Err(Ok(Answer::Done)),
        Payload::Deallocate(target::Extent { offset, len }) => {
            Ok(HostRequest::Write(Piece { offset, content: Content::Zero(len) }))
        }
        Payload::Reservation(it) => Ok(HostRequest::Reserve(change(it))),
    }
}

pub(super) fn answer(result: Result<Outcome, Failure>) -> Result<Answer, Status> {
    let part = |piece: Piece| match piece.content {
        Content::Data(data) => Ok(data),
        Content::Zero(len) => Ok(target::zeros(len as usize)),
        Content::Lost(_) => Err(Status::UNRECOVERED_READ_ERROR),
    };
    match result.map_err(status)? {
        Outcome::Written => Ok(Answer::Done),
        Outcome::Read(pieces) => {
            pieces.into_iter().map(part).collect::<Result<_, _>>().map(Answer::Data)
        }
        Outcome::Reservations(it) => Ok(Answer::Report(report(*it))),
        Outcome::Map(_) | Outcome::Described(_) => unreachable!("no command asks for that"),
    }
}

/// What a path's commands get after it has failed to open, unless the host should use another.
pub(super) fn refusal(failure: Failure) -> Option<Status> {
    Some(status(failure)).filter(|it| ![Status::PATH_ERROR, Status::PATH_INACCESSIBLE].contains(it))
}

fn status(failure: Failure) -> Status {
    match failure {
        Failure::Unavailable | Failure::SiteHeld | Failure::OutOfScope => Status::PATH_INACCESSIBLE,
        _ if !failure.ends_retries() => Status::PATH_ERROR,
        Failure::BadReservation => Status::INVALID_FIELD,
        Failure::Fenced(_) | Failure::TooManySeats => Status::RESERVATION_CONFLICT,
        Failure::Lost => Status::UNRECOVERED_READ_ERROR,
        Failure::NoSpace => Status::CAPACITY_EXCEEDED,
        Failure::OutOfRange => Status::OUT_OF_RANGE,
        _ => Status::INTERNAL_ERROR,
    }
}

fn kind(kind: Kind) -> ReservationKind {
    match kind {
        Kind::WriteExclusive => ReservationKind::WriteExclusive,
        Kind::ExclusiveAccess => ReservationKind::ExclusiveAccess,
        Kind::WriteExclusiveRegistrantsOnly => ReservationKind::WriteExclusiveRegistrantsOnly,
        Kind::ExclusiveAccessRegistrantsOnly => ReservationKind::ExclusiveAccessRegistrantsOnly,
        Kind::WriteExclusiveAllRegistrants => ReservationKind::WriteExclusiveAllRegistrants,
        Kind::ExclusiveAccessAllRegistrants => ReservationKind::ExclusiveAccessAllRegistrants,
    }
}

fn change(change: Change) -> ReservationChange {
    match change {
        Change::Register { new_key } => ReservationChange::Register { new_key },
        Change::Unregister { key } => ReservationChange::Unregister { key },
        Change::Replace { key, new_key } => ReservationChange::Replace { key, new_key },
        Change::Acquire { key, kind: it } => ReservationChange::Acquire { key, kind: kind(it) },
        Change::Preempt { key, victim, kind: it, aborts } => {
            ReservationChange::Preempt { key, victim, kind: kind(it), aborts }
        }
        Change::Release { key, kind: it } => ReservationChange::Release { key, kind: kind(it) },
        Change::Clear { key } => ReservationChange::Clear { key },
    }
}

fn report(ReservationReport { generation, kind: held, registrants }: ReservationReport) -> Report {
    let registrant =
        |fence::Registrant { host_id, key, is_holder }| Registrant { host_id, key, is_holder };
    let kind = Kind::ALL.into_iter().find(|it| Some(kind(*it)) == held);
    Report { generation, kind, registrants: registrants.into_iter().map(registrant).collect() }
}
