//! P9: faults cost time, but never cause a wrong answer. Once they stop, the system recovers by
//! itself.
//!
//! During the run, the checks cover journal recovery, admissions, and the truth of each error. At
//! its end, they require that all replicas are in sync, identical and readable.

use std::collections::BTreeSet;

use twinsite_protocol::gateway::Failure;
use twinsite_protocol::types::extent::{Content, Extent, SECTOR, VOLUME_SIZE_MAX};
use twinsite_protocol::types::ids::{GroupId, Lsn, NodeId, Peer};
use twinsite_protocol::types::layout::{Placement, Resume};
use twinsite_protocol::types::status::{ReplicaState, ReplicaStatus};
use twinsite_protocol::types::time::LEASE;

use super::{Verdict, require, unless};
use crate::coverage::Mark;
use crate::event_queue::NEVER;
use crate::evidence::sector::Value;
use crate::evidence::{Evidence, Image, Request};
use crate::scenario::FaultProfile;
use crate::script::Demand;
use crate::topology::Name;
use crate::world::{JournalWatch, World};

/// Checks that a replica which came back with an old or empty disk has caught up by the time it
/// serves.
pub(crate) fn on_return(evidence: &Evidence, image: &Image) -> Verdict {
    unless("P9 a copy serves from an old disk", image.gap(&evidence.history, NEVER))
}

/// Checks a node's journal recovery. It must find every durable record or report damage, must
/// invent no record, and must not report damage to a sound journal. When it reports damage, it
/// appends one record that says so, which is not counted.
pub(crate) fn on_recovery(
    node: NodeId,
    before: &JournalWatch,
    last: Lsn,
    damaged: bool,
) -> Verdict {
    let (node, kept) = (Name::from(node), Lsn(last.0 - u64::from(damaged)));
    require!(
        damaged || kept >= before.durable,
        "P9 recovery lost records in silence",
        "{node} has {kept:?} of {before:?}"
    );
    require!(
        before.appended.is_none_or(|appended| kept <= appended) || damaged && before.old_checkpoint,
        "P9 recovery replayed records of another run",
        "{node} has {kept:?} of {before:?}"
    );
    require!(!damaged || before.damaged, "P9 a sound journal was called damaged", "{node}");
    Ok(())
}

/// Tracks admissions, to check that a resync does not spread unreadable sectors.
#[derive(Default)]
pub(crate) struct Admissions {
    /// Replicas that were admitted with lost sectors, and may still have them when they next join.
    with_lost_sectors: BTreeSet<(GroupId, NodeId)>,
}

impl Admissions {
    /// Records whether a replica that is out has lost sectors. It may have gained some through an
    /// admission that recovery replayed, which [`Admissions::check`] does not see. It may also have
    /// been repaired since its last admission.
    pub(crate) fn on_replica_status(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        replica: &ReplicaStatus,
    ) {
        let key = (replica.group, replica.placement.node);
        if replica.state == ReplicaState::Out && !evidence.rot.is_empty() {
            match is_whole(world, replica) {
                true => self.with_lost_sectors.remove(&key),
                false => self.with_lost_sectors.insert(key),
            };
        }
    }

    /// Checks a replica that has just been admitted. Unless its own disk has rotted, it must have
    /// every sector that an earlier member can read.
    pub(crate) fn check(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        group: GroupId,
        node: NodeId,
    ) -> Verdict {
        let relevant = !evidence.rot.is_empty() && !evidence.is_deleted(group);
        let Some(replica) = evidence.replica(group, node).filter(|_| relevant) else {
            return Ok(());
        };
        let Some(config) = &replica.config else { return Ok(()) };
        let seal = config.admission_of(node);
        let is_excused = self.with_lost_sectors.contains(&(group, node))
            || evidence.rot.iter().any(|(_, rotten)| *rotten == node);
        let configs = evidence.membership(group).configs.iter().map(|active| &active.config);
        let before = configs.take_while(|it| it.admission_of(node) != seal).last();
        let priors: Vec<_> = config
            .members_of(replica.placement.shard)
            .map(|placement| placement.node)
            .filter(|it| before.is_some_and(|before| before.has(*it)))
            .filter(|it| !evidence.damaged.contains(&(*it, group)))
            .filter(|it| evidence.replica(group, *it).is_some())
            .collect();
        if is_whole(world, replica) {
            return Ok(());
        }
        self.with_lost_sectors.insert((group, node));
        world.coverage.count(Mark::new("admission", "WithLostSectors"));
        // A replica that learns of its admission only after it has been removed again has missed
        // writes since, so it is not checked.
        if is_excused || config != evidence.membership(group).newest() || !config.has(node) {
            return Ok(());
        }
        // The image is read instead of the store, because only the image includes the log entries
        // that came with the seal.
        let image = evidence.image(world, group, node);
        for (volume, sector, _) in image.sectors().filter(|(.., value)| *value == Value::Lost) {
            let extent = Extent { offset: sector as u64 * SECTOR, len: SECTOR };
            let prior = priors.iter().find(|prior| world.is_readable(**prior, volume, extent));
            unless(
                "P9 resync passed rot on",
                prior.map(|it| {
                    format!("{image} lacks {volume:?} {extent:?}, which {} has", Name::from(*it))
                }),
            )?;
        }
        Ok(())
    }
}

/// Checks that the error which a request got has a real cause.
pub(crate) fn on_failure(evidence: &Evidence, request: &Request, failure: Failure) -> Verdict {
    let promoted = !evidence.membership(request.address.group).timeline_began().is_zero();
    let possible = match failure {
        Failure::Unavailable => true,
        Failure::NoSpace => request.has_payload && met_a_full_member(evidence, request),
        Failure::TooManySessions => false,
        Failure::Fenced(fenced) => return super::p10_fences::on_refusal(evidence, request, fenced),
        Failure::Lost => !evidence.rot.is_empty(),
        // A promotion may have lost a volume's creation or growth, until the manager repeats it.
        Failure::OutOfRange => promoted || evidence.history.volume(request.address.volume).deleted,
    };
    require!(possible, "P9 a false error", "{request}: {failure:?}");
    Ok(())
}

/// Whether a member of the request's shard had a full disk while the request was open, or so
/// shortly before that the site's leader may not have heard that it had room again.
fn met_a_full_member(evidence: &Evidence, request: &Request) -> bool {
    let configs =
        evidence.membership(request.address.group).since(request.issued.saturating_sub(2 * LEASE));
    let mut members = configs.flat_map(|config| config.members_of(request.address.shard));
    members.any(|placement| evidence.full.seemed_full_since(placement.node, request.issued))
}

/// Checks that a full member is sent no more data, once the leases that it gave earlier have
/// expired. One full member is excused if it was omitted, since the write then did not go to it.
pub(crate) fn on_data_written(evidence: &Evidence, request: &Request) -> Verdict {
    let group = request.address.group;
    let membership = evidence.membership(group);
    let was_full = |placement: &Placement| {
        let since = evidence.full.since(placement.node);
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

/// Checks that a verification finds no replicas that differ, and that no damage is reported unless
/// rot was injected.
pub(crate) fn on_replica_status(evidence: &Evidence, replica: &ReplicaStatus) -> Verdict {
    let verify = replica.verify.unwrap_or_default();
    let damage = verify.blocks_repaired
        + verify.blocks_unrepaired
        + verify.blocks_lost
        + replica.repaired_bytes;
    require!(
        verify.blocks_different == 0 && (damage == 0 || !evidence.rot.is_empty()),
        "P9 verify raised an alarm",
        "{:?} {:?} {verify:?}, repaired {}",
        replica.group,
        replica.placement,
        replica.repaired_bytes
    );
    Ok(())
}

/// Whether every replica serves and has applied the manager's latest layout, and no site waits for
/// a manual resume.
pub(crate) fn has_converged(evidence: &Evidence) -> bool {
    let replicas = evidence.replicas.iter().flatten().map(|replica| replica.group);
    let mut known =
        replicas.chain(evidence.witness_reports.iter().flatten().map(|status| status.group));
    known.all(|group| !evidence.is_deleted(group))
        && evidence.layouts.iter().all(|layout| {
            let losses = evidence.membership(layout.group).newest().last_unclean_exit;
            let is_held = matches!(layout.resume, Resume::Manual { acknowledged }
            if acknowledged[0] < losses[0] || acknowledged[1] < losses[1]);
            let obeys = |replica: &ReplicaStatus| {
                let wanted =
                    layout.volumes.iter().filter(|volume| volume.shard == replica.placement.shard);
                replica.layout_revision == layout.revision
                    && wanted.clone().count() == replica.volumes.len()
                    && wanted
                        .clone()
                        .all(|volume| replica.volumes.contains(&(volume.id, volume.size)))
            };
            // The simulated manager's last move places a replica on every node again, so a layout
            // with fewer placements is not the final one.
            let is_final = layout.placements.len() == evidence.scenario.topology.nodes().count();
            layout.founded
                && is_final
                && !is_held
                && evidence.membership(layout.group).newest().prefer == layout.prefer
                && evidence.is_in_sync(layout.group)
                && layout.placements.iter().all(|placement| {
                    evidence.replica(layout.group, placement.node).is_some_and(obeys)
                })
        })
}

/// Checks that no replica lacks a sector that another can read, if the script makes the demand
/// [`Demand::RotIsRepaired`].
pub(crate) fn after_convergence(world: &mut World, evidence: &Evidence) -> Verdict {
    let FaultProfile::Scripted(script) = &evidence.scenario.profile else { return Ok(()) };
    let volumes = evidence.history.live_volumes();
    for volume in volumes.filter(|_| script.demands.contains(&Demand::RotIsRepaired)) {
        let (id, whole) = (volume.address.volume, volume.whole());
        for offset in (0..whole.len).step_by(SECTOR as usize) {
            let (nodes, extent) = (world.topology.nodes(), Extent { offset, len: SECTOR });
            let (have, lack): (Vec<_>, Vec<_>) =
                nodes.partition(|node| world.is_readable(*node, id, extent));
            require!(
                have.is_empty() || lack.is_empty(),
                "P9 a sector known to be lost was not repaired",
                "{lack:?} lack {id:?} {extent:?}, which {have:?} have"
            );
        }
    }
    Ok(())
}

/// Whether every shard has been verified since the manager last asked for that.
pub(crate) fn is_verified(evidence: &Evidence) -> bool {
    evidence.layouts.iter().all(|layout| {
        let config = evidence.membership(layout.group).newest();
        layout.placements.iter().all(|placement| {
            let replica = config
                .sequencer(placement.shard)
                .and_then(|node| evidence.replica(layout.group, node));
            let verify = replica.and_then(|replica| replica.verify);
            verify.is_some_and(|verify| verify.request == layout.verify && verify.done)
        })
    })
}

/// Checks that a verification which began after the last fault has repaired every block that had a
/// good replica.
pub(crate) fn after_verify(evidence: &Evidence) -> Verdict {
    let unrepaired =
        |replica: &&ReplicaStatus| replica.verify.is_some_and(|it| it.blocks_unrepaired > 0);
    let replica = evidence.replicas.iter().flatten().find(unrepaired);
    unless(
        "P9 verify left damage",
        replica.map(|replica| format!("{:?} {:?}", replica.placement, replica.verify)),
    )
}

/// Describes the state of each replica, for the message of a run that has not converged.
pub(crate) fn describe(evidence: &Evidence) -> String {
    let mut words = Vec::new();
    for layout in &evidence.layouts {
        let config = evidence.membership(layout.group).newest();
        words.push(format!("G{} revision {}:", layout.group.0, layout.revision));
        for placement in &layout.placements {
            let role = if config.has(placement.node) { "member" } else { "absent" };
            let replica = evidence.replica(layout.group, placement.node);
            let state = replica.map_or("no status".into(), |replica| {
                format!("{:?} r{}", replica.state, replica.layout_revision)
            });
            words.push(format!("{} {role} {state},", Name(Peer::Node(placement.node))));
        }
    }
    words.join(" ")
}

/// Checks that a request made after convergence succeeded, unless its data was lost on every
/// member.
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

/// Checks at the end of a run that the replicas of each shard are identical, current and readable.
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
        for twin in images.iter().filter(|twin| twin.placement.shard == image.placement.shard) {
            // Taking an image replays the journal, which may rewrite a sector that the running node
            // has lost for good. So one image may have a sector that is lost in the other.
            let forgiven =
                evidence.multi_disk_loss.is_some() && may_have_lost_data(evidence, group);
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

/// Whether a node runs, has a replica of every group, and can read all their volumes from its own
/// store.
pub(crate) fn is_readable(world: &mut World, evidence: &Evidence, node: NodeId) -> bool {
    evidence
        .groups()
        .all(|group| evidence.replica(group, node).is_some_and(|it| is_whole(world, it)))
}

/// Whether a replica can read all of its volumes from its own store.
fn is_whole(world: &mut World, replica: &ReplicaStatus) -> bool {
    let (node, mut volumes) = (replica.placement.node, replica.volumes.iter());
    volumes.all(|&(volume, len)| world.is_readable(node, volume, Extent { offset: 0, len }))
}

/// Checks that no node still stores data of a deleted volume, or of a deleted group's volumes.
pub(crate) fn after_deletions(world: &mut World, evidence: &Evidence) -> Verdict {
    let deleted = || evidence.history.volumes.iter().filter(|volume| volume.deleted);
    for node in world.topology.nodes().filter(|_| deleted().next().is_some()) {
        let mut offline_read = world.offline_read(node);
        for volume in deleted().map(|volume| volume.address.volume) {
            let pieces = offline_read.read(volume, Extent { offset: 0, len: VOLUME_SIZE_MAX });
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

/// Whether rot may have destroyed data for good. It may have if, at one moment, every member of
/// some later configuration of a shard rotted or lost its disk. Lost disks count because such a
/// member may be omitted and rebuilt without a new configuration.
/// One that never went out kept its image, so it can still supply the sectors.
fn may_have_lost_data(evidence: &Evidence, group: GroupId) -> bool {
    evidence.rot.iter().any(|(at, node)| {
        let shard = evidence.placement(group, *node).shard;
        let is_hit = |placement: Placement| {
            let event = (*at, placement.node);
            let went_out = evidence.last_out.get(&(placement.node, group)) >= Some(at);
            evidence.rot.contains(&event) || (evidence.replaced_disks.contains(&event) && went_out)
        };
        evidence.membership(group).since(*at).any(|config| config.members_of(shard).all(is_hit))
    })
}
