//! P9: a storm leaves nothing behind that makes a later fault cost more than it should.

use std::collections::BTreeSet;

use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{GroupStatus, ReplicaState};

use super::{Verdict, p9_recovery, require};
use crate::evidence::Evidence;
use crate::topology::Topology;
use crate::world::{Route, World};

/// How things stand once the last fault or repair has had its time.
pub(crate) struct Situation {
    topology: Topology,
    running: BTreeSet<NodeId>,
    /// For a node that has stopped, the processes that it has not reached since: the witnesses, and the
    /// nodes that it did reach before.
    unmet: BTreeSet<(NodeId, Peer)>,
    reached: BTreeSet<(NodeId, Peer)>,
    /// The same, at any time since the node last reached every witness. One may still list that copy.
    listed: BTreeSet<(NodeId, Peer)>,
    /// The copies whose node has stopped, and that have not served since.
    restarted: BTreeSet<(GroupId, NodeId)>,
    /// The witnesses that each copy has promised since it last served with a witness that decides.
    used: BTreeSet<(GroupId, NodeId, WitnessId)>,
    is_link_up: bool,
    /// For each group, its configuration and whether every member serves.
    groups: Vec<(Config, bool)>,
}

impl Situation {
    pub(crate) fn of(world: &World, evidence: &Evidence, before: Option<&Situation>) -> Situation {
        let topology = world.topology;
        let running: BTreeSet<_> =
            topology.nodes().filter(|it| world.is_up(Peer::Node(*it))).collect();
        let reaches = |(node, to): &(NodeId, Peer)| {
            world.is_up(*to) && !world.is_cut(Route { from: Peer::Node(*node), to: *to })
        };
        let pairs = running.iter().flat_map(|node| topology.peers().map(|to| (*node, to)));
        let reached: BTreeSet<_> = pairs.filter(reaches).collect();
        let mut unmet = before.map(|it| it.unmet.clone()).unwrap_or_default();
        for node in topology.nodes().filter(|it| !running.contains(it)) {
            unmet.extend(topology.witnesses().map(|id| (node, Peer::Witness(id))));
            unmet.extend(before.iter().flat_map(|it| &it.listed).filter(|it| it.0 == node));
        }
        let has_told_all =
            |node| topology.witnesses().all(|id| reached.contains(&(node, Peer::Witness(id))));
        let listed = before
            .iter()
            .flat_map(|it| &it.listed)
            .filter(|(node, _)| running.contains(node) && !has_told_all(*node));
        let listed = listed.chain(&reached).copied().collect();
        let serves = |group, node| {
            evidence.copy(group, node).is_some_and(|it| it.state == ReplicaState::Serving)
        };
        let mut restarted = before.map(|it| it.restarted.clone()).unwrap_or_default();
        let mut used = before.map(|it| it.used.clone()).unwrap_or_default();
        for (group, node) in evidence.groups().flat_map(|it| topology.nodes().map(move |n| (it, n)))
        {
            if !running.contains(&node) {
                restarted.insert((group, node));
            } else if serves(group, node) {
                restarted.remove(&(group, node));
            }
            let in_reach =
                topology.witnesses().filter(|id| reached.contains(&(node, Peer::Witness(*id))));
            let verdicts: Vec<_> =
                in_reach.filter_map(|id| Some((id, evidence.verdict(group, id)?))).collect();
            // A witness that a standby has replaced cannot learn that from one member's report.
            let decides = |it: &GroupStatus| {
                it.is_ready()
                    && it.config.members.iter().all(|member| it.heard.contains(&member.node))
            };
            if serves(group, node) && verdicts.iter().any(|(_, it)| decides(it)) {
                used.retain(|it| (it.0, it.1) != (group, node));
            }
            let promised = verdicts.iter().filter(|(_, it)| !it.waiting_for.contains(&node));
            used.extend(promised.map(|(id, _)| (group, node, *id)));
        }
        let link = Route { from: Peer::Node(NodeId(0)), to: Peer::Node(NodeId(1)) };
        let standing = |group| {
            let config = evidence.membership(group).newest();
            (config.clone(), config.members.iter().all(|it| serves(group, it.node)))
        };
        Situation {
            topology,
            unmet: &unmet - &reached,
            reached,
            listed,
            restarted,
            used,
            running,
            is_link_up: !world.is_cut(link),
            groups: evidence.groups().map(standing).collect(),
        }
    }

    /// The witnesses that hear every member.
    fn informed(&self, config: &Config) -> impl Iterator<Item = WitnessId> {
        let hears_all =
            move |id: &WitnessId| config.members.iter().all(|it| self.hears(*id, it.node));
        self.topology.witnesses().filter(hears_all)
    }

    fn hears(&self, witness: WitnessId, node: NodeId) -> bool {
        self.reached.contains(&(node, Peer::Witness(witness)))
    }

    /// Whether members have restarted, and wait for a process that may know of later writes. These are
    /// the known issues L12, for a survivor, and S8, for a site.
    fn awaits_a_recorder(&self, group: GroupId, config: &Config) -> bool {
        let has_restarted = |node| self.restarted.contains(&(group, node));
        let misses = |node, peer| has_restarted(node) && self.unmet.contains(&(node, peer));
        let misses_its_witness = |it: Placement| {
            let is_away =
                |id| self.used.contains(&(group, it.node, id)) && !self.hears(id, it.node);
            has_restarted(it.node) && self.topology.witnesses().any(is_away)
        };
        // So many members of a shard can go on by themselves, or vouch for the others.
        let enough = |shard| 1 + usize::from(config.has_two_a_site(shard));
        let missing = |shard| config.members_of(shard).filter(|it| misses_its_witness(*it)).count();
        let may_have_gone_on =
            config.members.iter().all(|it| missing(it.shard) >= enough(it.shard));
        may_have_gone_on
            || config.members.iter().any(|member| match config.exposure_of(member.shard) {
                Some(_) => {
                    let stale = config.absent.iter().filter(|it| it.shard == member.shard);
                    let witnesses = self.topology.witnesses().map(Peer::Witness);
                    let mut recorders = witnesses.chain(stale.map(|it| Peer::Node(it.node)));
                    recorders.any(|peer| misses(member.node, peer))
                }
                None => {
                    let trusted =
                        config.members_of(member.shard).filter(|it| !has_restarted(it.node));
                    misses_its_witness(*member) && trusted.count() < enough(member.shard)
                }
            })
    }

    /// Whether the witness hears enough members at `site` to go on with that site alone.
    fn could_choose(&self, witness: WitnessId, config: &Config, site: Site) -> bool {
        config.members.iter().all(|member| {
            let members = config.members_of(member.shard);
            let heard = members.filter(|it| it.site == site && self.hears(witness, it.node));
            heard.count() > usize::from(config.has_two_a_site(member.shard))
        })
    }
}

/// One fault has begun or ended between the two situations.
pub(crate) fn check(evidence: &Evidence, before: &Situation, now: &Situation) -> Verdict {
    evidence.groups().try_for_each(|group| check_group(evidence, group, before, now))
}

fn check_group(
    evidence: &Evidence,
    group: GroupId,
    before: &Situation,
    now: &Situation,
) -> Verdict {
    let ((old, all_served), (config, _)) =
        (&before.groups[group.0 as usize], &now.groups[group.0 as usize]);
    let (is_served, describe) =
        (p9_recovery::is_served(evidence, group), || p9_recovery::describe(evidence));

    let decides = |witness| {
        let status = evidence.verdict(group, witness);
        status.is_some_and(|it| it.config.id == config.id && it.waiting_for.is_empty())
    };
    if now.informed(config).next().is_some() {
        require!(
            now.informed(config).any(decides),
            "P9 a witness hears every member, yet none decides",
            "{group:?} {}",
            describe()
        );
        require!(
            is_served
                || (now.awaits_a_recorder(group, config) && !evidence.is_strict)
                || !(now.is_link_up || config.sole_site().is_some()),
            "P9 a witness hears every member, yet the group is down",
            "{group:?} {}",
            describe()
        );
    }

    let is_whole = now.is_link_up
        && now.topology.nodes().all(|node| now.topology.witnesses().all(|id| now.hears(id, node)));
    require!(
        !is_whole || evidence.is_in_sync(group),
        "P9 everything has healed, yet a copy is out",
        "{group:?} {}",
        describe()
    );

    // Any witness that heard every member may have been the one to decide, so each must still be able to.
    // One that heard only some members may have taken the group from it.
    let hears_some = |id| old.members.iter().any(|it| before.hears(id, it.node));
    let informed: Vec<_> = before.informed(old).collect();
    let is_clear = now.topology.witnesses().all(|id| informed.contains(&id) || !hears_some(id));
    let could_win = |site| informed.iter().all(|id| now.could_choose(*id, old, site));
    let has_a_winner = is_clear && !informed.is_empty() && Site::BOTH.into_iter().any(could_win);

    // With two copies a site, three members need no witness.
    let down = old.members.iter().filter(|it| !now.running.contains(&it.node));
    let has_three = now.is_link_up
        && BTreeSet::from_iter(down.map(|it| it.node.disk())).len() <= 1
        && old.members.iter().all(|it| old.has_two_a_site(it.shard));
    require!(
        is_served || !(*all_served && (has_a_winner || has_three)),
        "P9 a single fault stopped the group",
        "{group:?} {}",
        describe()
    );
    Ok(())
}
