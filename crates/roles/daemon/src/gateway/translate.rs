//! Converts commands, answers and errors between the NBD server's types and the protocol's.

use twinsite_nbd as nbd;
use twinsite_protocol::gateway::HostRequest;
use twinsite_protocol::types::extent::{Content, Extent, Piece};
use twinsite_protocol::types::ids::VolumeId;
use twinsite_protocol::types::outcome::{Failure, Outcome};
use twinsite_protocol::types::snapshot::Bitmaps;

pub(super) fn request(command: nbd::Command, bitmaps: Option<&Bitmaps>) -> HostRequest {
    let write = |offset, content| HostRequest::Write(Piece { offset, content });
    match command {
        nbd::Command::Read { offset, len } => HostRequest::Read(Extent { offset, len }),
        nbd::Command::Write { offset, data } => write(offset, Content::Data(data)),
        nbd::Command::Zero { offset, len } => write(offset, Content::Zero(len)),
        nbd::Command::Flush => HostRequest::Flush,
        nbd::Command::Map { offset, len } => match bitmaps {
            None => HostRequest::Map(Extent { offset, len }),
            Some(it) => HostRequest::MapWritten(Extent { offset, len }, Box::new(it.clone())),
        },
    }
}

pub(super) fn bitmaps(client: &nbd::Client) -> Option<Box<Bitmaps>> {
    let (ids, has_all_holes) = client.bitmaps();
    let since = ids.iter().copied().map(VolumeId).collect();
    (!ids.is_empty()).then(|| Box::new(Bitmaps { since, has_all_holes }))
}

pub(super) fn answer(result: Result<Outcome, Failure>) -> Result<nbd::Answer, nbd::Failure> {
    Ok(match result.map_err(failure)? {
        Outcome::Described(_) | Outcome::Reservations(_) => {
            unreachable!("no request of NBD asks for that")
        }
        Outcome::Written => nbd::Answer::Written,
        Outcome::Read(pieces) => {
            nbd::Answer::Read(pieces.into_iter().map(chunk).collect::<Result<_, _>>()?)
        }
        Outcome::Map(runs) => nbd::Answer::Map(
            runs.iter()
                .map(|run| nbd::Run { len: run.len, hole: run.hole, written: run.written })
                .collect(),
        ),
    })
}

fn chunk(piece: Piece) -> Result<nbd::Chunk, nbd::Failure> {
    match piece.content {
        Content::Data(data) => Ok(nbd::Chunk::Data(data)),
        Content::Zero(len) => Ok(nbd::Chunk::Zero(len)),
        Content::Lost(_) => Err(failure(Failure::Lost)),
    }
}

fn failure(failure: Failure) -> nbd::Failure {
    match failure {
        Failure::NoSpace => nbd::Failure::NoSpace(reason(failure)),
        Failure::Fenced(_) => nbd::Failure::Fenced(reason(failure)),
        _ => nbd::Failure::Io(reason(failure)),
    }
}

pub(super) fn reason(failure: Failure) -> &'static str {
    match failure {
        Failure::Unavailable => "no current copy serves this site",
        Failure::Lost => "the data failed its checksum and no other copy has it",
        // The NBD server has checked the range already.
        Failure::OutOfRange => "the volume has been deleted, or the snapshot that is being read",
        Failure::NoSpace => "the node's disk is nearly full",
        Failure::Fenced(fenced) => fenced.reason(),
        Failure::OldStamp(_) => {
            "another connection has begun to write, and this host could not be shown to be waiting"
        }
        Failure::StampHeld(..) => "other connections' writes keep this one from beginning to write",
        Failure::Uncovered => "the write has lost its place in the log",
        Failure::IdReused => "the gateway has been restored from a snapshot; try again",
        Failure::Held | Failure::Occupied(_) => {
            "another writer holds this volume; stop it, or run `twinsite claim`"
        }
        Failure::Shared => "a shared volume is claimed by seat: give it as VOLUME/SEAT",
        Failure::NotSeated => "this connection has not taken the volume's seat",
        Failure::InDoubt => {
            "this write may have been applied before its connection broke, and another writer has \
             overwritten it since"
        }
        Failure::Late(_) | Failure::Unsettled(_) | Failure::Mustering | Failure::Bounced => {
            "the host must send this again"
        }
        Failure::OutOfScope => {
            "the nodes do not let this gateway reach the volume; attach it to the gateway, or run \
             `twinsite credential allow` for the gateway"
        }
        Failure::SiteHeld => "the host's site is held until `twinsite group resume`",
        Failure::BadReservation => {
            "the change of reservations names a key or a kind that it must not"
        }
        Failure::Unrecorded => "the gateway cannot record this process's grant; see its log",
        Failure::Outgrown => {
            "the volume is larger than this connection was told during an outage; connect again"
        }
        Failure::TooManySeats => {
            "this volume has too many seats; free one with `twinsite volume release`"
        }
    }
}
