//! P9: faults cost time, never answers. Once they stop, everything comes right by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_protocol::types::extent::{Content, Extent, SECTOR, VOLUME_SIZE_MAX};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, Peer, Site};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::store::ImageId;
use twinsite_protocol::types::time::LEASE;

use super::{Verdict, require, unless};
use crate::agenda::{NEVER, Time, ms};
use crate::coverage::Mark;
use crate::evidence::sector::{Value, sectors};
use crate::evidence::{Evidence, Image, Request};
use crate::topology::Name;
use crate::world::{JournalWatch, World};

/// A joiner waits this long before it repeats a failed read of data that it should save.
const REPEAT_PAUSE: Duration = ms(1000);

/// Its 20 repeats delay it by this much, since a simulated read takes almost no time.
const REPEATS_TIME: Duration = ms(20_000);

/// A copy that came back with an old or empty disk has caught up by the time it serves.
pub(crate) fn on_return(evidence: &Evidence, image: &Image) -> Verdict {
    unless("P9 a copy serves from an old disk", image.gap(&evidence.history, NEVER))
}

/// Recovery finds every durable record or reports damage, invents no record, and raises no false
/// alarm. If it reports damage, its last record is the one that says so.
pub(crate) fn on_recovery(
    node: NodeId,
    before: &JournalWatch,
    last: Lsn,
    damaged: bool,
) -> Verdict {
    let (node, kept) = (Name::from(node), Lsn(last.0 - u64::from(damaged)));
    require!(
        damaged || kept >= before.owed(),
        "P9 recovery lost records in silence",
        "{node} has {kept:?} of {before:?}"
    );
    require!(
        before.appended.is_none_or(|appended| kept <= appended) || damaged && before.old_checkpoint,
        "P9 recovery replayed records of another run",
        "{node} has {kept:?} of {before:?}"
    );
    require!(!damaged || before.harmed, "P9 a sound journal was called damaged", "{node}");
    Ok(())
}

/// Follows admissions, to see that resync spreads no rot.
#[derive(Default)]
pub(crate) struct Admissions {
    /// Copies that were rightly given lost sectors, and may still have them when they next join.
    scarred: BTreeSet<(GroupId, NodeId)>,
}

impl Admissions {
    /// A copy with a sound disk is admitted with no sector lost that an older member can read.
    pub(crate) fn check(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        group: GroupId,
        node: NodeId,
    ) -> Verdict {
        let relevant = !evidence.rot.is_empty() && !evidence.is_deleted(group);
        let Some(copy) = evidence.copy(group, node).filter(|_| relevant) else { return Ok(()) };
        let Some(config) = &copy.config else { return Ok(()) };
        let seal = config.admission_of(node);
        let is_excused = self.scarred.contains(&(group, node)) || evidence.has_rotted(node);
        let reigns = evidence.membership(group).reigns.iter().map(|reign| &reign.config);
        let before = reigns.take_while(|it| it.admission_of(node) != seal).last();
        let elders: Vec<_> = config
            .members_of(copy.placement.shard)
            .map(|placement| placement.node)
            .filter(|it| before.is_some_and(|before| before.has(*it)))
            .filter(|it| !evidence.harmed.contains(&(*it, group)))
            .filter(|it| evidence.copy(group, *it).is_some())
            .collect();
        let is_whole = |&(volume, len): &(_, _)| {
            world.is_readable(node, ImageId { group, volume }, Extent { offset: 0, len })
        };
        if copy.volumes.iter().all(is_whole) {
            self.scarred.remove(&(group, node));
            return Ok(());
        }
        self.scarred.insert((group, node));
        world.coverage.count(Mark::new("admission", "WithLostSectors"));
        // One that hears of its admission only after it is out again has missed writes since.
        let mut later = evidence.membership(group).reigns.iter().map(|reign| &reign.config);
        if is_excused || !config.has(node) || later.any(|it| it.id > config.id && !it.has(node)) {
            return Ok(());
        }
        // Its image, unlike its store, has the writes that came with the seal.
        let image = evidence.image(world, group, node);
        // A rollback or a clone may have come with it too, and brings lost sectors to every member.
        let lost_by_rollback = |elder: &NodeId| {
            let is_restoring = evidence.copy(group, *elder).is_some_and(|it| {
                let has = |volume| it.volumes.iter().any(|it| it.0 == volume);
                it.is_rolling_back || image.sectors().any(|(volume, ..)| !has(volume))
            });
            let theirs = is_restoring.then(|| evidence.image(world, group, *elder));
            let lost = theirs.iter().flat_map(|it| it.sectors()).filter(|it| it.2 == Value::Lost);
            Vec::from_iter(lost.map(|(volume, sector, _)| (*elder, volume, sector)))
        };
        let doomed = BTreeSet::from_iter(elders.iter().flat_map(lost_by_rollback));
        for (volume, sector, _) in image.sectors().filter(|(.., value)| *value == Value::Lost) {
            let extent = Extent { offset: sector as u64 * SECTOR, len: SECTOR };
            let elder = elders
                .iter()
                .filter(|elder| !doomed.contains(&(**elder, volume, sector)))
                .find(|elder| world.is_readable(**elder, ImageId { group, volume }, extent));
            unless(
                "P9 resync passed rot on",
                elder.map(|it| {
                    format!("{image} lacks {volume:?} {extent:?}, which {} has", Name::from(*it))
                }),
            )?;
        }
        Ok(())
    }
}

/// An error must be true.
pub(crate) fn on_failure(evidence: &Evidence, request: &Request, failure: Failure) -> Verdict {
    let promoted = !evidence.membership(request.address.group).timeline_began().is_zero();
    let possible = match failure {
        Failure::Unavailable => true,
        Failure::NoSpace => {
            super::p6_short_stall::may_take_room(evidence, request)
                && met_a_full_member(evidence, request)
        }
        // Only a host that has gone fails its check.
        Failure::OldStamp(_) => evidence.connections.get(request.connection).ended < NEVER,
        Failure::InDoubt => super::p10_fences::may_repeat(evidence, request),
        Failure::Bounced => evidence.connections.guest(request.connection).registered().is_some(),
        Failure::Held
        | Failure::Late(_)
        | Failure::Unsettled(_)
        | Failure::Mustering
        | Failure::OutOfScope
        | Failure::SiteHeld
        | Failure::BadReservation
        | Failure::Occupied(_)
        | Failure::Shared
        | Failure::NotSeated
        | Failure::TooManySeats
        | Failure::Unrecorded
        | Failure::Outgrown
        | Failure::IdReused
        | Failure::StampHeld(..)
        | Failure::Uncovered => false,
        Failure::Fenced(fenced) => return super::p10_fences::on_refusal(evidence, request, fenced),
        Failure::Lost => meets_a_lost_sector(evidence, request),
        // A promotion may have lost a volume's creation or growth, until the manager repeats it.
        Failure::OutOfRange => promoted || evidence.history.volume(request.address.volume).deleted,
    };
    require!(possible, "P9 a false error", "{request}: {failure:?}");
    Ok(())
}

fn meets_a_lost_sector(evidence: &Evidence, request: &Request) -> bool {
    sectors(request.extent)
        .any(|it| evidence.may_be_lost(request.address.volume, it, request.issued))
}

/// Whether a member of the request's shard was full while it was open, or so shortly before that
/// the lead may not have heard otherwise.
fn met_a_full_member(evidence: &Evidence, request: &Request) -> bool {
    let configs =
        evidence.membership(request.address.group).since(request.issued.saturating_sub(2 * LEASE));
    let mut members = configs.flat_map(|config| config.members_of(request.address.shard));
    members.any(|placement| evidence.full.seemed_full_since(placement.node, request.issued))
}

/// A member that is full is sent no more data, once the leases that it gave before have run out.
/// The write may have gone on without one such member, if that one was omitted.
pub(crate) fn on_data_written(evidence: &Evidence, request: &Request) -> Verdict {
    let group = request.address.group;
    let membership = evidence.membership(group);
    let was_full = |placement: &Placement| {
        let since = evidence.full.known_since(placement.node);
        since.is_some_and(|since| since + 2 * LEASE < request.issued)
            && membership.since(request.issued).all(|config| config.has(placement.node))
    };
    let was_omitted = |placement: &Placement| {
        membership
            .since(request.issued)
            .any(|config| evidence.is_omitted(group, config, *placement))
    };
    let mut full =
        membership.newest().members_of(request.address.shard).filter(was_full).peekable();
    full.next_if(was_omitted);
    unless(
        "P9 a full node took data",
        full.next().map(|placement| format!("{placement:?}: {request}")),
    )
}

/// A comparison raises no false alarms.
pub(crate) fn on_copy(evidence: &Evidence, copy: &ReplicaStatus) -> Verdict {
    let verify = copy.verify.unwrap_or_default();
    let damage = verify.blocks_repaired
        + verify.blocks_unrepaired
        + verify.blocks_lost
        + copy.repaired_bytes;
    require!(
        verify.blocks_different == 0 && (damage == 0 || !evidence.rot.is_empty()),
        "P9 verify raised an alarm",
        "{:?} {:?} {verify:?}, repaired {}",
        copy.group,
        copy.placement,
        copy.repaired_bytes
    );
    Ok(())
}

/// Whether every placement serves, has done all that the manager asked, no site is held and no node
/// is full.
pub(crate) fn has_converged(evidence: &Evidence) -> bool {
    let copies = evidence.copies.iter().flatten().map(|copy| copy.group);
    let mut known = copies.chain(evidence.verdicts.iter().flatten().map(|status| status.group));
    known.all(|group| !evidence.is_deleted(group))
        && !evidence.full.is_any_full()
        && evidence.layouts.iter().all(|layout| {
            let config = evidence.membership(layout.group).newest();
            let is_held = Site::BOTH.into_iter().any(|site| config.holds(site, layout.resume));
            let obeys = |copy: &ReplicaStatus| {
                let wanted =
                    layout.volumes.iter().filter(|volume| volume.shard == copy.placement.shard);
                copy.layout_revision == layout.revision
                    && wanted.clone().count() == copy.volumes.len()
                    && wanted.clone().all(|volume| copy.volumes.contains(&(volume.id, volume.size)))
            };
            // The manager's last move gives every node its placement back.
            let is_final = layout.placements.len() == evidence.scenario.topology.nodes().count();
            layout.founded
                && is_final
                && !is_held
                && evidence.membership(layout.group).newest().prefer == layout.prefer
                && evidence.is_in_sync(layout.group)
                && layout
                    .placements
                    .iter()
                    .all(|placement| evidence.copy(layout.group, placement.node).is_some_and(obeys))
        })
}

/// How much time each node has been allowed for repeating reads.
#[derive(Default)]
pub(crate) struct Repeats(BTreeMap<NodeId, Duration>);

impl Repeats {
    /// Whether the last `span` does not count towards convergence, because every group is served
    /// and a joiner waits to repeat a read.
    pub(crate) fn excuse(&mut self, world: &World, evidence: &Evidence, span: Duration) -> bool {
        let is_joiner = |node: &NodeId| {
            evidence.groups().any(|group| !evidence.membership(group).newest().has(*node))
        };
        let mut joiners = world.topology.nodes().filter(is_joiner);
        evidence.groups().all(|group| is_served(evidence, group))
            && joiners.any(|node| self.allow(node, world.export_failed_at(node), world.now, span))
    }

    fn allow(&mut self, node: NodeId, failed_at: Option<Time>, now: Time, span: Duration) -> bool {
        let allowed = self.0.entry(node).or_default();
        let waits = failed_at.is_some_and(|at| now <= at + REPEAT_PAUSE) && *allowed < REPEATS_TIME;
        if waits {
            *allowed += span;
        }
        waits
    }
}

/// Whether each group has a witness that says that it could decide.
pub(crate) fn has_ready_witnesses(evidence: &Evidence) -> bool {
    evidence.groups().all(|group| {
        evidence.verdicts.iter().flatten().any(|status| {
            status.group == group
                && status.waiting_for.is_empty()
                && status.config == *evidence.membership(group).newest()
        })
    })
}

/// Whether every shard of the group has a member that serves.
pub(crate) fn is_served(evidence: &Evidence, group: GroupId) -> bool {
    let config = evidence.membership(group).newest();
    let serves = |placement: Placement| {
        evidence.copy(group, placement.node).is_some_and(|it| it.state == ReplicaState::Serving)
    };
    config.members.iter().all(|member| config.members_of(member.shard).any(serves))
}

/// Whether every shard has been compared since the manager last asked.
pub(crate) fn is_verified(evidence: &Evidence) -> bool {
    evidence.layouts.iter().all(|layout| {
        let config = evidence.membership(layout.group).newest();
        layout.placements.iter().all(|placement| {
            let copy = config
                .sequencer(placement.shard)
                .and_then(|node| evidence.copy(layout.group, node));
            let verify = copy.and_then(|copy| copy.verify);
            verify.is_some_and(|verify| verify.request == layout.verify && verify.done)
        })
    })
}

/// A comparison that began after the last fault has repaired every block that had a good copy.
pub(crate) fn after_verify(evidence: &Evidence) -> Verdict {
    let unrepaired = |copy: &&ReplicaStatus| copy.verify.is_some_and(|it| it.blocks_unrepaired > 0);
    let copy = evidence.copies.iter().flatten().find(unrepaired);
    unless(
        "P9 verify left damage",
        copy.map(|copy| format!("{:?} {:?}", copy.placement, copy.verify)),
    )
}

/// Where each copy stands, for when they have not converged.
pub(crate) fn describe(evidence: &Evidence) -> String {
    let mut words = Vec::new();
    for layout in &evidence.layouts {
        let config = evidence.membership(layout.group).newest();
        words.push(format!("G{} revision {}:", layout.group.0, layout.revision));
        for placement in &layout.placements {
            let standing = if config.has(placement.node) { "member" } else { "absent" };
            let copy = evidence.copy(layout.group, placement.node);
            let state = copy.map_or("no status".into(), |copy| {
                format!("{:?} r{}", copy.state, copy.layout_revision)
            });
            words.push(format!("{} {standing} {state},", Name(Peer::Node(placement.node))));
        }
    }
    words.join(" ")
}

/// A request made after convergence succeeds.
pub(crate) fn on_probe(evidence: &Evidence, probe: &Request) -> Verdict {
    let result = probe.answer.map(|(_, result)| result);
    let excused =
        result == Some(Err(Failure::Lost)) && may_have_lost_data(evidence, probe.address.group);
    require!(
        result == Some(Ok(())) || excused,
        "P9 an error after convergence",
        "{probe}: {result:?}"
    );
    Ok(())
}

/// The copies of each shard are the same, current and whole.
pub(crate) fn at_end(world: &mut World, evidence: &Evidence, group: GroupId) -> Verdict {
    let nodes = world.topology.nodes();
    let images: Vec<Image> = nodes.map(|node| evidence.image(world, group, node)).collect();
    for image in &images {
        unless("P9 a copy is stale at the end", image.gap(&evidence.history, NEVER))?;
        require!(
            !image.has_lost_sectors() || may_have_lost_data(evidence, group),
            "P9 rot was never repaired",
            "{image}"
        );
        let is_needless = |(volume, sector, value): &_| {
            *value == Value::Lost && !evidence.may_be_lost(*volume, *sector, NEVER)
        };
        unless(
            "P9 a sector was lost that a member always had",
            image.sectors().find(is_needless).map(|it| format!("{image} {it:?}")),
        )?;
        for twin in images.iter().filter(|twin| twin.placement.shard == image.placement.shard) {
            // The recovery that takes an image may write again what its node has lost for good.
            let forgiven = evidence.calamity.is_some() && may_have_lost_data(evidence, group);
            let difference = image.sectors().zip(twin.sectors()).find(|(one, other)| {
                one != other && !(forgiven && [one.2, other.2].contains(&Value::Lost))
            });
            require!(
                difference.is_none(),
                "P9 copies differ",
                "{image} and {twin}: {difference:?}"
            );
        }
    }
    Ok(())
}

/// Whether a node runs, has a copy of every group, and can read all their volumes and snapshots from
/// its own store.
pub(crate) fn is_readable(world: &mut World, evidence: &Evidence, node: NodeId) -> bool {
    evidence.groups().all(|group| {
        evidence.copy(group, node).is_some_and(|copy| {
            let mut volumes = copy.volumes.iter();
            volumes.all(|&(volume, len)| {
                let images = copy.snapshots.iter().map(|mark| mark.id.image_of(volume));
                images.chain([volume]).all(|volume| {
                    world.is_readable(node, ImageId { group, volume }, Extent { offset: 0, len })
                })
            })
        })
    })
}

/// A deleted volume, or one of a deleted group, takes no space anywhere.
pub(crate) fn after_deletions(world: &mut World, evidence: &Evidence) -> Verdict {
    let deleted = || evidence.history.volumes.iter().filter(|volume| volume.deleted);
    for node in world.topology.nodes().filter(|_| deleted().next().is_some()) {
        let mut salvage = world.salvage(node);
        for volume in deleted().map(|volume| volume.address.image()) {
            let pieces = salvage.read(volume, Extent { offset: 0, len: VOLUME_SIZE_MAX });
            require!(
                pieces.iter().all(|piece| matches!(piece.content, Content::Zero(_))),
                "P9 a deleted volume takes space",
                "{} {volume:?}",
                Name(Peer::Node(node))
            );
        }
    }
    Ok(())
}

/// Whether a shard has since had no members but those that rotted, or were emptied, at one moment.
fn may_have_lost_data(evidence: &Evidence, group: GroupId) -> bool {
    evidence.rot.iter().any(|(at, node)| {
        let shard = evidence.placement(group, *node).shard;
        let rotten = |placement: Placement| {
            evidence.rot.contains(&(*at, placement.node))
                || (evidence.calamity == Some(*at)
                    && evidence.wiped_in_calamity.contains(&placement.node))
        };
        evidence.membership(group).since(*at).any(|config| config.members_of(shard).all(rotten))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_joiner_is_allowed_a_second_after_each_failed_read_and_twenty_in_all() {
        let allowed = |failed_at: fn(Time) -> Option<Time>| {
            let (mut repeats, span) = (Repeats::default(), ms(200));
            let glances = (1..1000).map(|glance| span * glance);
            span * glances
                .filter(|now| repeats.allow(NodeId(0), failed_at(*now), *now, span))
                .count() as u32
        };
        assert_eq!(allowed(|_| None), Duration::ZERO);
        assert_eq!(allowed(|_| Some(Time::ZERO)), ms(1000));
        assert_eq!(allowed(Some), ms(20_000));
    }
}
