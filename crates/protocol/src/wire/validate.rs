//! Checks what a message says, before anything acts on it.
//!
//! Credentials and group keys decide who may speak. But a process serves many groups, so even a peer
//! that is believed about one group must not be able to crash or stall it. Every message is therefore
//! validated as it arrives, and an invalid one costs its sender the connection.
//!
//! A hostile peer may lead an honest one into a state that it cannot describe in a valid message,
//! for example by raising a counter to its limit. So messages are also validated before they are
//! sent, and an invalid one is dropped. That can stop its group, but never closes a connection that
//! other groups share.
//!
//! Every match and every pattern here names all variants and fields. Whoever adds one must decide
//! what values it may have, and bind it to `_` only if every value is harmless.

use crate::log::rollback::RollbackStep;
use crate::log::{COVERS_MAX, Entry, FenceUpdate, Place, Tail, Write};
use crate::membership::{Announcement, Omissions, Report};
use crate::types::extent::{BLOCK, Content, Piece};
use crate::types::fence::{Authority, SEATS_MAX};
use crate::types::ids::{NodeId, Peer};
use crate::types::layout::PLACEMENTS_MAX;
use crate::types::layout::SHARDS_MAX;
use crate::types::outcome::Outcome;
use crate::types::resync::{Basis, ChunkId, ResumePoint};
use crate::types::resync::{Lineage, Need, Unchanged};
use crate::types::snapshot::Bitmaps;
use crate::types::store::LostSum;
use crate::types::validate::{
    ITEMS_MAX, PART_MAX, SHARD_MEMBERS_MAX, SPAN_MAX, SUMS_MAX, VOLUMES_MAX, Validate, Validity,
    at_most, block_or_end, counters, encodable, extents, per_copy, require, small_counter,
    tail_limits, volume_size,
};
use crate::wire::message::{
    Forward, FurtherRaise, GroupMessage, MemberState, Opening, PeerStatus, Progress, Raise,
    Reached, Reply, Request, ResyncMessage, ViewMessage, ViewNonce, Watermark, WatermarkRequest,
};

/// The most bytes of data in one chunk.
const CHUNK_PAYLOAD_MAX: u64 = 16 * PART_MAX;

fn pieces(all: &[Piece], bytes_max: u64) -> Validity {
    extents(all.iter().map(Piece::extent), bytes_max)
}

/// The joiner may stage data for each, so they are limited like a chunk's own data.
fn lost_sums(all: &[LostSum]) -> Validity {
    at_most(all.len(), SUMS_MAX)?;
    extents(all.iter().map(|LostSum { extent, sum: _, rotten: _ }| *extent), SPAN_MAX)?;
    require(all.iter().all(|it| it.rotten.len() as u64 == BLOCK), "a block has the wrong length")?;
    let is_in_one_block = |it: &LostSum| it.extent.blocks().count() == 1;
    require(all.iter().all(is_in_one_block), "a checksum covers several blocks")
}

impl GroupMessage {
    /// Validates a message, and that it is one which `sender` may send.
    pub fn validate_from(&self, sender: Peer) -> Validity {
        let is_node = |node: NodeId| sender == Peer::Node(node);
        let is_of = |gateway| matches!(sender, Peer::Gateway(lane) if lane.process() == gateway);
        let may_send = match self {
            GroupMessage::Watch { .. }
            | GroupMessage::Acknowledged(..)
            | GroupMessage::Pass(_)
            | GroupMessage::Answer(..) => {
                matches!(sender, Peer::Gateway(_))
            }
            GroupMessage::Request(_, request) => match request {
                Request::Read(..)
                | Request::LocalRead(..)
                | Request::DatedRead(..)
                | Request::Map(..)
                | Request::MapWritten(..)
                | Request::Describe(_)
                | Request::Reservations(..)
                | Request::Flush(..)
                | Request::Date(_) => {
                    matches!(sender, Peer::Gateway(_))
                }
                Request::Write { write, .. } => {
                    is_of(write.origin.gateway)
                        && write.place.is_none()
                        && !matches!(write.token.authority, Authority::Format12(_))
                }
                Request::Change { update, .. } => is_of(update.origin.gateway),
            },
            GroupMessage::Announcement(it, _) => sender == Peer::Witness(it.term.witness),
            GroupMessage::Turn(..) => matches!(sender, Peer::Witness(_)),
            GroupMessage::Repeat => !matches!(sender, Peer::Gateway(_)),
            GroupMessage::Watermark(it) => {
                let is_a_copys = it.newer.is_none() && it.recorders.is_empty();
                matches!(sender, Peer::Witness(_))
                    || (matches!(sender, Peer::Node(_)) && is_a_copys)
            }
            GroupMessage::Report(_, report, _) => is_node(report.placement.node),
            GroupMessage::PeerStatus { peer_status, .. } => is_node(peer_status.placement.node),
            GroupMessage::Route(..)
            | GroupMessage::Reply(..)
            | GroupMessage::Ask(_, _)
            | GroupMessage::RollCall(_)
            | GroupMessage::Muster(_, _)
            | GroupMessage::Inquiry(_, _)
            | GroupMessage::Aborted(_, _)
            | GroupMessage::Active { .. }
            | GroupMessage::TailLimits(..)
            | GroupMessage::Withdraw
            | GroupMessage::Progress(_)
            | GroupMessage::Needs(_)
            | GroupMessage::AskWatermark(..)
            | GroupMessage::RaiseFurther(_)
            | GroupMessage::Open(_)
            | GroupMessage::InView(..)
            | GroupMessage::Resync(..)
            | GroupMessage::Snapshot(..)
            | GroupMessage::Receipt
            | GroupMessage::Probe => matches!(sender, Peer::Node(_)),
        };
        require(may_send, "the message is not its sender's to send")?;
        self.validate()
    }
}

impl Validate for GroupMessage {
    fn validate(&self) -> Validity {
        match self {
            GroupMessage::Watch { site: _, cut_off_in: _ }
            | GroupMessage::Ask(_, _)
            | GroupMessage::RollCall(_)
            | GroupMessage::Muster(_, _)
            | GroupMessage::Inquiry(_, _)
            | GroupMessage::Aborted(_, _)
            | GroupMessage::Answer(_, _)
            | GroupMessage::Snapshot(_, _, _)
            | GroupMessage::Withdraw
            | GroupMessage::Repeat
            | GroupMessage::Receipt
            | GroupMessage::Turn(_, _)
            | GroupMessage::Probe => Ok(()),
            GroupMessage::Pass(pass) => pass.validate(),
            GroupMessage::Needs(needs) => {
                per_copy(needs)?;
                let bytes = needs.iter().flat_map(|it| [it.left, it.copied, it.write_rate]);
                require(bytes.max() <= Some(Need::BYTES_MAX), "a resync is too large")
            }
            // A host may ask for a range that no volume has, so a node answers such a request with
            // an error. It validates the entry of a write before it queues it.
            GroupMessage::Request(_, request) => match request {
                Request::MapWritten(_, _, _, bitmaps) => at_most(bitmaps.since.len(), Bitmaps::MAX),
                Request::Read(_, _, _)
                | Request::LocalRead(_, _, _, _)
                | Request::DatedRead(_, _, _, _)
                | Request::Map(_, _, _)
                | Request::Describe(_)
                | Request::Date(_)
                | Request::Flush(_, _)
                | Request::Reservations(_, _)
                | Request::Write { write: _, expires: _, mark: _, setbacks: _ }
                | Request::Change { update: _, expires: _ } => Ok(()),
            },
            GroupMessage::Reply(_, reply, _) => reply.validate(),
            GroupMessage::Report(_, report, _) => report.validate(),
            GroupMessage::Active { key: _, config, promised: _ } => config.validate(),
            GroupMessage::TailLimits(_, limits) => tail_limits(limits),
            GroupMessage::Progress(Progress { config: _, committed, at_risk }) => {
                committed.validate().and(at_risk.validate())
            }
            GroupMessage::Announcement(announcement, _) => announcement.validate(),
            GroupMessage::AskWatermark(_, request) => {
                let WatermarkRequest { id: _, config: _, claim, raise } = &**request;
                counters([claim.map_or(0, |it| it.number)])?;
                raise.iter().try_for_each(|raise| {
                    let Raise { position, recorders, layout_revision: _, at_risk } = raise;
                    at_most(recorders.len(), SHARD_MEMBERS_MAX)?;
                    position.validate().and(at_risk.validate())
                })
            }
            GroupMessage::RaiseFurther(FurtherRaise { id: _, position, at_risk }) => {
                position.validate().and(at_risk.validate())
            }
            GroupMessage::Route(_, _, shard) => shard.validate(),
            GroupMessage::Acknowledged(shard, point) => shard.validate().and(point.validate()),
            GroupMessage::Watermark(watermark) => {
                let Watermark {
                    id: _,
                    asked,
                    is_raised: _,
                    knows_group: _,
                    newer,
                    rival,
                    index,
                    position,
                    recorders,
                    layout_revision: _,
                } = &**watermark;
                per_copy(recorders).and(newer.validate())?;
                counters([rival.unwrap_or(0)])?;
                asked.validate().and(index.validate()).and(position.validate())
            }
            GroupMessage::PeerStatus { peer_status, asks: _ } => peer_status.validate(),
            GroupMessage::Open(opening) => opening.validate(),
            GroupMessage::InView(view, message) => view.validate().and(message.validate()),
            GroupMessage::Resync(_, message) => message.validate(),
        }
    }
}

/// The gateway also checks that an outcome fits the request that it answers.
impl Validate for Reply {
    fn validate(&self) -> Validity {
        match self {
            Reply::Done(Outcome::Read(read)) => pieces(read, PART_MAX),
            Reply::Done(Outcome::Map(runs)) => at_most(runs.len(), ITEMS_MAX),
            Reply::Done(Outcome::Described(description)) => volume_size(description.size),
            Reply::Done(Outcome::Reservations(it)) => at_most(it.registrants.len(), SEATS_MAX),
            Reply::Committed(point) => point.validate(),
            Reply::Done(Outcome::Written) | Reply::Failed(_) | Reply::Retry | Reply::Overtaken => {
                Ok(())
            }
        }
    }
}

impl Validate for ViewMessage {
    fn validate(&self) -> Validity {
        match self {
            ViewMessage::Forward(forward) => {
                let Forward { serial: _, entry, expires: _, entered_at: _, mark: _, setbacks: _ } =
                    forward;
                let is_a_gateways = matches!(entry, Entry::Write(it) if it.place.is_none())
                    || matches!(entry, Entry::Change(_));
                require(is_a_gateways, "no gateway can send this").and(entry.validate())
            }
            ViewMessage::Numbered(_, index, place) => index.validate().and(validate_place(place)),
            ViewMessage::Allowance(_) => Ok(()),
            ViewMessage::Version(version) => version.validate(),
            ViewMessage::Refused(_, _)
            | ViewMessage::Ask(_, _)
            | ViewMessage::Answer(_, _)
            | ViewMessage::Deleted(_)
            | ViewMessage::Cut(_)
            | ViewMessage::Await
            | ViewMessage::Rescrub => Ok(()),
            ViewMessage::Append(index, entry) => index.validate().and(entry.validate()),
            ViewMessage::Reached(Reached { durable, committed }) => {
                durable.validate().and(committed.validate())
            }
            ViewMessage::Fetch { id: _, volume: _, extents: wanted } => {
                extents(wanted.iter().copied(), PART_MAX)
            }
            ViewMessage::Fetched(_, fetched) => pieces(fetched, PART_MAX),
            ViewMessage::Fence(_, policy) => policy.validate(),
            ViewMessage::Digests(index, digests, _) => index.validate().and(digests.validate()),
        }
    }
}

impl Validate for ResyncMessage {
    fn validate(&self) -> Validity {
        match self {
            ResyncMessage::Begin {
                config: _,
                staging: _,
                staged,
                basis,
                volumes,
                lost,
                snapshots,
                lineage,
            } => {
                if let Some(Lineage { committed, origins }) = lineage {
                    at_most(committed.len(), ITEMS_MAX).and(at_most(origins.len(), VOLUMES_MAX))?;
                    committed.iter().try_for_each(Validate::validate)?;
                }
                lost.validate().and(snapshots.validate())?;
                staged.validate().and(basis.validate()).and(at_most(volumes.len(), VOLUMES_MAX))
            }
            ResyncMessage::Survey { volume: _, from } => block_or_end(*from),
            ResyncMessage::Chunk { id, volume: _, pieces: chunk, sums, needs: _, unchanged } => {
                if let Some(Unchanged { image: _, at, extents: all }) = unchanged {
                    at.validate().and(extents(all.iter().copied(), PART_MAX))?;
                }
                lost_sums(sums)?;
                id.validate().and(at_most(chunk.len(), ITEMS_MAX))?;
                let payload: u64 = chunk.iter().map(Piece::payload).sum();
                require(payload <= CHUNK_PAYLOAD_MAX, "a chunk has too much data")?;
                pieces(chunk, SPAN_MAX)
            }
            ResyncMessage::Deleted(volumes) => at_most(volumes.len(), VOLUMES_MAX),
            ResyncMessage::Seal(_, state) => state.validate().and(encodable(&**state)),
            ResyncMessage::Begun {
                reached: id,
                room: _,
                set_aside: _,
                gives_up: _,
                shared: _,
                new_clones: _,
                store_at,
            } => id.validate().and(store_at.validate()),
            ResyncMessage::Staged { id, room: _ } => id.validate(),
            ResyncMessage::Surveyed(digests) => digests.validate(),
            ResyncMessage::MapPart(part) => part.validate().and(encodable(part)),
            ResyncMessage::LastWrites(edits) => {
                edits.iter().try_for_each(Validate::validate).and(encodable(edits))
            }
            ResyncMessage::AskRoom
            | ResyncMessage::LacksRoom
            | ResyncMessage::GiveBack
            | ResyncMessage::Delayed
            | ResyncMessage::MapPartStored
            | ResyncMessage::Readmit(_)
            | ResyncMessage::Reserve(_)
            | ResyncMessage::Reserved(_)
            | ResyncMessage::Room(_)
            | ResyncMessage::Unrelated
            | ResyncMessage::Sealed(_) => Ok(()),
        }
    }
}

fn validate_place(place: &Option<Box<Place>>) -> Validity {
    match place.as_deref() {
        Some(Place::Beneath { cover: _, kept }) => {
            at_most(kept.len(), COVERS_MAX + 1).and(extents(kept.iter().copied(), SPAN_MAX))
        }
        Some(Place::Reserved(_)) | None => Ok(()),
    }
}

impl Validate for Entry {
    fn validate(&self) -> Validity {
        match self {
            Entry::Write(write) => {
                let Write { origin: _, volume: _, token: _, piece, first: _, place } = &**write;
                validate_place(place)?;
                let is_writable = match &piece.content {
                    Content::Data(data) => data.len() as u64 <= PART_MAX,
                    Content::Zero(_) => true,
                    Content::Lost(_) => false,
                };
                require(is_writable, "no host can write this")?;
                extents([piece.extent()], SPAN_MAX)
            }
            Entry::Resize { volume: _, size } | Entry::Clone { volume: _, origin: _, size } => {
                volume_size(*size)
            }
            Entry::Rollback(RollbackStep::Prepare(rollback)) => rollback.validate(),
            Entry::Rollback(RollbackStep::Commit(_) | RollbackStep::Abort(_)) => Ok(()),
            Entry::GroupSnapshot(_, shards) => at_most(shards.len(), SHARDS_MAX.into()),
            Entry::Snapshot(_) | Entry::DeleteSnapshot(_) | Entry::LockSnapshot(..) => Ok(()),
            Entry::Compare { volume: _, from }
            | Entry::CompareLayer { image: _, parent: _, from } => block_or_end(*from),
            Entry::Scrubbed(state) => state.validate(),
            Entry::Fence { volume: _, policy } => policy.validate(),
            Entry::Change(update) => {
                let FenceUpdate { origin: _, volume: _, change } = &**update;
                change.validate()
            }
            Entry::Format12(_, update) => update.validate(),
            Entry::Version(version) => version.validate(),
            Entry::Delete { volume: _ }
            | Entry::Rescrub(_)
            | Entry::Quorum(_)
            | Entry::Cut(_)
            | Entry::EndMuster(_)
            | Entry::Sites(_) => Ok(()),
        }
    }
}

impl Validate for Tail {
    fn validate(&self) -> Validity {
        let Tail { base, entries } = self;
        base.validate()?;
        entries.iter().try_for_each(|(view, entry)| view.validate().and(entry.validate()))?;
        encodable(self)
    }
}

impl Validate for Opening {
    fn validate(&self) -> Validity {
        let Opening { view, view_nonces, omitted, committed, suffix } = self;
        at_most(view_nonces.len().max(omitted.len()), SHARD_MEMBERS_MAX)?;
        view.validate().and(committed.validate()).and(suffix.validate())
    }
}

impl Validate for PeerStatus {
    fn validate(&self) -> Validity {
        let PeerStatus {
            placement,
            view_nonce: ViewNonce { incarnation: _, serial: _ },
            promised: _,
            active_config,
            has_accepted: _,
            set_aside: _,
            member_state,
            full: _,
            disk: _,
            has_witness: _,
            awaits_lanes: _,
            tail_limits: limits,
            heard_runs,
        } = self;
        at_most(heard_runs.len(), 4 * PLACEMENTS_MAX)?;
        tail_limits(limits)?;
        placement.validate().and(active_config.validate())?;
        match member_state {
            MemberState::Out | MemberState::Unconfirmed => Ok(()),
            MemberState::Member {
                readiness: _,
                credit: _,
                log_end,
                last_entry,
                quorum: _,
                suspect: _,
                omits: _,
                next_view,
            } => {
                small_counter(next_view.unwrap_or(0))?;
                log_end.validate().and(last_entry.validate())
            }
        }
    }
}

impl Validate for Report {
    fn validate(&self) -> Validity {
        let Report {
            placement,
            incarnation: _,
            promised: _,
            has_sole_witness: _,
            can_go_back: _,
            unheard_witnesses,
            cleared_by,
            active_config,
            accepted,
            reaccepted: _,
            fitness: _,
            joined_blank: _,
            omissions: Omissions { may_be_omitted: _, omitted, reconnected },
            damaged: _,
            completeness: _,
            lost,
            is_replaced: _,
            laps,
            log_point,
            final_log_end,
            offered_log_end,
            sealed,
            was_sealed: _,
            is_founding: _,
            answered: _,
            suspects,
            trusted_members,
            reaches_other_site: _,
            met,
            joiners,
            disk_shards,
            backlog: _,
            shutting_down: _,
            clean_exit: _,
            shut_out: _,
            target,
        } = self;
        for len in [omitted.len(), reconnected.len(), suspects.len(), met.len(), joiners.len()] {
            at_most(len, 2 * SHARD_MEMBERS_MAX)?;
        }
        at_most(trusted_members.len(), SHARD_MEMBERS_MAX).and(per_copy(laps))?;
        placement.validate().and(log_point.validate()).and(final_log_end.validate())?;
        offered_log_end.validate().and(per_copy(disk_shards))?;
        at_most(unheard_witnesses.len().max(cleared_by.len()), 1 << u8::BITS)?;
        sealed.map(|(_, log_point)| log_point).validate().and(lost.validate())?;
        active_config.validate().and(accepted.validate()).and(target.validate())
    }
}

impl Validate for Announcement {
    fn validate(&self) -> Validity {
        let Announcement {
            term: _,
            hears_all: _,
            active_config,
            proposal,
            inherits: _,
            decides: _,
            is_abandoned: _,
            disk_trust: _,
            health_check: _,
            sealing,
            group_backlog: _,
            lost,
            laps,
            watermark,
            tail_limit,
        } = self;
        lost.validate().and(tail_limits(tail_limit.as_slice()))?;
        per_copy(sealing).and(per_copy(laps)).and(watermark.validate())?;
        active_config.validate().and(proposal.validate())
    }
}

impl Validate for Basis {
    fn validate(&self) -> Validity {
        match self {
            Basis::Log(_, position) => position.validate(),
            Basis::Store => Ok(()),
        }
    }
}

impl Validate for ResumePoint {
    fn validate(&self) -> Validity {
        let ResumePoint { attempt: _, chunk } = self;
        chunk.validate()
    }
}

impl Validate for ChunkId {
    fn validate(&self) -> Validity {
        counters([self.0])
    }
}
