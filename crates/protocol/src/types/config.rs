//! A group's configuration: which of its copies are in sync.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::types::ids::{Incarnation, NodeId, ShardIndex, Site, WitnessId, newtype};
use crate::types::layout::{Layout, Placement, Resume};
use crate::types::position::{Era, Index, View};
use crate::types::time::WallTime;
use crate::util::rng::Rng;
use crate::util::tables::SmallVec;

/// A period in which one witness decides for a group, like a Paxos ballot. The nonce tells apart
/// two runs of a witness that remember nothing of each other.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Term {
    pub counter: u32,
    pub witness: WitnessId,
    pub nonce: u32,
}

/// Names a configuration, and orders it among the group's others.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ConfigId {
    pub timeline: Timeline,
    pub term: Term,
    pub epoch: u32,
}

/// The time between two promotions. Within a timeline the committed history never forks.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timeline {
    pub promotions: u32,
    /// The term that proposed the latest promotion. Two witnesses that are each told to promote may
    /// both make their proposal active, and the later must win: it is the one that the copies went
    /// on with.
    pub term: Term,
}

newtype! {
    /// Names a staged layer that is complete up to a point at which the source had paused its log.
    Seal(u64)
}

/// How far a log has got. Indexes are comparable only within one timeline.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPoint {
    pub timeline: Timeline,
    pub index: Index,
}

/// What an absent copy had when it left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RemovedReplica {
    pub node: NodeId,
    pub at: WallTime,
    /// A lower bound on the end of the copy's log. A shorter log has been rolled back, or omitted.
    pub log_point: LogPoint,
    /// Whether the other members had already committed without it. It may then lack writes from
    /// before `at`, however long its log is.
    pub omitted: bool,
    /// Whether an older image has since been promoted, so that this copy has diverged writes.
    pub passed_over: bool,
    /// Whether it was a member until a promotion left it out.
    pub deposed: bool,
}

/// A stretch of time in which all the members of one shard lie in one site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExposedShard {
    pub shard: ShardIndex,
    pub site: Site,
    pub since: WallTime,
    /// The configuration that began this period, which tells it from the shard's other such
    /// periods.
    pub began: ConfigId,
}

/// A group's configuration. Nearly every message and record about a group holds one, so clones
/// share their [`ConfigInner`] until one of them is changed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Config(Arc<ConfigInner>);

/// What a [`Config`] says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ConfigInner {
    pub id: ConfigId,
    pub prefer: Site,
    /// Decides which of a site's members leads. It differs from group to group, and never changes.
    pub leader_seed: u32,
    /// The in-sync copies, sorted. A site normally has members for every shard or for none. It has
    /// some only where that gives up no ordered image of the group: see `journal/crossed-shards.md`.
    pub members: SmallVec<Placement, 4>,
    /// The incarnation of each member that this was proposed to. No other may accept it, so that
    /// incarnation's word that it has not is final, whatever becomes of its disk.
    pub proposed_to: SmallVec<(NodeId, Incarnation), 4>,
    /// Copies that have been members, sorted.
    pub absent: SmallVec<Placement, 4>,
    /// What each absent copy had when it left.
    pub removed_replicas: SmallVec<RemovedReplica, 1>,
    /// While a site is out, the copies that it had when it dropped out. Only together do their
    /// images keep the order of writes.
    pub fallback: SmallVec<NodeId>,
    /// The absent copies that make an ordered image of the group together with the members at their
    /// site, which has only some shards. Any write would spoil that image, so the group takes none
    /// while this lists a copy.
    pub complements: SmallVec<NodeId>,
    /// Each copy's latest admission. It is how a copy learns that its staged layer counts.
    pub admissions: SmallVec<(NodeId, Seal)>,
    /// How often each site has dropped out, or a promotion has taken the group back.
    pub losses: [u32; 2],
    /// The last of each site's `losses` that may have left its hosts with stale caches. A clean
    /// handover does not, since they go on through the other site.
    pub last_unclean_exit: [u32; 2],
    /// The shards whose members all lie in one site, sorted.
    pub exposed: SmallVec<ExposedShard, 1>,
    /// The empty copies with which this very promotion restarts shards that had lost every image.
    pub started_empty: SmallVec<NodeId>,
    /// The timeline in which each such shard last started again. An image from an earlier timeline holds
    /// volumes that the group no longer has anywhere.
    pub restarts: SmallVec<(ShardIndex, Timeline), 1>,
    #[serde(default)]
    pub era: Era,
    /// Each site's `losses` after the latest promotion that joined images of different moments.
    #[serde(default, with = "crate::util::since_20")]
    pub order_lost_at: [u32; 2],
}

impl From<ConfigInner> for Config {
    fn from(roster: ConfigInner) -> Config {
        Config(Arc::new(roster))
    }
}

impl Deref for Config {
    type Target = ConfigInner;

    fn deref(&self) -> &ConfigInner {
        &self.0
    }
}

impl DerefMut for Config {
    fn deref_mut(&mut self) -> &mut ConfigInner {
        Arc::make_mut(&mut self.0)
    }
}

impl Config {
    /// The configuration that a group is founded with.
    pub fn first(layout: &Layout) -> Config {
        let mut members = SmallVec::from_iter(layout.founders());
        members.sort();
        let mut first = Config::from(ConfigInner {
            id: ConfigId::default(),
            prefer: layout.prefer,
            leader_seed: Rng::new(layout.group.0 as u64).next_u32(),
            members,
            absent: SmallVec::new(),
            removed_replicas: SmallVec::new(),
            fallback: SmallVec::new(),
            complements: SmallVec::new(),
            admissions: SmallVec::new(),
            losses: [0; 2],
            last_unclean_exit: [0; 2],
            order_lost_at: [0; 2],
            exposed: SmallVec::new(),
            started_empty: SmallVec::new(),
            restarts: SmallVec::new(),
            era: Era::default(),
            proposed_to: SmallVec::new(),
        });
        layout.birth.inspect(|birth| first.note_exposure(birth.at));
        first
    }

    /// Shares memory with `known` if the two are equal. It makes no other difference.
    pub(crate) fn share_with(&mut self, known: Option<&Config>) {
        if let Some(known) = known.filter(|known| *known == self) {
            *self = known.clone();
        }
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.members.iter().any(|placement| placement.node == node)
    }

    pub(crate) fn is_proposed_to(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.proposed_to.contains(&(node, incarnation))
    }

    pub fn has_site(&self, site: Site) -> bool {
        self.members.iter().any(|placement| placement.site == site)
    }

    pub fn has_shard(&self, shard: ShardIndex) -> bool {
        self.members_of(shard).next().is_some()
    }

    /// The site that holds all the members, if one does.
    pub fn sole_site(&self) -> Option<Site> {
        Site::BOTH.into_iter().find(|site| !self.has_site(site.other()))
    }

    /// Whether `site` has a member for every shard.
    pub fn is_whole_at(&self, site: Site) -> bool {
        self.is_covered_by(&self.members, |placement| placement.site == site)
    }

    /// Whether neither site has every shard, so that the group needs both of them.
    pub fn is_crossed(&self) -> bool {
        !Site::BOTH.into_iter().any(|site| self.is_whole_at(site))
    }

    /// Whether `placement` may have its site's last image of its shard, in a group that needs both
    /// sites. Such a copy is not a [fallback](ConfigInner::fallback), but a promotion of its site
    /// would need it.
    pub fn may_need_for_promotion(&self, placement: Placement) -> bool {
        self.is_crossed()
            && self.absent.contains(&placement)
            && self.site_leader(placement.shard, placement.site).is_none()
    }

    /// Whether writes would spoil the ordered image of a site that has only some shards.
    pub fn holds_writes(&self) -> bool {
        !self.complements.is_empty()
    }

    pub(crate) fn complements_at(&self, site: Site) -> impl Iterator<Item = Placement> + '_ {
        let absent = self.absent.iter().copied();
        absent.filter(move |it| it.site == site && self.complements.contains(&it.node))
    }

    /// Whether `site` has some members, and holds up the group's writes.
    pub(crate) fn has_complements_at(&self, site: Site) -> bool {
        self.complements_at(site).next().is_some()
    }

    /// Whether the last members or the [complements](ConfigInner::complements) of some site include
    /// `node`, so that a promotion of that site would need its image.
    pub fn falls_back_on(&self, node: NodeId) -> bool {
        self.fallback.contains(&node) || self.complements.contains(&node)
    }

    /// Takes in that the images which are `gone` complete no site. A site that then has no image of
    /// some shard has no order of writes left to keep.
    pub(crate) fn forget_complements(&mut self, gone: impl Fn(NodeId) -> bool) {
        let kept_at = |site| {
            let left: SmallVec<_, 4> =
                self.complements_at(site).filter(|it| !gone(it.node)).collect();
            let is_whole =
                self.is_covered_by(&[&self.members[..], &left].concat(), |it| it.site == site);
            left.into_iter().filter(move |_| is_whole).map(|it| it.node)
        };
        self.complements = Site::BOTH.into_iter().flat_map(kept_at).collect();
    }

    /// The copies at `site` that hold every acknowledged write of their shards, if there is one for
    /// each shard.
    fn ordered_image_at(&self, site: Site) -> impl Iterator<Item = Placement> + '_ {
        let is_ordered = self.is_whole_at(site) || self.has_complements_at(site);
        let members = self.members.iter().copied().filter(move |it| is_ordered && it.site == site);
        members.chain(self.complements_at(site))
    }

    pub fn exposure_of(&self, shard: ShardIndex) -> Option<&ExposedShard> {
        self.exposed.iter().find(|exposed| exposed.shard == shard)
    }

    /// Whether the members of `shard` have lain in one site ever since `earlier`, with no promotion
    /// between.
    pub fn continues_exposure_of(&self, earlier: &Config, shard: ShardIndex) -> bool {
        self.id.timeline == earlier.id.timeline
            && self.exposure_of(shard).is_some_and(|it| earlier.exposure_of(shard) == Some(it))
    }

    /// Brings [`ConfigInner::exposed`] into line with the members, once the id is known.
    pub fn note_exposure(&mut self, now: WallTime) {
        let mut shards: SmallVec<_, 4> =
            self.members.iter().map(|placement| placement.shard).collect();
        shards.dedup();
        let exposure = |shard| {
            let lacks = |site: &Site| self.site_leader(shard, site.other()).is_none();
            let site = Site::BOTH.into_iter().find(lacks)?;
            let earlier = self.exposure_of(shard).filter(|it| it.site == site).copied();
            Some(earlier.unwrap_or(ExposedShard { shard, site, since: now, began: self.id }))
        };
        self.exposed = shards.into_iter().filter_map(exposure).collect();
    }

    /// Members and absent copies alike.
    pub fn placements(&self) -> impl Iterator<Item = Placement> + '_ {
        self.members.iter().chain(&self.absent).copied()
    }

    pub fn members_of(&self, shard: ShardIndex) -> impl Iterator<Item = Placement> + Clone + '_ {
        self.members.iter().copied().filter(move |placement| placement.shard == shard)
    }

    /// The members on the disk of `node`.
    pub(crate) fn members_on(&self, node: NodeId) -> impl Iterator<Item = Placement> + '_ {
        self.members.iter().copied().filter(move |it| it.node.shares_disk_with(node))
    }

    /// Whether another member lies on the disk of `node`.
    pub(crate) fn has_other_lanes(&self, node: NodeId) -> bool {
        self.members_on(node).any(|it| it.node != node)
    }

    /// Whether `node` is the only member of its shard.
    pub(crate) fn is_alone(&self, node: NodeId) -> bool {
        let own = self.members.iter().find(|member| member.node == node);
        own.is_some_and(|own| self.members_of(own.shard).count() == 1)
    }

    /// The copy that a site's gateways use for a shard, if they can. It has most of the work, so it
    /// is chosen pseudo-randomly, and every node leads about half of the groups in which it has a
    /// sibling.
    pub fn site_leader(&self, shard: ShardIndex, site: Site) -> Option<NodeId> {
        let draw = |node: &NodeId| {
            Rng::new(u64::from(self.leader_seed) << 32 | u64::from(node.number())).next_u64()
        };
        let at_site = self.members_of(shard).filter(|placement| placement.site == site);
        at_site.map(|placement| placement.node).min_by_key(draw)
    }

    /// The leader of `site`, or else of the other site.
    pub fn nearest_leader(&self, shard: ShardIndex, site: Site) -> Option<NodeId> {
        self.site_leader(shard, site).or_else(|| self.site_leader(shard, site.other()))
    }

    /// The copy that numbers a shard's log.
    pub fn sequencer(&self, shard: ShardIndex) -> Option<NodeId> {
        self.nearest_leader(shard, self.prefer)
    }

    pub fn removed_replica(&self, node: NodeId) -> Option<&RemovedReplica> {
        self.removed_replicas.iter().find(|removed_replica| removed_replica.node == node)
    }

    pub fn admission_of(&self, node: NodeId) -> Option<Seal> {
        self.admissions.iter().find(|(admitted, _)| *admitted == node).map(|(_, seal)| *seal)
    }

    /// The member that catches up an absent copy.
    pub fn source_of(&self, joiner: Placement) -> Option<NodeId> {
        self.nearest_leader(joiner.shard, joiner.site)
    }

    /// The copies that this configuration adds to `base` and that `source` caught up.
    pub(crate) fn joiners_of(&self, source: NodeId, base: &Config) -> impl Iterator<Item = NodeId> {
        let added = self.members.iter().filter(|placement| !base.has(placement.node));
        added
            .filter(move |placement| base.source_of(**placement) == Some(source))
            .map(|placement| placement.node)
    }

    /// Whether every shard has one of `placements` that `counts`.
    pub(crate) fn is_covered_by(
        &self,
        placements: &[Placement],
        counts: impl Fn(Placement) -> bool,
    ) -> bool {
        self.members
            .iter()
            .all(|member| placements.iter().any(|s| s.shard == member.shard && counts(*s)))
    }

    /// This configuration as a view that omits `node` sees it.
    pub(crate) fn without(&self, node: NodeId) -> Config {
        let mut reduced = self.clone();
        reduced.members.retain(|placement| placement.node != node);
        reduced
    }

    /// The successor with these members. It still has to be given an id.
    pub(crate) fn keeping(&self, mut members: Vec<Placement>) -> Config {
        members.sort();
        let mut absent: SmallVec<_, 4> = self
            .placements()
            .filter(|placement| members.iter().all(|it| it.node != placement.node))
            .collect();
        absent.sort();
        let members = SmallVec::from_slice(&members);
        let mut next = Config::from(ConfigInner {
            members,
            absent,
            started_empty: SmallVec::new(),
            ..ConfigInner::clone(self)
        });
        match next.sole_site().map(Site::other) {
            Some(lost) if self.has_site(lost) => {
                next.losses[lost.index()] += 1;
                next.mark_unclean_exit(lost);
                let members = self.members.iter().copied().filter(|it| it.site == lost);
                next.fallback =
                    members.chain(self.complements_at(lost)).map(|it| it.node).collect();
            }
            Some(_) => {}
            None => next.fallback.clear(),
        }
        let partial = Site::BOTH.into_iter().filter(|site| next.has_site(*site));
        let complements = partial
            .flat_map(|site| self.ordered_image_at(site))
            .filter(|it| next.site_leader(it.shard, it.site).is_none());
        next.complements = complements.map(|placement| placement.node).collect();
        next
    }

    /// The successor with the same members, in which `site` has lost once more.
    pub(crate) fn holding(&self, site: Site) -> Config {
        let mut next = self.keeping(self.members.to_vec());
        next.losses[site.index()] += 1;
        next.mark_unclean_exit(site);
        next
    }

    pub(crate) fn mark_unclean_exit(&mut self, site: Site) {
        self.last_unclean_exit[site.index()] = self.losses[site.index()];
    }

    /// Whether the hosts at `site` must wait for the operator before they may use the group again.
    pub fn holds(&self, site: Site, resume: Resume) -> bool {
        let due = if resume.is_manual() { self.last_unclean_exit } else { self.order_lost_at };
        due[site.index()] > resume.acknowledged()[site.index()]
    }

    /// The successor that adds these sealed copies.
    pub(crate) fn admitting(&self, sealed: &[(Placement, Seal)]) -> Config {
        let joiners = sealed.iter().map(|(placement, _)| *placement);
        let mut next = self.keeping(self.members.iter().copied().chain(joiners).collect());
        let still_known = |node| self.placements().any(|placement| placement.node == node);
        let joins = |node| sealed.iter().any(|(placement, _)| placement.node == node);
        next.admissions.retain(|(node, _)| still_known(*node) && !joins(*node));
        next.admissions.extend(sealed.iter().map(|(placement, seal)| (placement.node, *seal)));
        next
    }
}

/// Where the first view without some copy began. What that copy has beyond it never committed.
///
/// A copy whose clock has stood still goes on logging writes after the others have left it behind.
/// A promotion must not apply those, because the copy lacks writes that were acknowledged before them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TailLimit {
    pub node: NodeId,
    pub timeline: Timeline,
    pub view: View,
    /// The last entry that the view began with.
    pub index: Index,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn siblings_lead_about_as_many_groups_as_each_other() {
        let (shard, site) = (ShardIndex(0), Site::A);
        let config = |leader_seed| {
            Config::from(ConfigInner {
                id: ConfigId::default(),
                prefer: site,
                leader_seed,
                members: [0, 1]
                    .map(|node| Placement { shard, site, node: NodeId(node) })
                    .into_iter()
                    .collect(),
                absent: SmallVec::new(),
                removed_replicas: SmallVec::new(),
                fallback: SmallVec::new(),
                complements: SmallVec::new(),
                admissions: SmallVec::new(),
                losses: [0; 2],
                last_unclean_exit: Default::default(),
                order_lost_at: Default::default(),
                exposed: SmallVec::new(),
                started_empty: SmallVec::new(),
                restarts: SmallVec::new(),
                era: Era::default(),
                proposed_to: SmallVec::new(),
            })
        };
        let led = (0..1000)
            .filter(|leader_seed| config(*leader_seed).site_leader(shard, site) == Some(NodeId(0)))
            .count();
        assert!((450..550).contains(&led), "{led}");
    }
}
