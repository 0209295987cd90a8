//! P10: no write of a host that has been detached or replaced lands, and no other host is fenced.
//!
//! It works out from the order of requests and answers alone which connections must be fenced by
//! now. Their later writes must be refused, and their earlier ones may not land on later writes.

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::fence::{Access, Fenced};
use twinsite_protocol::types::ids::{GroupId, NodeId, ShardIndex};
use twinsite_protocol::types::outcome::Outcome;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};

use super::{Verdict, require};
use crate::agenda::{NEVER, Time};
use crate::coverage::Mark;
use crate::evidence::sector::{self, Value};
use crate::evidence::{Cause, Connection, Connections, Evidence, Fence, Request};
use crate::trace::trace;
use crate::world::World;

/// What a serving copy reports is what the operator's commands wait for.
pub(crate) fn on_copy(world: &mut World, evidence: &mut Evidence, copy: &ReplicaStatus) {
    let is_current = copy.config.as_ref() == Some(evidence.membership(copy.group).newest());
    let reported =
        copy.fences.first().filter(|_| is_current && copy.state == ReplicaState::Serving);
    let Some(policy) = reported.map(|(_, status)| &status.policy) else { return };
    if policy.access.access() == Access::Exclusive {
        let since = &mut evidence.connections.exclusive_since;
        *since = world.now.min(*since);
    }
    for index in 0..evidence.connections.all.len() {
        let epoch = evidence.connections.all[index].token.attachment.epoch();
        if let Some(epoch) = epoch.filter(|epoch| policy.revoked.contains(*epoch)) {
            fence(world, evidence, index, Cause::Detachment(epoch));
        }
    }
}

/// A session has been opened. It is fenced if its client has lost one that was.
pub(crate) fn on_open(world: &mut World, evidence: &mut Evidence, index: usize) {
    let connections = &evidence.connections;
    let requested = connections.all[index].requested;
    let is_bar = |lost: &Connection| {
        let Some(Fence { since, cause: Cause::Takeover(_) }) = lost.fence else { return false };
        // One that connected before the takeover has taken its place, and may have closed.
        let resumes = |it: &Connection| (lost.ended..since).contains(&it.requested);
        lost.has_session()
            && !lost.by_client
            && !lost.in_doubt
            && lost.end_logged.max(since) < requested
            && !connections.siblings(index).any(resumes)
    };
    if !connections.unfence_ordered && connections.siblings(index).any(is_bar) {
        fence(world, evidence, index, Cause::Reconnection);
    }
}

pub(crate) fn on_success(
    world: &mut World,
    evidence: &mut Evidence,
    request: &Request,
    outcome: &Outcome,
) -> Verdict {
    if let Outcome::Read(pieces) = outcome {
        for (_, value) in pieces.iter().flat_map(sector::values) {
            if let Value::Written(tag) = value
                && let Some(write) = evidence.history.requests.get(tag.0 as usize)
            {
                let fence = fence_before(evidence, write);
                require!(fence.is_none(), "P10 a fenced write landed", "{write}: {fence:?}");
            }
        }
    }
    let Some(&index) = evidence.connections.writes.get(&request.tag) else { return Ok(()) };
    let fence = fence_before(evidence, request);
    require!(fence.is_none(), "P10 a fenced write was acknowledged", "{request}: {fence:?}");
    if request.issued > evidence.connections.exclusive_since {
        take_over(world, evidence, index, request);
    }
    Ok(())
}

fn fence_before(evidence: &Evidence, write: &Request) -> Option<Fence> {
    evidence.connections.of_write(write.tag)?.fence.filter(|fence| fence.since < write.issued)
}

/// An acknowledged write has fenced the other gateways' earlier writers, and their sessionless
/// connections. It has also fenced their older sessions, unless it may be a reconnection.
fn take_over(world: &mut World, evidence: &mut Evidence, index: usize, write: &Request) {
    let writer = &mut evidence.connections.all[index];
    writer.became_writer = writer.became_writer.min(world.now);
    let (connections, group) = (&evidence.connections, write.address.group);
    let writer = &connections.all[index];
    let is_fresh = is_fresh(connections, index);
    let is_older = |other: &Connection| is_fresh && other.opened < writer.requested;
    let is_replaced = |other: &Connection| {
        other.gateway != writer.gateway
            && !other.in_doubt
            && (other.became_writer < write.issued || !other.has_session() || is_older(other))
    };
    let replaced = (0..connections.all.len()).filter(|it| is_replaced(&connections.all[*it]));
    // The lead reports before it answers. Two histories may count their takeovers differently.
    let heard = evidence.layout(group).fences[0].1.takeover.as_ref().map(|last| last.number);
    let heard = heard.filter(|_| evidence.membership(group).timeline_began().is_zero());
    for other in Vec::from_iter(replaced) {
        fence(world, evidence, other, Cause::Takeover(heard));
    }
}

/// Whether it has a session that cannot have taken the place of a lost one, and so was the newest.
fn is_fresh(connections: &Connections, index: usize) -> bool {
    let new = &connections.all[index];
    let was_not_lost = |sibling: &Connection| {
        let had_closed = sibling.by_client && sibling.end_logged <= new.requested;
        !sibling.has_session() || (!sibling.in_doubt && (sibling.ended > new.opened || had_closed))
    };
    new.has_session() && !new.in_doubt && connections.siblings(index).all(was_not_lost)
}

fn fence(world: &mut World, evidence: &mut Evidence, index: usize, cause: Cause) {
    if evidence.connections.all[index].fence.is_none() {
        trace!(world, "fence", "connection {index} is fenced by {cause:?}");
        world.coverage.count(Mark::of("fence", &cause));
        set_fence(evidence, index, Some(Fence { since: world.now, cause }));
    }
}

fn set_fence(evidence: &mut Evidence, index: usize, fence: Option<Fence>) {
    evidence.connections.all[index].fence = fence;
    for (tag, _) in evidence.connections.writes.iter().filter(|(_, of)| **of == index) {
        evidence.history.revoke(*tag, fence.map_or(NEVER, |fence| fence.since));
    }
}

/// A fence holds if the promoted copies were in sync when it was made, or have it in their layout.
pub(crate) fn on_promotion(
    world: &mut World,
    evidence: &mut Evidence,
    group: GroupId,
    shard: ShardIndex,
    candidates: impl Iterator<Item = NodeId>,
    split: Time,
) {
    let Some(volume) = evidence.connections.volume else { return };
    let address = evidence.history.volume(volume).address;
    if (address.group, address.shard) != (group, shard) {
        return;
    }
    let policies =
        Vec::from_iter(candidates.map(|node| world.salvage(node).wanted_fences(group, volume)));
    let is_in_layout = |cause| {
        policies.iter().all(|policy| match cause {
            Cause::Detachment(epoch) => policy.revoked.contains(epoch),
            Cause::Takeover(Some(number)) => {
                policy.takeover.as_ref().is_some_and(|last| last.number >= number)
            }
            Cause::Takeover(None) | Cause::Reconnection => false,
        })
    };
    evidence.connections.exclusive_since = NEVER;
    for index in 0..evidence.connections.all.len() {
        let connection = &mut evidence.connections.all[index];
        connection.in_doubt = true;
        match connection.fence.filter(|fence| fence.since >= split) {
            Some(fence) if is_in_layout(fence.cause) => {
                world.coverage.count(Mark::new("fence", "KeptByLayout"));
            }
            Some(_) => set_fence(evidence, index, None),
            None => {}
        }
    }
}

/// A write is refused only for a reason.
pub(crate) fn on_refusal(evidence: &Evidence, write: &Request, fenced: Fenced) -> Verdict {
    let connections = &evidence.connections;
    let possible = connections.writes.get(&write.tag).is_some_and(|&index| {
        let connection = &connections.all[index];
        if fenced == Fenced::Detached {
            return connection
                .token
                .attachment
                .epoch()
                .is_some_and(|it| connections.revoked.contains(it));
        }
        let promoted = !evidence.membership(write.address.group).timeline_began().is_zero();
        let is_fresh =
            is_fresh(connections, index) && connections.exclusive_since < connection.requested;
        // A connection that has written has fenced all that rank below it.
        let had_written_before =
            |tag: Tag| connection.became_writer < evidence.history.requests[tag.0 as usize].issued;
        let may_fence = |(tag, rival): (&Tag, &usize)| {
            let other = &connections.all[*rival];
            // Even with the rank of a lost session, a takeover fences the former writer's older
            // sessions, and those that were opened since that loss.
            let may_replace = || {
                other.has_session()
                    && other.opened >= connection.requested
                    && !had_written_before(*tag)
                    && (may_take_over_from(evidence, *tag, write)
                        || may_fence_since_a_loss(evidence, *tag, connection))
            };
            other.gateway != connection.gateway
                && (!(is_fresh && ranks_below(connections, *rival, connection)) || may_replace())
        };
        promoted || !connection.is_open() || connections.writes.iter().any(may_fence)
    });
    require!(possible, "P10 a host was fenced for no reason", "{write}: {fenced:?}");
    Ok(())
}

/// Whether the gateway of `refused` may have been the volume's writer when the write `tag` took effect.
fn may_take_over_from(evidence: &Evidence, tag: Tag, refused: &Request) -> bool {
    let gateway = refused.gateway;
    let request = |tag: &Tag| &evidence.history.requests[tag.0 as usize];
    let writes = || evidence.connections.writes.keys().map(request);
    let answered = |write: &Request| write.answer.map_or(NEVER, |(at, _)| at);
    let taker = request(&tag);
    let is_overtaken = |own: &Request| {
        writes().any(|it| {
            it.gateway != gateway
                && answered(own) < it.issued
                && matches!(it.answer, Some((at, Ok(()))) if at < taker.issued)
        })
    };
    let may_have_landed = |write: &Request| fence_before(evidence, write).is_none();
    may_have_landed(taker)
        && writes().any(|own| {
            own.gateway == gateway
                && own.tag != refused.tag
                && own.issued <= answered(taker)
                && may_have_landed(own)
                && !is_overtaken(own)
        })
}

/// Whether the write `tag` may have fenced `refused` for having been opened after a loss. It must be
/// the first of its connection, make its gateway the writer, and follow a loss that still counts.
fn may_fence_since_a_loss(evidence: &Evidence, tag: Tag, refused: &Connection) -> bool {
    let (connections, write) = (&evidence.connections, &evidence.history.requests[tag.0 as usize]);
    let index = connections.writes[&tag];
    let taker = &connections.all[index];
    let siblings = || connections.siblings(index).filter(|it| it.has_session());
    let was_closed_unused =
        |it: &Connection| it.opened == NEVER && it.ended < it.end_logged && it.end_logged < NEVER;
    let lost = || siblings().filter(|it| !it.by_client && !was_closed_unused(it));
    // A session that was fenced has either been dropped, or has fenced the taker too.
    let was_fenced = |it: &Connection| {
        it.fence.is_some_and(|fence| {
            !matches!(fence.cause, Cause::Detachment(_)) && fence.since < taker.requested
        })
    };
    // A connection that writes takes the place of one lost session.
    let was_succeeded = |it: &Connection| {
        siblings().any(|heir| {
            it.end_logged < heir.requested
                && heir.became_writer < write.issued
                && lost().filter(|other| other.ended <= heir.opened).count() == 1
        })
    };
    let counts =
        |it: &Connection| it.ended <= refused.opened && !was_fenced(it) && !was_succeeded(it);
    // The known issue of `journal/bugs/new-change-of-access-hides-the-writer.md`: the client had a
    // connection again, so `refused` may be the destination of its migration.
    let had_reconnected = |loss: &Connection| {
        siblings().any(|it| {
            loss.ended <= it.requested && it.opened < refused.requested && refused.opened < it.ended
        })
    };
    write.issued <= taker.became_writer
        && fence_before(evidence, write).is_none()
        && lost().any(|it| counts(it) && !(evidence.is_strict && had_reconnected(it)))
        && !was_writer_already(evidence, tag)
}

/// Whether the gateway of the write `tag` was certainly the volume's writer when that took effect.
fn was_writer_already(evidence: &Evidence, tag: Tag) -> bool {
    let request = |tag: &Tag| &evidence.history.requests[tag.0 as usize];
    let writes = || evidence.connections.writes.keys().map(request);
    let answered = |write: &Request| write.answer.map_or(NEVER, |(at, _)| at);
    let taker = request(&tag);
    let may_be_overtaken = |own: &Request| {
        writes().any(|it| {
            it.gateway != taker.gateway
                && fence_before(evidence, it).is_none()
                && own.issued <= answered(it)
                && it.issued <= answered(taker)
        })
    };
    writes().any(|own| {
        own.gateway == taker.gateway
            && own.issued > evidence.connections.exclusive_since
            && matches!(own.answer, Some((at, Ok(()))) if at < taker.issued)
            && !may_be_overtaken(own)
    })
}

/// Whether a connection is certainly older than `new`, or has taken the place of one that was.
fn ranks_below(connections: &Connections, index: usize, new: &Connection) -> bool {
    let is_older = |it: &Connection| !it.has_session() || it.opened < new.requested;
    let connection = &connections.all[index];
    let earlier = || connections.siblings(index).filter(|it| it.requested <= connection.requested);
    let is_resumed = |lost: &Connection| {
        lost.has_session()
            && !lost.by_client
            && lost.end_logged < connection.requested
            && earlier().all(|it| it.requested < lost.ended)
    };
    is_older(connection)
        || (!connections.unfence_ordered && earlier().all(is_older) && earlier().any(is_resumed))
}
