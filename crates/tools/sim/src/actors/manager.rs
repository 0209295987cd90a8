//! A stand-in for the manager, and for the operator's everyday orders.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use twinsite_protocol::gateway::{GatewayInput, VolumeAddress};
use twinsite_protocol::node::NodeInput;
use twinsite_protocol::types::extent::{BLOCK, SECTOR};
use twinsite_protocol::types::fence::{Access, AccessSetting, FencePolicy};
use twinsite_protocol::types::ids::{
    GatewayId, GroupId, NodeId, Peer, ShardIndex, Site, VolumeId, WitnessId,
};
use twinsite_protocol::types::layout::{Layout, Placement, Resume, ResyncLimit, VolumeSpec};
use twinsite_protocol::types::limit::{IoLimit, VolumeLimits};
use twinsite_protocol::types::status::ReplicaStatus;
use twinsite_protocol::witness::{Recollection, WitnessInput};

use super::{mover, restores, snapshots};
use crate::agenda::{Agenda, Time, ms};
use crate::campaign::Options;
use crate::coverage::Mark;
use crate::evidence::{Evidence, Volume};
use crate::scenario::{Load, Scenario, Weather};
use crate::script::Operator;
use crate::trace::trace;
use crate::world::{Input, Obstacle, Route, World};

pub(crate) struct Manager {
    agenda: Agenda<Task>,
    burials: BTreeSet<(WitnessId, GroupId)>,
    /// The waits that are about to be ended.
    waits: BTreeSet<(WitnessId, GroupId)>,
    has_node_restarted: bool,
    restores: bool,
}

enum Task {
    /// Send a node the layouts as they are by then.
    Brief(NodeId),
    /// Tell a witness to forget a group, as often as it turns out to know it.
    Bury(WitnessId, GroupId),
    /// Tell a witness that has started of the newest configurations.
    Recall(WitnessId),
    /// End a witness's wait, by the manager's reminder or else by the operator's word.
    Vouch(WitnessId, GroupId),
    /// Let the hosts of a site that lost use the group again.
    Acknowledge(GroupId),
    /// Create, grow or delete a volume, or have a group verified or deleted.
    Chore,
    /// Move copies about, or at the end of the storm put them all back.
    Move,
    /// Tell a gateway where the copies are by then.
    Direct(GatewayId),
    /// Take or delete a snapshot.
    Snapshot,
    /// Let the word to take a snapshot through.
    Unstick(Route),
}

impl Manager {
    pub(crate) fn new(scenario: &Scenario, options: Options) -> Manager {
        let mut agenda = Agenda::default();
        if options.snapshots || scenario.operator() != Operator::Rests {
            agenda.add(ms(1500), Task::Snapshot);
        }
        if scenario.is_stormy() {
            agenda.add(ms(2500), Task::Chore);
        }
        if scenario.moves {
            agenda.add(ms(3000), Task::Move);
        }
        Manager {
            agenda,
            burials: BTreeSet::new(),
            waits: BTreeSet::new(),
            has_node_restarted: false,
            // A rollback fails requests, which the checks of a single fault do not allow.
            restores: options.restores && scenario.is_stormy()
                || scenario.operator() == Operator::Restores,
        }
    }

    pub(crate) fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    pub(crate) fn step(&mut self, world: &mut World, evidence: &mut Evidence) {
        match self.agenda.pop() {
            Some(Task::Brief(node)) => {
                evidence.full.end(node, world.now);
                for input in [
                    NodeInput::ResyncLimit(ResyncLimit::default()),
                    NodeInput::FreeSpace(u64::MAX),
                    NodeInput::Full(false),
                ] {
                    world.tell(Peer::Node(node), Input::Node(input));
                }
                for layout in &evidence.layouts {
                    world.tell(
                        Peer::Node(node),
                        Input::Node(NodeInput::Layout(layout.clone().into())),
                    );
                    send_bad_orders(world, node, layout);
                }
                for group in evidence.deleted_groups() {
                    let volumes = evidence.history.volumes.iter().map(|volume| volume.address);
                    let deleted = volumes.filter(|it| it.group == group).map(|it| it.volume);
                    let order = NodeInput::DeleteGroup(group, deleted.collect());
                    world.tell(Peer::Node(node), Input::Node(order));
                }
            }
            Some(Task::Bury(witness, group)) => {
                self.burials.remove(&(witness, group));
                let order = WitnessInput::DeleteGroup(group);
                world.tell(Peer::Witness(witness), Input::Witness(order));
            }
            Some(Task::Recall(witness)) => {
                let founded = evidence.layouts.iter().filter(|layout| layout.founded);
                let configs = founded.map(|it| Recollection {
                    group: it.group,
                    key: it.key,
                    config: evidence.membership(it.group).newest().clone(),
                    watermarks: Vec::new(),
                    tail_limits: Vec::new(),
                });
                world.tell(
                    Peer::Witness(witness),
                    Input::Witness(WitnessInput::Recall(configs.collect())),
                );
            }
            Some(Task::Vouch(witness, group)) => {
                self.waits.remove(&(witness, group));
                if evidence.scenario.recalls {
                    return self.on_start(world, evidence, Peer::Witness(witness));
                }
                world.coverage.count(Mark::new("operator", "Vouched"));
                world.tell(Peer::Witness(witness), Input::Witness(WitnessInput::Vouch(group)));
            }
            Some(Task::Acknowledge(group)) if !evidence.is_deleted(group) => {
                let config = evidence.membership(group).newest();
                let (losses, resume) = (config.losses, evidence.layout(group).resume);
                if resume.is_manual()
                    || Site::BOTH.into_iter().any(|site| config.holds(site, resume))
                {
                    let acknowledged =
                        [0, 1].map(|site| resume.acknowledged()[site].max(losses[site]));
                    evidence.layouts[group.0 as usize].resume =
                        Resume::new(resume.is_manual(), acknowledged);
                    self.publish(world, evidence, group);
                }
            }
            Some(Task::Chore) if world.now < evidence.scenario.storm.end => {
                self.agenda.add(world.now + world.rng.within(ms(100)..=ms(7000)), Task::Chore);
                self.chore(world, evidence);
            }
            Some(Task::Snapshot) => {
                let is_taking = evidence.layouts.iter().any(|it| it.snapshots.take.is_some());
                if world.now < evidence.scenario.storm.end + ms(1000) || is_taking {
                    let rests = evidence.scenario.operator() == Operator::Rests;
                    let pause = world.rng.spread(ms(60)..=ms(if rests { 2000 } else { 500 }));
                    self.agenda.add(world.now + pause, Task::Snapshot);
                    if let Some(group) = snapshots::chore(world, evidence) {
                        if self.restores {
                            restores::chore(world, evidence, group);
                        }
                        self.publish(world, evidence, group);
                    }
                }
            }
            Some(Task::Unstick(route)) => world.clear(route, Obstacle::StuckDataChannel),
            Some(Task::Move) => self.move_copies(world, evidence),
            Some(Task::Direct(gateway)) => direct(world, evidence, gateway),
            Some(Task::Chore | Task::Acknowledge(_)) | None => {}
        }
    }

    pub(crate) fn on_start(&mut self, world: &mut World, evidence: &Evidence, peer: Peer) {
        match peer {
            Peer::Node(node) => {
                self.has_node_restarted |= !world.now.is_zero();
                self.brief_soon(world, evidence, node)
            }
            Peer::Gateway(id) if id == id.process() => direct(world, evidence, id),
            Peer::Witness(witness) if evidence.scenario.recalls => {
                self.agenda
                    .add(world.now + world.rng.spread(ms(1)..=ms(400)), Task::Recall(witness));
            }
            Peer::Gateway(_) | Peer::Witness(_) => {}
        }
    }

    pub(crate) fn on_copy(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        copy: &ReplicaStatus,
    ) {
        for (volume, size) in &copy.volumes {
            evidence.history.grow(*volume, *size);
        }
        let group = copy.group;
        if restores::on_copy(world, evidence, copy) {
            self.publish(world, evidence, group);
        }
        let has_config =
            |node| evidence.copy(group, node).is_some_and(|copy| copy.config.is_some());
        let layout = evidence.layout(group);
        if !layout.founded && layout.founders().all(|placement| has_config(placement.node)) {
            self.found(world, evidence, group);
        }
        if evidence.is_in_sync(group) {
            let has_it = |volume: &mut VolumeId| {
                let copies = evidence.copies.iter().flatten();
                copies.flat_map(|copy| &copy.volumes).any(|(it, _)| it == volume)
            };
            // Copies that turn up with a volume that was given up keep it until the operator deletes it.
            let layout = &mut evidence.layouts[group.0 as usize];
            let returned = Vec::from_iter(layout.given_up_volumes.extract_if(.., has_it));
            if !returned.is_empty() {
                layout.deleted_volumes.extend(returned);
                self.publish(world, evidence, group);
            }
        }
    }

    /// Deletes the volumes of those `shards` that have lost the disk of every copy.
    pub(crate) fn give_up_lost_shards(
        &mut self,
        world: &mut World,
        evidence: &mut Evidence,
        group: GroupId,
        shards: &[ShardIndex],
    ) {
        // Random faults always leave an image of each shard.
        let is_scripted = matches!(evidence.scenario.weather, Weather::Scripted(_));
        for shard in shards {
            let layout = &mut evidence.layouts[group.0 as usize];
            let is_lost = |placement: Placement| evidence.harmed.contains(&(placement.node, group));
            if is_scripted && layout.placements_in(*shard).all(is_lost) {
                for volume in layout.volumes.extract_if(.., |volume| volume.shard == *shard) {
                    layout.given_up_volumes.push(volume.id);
                    evidence.history.volume_mut(volume.id).deleted = true;
                }
                self.publish(world, evidence, group);
            }
        }
    }

    pub(crate) fn on_config(&mut self, world: &mut World, evidence: &mut Evidence, group: GroupId) {
        for node in evidence.membership(group).newest().started_empty.clone() {
            world.coverage.count(Mark::new("promotion", "StartedEmpty"));
            create_volume(evidence, group, evidence.placement(group, node).shard, 4 * BLOCK);
            self.publish(world, evidence, group);
        }
        let (config, resume) = (evidence.membership(group).newest(), evidence.layout(group).resume);
        if resume.is_manual() && resume.acknowledged() != config.losses
            || Site::BOTH.into_iter().any(|site| config.holds(site, resume))
        {
            let delay = world.rng.within(ms(100)..=ms(6000));
            self.agenda.add(world.now + delay, Task::Acknowledge(group));
        }
    }

    /// A witness waits. Nobody comes unless a node has restarted too, so that a wait after a single fault
    /// shows as an outage. The manager that has just created a group at one site is there anyway.
    pub(crate) fn on_unsure(
        &mut self,
        now: Time,
        witness: WitnessId,
        group: GroupId,
        is_newborn: bool,
    ) {
        if (self.has_node_restarted || is_newborn) && self.waits.insert((witness, group)) {
            self.agenda.add(now + ms(200), Task::Vouch(witness, group));
        }
    }

    /// A witness still knows a group that has been deleted.
    pub(crate) fn on_ghost(&mut self, world: &mut World, witness: WitnessId, group: GroupId) {
        if self.burials.insert((witness, group)) {
            let delay = world.rng.spread(ms(5)..=ms(1000));
            self.agenda.add(world.now + delay, Task::Bury(witness, group));
        }
    }

    /// Has one shard take a snapshot well after the others, which have gone on with their writes.
    pub(crate) fn delay_snapshot(&mut self, world: &mut World, route: Route) {
        world.coverage.count(Mark::new("snapshot", "Delayed"));
        world.obstruct(route, Obstacle::StuckDataChannel);
        self.agenda.add(world.now + world.rng.spread(ms(1)..=ms(40)), Task::Unstick(route));
    }

    pub(crate) fn verify(&mut self, world: &mut World, evidence: &mut Evidence, group: GroupId) {
        evidence.layouts[group.0 as usize].verify += 1;
        self.publish(world, evidence, group);
    }

    fn found(&mut self, world: &mut World, evidence: &mut Evidence, group: GroupId) {
        let layout = &mut evidence.layouts[group.0 as usize];
        (layout.founded, layout.birth) = (true, None);
        let shards =
            layout.placements.iter().map(|placement| placement.shard.0 + 1).max().unwrap_or(0);
        for shard in 0..shards + world.rng.within(0..=1) {
            let blocks = world.rng.within(match evidence.scenario.load {
                Load::Bulk if shard == 0 => 1500..=4000,
                Load::Large if evidence.history.volumes.is_empty() => 80..=150,
                _ => 3..=16,
            });
            create_volume(evidence, group, ShardIndex(shard % shards), blocks * BLOCK);
        }
        if evidence.scenario.fenced_volume && evidence.connections.volume.is_none() {
            let volume = create_volume(evidence, group, ShardIndex(0), 3 * BLOCK);
            let access = match world.rng.within(0..=9) {
                0..6 => AccessSetting::default()
                    .changed_to(world.rng.one_of(&[Access::Auto, Access::Exclusive])),
                draw => {
                    evidence.connections.seat = (draw >= 8).then(|| "db1".into());
                    AccessSetting::default()
                }
            };
            let policy = FencePolicy { access, ..FencePolicy::default() };
            evidence.layouts[group.0 as usize].fences.push((volume, policy));
            evidence.connections.volume = Some(volume);
        }
        self.publish(world, evidence, group);
    }

    fn move_copies(&mut self, world: &mut World, evidence: &mut Evidence) {
        let calm = world.now >= evidence.scenario.storm.end;
        for group in evidence.groups() {
            let index = group.0 as usize;
            let (layout, possible) =
                (&mut evidence.layouts[index], &evidence.scenario.placements[index]);
            if !layout.founded {
                continue;
            } else if calm {
                mover::want(layout, possible.clone());
            } else if !mover::tidy(layout, evidence.memberships[index].newest()) {
                mover::rearrange(&mut world.rng, layout, &evidence.scenario);
            }
            self.publish(world, evidence, group);
        }
        for gateway in world.topology.gateways() {
            self.agenda.add(world.now + world.rng.spread(ms(5)..=ms(1000)), Task::Direct(gateway));
        }
        if !calm || evidence.layouts.iter().any(|layout| !layout.founded) {
            self.agenda.add(world.now + world.rng.spread(ms(100)..=ms(5000)), Task::Move);
        }
    }

    fn chore(&mut self, world: &mut World, evidence: &mut Evidence) {
        let rng = &mut world.rng;
        if evidence.layouts.len() > 1 && rng.chance(0.04) {
            trace!(world, "manager", "the last group is deleted");
            world.coverage.count(Mark::new("manager", "GroupDeleted"));
            evidence.delete_last_group();
            return world.topology.nodes().for_each(|node| self.brief_soon(world, evidence, node));
        }
        let founded = evidence.layouts.iter_mut().filter(|layout| layout.founded);
        let Some(layout) = rng.pick(founded) else { return };
        let (group, count) = (layout.group, layout.volumes.len());
        let (index, sectors) = (rng.within(0..=count - 1), rng.within(16..=64));
        match rng.within(0..=4) {
            4 if evidence.scenario.is_stormy() => return self.hinder_resync(world, evidence),
            0 if count < 4 => {
                let shard =
                    rng.one_of(&evidence.memberships[group.0 as usize].newest().members).shard;
                create_volume(evidence, group, shard, sectors * SECTOR);
            }
            1 => layout.volumes[index].size += sectors * SECTOR,
            2 if count > 1 => {
                let volume = layout.volumes[index].id;
                restores::purge(world, evidence, group, volume);
            }
            _ => layout.verify += 1,
        }
        self.publish(world, evidence, group);
    }

    /// Pauses or caps a node's resyncs, or leaves it short of space or full, until it is next briefed.
    fn hinder_resync(&mut self, world: &mut World, evidence: &mut Evidence) {
        let nodes = world.topology.nodes();
        let Some(node) = world.rng.pick(nodes) else { return };
        let limit =
            |paused, bytes_per_second| ResyncLimit { paused, bytes_per_second, has_share: false };
        let input = match world.rng.within(0..=3) {
            0 => NodeInput::ResyncLimit(limit(true, None)),
            1 => NodeInput::ResyncLimit(limit(false, Some(world.rng.within(4096..=1 << 20)))),
            2 => NodeInput::FreeSpace(world.rng.within(0..=8 * BLOCK)),
            _ => {
                evidence.full.begin(node, world.now, world.is_awake(Peer::Node(node)));
                NodeInput::Full(true)
            }
        };
        world.tell(Peer::Node(node), Input::Node(input));
        self.agenda.add(world.now + world.rng.within(ms(100)..=ms(6000)), Task::Brief(node));
    }

    pub(crate) fn publish(&mut self, world: &mut World, evidence: &mut Evidence, group: GroupId) {
        let layout = &mut evidence.layouts[group.0 as usize];
        layout.revision += 1;
        evidence.snapshots.sizes.extend(layout.volumes.iter().map(|it| (it.id, it.size)));
        trace!(world, "manager", "{layout:?}");
        for node in world.topology.nodes() {
            self.brief_soon(world, evidence, node);
        }
    }

    /// In a storm the manager is sometimes out of reach for seconds.
    fn brief_soon(&mut self, world: &mut World, evidence: &Evidence, node: NodeId) {
        let out_of_reach = evidence.scenario.is_stormy() && world.rng.chance(0.1);
        let delay =
            world.rng.spread(if out_of_reach { ms(500)..=ms(4000) } else { ms(5)..=ms(100) });
        self.agenda.add(world.now + delay, Task::Brief(node));
    }
}

/// Sends what a manager with a damaged or old catalog might. A node that has just been sent
/// `layout` must refuse both orders.
fn send_bad_orders(world: &mut World, node: NodeId, layout: &Layout) {
    let Some(volume) = layout.volumes.first() else { return };
    let both_wanted_and_deleted = Layout { deleted_volumes: vec![volume.id], ..layout.clone() };
    for order in [
        NodeInput::Layout(both_wanted_and_deleted.into()),
        NodeInput::DeleteGroup(layout.group, Vec::new()),
    ] {
        world.tell(Peer::Node(node), Input::Node(order));
    }
}

fn direct(world: &mut World, evidence: &Evidence, gateway: GatewayId) {
    for layout in &evidence.layouts {
        let placements = GatewayInput::Placements(
            layout.group,
            [&layout.placements[..], &layout.vacating].concat(),
        );
        world.tell(Peer::Gateway(gateway), Input::Gateway(placements));
    }
    if world.has_limits {
        let limits = VolumeLimits {
            own: IoLimit { requests_per_second: NonZeroU64::new(100), bytes_per_second: None },
            group: IoLimit {
                requests_per_second: None,
                bytes_per_second: NonZeroU64::new(32 << 20),
            },
        };
        let limited = evidence.history.live_volumes().map(|it| (it.address, limits)).collect();
        world.tell(Peer::Gateway(gateway), Input::Gateway(GatewayInput::Limits(limited)));
    }
}

pub(super) fn create_volume(
    evidence: &mut Evidence,
    group: GroupId,
    shard: ShardIndex,
    size: u64,
) -> VolumeId {
    let id = VolumeId(evidence.history.volumes.len() as u64);
    evidence.layouts[group.0 as usize].volumes.push(VolumeSpec { id, shard, size });
    let address = VolumeAddress { group, shard, volume: id };
    evidence.history.volumes.push(Volume { address, size: 0, deleted: false, registers: vec![] });
    id
}
