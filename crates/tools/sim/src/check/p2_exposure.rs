//! P2: only what a lone survivor acknowledged can be lost, and that is reported.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, Peer, ShardIndex, Site, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{Exposure, GroupStatus, ImageAge, PromotedImage};
use twinsite_protocol::types::time::LEASE;
use twinsite_protocol::witness::PromotionRefused;

use super::{Verdict, Violation, require, unless};
use crate::agenda::{Time, ms};
use crate::evidence::{Evidence, Inquest, Membership, Verb};
use crate::scenario::Weather;
use crate::world::{Route, World};

/// How old the reported figures may be.
const STALENESS: Duration = ms(5000);

/// The gateway may cut a write into parts that are counted one by one, but none this small.
const PART_MIN: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct Reports {
    latest: BTreeMap<(WitnessId, GroupId), Report>,
    /// The acknowledged writes during whose whole life nothing passed between the sites.
    pub(crate) writes_in_split: BTreeSet<Tag>,
}

/// The shards whose members lie in one site, each with the time since when they have.
type Spell = BTreeMap<ShardIndex, Time>;

/// What one run of a witness has said about one spell of exposure.
struct Report {
    spell: Spell,
    at_risk: Exposure,
    /// Since when it has heard every member.
    informed_since: Option<Time>,
}

impl Reports {
    /// The witness died or paused.
    pub(crate) fn forget(&mut self, witness: WitnessId) {
        self.latest.retain(|(id, _), _| *id != witness);
    }

    pub(crate) fn on_status(
        &mut self,
        evidence: &Evidence,
        witness: WitnessId,
        status: &GroupStatus,
        now: Time,
    ) -> Verdict {
        let (group, at_risk) = (status.group, status.at_risk);
        let membership = evidence.membership(group);
        let spell = exposed_since(membership).filter(|_| status.config == *membership.newest());
        let last = self.latest.remove(&(witness, group));
        let Some(spell) = spell else { return Ok(()) };
        // The figures start again only when some shard's exposure ends.
        let continues = |old: &Spell| old.iter().all(|(shard, at)| spell.get(shard) == Some(at));
        let last = last.filter(|last| continues(&last.spell));

        let before = last.as_ref().map(|last| last.at_risk).unwrap_or_default();
        require!(
            at_risk.writes >= before.writes && at_risk.bytes >= before.bytes,
            "P2 exposure was forgotten",
            "{witness:?} {group:?} went from {before:?} to {at_risk:?}"
        );
        if at_risk != before {
            let most = possibly_exposed(evidence, group, &spell);
            require!(
                at_risk.writes <= most.writes && at_risk.bytes <= most.bytes,
                "P2 exposure is not a lower bound",
                "{witness:?} {group:?} reports {at_risk:?} of at most {most:?}"
            );
        }

        let hears_all =
            status.config.members.iter().all(|placement| status.heard.contains(&placement.node));
        let is_harmed = |placement: &Placement| evidence.harmed.contains(&(placement.node, group));
        let informed = hears_all
            && status.waiting_for.is_empty()
            && !status.config.members.iter().any(is_harmed);
        let informed_since =
            informed.then(|| last.and_then(|last| last.informed_since).unwrap_or(now));
        if informed_since.is_some_and(|since| since + STALENESS < now) {
            let least =
                surely_exposed(evidence, group, &spell, &self.writes_in_split, now - STALENESS);
            require!(
                at_risk.writes >= least.writes && at_risk.bytes >= least.bytes,
                "P2 exposure is hidden",
                "{witness:?} {group:?} reports {at_risk:?} of at least {least:?}"
            );
        }
        self.latest.insert((witness, group), Report { spell, at_risk, informed_since });
        Ok(())
    }
}

pub(crate) fn on_config(config: &Config) -> Verdict {
    let is_dated = |shard| config.exposure_of(shard).map(|it| it.site) == lone_site(config, shard);
    require!(
        config.members.iter().all(|placement| is_dated(placement.shard)),
        "P2 exposure is not dated",
        "{config:?}"
    );
    Ok(())
}

/// The site that holds all the members of `shard`, if one does.
fn lone_site(config: &Config, shard: ShardIndex) -> Option<Site> {
    let site = config.members_of(shard).next()?.site;
    config.members_of(shard).all(|placement| placement.site == site).then_some(site)
}

/// Says whether a promotion takes a copy that left before the rest of those that it takes. That, and one that
/// has been rolled back, take the operator's consent.
pub(crate) fn on_candidates(
    evidence: &Evidence,
    group: GroupId,
    promoted: &Config,
) -> Result<bool, Violation> {
    let newest = evidence.membership(group).newest();
    let candidates = || promoted.members.iter().map(|placement| (placement.node, group));
    let with_images =
        promoted.members.iter().filter(|it| !promoted.started_empty.contains(&it.node));
    let is_mixed = Site::BOTH.iter().all(|site| with_images.clone().any(|it| it.site == *site));
    // Copies of both sites have different images, whichever promotion came between.
    let membership = if is_mixed {
        evidence.membership(group).clone()
    } else {
        evidence.membership(group).without_overtaken(promoted)
    };
    let left_early = with_images.clone().any(|placement| {
        let left = membership.absent_since(placement.node);
        let split = membership.out_since(placement.site).filter(|_| !is_mixed);
        // No write was taken while the copy completed its site. The check of P4 does not rely on that.
        let completes = |config: &Config| config.complements.contains(&placement.node);
        let missed_writes = |left| {
            let reigns = membership.reigns.iter().filter(|reign| reign.since >= left);
            let mut reigns = reigns.take_while(|it| split.is_none_or(|split| it.since < split));
            is_mixed || reigns.any(|reign| !completes(&reign.config))
        };
        // A member of an overtaken promotion was judged then.
        !newest.has(placement.node) && left.is_some_and(missed_writes)
    });
    let rolled_back = candidates()
        .any(|it| evidence.old_candidates.contains(&it) && evidence.harmed.contains(&it));
    let accepted = evidence.accepted_older(group, promoted.id.timeline);
    require!(
        !(left_early || rolled_back) || accepted,
        "P2 an older image was promoted unannounced",
        "{group:?} {promoted:?}"
    );
    Ok(left_early)
}

/// No sound disk is called old, unless it missed a promotion, was omitted or is a member's that cannot rule that out.
pub(crate) fn on_refusal(
    world: &mut World,
    evidence: &Evidence,
    group: GroupId,
    refusal: &PromotionRefused,
) -> Verdict {
    let PromotionRefused::OlderImages(images) = refusal else { return Ok(()) };
    for node in images.iter().filter(|image| image.left.is_none()).map(|image| image.placement.node)
    {
        let membership = evidence.membership(group);
        let promoted = Some(membership.timeline_began()).filter(|it| !it.is_zero());
        let missed_a_promotion =
            membership.absent_since(node).is_some_and(|it| Some(it) <= promoted);
        require!(
            evidence.harmed.contains(&(node, group))
                || missed_a_promotion
                || evidence.omitted.contains_key(&(node, group))
                || world.salvage(node).may_be_omitted(group),
            "P2 a sound disk was called old",
            "{group:?} {node:?}"
        );
    }
    Ok(())
}

/// No witness calls the image of a removed copy current, once it has had time to hear that copy. An
/// old disk can deceive it, so only the scripts that replace no disk are judged.
pub(crate) fn on_preview(
    world: &World,
    evidence: &Evidence,
    witness: WitnessId,
    status: &GroupStatus,
) -> Verdict {
    let Weather::Scripted(script) = &evidence.scenario.weather else { return Ok(()) };
    let (membership, since) =
        (evidence.membership(status.group), world.now.saturating_sub(STALENESS));
    let is_misjudged = |image: &&PromotedImage| {
        let node = image.placement.node;
        // While it saves an admission, its images are ahead of the configuration that it shows.
        image.age == ImageAge::Current
            && world.has_saved_all(witness)
            && membership.since(since).all(|config| !config.has(node))
            && world
                .is_in_touch(Route { from: Peer::Node(node), to: Peer::Witness(witness) }, since)
            && !script.actions.iter().any(|(_, action)| action.replaces_a_disk())
    };
    let image = status.promoted_images.iter().flatten().find(is_misjudged);
    unless("P2 a removed copy is called current", image.map(|it| format!("{witness:?} {it:?}")))
}

/// A promoted copy has everything from before it dropped out.
pub(crate) fn on_promotion(inquest: &Inquest) -> Verdict {
    let Inquest { images, history, splits, .. } = inquest;
    let gap = images.iter().find_map(|image| image.gap(history, splits[&image.placement.shard]));
    unless("P2 promotion lost a write from before the split", gap)
}

fn exposed_since(membership: &Membership) -> Option<Spell> {
    let since = |shard| {
        let site = lone_site(membership.newest(), shard)?;
        let since = membership.unbroken_since(|config| lone_site(config, shard) == Some(site))?;
        Some((shard, since.max(membership.timeline_began())))
    };
    let shards = membership.newest().members.iter().map(|placement| placement.shard);
    Some(shards.filter_map(since).collect::<Spell>()).filter(|spell| !spell.is_empty())
}

fn possibly_exposed(evidence: &Evidence, group: GroupId, spell: &Spell) -> Exposure {
    let writes = evidence.history.writes(group).filter(|write| {
        spell.get(&write.address.shard).is_some_and(|since| !write.acknowledged_before(*since))
    });
    // The manager hears of a rollback from one member, and another may commit it only after the split.
    // So it counts unless the shard has since acknowledged a write that was issued well after it.
    let rollbacks = evidence.snapshots.rollbacks.values().filter(|it| it.group == group);
    let rollbacks = rollbacks.flat_map(|it| it.commits.keys().map(|shard| (*shard, it.ended)));
    let rollbacks = rollbacks.filter(|&(shard, ended)| {
        let later = evidence.history.writes(group).filter(|it| it.address.shard == shard);
        let mut later = later.filter(|it| ended.is_some_and(|at| it.issued > at + LEASE));
        spell.get(&shard).is_some_and(|since| !later.any(|it| it.acknowledged_before(*since)))
    });
    writes.fold(Exposure { writes: rollbacks.count() as u64, bytes: 0 }, |sum, write| Exposure {
        writes: sum.writes
            + write.extent.len.div_ceil(PART_MIN)
            + u64::from(write.extent.len > PART_MIN),
        bytes: sum.bytes + write.extent.len,
    })
}

/// A write that was issued before the survivor was chosen counts too, if the link was already cut.
fn surely_exposed(
    evidence: &Evidence,
    group: GroupId,
    spell: &Spell,
    writes_in_split: &BTreeSet<Tag>,
    until: Time,
) -> Exposure {
    let timeline_began = evidence.membership(group).timeline_began();
    let writes = evidence.history.writes(group).filter(|write| {
        let met_the_cut = writes_in_split.contains(&write.tag) && write.issued > timeline_began;
        let is_exposed = |since: &Time| {
            write.issued > *since || (met_the_cut && !write.acknowledged_before(*since))
        };
        write.verb == Verb::Write
            && spell.get(&write.address.shard).is_some_and(is_exposed)
            && write.acknowledged_before(until)
    });
    let rollbacks = evidence.snapshots.rollbacks.iter().filter(|(order, it)| {
        let ordered = evidence.snapshots.ordered[order].at;
        let mut volumes = it.volumes.iter().map(|volume| evidence.history.volume(*volume));
        it.group == group
            && it.ended.is_some_and(|at| at < until)
            && volumes.any(|it| {
                !it.deleted && spell.get(&it.address.shard).is_some_and(|at| *at < ordered)
            })
    });
    writes.fold(Exposure { writes: rollbacks.count() as u64, bytes: 0 }, |sum, write| Exposure {
        writes: sum.writes + 1,
        bytes: sum.bytes + write.extent.len,
    })
}

#[cfg(test)]
mod tests {
    use twinsite_protocol::membership::{Acceptor, AcceptorStep, Image};
    use twinsite_protocol::types::ids::NodeId;

    use super::*;
    use crate::evidence::Reign;
    use crate::scenario::{Scenario, plain_layout};
    use crate::topology::Topology;

    const GROUP: GroupId = GroupId(0);
    const SHARD: ShardIndex = ShardIndex(0);

    /// One shard, with nodes 0 and 2 at site a. Each step names the members that remain.
    fn after(steps: &[&[u32]]) -> Evidence {
        let mut layout = plain_layout(GROUP);
        let placement =
            |n: u64| Placement { shard: SHARD, site: Site::BOTH[n as usize % 2], node: NodeId(n) };
        layout.placements = (0..4).map(placement).collect();
        let topology = Topology { nodes: 4, lanes: 1, gateways: 2, witnesses: 2 };
        let weather = Weather::Scripted(Default::default());
        let scenario = Scenario::of_one_group(topology, layout, weather, ms(0)..ms(1));
        let mut evidence = Evidence::new(scenario, false);
        for (epoch, members) in (1..).zip(steps) {
            let mut config = promotion(&evidence, 0, members);
            config.id.epoch = epoch;
            activate(&mut evidence, &config);
        }
        evidence
    }

    /// Rival promotions have the same number, and are ordered by their terms.
    fn promotion(evidence: &Evidence, term: u32, members: &[u32]) -> Config {
        let mut config = Config::first(evidence.layout(GROUP));
        config.members.retain(|it| members.contains(&it.node.number()));
        config.id.timeline.promotions = term.min(1);
        config.id.timeline.term.counter = term;
        config
    }

    fn activate(evidence: &mut Evidence, config: &Config) {
        let reigns = &mut evidence.memberships[0].reigns;
        reigns.push(Reign { since: ms(1000 * reigns.len() as u64), config: config.clone() });
    }

    /// Judges a promotion of `second`, once a witness has made one of node 0 active.
    fn judge(mut evidence: Evidence, is_entered: bool, second: &[u32]) -> Result<bool, String> {
        let first = promotion(&evidence, 1, &[0]);
        activate(&mut evidence, &first);
        if is_entered {
            evidence.memberships[0].entered.insert((SHARD, first.id), ms(9000));
        }
        on_candidates(&evidence, GROUP, &promotion(&evidence, 2, second)).map_err(|it| it.kind)
    }

    #[test]
    fn a_copy_misses_nothing_in_a_promotion_that_was_overtaken() {
        assert_eq!(judge(after(&[&[1, 3]]), false, &[0, 2]), Ok(false));
    }

    #[test]
    fn a_copy_that_may_have_missed_writes_is_older_after_any_promotion() {
        let older = Err("P2 an older image was promoted unannounced".into());
        // Node 0 has come under the first promotion.
        assert_eq!(judge(after(&[&[1, 3]]), true, &[0, 2]), older);
        // It still can.
        assert_eq!(judge(after(&[&[1, 3]]), false, &[2]), older);
        // Node 2 left before it.
        assert_eq!(judge(after(&[&[0, 1, 3], &[1, 3]]), false, &[0, 2]), older);
    }

    #[test]
    fn a_promotion_of_both_sites_is_older_after_one_that_was_overtaken() {
        let older = Err("P2 an older image was promoted unannounced".into());
        assert_eq!(judge(after(&[&[1, 3]]), false, &[0, 1]), older);
    }

    #[test]
    fn the_consent_to_an_older_image_is_not_needed_twice() {
        assert_eq!(judge(after(&[&[1, 2, 3], &[1, 3]]), false, &[0]), Ok(false));
    }

    #[test]
    fn a_copy_that_accepts_a_later_promotion_is_no_member_of_the_earlier() {
        let evidence = after(&[&[1, 3]]);
        let (first, second) = (promotion(&evidence, 1, &[0]), promotion(&evidence, 2, &[0, 2]));
        let mut acceptor = Acceptor::founder(NodeId(0), Config::first(evidence.layout(GROUP)));
        acceptor.apply(&AcceptorStep::Active(evidence.membership(GROUP).newest().clone()));
        acceptor.apply(&AcceptorStep::Accept(first.clone()));
        acceptor.apply(&AcceptorStep::Accept(second.clone()));
        acceptor.apply(&AcceptorStep::Active(first));
        assert_eq!(acceptor.image, Image::Stale);
        acceptor.apply(&AcceptorStep::Active(second.clone()));
        assert_eq!(acceptor.membership(), Some(&second));
    }
}
