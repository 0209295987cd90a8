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

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::budget::{self, MESSAGE_MEMORY_MAX, UNMETERED_LEN_MAX};
use super::message::{
    Basis, ChunkId, GroupMessage, MemberState, Message, Opening, PART_MAX, PeerStatus, Progress,
    Raise, Reached, Reply, Request, ResumePoint, ResyncMessage, ViewMessage, ViewNonce, Watermark,
    WatermarkRequest,
};
use crate::gateway::Outcome;
use crate::membership::{Announcement, Omissions, Report};
use crate::types::config::{Config, ConfigInner, ExposedShard, LogPoint, RemovedReplica};
use crate::types::extent::{BLOCK, Content, Extent, Piece, SECTOR, VOLUME_SIZE_MAX};
use crate::types::fence::{FencePolicy, Takeover};
use crate::types::ids::{NodeId, Peer, ShardIndex};
use crate::types::layout::{PLACEMENTS_MAX, Placement, SHARDS_MAX, VolumeSpec};
use crate::types::log::{Entry, Index, Position, SessionUpdate, Tail, TailLimit, View, Write};
use crate::types::reservations::Reservation;
use crate::types::scrub::LostSectors;
use crate::types::status::{Exposure, VerifyStatus};
use crate::types::store::{Digests, LostSum};
use crate::util::tables::SmallVec;

/// The most members of one shard. It has at most four, and as many again while they are replaced.
const SHARD_MEMBERS_MAX: usize = 16;

/// The most volumes that one shard has or has deleted.
pub(crate) const VOLUMES_MAX: usize = 1 << 21;

/// The most bytes that one write or one chunk covers. A request of NBD covers at most 4 GiB.
pub(crate) const SPAN_MAX: u64 = 64 << 30;

/// The most pieces in one chunk, and the most blocks or runs in one answer of a store.
pub(crate) const ITEMS_MAX: usize = 1 << 16;

/// The most bytes of data in one chunk.
const CHUNK_PAYLOAD_MAX: u64 = 16 * PART_MAX;

/// The most checksums of lost sectors in one chunk. A source's read has about half as many at most.
pub(crate) const SUMS_MAX: usize = 2 * (PART_MAX / BLOCK) as usize;

/// The most attachments or sessions that one fence policy lists.
pub(crate) const FENCE_ITEMS_MAX: usize = 1 << 16;

/// The most bytes in the encoding of a tail or a snapshot. The rest of [`Message::LEN_MAX`] is for
/// the message or the journal record that holds it.
const ENCODED_LEN_MAX: usize = Message::LEN_MAX - (1 << 20);

/// The highest value of a counter.
pub(crate) const COUNTER_MAX: u64 = (1 << 62) - 1;

/// Why a message is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub &'static str);

pub type Validity = Result<(), Invalid>;

/// A value that can come from a peer.
pub trait Validate {
    /// Checks what the rest of the code assumes of the value, in time that is about linear in its size.
    fn validate(&self) -> Validity;
}

pub fn require(holds: bool, otherwise: &'static str) -> Validity {
    if holds { Ok(()) } else { Err(Invalid(otherwise)) }
}

pub fn at_most(len: usize, max: usize) -> Validity {
    require(len <= max, "a list is too long")
}

/// Requires that counters have room to rise, and to be added up.
pub fn counters<const N: usize>(values: [u64; N]) -> Validity {
    require(values.iter().all(|value| *value <= COUNTER_MAX), "a counter is out of range")
}

fn small_counter(value: u32) -> Validity {
    require(value < 1 << 31, "a counter is out of range")
}

pub(crate) fn block_or_end(block: u64) -> Validity {
    require(block <= VOLUME_SIZE_MAX / BLOCK || block == Digests::END, "a block is out of range")
}

pub fn volume_size(size: u64) -> Validity {
    require(VolumeSpec::is_valid_size(size), "no volume can have this size")
}

/// Requires that a value fits in a message and in a journal record, and that a peer can decode it.
pub(crate) fn encodable<T: Serialize + DeserializeOwned>(value: &T) -> Validity {
    let len = postcard::experimental::serialized_size(value).unwrap_or(usize::MAX);
    let is_decodable = || {
        let bytes = postcard::to_stdvec(value).unwrap_or_default();
        budget::take::<T>(&bytes, MESSAGE_MEMORY_MAX - (1 << 20)).is_ok()
    };
    require(
        len <= UNMETERED_LEN_MAX || len <= ENCODED_LEN_MAX && is_decodable(),
        "a log is too long",
    )
}

/// Requires ascending extents that do not overlap, and that cover at most `bytes_max` in all.
pub(crate) fn extents(all: impl IntoIterator<Item = Extent>, bytes_max: u64) -> Validity {
    let (mut end, mut bytes) = (0, 0);
    for extent in all {
        require(extent.fits(VOLUME_SIZE_MAX), "an extent is unaligned or out of range")?;
        require(extent.offset >= end, "extents are out of order")?;
        (end, bytes) = (extent.end(), bytes + extent.len);
    }
    require(bytes <= bytes_max, "extents cover too much")
}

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

/// Requires a list with at most one item for each copy of a group.
pub fn per_copy<T>(items: &[T]) -> Validity {
    at_most(items.len(), PLACEMENTS_MAX)
}

pub fn tail_limits(all: &[TailLimit]) -> Validity {
    per_copy(all)?;
    all.iter().try_for_each(|TailLimit { node: _, timeline: _, view, index }| {
        view.validate().and(index.validate())
    })
}

impl<T: Validate> Validate for Option<T> {
    fn validate(&self) -> Validity {
        self.as_ref().map_or(Ok(()), T::validate)
    }
}

impl GroupMessage {
    /// Validates a message, and that it is one which `sender` may send.
    pub fn validate_from(&self, sender: Peer) -> Validity {
        let is_node = |node: NodeId| sender == Peer::Node(node);
        let may_send = match self {
            GroupMessage::Watch { .. } | GroupMessage::Acknowledged(..) => {
                matches!(sender, Peer::Gateway(_))
            }
            GroupMessage::Request(_, request) => match request {
                Request::Read(..) | Request::Map(..) | Request::Describe(_) => {
                    matches!(sender, Peer::Gateway(_))
                }
                Request::Write { write, .. } => sender == Peer::Gateway(write.origin.gateway),
                Request::Reserve { reservation, .. } => {
                    sender == Peer::Gateway(reservation.origin.gateway)
                }
                Request::Session { update, .. } => sender == Peer::Gateway(update.origin.gateway),
            },
            GroupMessage::Announcement(it) => sender == Peer::Witness(it.term.witness),
            GroupMessage::Watermark(it) => {
                let is_a_copys = it.newer.is_none() && it.recorders.is_empty();
                matches!(sender, Peer::Witness(_))
                    || (matches!(sender, Peer::Node(_)) && is_a_copys)
            }
            GroupMessage::Report(_, report) => is_node(report.placement.node),
            GroupMessage::PeerStatus { peer_status, .. } => is_node(peer_status.placement.node),
            GroupMessage::Route(..)
            | GroupMessage::Reply(..)
            | GroupMessage::Active { .. }
            | GroupMessage::TailLimits(..)
            | GroupMessage::Withdraw
            | GroupMessage::Progress(_)
            | GroupMessage::AskWatermark(..)
            | GroupMessage::Open(_)
            | GroupMessage::InView(..)
            | GroupMessage::Resync(..)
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
            | GroupMessage::Withdraw
            | GroupMessage::Receipt
            | GroupMessage::Probe => Ok(()),
            // A host may ask for a range that no volume has, so a node answers such a request with
            // an error. It validates the entry of a write before it queues it.
            GroupMessage::Request(_, request) => match request {
                Request::Read(_, _)
                | Request::Map(_, _)
                | Request::Describe(_)
                | Request::Write { write: _, expires: _, mark: _ }
                | Request::Reserve { reservation: _, expires: _ }
                | Request::Session { update: _, expires: _ } => Ok(()),
            },
            GroupMessage::Reply(_, reply, _) => reply.validate(),
            GroupMessage::Report(_, report) => report.validate(),
            GroupMessage::Active { key: _, config, promised: _ } => config.validate(),
            GroupMessage::TailLimits(_, limits) => tail_limits(limits),
            GroupMessage::Progress(Progress { config: _, committed, at_risk }) => {
                committed.validate().and(at_risk.validate())
            }
            GroupMessage::Announcement(announcement) => announcement.validate(),
            GroupMessage::AskWatermark(_, request) => {
                let WatermarkRequest { id: _, config: _, claim, raise } = &**request;
                counters([claim.map_or(0, |it| it.number)])?;
                raise.iter().try_for_each(|raise| {
                    let Raise { position, recorders, layout_revision: _, at_risk } = raise;
                    at_most(recorders.len(), SHARD_MEMBERS_MAX)?;
                    position.validate().and(at_risk.validate())
                })
            }
            GroupMessage::Route(_, _, shard) => shard.validate(),
            GroupMessage::Acknowledged(shard, point) => shard.validate().and(point.validate()),
            GroupMessage::Watermark(watermark) => {
                let Watermark {
                    id: _,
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
                index.validate().and(position.validate())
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
            Reply::Committed(point) => point.validate(),
            Reply::Done(Outcome::Written)
            | Reply::Failed(_)
            | Reply::Retry
            | Reply::Reserved(_)
            | Reply::Overtaken(_) => Ok(()),
        }
    }
}

impl Validate for ViewMessage {
    fn validate(&self) -> Validity {
        match self {
            ViewMessage::Forward { entry, expires: _, mark: _ } => entry.validate(),
            ViewMessage::Numbered(index) => index.validate(),
            ViewMessage::Allowance(_) => Ok(()),
            ViewMessage::Expired
            | ViewMessage::Overtaken
            | ViewMessage::Deleted(_)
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
            ViewMessage::Digests(index, digests) => index.validate().and(digests.validate()),
        }
    }
}

impl Validate for ResyncMessage {
    fn validate(&self) -> Validity {
        match self {
            ResyncMessage::Begin { config: _, staging: _, staged, basis, volumes, lost } => {
                lost.validate()?;
                staged.validate().and(basis.validate()).and(at_most(volumes.len(), VOLUMES_MAX))
            }
            ResyncMessage::Survey { volume: _, from } => block_or_end(*from),
            ResyncMessage::Chunk { id, volume: _, pieces: chunk, sums, needs: _ } => {
                lost_sums(sums)?;
                id.validate().and(at_most(chunk.len(), ITEMS_MAX))?;
                let payload: u64 = chunk.iter().map(Piece::payload).sum();
                require(payload <= CHUNK_PAYLOAD_MAX, "a chunk has too much data")?;
                pieces(chunk, SPAN_MAX)
            }
            ResyncMessage::Deleted(volumes) => at_most(volumes.len(), VOLUMES_MAX),
            ResyncMessage::Seal(_, snapshot) => snapshot.validate().and(encodable(&**snapshot)),
            ResyncMessage::Begun { reached: id, room: _, set_aside: _, gives_up: _ }
            | ResyncMessage::Staged { id, room: _ } => id.validate(),
            ResyncMessage::Surveyed(digests) => digests.validate(),
            ResyncMessage::MapPart(part) => part.validate().and(encodable(part)),
            ResyncMessage::AskRoom
            | ResyncMessage::Delayed
            | ResyncMessage::MapPartStored
            | ResyncMessage::Readmit(_)
            | ResyncMessage::Room(_)
            | ResyncMessage::Unrelated
            | ResyncMessage::Sealed(_) => Ok(()),
        }
    }
}

impl Validate for Entry {
    fn validate(&self) -> Validity {
        match self {
            Entry::Write(Write { origin: _, volume: _, token: _, piece, first: _, place: _ }) => {
                let is_writable = match &piece.content {
                    Content::Data(data) => data.len() as u64 <= PART_MAX,
                    Content::Zero(_) => true,
                    Content::Lost(_) => false,
                };
                require(is_writable, "no host can write this")?;
                extents([piece.extent()], SPAN_MAX)
            }
            Entry::Reserve(Reservation { origin: _, volume: _, extent }) => {
                extents([*extent], SPAN_MAX)
            }
            Entry::Resize { volume: _, size } => volume_size(*size),
            Entry::Compare { volume: _, from } => block_or_end(*from),
            Entry::Scrubbed(state) => state.validate(),
            Entry::Fence { volume: _, policy } => policy.validate(),
            Entry::Session(update) => {
                let SessionUpdate { origin: _, volume: _, number: _, change } = &**update;
                change.validate()
            }
            Entry::Delete { volume: _ } | Entry::Rescrub(_) | Entry::Quorum(_) => Ok(()),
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
            log_point,
            final_log_end,
            offered_log_end,
            sealed,
            was_sealed: _,
            answered: _,
            suspects,
            trusted_members,
            reaches_other_site: _,
            met,
            joiners,
            backlog: _,
            shutting_down: _,
            clean_exit: _,
            shut_out: _,
            target,
        } = self;
        for len in [omitted.len(), reconnected.len(), suspects.len(), met.len(), joiners.len()] {
            at_most(len, 2 * SHARD_MEMBERS_MAX)?;
        }
        at_most(trusted_members.len(), SHARD_MEMBERS_MAX)?;
        placement.validate().and(log_point.validate()).and(final_log_end.validate())?;
        offered_log_end.validate()?;
        at_most(unheard_witnesses.len().max(cleared_by.len()), 1 << u8::BITS)?;
        sealed.map(|(_, log_point)| log_point).validate().and(lost.validate())?;
        active_config.validate().and(accepted.validate()).and(target.validate())
    }
}

impl Validate for LostSectors {
    fn validate(&self) -> Validity {
        let LostSectors::Listed(runs) = self else { return Ok(()) };
        at_most(runs.len(), LostSectors::RUNS_MAX)?;
        let mut volumes = runs.chunk_by(|one, next| one.0 == next.0);
        volumes.try_for_each(|runs| extents(runs.iter().map(|(_, run)| *run), VOLUME_SIZE_MAX))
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
            health_check: _,
            sealing,
            group_backlog: _,
            lost,
            watermark,
            tail_limit,
        } = self;
        lost.validate().and(tail_limits(tail_limit.as_slice()))?;
        per_copy(sealing).and(watermark.validate())?;
        active_config.validate().and(proposal.validate())
    }
}

impl Validate for Config {
    fn validate(&self) -> Validity {
        let ConfigInner {
            id: _,
            prefer: _,
            leader_seed: _,
            members,
            proposed_to,
            absent,
            removed_replicas,
            fallback,
            complements,
            admissions,
            losses,
            last_unclean_exit: _,
            exposed,
            started_empty,
            restarts,
        } = &**self;
        per_copy(proposed_to)?;
        per_copy(members).and(per_copy(absent)).and(per_copy(removed_replicas))?;
        per_copy(fallback).and(per_copy(admissions)).and(per_copy(started_empty))?;
        per_copy(exposed).and(per_copy(restarts)).and(per_copy(complements))?;
        require(!members.is_empty(), "a configuration has no members")?;
        require(members.is_sorted() && absent.is_sorted(), "a configuration is out of order")?;
        let mut shards = members.chunk_by(|one, next| one.shard == next.shard);
        shards.try_for_each(|shard| at_most(shard.len(), SHARD_MEMBERS_MAX))?;
        placements(self.placements())?;
        for RemovedReplica { node: _, at: _, log_point, omitted: _, passed_over: _, deposed: _ } in
            removed_replicas
        {
            log_point.validate()?;
        }
        for ExposedShard { shard, site: _, since: _, began: _ } in exposed {
            shard.validate()?;
        }
        losses.iter().try_for_each(|losses| small_counter(*losses))
    }
}

/// Requires valid placements, with no node in two of them.
pub fn placements(all: impl IntoIterator<Item = Placement>) -> Validity {
    let nodes = all.into_iter().map(|placement| placement.validate().map(|()| placement.node));
    let mut nodes = nodes.collect::<Result<SmallVec<_, 8>, _>>()?;
    nodes.sort_unstable();
    require(nodes.is_sorted_by(|one, next| one < next), "a node has two copies of a group")
}

impl Validate for Placement {
    fn validate(&self) -> Validity {
        let Placement { shard, site: _, node: _ } = self;
        shard.validate()
    }
}

impl Validate for ShardIndex {
    fn validate(&self) -> Validity {
        require(self.0 < SHARDS_MAX, "a shard is out of range")
    }
}

impl Validate for FencePolicy {
    fn validate(&self) -> Validity {
        let FencePolicy { revoked, access: _, unfence_requests: _, takeover } = self;
        revoked.validate()?;
        let Some(Takeover {
            number: _,
            writer: _,
            access: _,
            sessionless_floor: _,
            spared,
            fenced,
            unfence_requests: _,
        }) = takeover
        else {
            return Ok(());
        };
        crate::types::fence::validate_hosts(fenced.iter().map(|(_, host)| host))?;
        crate::types::fence::validate_hosts(spared.iter().map(|(_, host)| host))
    }
}

impl Validate for Digests {
    fn validate(&self) -> Validity {
        let Digests { blocks, next } = self;
        at_most(blocks.len(), ITEMS_MAX).and(block_or_end(*next))?;
        let is_in_order = blocks.is_sorted_by(|(one, _), (next, _)| one < next);
        let is_in_range = blocks.last().is_none_or(|(last, _)| *last < VOLUME_SIZE_MAX / BLOCK);
        require(is_in_order && is_in_range, "blocks are out of order or out of range")
    }
}

impl Validate for VerifyStatus {
    fn validate(&self) -> Validity {
        let VerifyStatus {
            request: _,
            done: _,
            copies: _,
            blocks_compared,
            blocks_repaired,
            blocks_unrepaired,
            blocks_lost,
            blocks_different,
        } = *self;
        counters([blocks_compared, blocks_repaired, blocks_unrepaired, blocks_lost])?;
        counters([blocks_different])
    }
}

impl Validate for Exposure {
    fn validate(&self) -> Validity {
        let Exposure { writes, bytes } = *self;
        counters([writes, bytes])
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

impl Validate for LogPoint {
    fn validate(&self) -> Validity {
        let LogPoint { timeline: _, index } = self;
        index.validate()
    }
}

impl Validate for Position {
    fn validate(&self) -> Validity {
        let Position { view, index } = self;
        view.validate().and(index.validate())
    }
}

impl Validate for View {
    fn validate(&self) -> Validity {
        let View { number, nonce: _, promotions: _ } = *self;
        small_counter(number)
    }
}

impl Validate for Index {
    fn validate(&self) -> Validity {
        counters([self.0])
    }
}

impl Validate for ChunkId {
    fn validate(&self) -> Validity {
        counters([self.0])
    }
}

impl Outcome {
    /// Requires data and zeros that cover exactly `extent`, in order.
    pub(crate) fn validate_read(&self, extent: Extent) -> Validity {
        let Outcome::Read(pieces) = self else { return Err(UNFITTING_REPLY) };
        let end = pieces.iter().try_fold(extent.offset, |offset, piece| {
            (piece.offset == offset && !piece.is_lost()).then(|| piece.extent().end())
        });
        require(end == Some(extent.end()), UNFITTING_REPLY.0)
    }

    /// Requires runs of whole sectors that cover a prefix of `extent`, which is not empty.
    pub(crate) fn validate_map(&self, extent: Extent) -> Validity {
        let Outcome::Map(runs) = self else { return Err(UNFITTING_REPLY) };
        let covered = runs.iter().try_fold(0, |covered: u64, run| {
            covered.checked_add(run.len).filter(|_| run.len.is_multiple_of(SECTOR))
        });
        require(covered.is_some_and(|it| (1..=extent.len).contains(&it)), UNFITTING_REPLY.0)
    }

    pub(crate) fn validate_written(&self) -> Validity {
        require(matches!(self, Outcome::Written), UNFITTING_REPLY.0)
    }
}

const UNFITTING_REPLY: Invalid = Invalid("a reply does not fit its request");
