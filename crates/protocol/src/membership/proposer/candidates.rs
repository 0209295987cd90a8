//! Which images a promotion would go on from, and which of them are older than they should be.
//!
//! The group's count of writes at risk says what a promotion loses, provided that the candidates
//! have all that was written while their site was in sync. Four kinds of image have less: that of
//! a copy which left before the rest of its site, one whose disk has been rolled back, one that an
//! earlier promotion gave up, and one that the other members omitted.
//! The configuration's [`RemovedReplica`]s tell these from a sound image.
//!
//! Where the site has no image of a shard, the other site's is taken. The shards then stand at different
//! moments, so every image that is not current counts as an older one.

use std::cmp::Reverse;

use super::{Proposer, StepContext, Watermarks};
use crate::membership::{Fitness, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, LogPoint, RemovedReplica, Term};
use crate::types::ids::{NodeId, ShardIndex, Site};
use crate::types::layout::Placement;
use crate::types::position::Position;
use crate::types::status::{ImageAge, OlderImage, PromotedImage};
use crate::types::time::WallTime;

/// The image of a copy that is connected to the witness, and that a promotion could use.
pub(super) struct Candidate {
    pub(super) placement: Placement,
    pub(super) log_point: LogPoint,
    /// How far the log is known to have been committed with this copy. The members may never have had the rest.
    owed: LogPoint,
    pub(super) damaged: bool,
    /// Whether another image at its site is known to have writes that were committed without it.
    behind_sibling: bool,
    age: Age,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Age {
    /// The image is as new as any at its site should be.
    Latest,
    LeftEarlier(WallTime),
    RolledBack,
    /// The other members committed without it, or may have.
    Omitted,
    /// A promotion has gone on from another image, which lacked some of this one's writes or may have.
    Abandoned,
}

impl Candidate {
    pub(super) fn as_older(&self) -> Option<OlderImage> {
        match self.age {
            Age::Latest => None,
            Age::LeftEarlier(at) => Some(OlderImage { placement: self.placement, left: Some(at) }),
            Age::RolledBack | Age::Omitted | Age::Abandoned => {
                Some(OlderImage { placement: self.placement, left: None })
            }
        }
    }

    /// Whether the copy that left as `removed_replica` may have writes that this image lacks.
    pub(super) fn may_be_behind(&self, removed_replica: &RemovedReplica) -> bool {
        self.log_point.min(self.owed) < removed_replica.log_point || self.age == Age::Omitted
    }
}

/// The shards of `base` that none of `candidates` has an image of.
pub(super) fn shards_without(base: &Config, candidates: &[Candidate]) -> Vec<ShardIndex> {
    let mut shards: Vec<_> = base.members.iter().map(|placement| placement.shard).collect();
    shards.dedup();
    shards.retain(|shard| candidates.iter().all(|candidate| candidate.placement.shard != *shard));
    shards
}

impl Proposer {
    /// The best images at `site`, and the other site's for the shards that it lacks. Copies that
    /// the configuration does not list come last. A shard may still be left with no candidate.
    pub(super) fn candidates(
        &self,
        base: &Config,
        site: Site,
        watermarks: Watermarks,
    ) -> Vec<Candidate> {
        let listed = |site| self.best_images(base, base.placements(), site, watermarks);
        let unlisted = |site| self.best_images(base, self.unlisted(base), site, watermarks);
        let mut candidates = listed(site);
        if candidates.is_empty() {
            candidates = unlisted(site);
        }
        let own = candidates.len();
        for mut more in [listed(site.other()), unlisted(site), unlisted(site.other())] {
            more.retain(|it| {
                own > 0 && candidates.iter().all(|had| had.placement.shard != it.placement.shard)
            });
            candidates.append(&mut more);
        }
        if candidates.len() > own {
            for candidate in candidates.iter_mut().filter(|candidate| candidate.age == Age::Latest)
            {
                candidate.age = base
                    .removed_replica(candidate.placement.node)
                    .map_or(candidate.age, |it| Age::LeftEarlier(it.at));
            }
        }
        candidates
    }

    /// The copies that report, and of which `base` knows nothing because they were made in another
    /// timeline. Its promotion may have been abandoned, and brought back by an old catalog.
    fn unlisted(&self, base: &Config) -> impl Iterator<Item = Placement> {
        let reports = self.replicas.iter().filter_map(|(node, _)| self.live(node));
        let unlisted = reports.filter(|it| {
            let (Placement { shard, node, .. }, timeline) = (it.placement, it.log_point.timeline);
            timeline < base.id.timeline
                && base.has_shard(shard)
                && base.placements().all(|listed| listed.node != node)
                && base.restarts.iter().all(|(of, since)| *of != shard || *since <= timeline)
        });
        unlisted.map(|report| report.placement)
    }

    fn best_images(
        &self,
        base: &Config,
        copies: impl Iterator<Item = Placement>,
        site: Site,
        watermarks: Watermarks,
    ) -> Vec<Candidate> {
        let at_site = copies.filter(|placement| placement.site == site);
        let mut candidates: Vec<_> =
            at_site.filter_map(|it| self.candidate(base, it, watermarks)).collect();
        candidates.sort_by_key(|candidate| {
            let older = (candidate.age != Age::Latest)
                .then_some((candidate.behind_sibling, Reverse(candidate.log_point)));
            (candidate.placement.shard, older, candidate.damaged)
        });
        // An image that is older, or is known to have lost records, is taken alone or not at all.
        candidates.dedup_by(|candidate, better| {
            candidate.placement.shard == better.placement.shard
                && (candidate.damaged || candidate.age != Age::Latest)
        });
        candidates
    }

    /// An empty copy among `nodes` with which `shard` could start again, at `site` if there is one.
    pub(super) fn empty_copy(
        &self,
        shard: ShardIndex,
        site: Site,
        nodes: &[NodeId],
    ) -> Option<Placement> {
        let reports = nodes.iter().filter_map(|node| self.live(*node));
        let empty =
            reports.filter(|it| it.fitness == Fitness::Blank && it.placement.shard == shard);
        empty.map(|report| report.placement).min_by_key(|placement| placement.site != site)
    }

    /// The reports of the other members of `placement`'s shard.
    fn peer_reports(&self, base: &Config, placement: Placement) -> impl Iterator<Item = &Report> {
        let peers = base.members_of(placement.shard).filter(move |it| it.node != placement.node);
        peers.filter_map(|it| self.live(it.node))
    }

    /// Whether a member may lack writes that its shard committed. Each of the other three members
    /// would have recorded the omission. One of them may have been rolled back since, so it takes
    /// one trusted log or two undamaged ones to rule it out.
    fn may_have_been_omitted(&self, base: &Config, report: &Report) -> bool {
        let peers = || self.peer_reports(base, report.placement);
        let is_ruled_out = peers().any(|it| it.fitness == Fitness::Trusted)
            || Report::count_disks(peers().filter(|it| !it.is_out() && !it.damaged)) >= 2;
        peers().any(|it| it.omissions.omitted.contains(&report.placement.node))
            || (report.omissions.may_be_omitted && !is_ruled_out)
    }

    fn candidate(
        &self,
        base: &Config,
        placement: Placement,
        watermarks: Watermarks,
    ) -> Option<Candidate> {
        let report = self.live(placement.node).filter(|report| report.fitness != Fitness::Blank)?;
        // A joiner that has given up its seal will not get its place, even if it has accepted it.
        let is_promoted =
            report.active_config_id().is_none_or(|it| it.timeline != base.id.timeline);
        let is_sealed = report.sealed.is_some() || mutants::active(Mutant::PromoteUnsealed);
        let has_accepted = report.accepted_id() == Some(base.id);
        let awaits_its_place = has_accepted && (is_sealed || is_promoted);
        // It has the image with which it left, and only the configuration before `base` describes that.
        let before_admission = report
            .active_config
            .as_ref()
            .filter(|_| has_accepted && !awaits_its_place && report.is_out());
        let void_admission = before_admission.and_then(|it| it.removed_replica(placement.node));
        let removed_replica = base.removed_replica(placement.node).or(void_admission);
        let owed = removed_replica
            .map(|it| it.log_point)
            .or_else(|| watermarks(placement.node))
            .unwrap_or_default();
        let log_point = match report.sealed {
            Some((seal, log_point)) if base.admission_of(placement.node) == Some(seal) => log_point,
            _ if report.fitness == Fitness::Trusted => owed,
            _ => report.log_point,
        };
        let among_last = match base.has_site(placement.site) {
            true => base.complements.contains(&placement.node) && void_admission.is_none(),
            false => base.fallback.contains(&placement.node),
        };
        let age = match removed_replica {
            None if base.placements().all(|it| it.node != placement.node) => Age::Abandoned,
            Some(removed_replica)
                if removed_replica.omitted && !mutants::active(Mutant::PromoteOmitted) =>
            {
                Age::Omitted
            }
            None if self.may_have_been_omitted(base, report) => Age::Omitted,
            // A member that is out lacks committed writes, unless it has yet to hear that the
            // configuration which gives it its place is active.
            None if report.is_out()
                && !awaits_its_place
                && !mutants::active(Mutant::PromoteResigned) =>
            {
                Age::Omitted
            }
            // It has writes that a promotion gave up, and none of those that followed.
            Some(removed_replica)
                if (removed_replica.deposed || removed_replica.passed_over)
                    && log_point.timeline != base.id.timeline =>
            {
                Age::Abandoned
            }
            _ if log_point < owed && !mutants::active(Mutant::TrustOldCandidate) => Age::RolledBack,
            // A damaged member may have lost entries beyond its watermark, and nothing would show
            // it.
            None if report.damaged => Age::RolledBack,
            Some(removed_replica) if !among_last => Age::LeftEarlier(removed_replica.at),
            _ => Age::Latest,
        };
        // An omitted log may end in entries that never committed, so its length proves nothing.
        let mut siblings =
            self.peer_reports(base, placement).filter(|it| it.placement.site == placement.site);
        let behind_sibling = siblings.any(|it| it.omissions.omitted.contains(&placement.node));
        Some(Candidate { placement, log_point, owed, damaged: report.damaged, behind_sibling, age })
    }

    /// Whether the other members can have gone on without `node` only through this witness. Another
    /// witness takes a group over only with every member's promise. So it is enough that this one has
    /// decided before, and is the last that the member has heard decide or has promised.
    fn would_know_of_removal(&self, node: NodeId) -> bool {
        let witness = |term: Option<Term>| term.map(|term| term.witness);
        let is_ours =
            |it: &Report| it.has_sole_witness && witness(it.promised) == witness(self.term);
        (self.has_decided && self.live(node).is_some_and(is_ours))
            || mutants::active(Mutant::VouchForOtherWitness)
    }

    /// The images that a promotion of each site would take now. There are none while every member
    /// is connected and trusted and the witness would refuse a promotion, unless the group needs both
    /// sites and so may be stopped by a cut link.
    pub fn promoted_images(&self, watermarks: Watermarks) -> [Vec<PromotedImage>; 2] {
        let is_well = |node| self.live(node).is_some_and(|it| it.fitness == Fitness::Trusted);
        let is_troubled = |config: &&Config| {
            config.is_crossed()
                || !config.members.iter().all(|it| is_well(it.node))
                || !self.goes_on_by_itself(config)
        };
        let base = self.active_config.as_ref().filter(is_troubled);
        base.map(|base| self.best_of_sites(base, watermarks)).unwrap_or_default()
    }

    /// The [candidates](Self::candidates) of each site, as a preview describes them.
    pub(super) fn best_of_sites(
        &self,
        base: &Config,
        watermarks: Watermarks,
    ) -> [Vec<PromotedImage>; 2] {
        let images = Site::BOTH.map(|site| self.candidates(base, site, watermarks));
        let is_shorter =
            |it: &Candidate| images.iter().flatten().any(|other| self.outdoes(base, other, it));
        let describe = |candidate: &Candidate| {
            let age = match (candidate.age, base.removed_replica(candidate.placement.node)) {
                (Age::Latest, None) if self.would_know_of_removal(candidate.placement.node) => {
                    ImageAge::Current
                }
                (Age::Latest, None) => ImageAge::Unconfirmed,
                (Age::Latest, Some(removed_replica)) => ImageAge::LeftWithSite(removed_replica.at),
                (Age::LeftEarlier(at), _) => ImageAge::LeftEarlier(at),
                (Age::RolledBack | Age::Omitted, None) if is_shorter(candidate) => {
                    ImageAge::Shorter
                }
                (Age::RolledBack | Age::Omitted | Age::Abandoned, _) => ImageAge::Unknown,
            };
            PromotedImage { placement: candidate.placement, age }
        };
        images.each_ref().map(|candidates| candidates.iter().map(describe).collect())
    }

    /// Whether `member` has a longer log than `other`, where neither age is known. The log of a member
    /// that has been omitted may end in entries that never committed, so it does not count.
    fn outdoes(&self, base: &Config, member: &Candidate, other: &Candidate) -> bool {
        let Placement { node, shard, .. } = member.placement;
        let mut peers = self.peer_reports(base, member.placement);
        base.has(node)
            && member.age != Age::Latest
            && shard == other.placement.shard
            && member.log_point > other.log_point
            && !peers.any(|it| it.omissions.omitted.contains(&node))
    }

    /// Gives `next` one [`RemovedReplica`] for each absent copy. Whatever any member has committed
    /// is durable at the copies that now leave, unless they were omitted. A member that learns of
    /// an omission after its report refuses the proposal.
    pub(super) fn note_removed_replicas(&self, next: &mut Config, context: &StepContext) {
        let removed_replica = |placement: &Placement| {
            next.removed_replica(placement.node).copied().unwrap_or_else(|| {
                let knows = |it: &Report| {
                    it.placement.shard == placement.shard && it.fitness == Fitness::Trusted
                };
                let told =
                    self.members_present().filter(|(_, it)| knows(it)).map(|(_, it)| it.log_point);
                let log_point =
                    told.chain((context.watermarks)(placement.node)).max().unwrap_or_default();
                let mut kept = next.members_of(placement.shard).filter_map(|it| self.live(it.node));
                let omitted = kept.any(|it| it.omissions.omitted.contains(&placement.node));
                RemovedReplica {
                    node: placement.node,
                    at: context.wall,
                    log_point,
                    omitted,
                    passed_over: false,
                    deposed: false,
                }
            })
        };
        next.removed_replicas = next.absent.iter().map(removed_replica).collect();
    }

    /// The end of the newest log with which a member of `shard` accepted the active configuration.
    pub(crate) fn final_log_end(&self, shard: ShardIndex) -> Option<Position> {
        let config = self.active_config.as_ref()?;
        let reports = config.members_of(shard).filter_map(|member| self.live(member.node));
        reports.filter(|it| it.accepted_id() == Some(config.id)).map(|it| it.final_log_end).max()?
    }

    /// The report of a copy that is connected now, whichever term it has promised.
    pub(super) fn live(&self, node: NodeId) -> Option<&Report> {
        self.replicas.get(node).filter(|it| it.live).map(|record| &*record.report)
    }
}
