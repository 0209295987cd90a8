//! P2: only writes that a lone surviving site acknowledged can be lost, and they are reported.
//!
//! A shard is exposed while all its members are in one site. The checks compare each witness's
//! count of the writes at risk with bounds from the history, and check that a promotion loses
//! nothing older unless the operator has accepted that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_protocol::gateway::Tag;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GroupId, Peer, ShardIndex, Site, WitnessId};
use twinsite_protocol::types::layout::Placement;
use twinsite_protocol::types::status::{Exposure, GroupStatus, ReplicaState};
use twinsite_protocol::witness::PromotionRefused;

use super::{Verdict, Violation, require, unless};
use crate::event_queue::{Time, ms};
use crate::evidence::{Evidence, Membership, PromotionCheck, Verb};
use crate::world::{Route, World};

/// The greatest age that a reported count of writes at risk may have.
const STALENESS: Duration = ms(5000);

/// A lower bound, in bytes, on the parts into which the gateway splits a write. Each part is
/// counted as one write.
const PART_MIN: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct Reports {
    latest: BTreeMap<(WitnessId, GroupId), Report>,
    /// The writes that were issued and acknowledged while nothing passed between the sites.
    writes_in_split: BTreeSet<Tag>,
}

/// A period of exposure: each shard whose members are all in one site, with the time since when
/// they have been.
type Period = BTreeMap<ShardIndex, Time>;

/// What a witness has reported about one period of exposure, since it last started or resumed.
struct Report {
    period: Period,
    at_risk: Exposure,
    /// The time since when the witness has been hearing from every member.
    informed_since: Option<Time>,
}

impl Reports {
    /// Discards a witness's reports, because it has died or paused and its counts may start again.
    pub(crate) fn forget(&mut self, witness: WitnessId) {
        self.latest.retain(|(id, _), _| *id != witness);
    }

    pub(crate) fn on_write_in_split(&mut self, write: Tag) {
        self.writes_in_split.insert(write);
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
        let period = exposed_since(membership).filter(|_| status.config == *membership.newest());
        let last = self.latest.remove(&(witness, group));
        let Some(period) = period else { return Ok(()) };
        // The counts may go down only when some shard's exposure has ended.
        let continues = |old: &Period| old.iter().all(|(shard, at)| period.get(shard) == Some(at));
        let last = last.filter(|last| continues(&last.period));

        let before = last.as_ref().map(|last| last.at_risk).unwrap_or_default();
        require!(
            at_risk.writes >= before.writes && at_risk.bytes >= before.bytes,
            "P2 exposure was forgotten",
            "{witness:?} {group:?} went from {before:?} to {at_risk:?}"
        );
        if at_risk != before {
            let most = possibly_exposed(evidence, group, &period);
            require!(
                at_risk.writes <= most.writes && at_risk.bytes <= most.bytes,
                "P2 exposure is not a lower bound",
                "{witness:?} {group:?} reports {at_risk:?} of at most {most:?}"
            );
        }

        let hears_all =
            status.config.members.iter().all(|placement| status.heard.contains(&placement.node));
        let informed = hears_all && status.waiting_for.is_empty() && evidence.damaged.is_empty();
        let informed_since =
            informed.then(|| last.and_then(|last| last.informed_since).unwrap_or(now));
        if informed_since.is_some_and(|since| since + STALENESS < now) {
            let least =
                surely_exposed(evidence, group, &period, &self.writes_in_split, now - STALENESS);
            require!(
                at_risk.writes >= least.writes && at_risk.bytes >= least.bytes,
                "P2 exposure is hidden",
                "{witness:?} {group:?} reports {at_risk:?} of at least {least:?}"
            );
        }
        self.latest.insert((witness, group), Report { period, at_risk, informed_since });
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

/// Checks that the operator consented if a promotion uses a replica that was rolled back, or one
/// that dropped out before the other promoted replicas. Returns whether it uses one of the second
/// kind.
pub(crate) fn on_candidates(
    evidence: &Evidence,
    group: GroupId,
    promoted: &Config,
) -> Result<bool, Violation> {
    let membership = evidence.membership(group);
    let with_images =
        promoted.members.iter().filter(|it| !promoted.started_empty.contains(&it.node));
    let is_mixed = Site::BOTH.iter().all(|site| with_images.clone().any(|it| it.site == *site));
    let left_early = |placement: &Placement| {
        let left = membership.absent_since(placement.node);
        let split = membership.out_since(placement.site).filter(|_| !is_mixed);
        !promoted.started_empty.contains(&placement.node)
            && left.is_some_and(|left| split.is_none_or(|split| left < split))
    };
    for placement in &promoted.members {
        let replica = (placement.node, group);
        let rolled_back =
            evidence.old_candidates.contains(&replica) && evidence.damaged.contains(&replica);
        require!(
            !(left_early(placement) || rolled_back)
                || evidence.accepted_older(group, promoted.id.timeline, placement.node),
            "P2 an older image was promoted unannounced",
            "{group:?} {placement:?} {promoted:?}"
        );
    }
    Ok(promoted.members.iter().any(left_early))
}

/// Checks the disks that a refused promotion calls older images. An undamaged disk may be called
/// that only if its replica was omitted, or cannot rule out that it was.
pub(crate) fn on_refusal(
    world: &mut World,
    evidence: &Evidence,
    witness: WitnessId,
    group: GroupId,
    refusal: &PromotionRefused,
) -> Verdict {
    let PromotionRefused::OlderImages(images) = refusal else { return Ok(()) };
    for placement in images.iter().filter(|image| image.left.is_none()).map(|image| image.placement)
    {
        let node = placement.node;
        require!(
            evidence.damaged.contains(&(node, group))
                || evidence.omitted.contains_key(&(node, group))
                || world.offline_read(node).may_be_omitted(group)
                    && sound_peers(world, evidence, witness, group, placement) < 2,
            "P2 a sound disk was called old",
            "{group:?} {node:?}"
        );
    }
    Ok(())
}

/// How many other members of the shard have a sound log, and have had time to tell the witness of it.
fn sound_peers(
    world: &World,
    evidence: &Evidence,
    witness: WitnessId,
    group: GroupId,
    member: Placement,
) -> usize {
    let since = world.now.saturating_sub(STALENESS);
    let is_sound = |node| {
        let route = Route { from: Peer::Node(node), to: Peer::Witness(witness) };
        !evidence.damaged.contains(&(node, group))
            && !evidence.omitted.contains_key(&(node, group))
            && evidence
                .replica(group, node)
                .is_some_and(|replica| replica.state != ReplicaState::Out)
            && evidence.membership(group).since(since).all(|config| config.has(node))
            && world.is_connected_since(route, since)
    };
    let members = evidence.membership(group).newest().members_of(member.shard);
    members.filter(|peer| *peer != member && is_sound(peer.node)).count()
}

/// Checks that each promoted replica has every write from before it dropped out.
pub(crate) fn on_promotion(promotion_check: &PromotionCheck) -> Verdict {
    let PromotionCheck { images, history, splits, .. } = promotion_check;
    let gap = images.iter().find_map(|image| image.gap(history, splits[&image.placement.shard]));
    unless("P2 promotion lost a write from before the split", gap)
}

fn exposed_since(membership: &Membership) -> Option<Period> {
    let since = |shard| {
        let site = lone_site(membership.newest(), shard)?;
        let since = membership.unbroken_since(|config| lone_site(config, shard) == Some(site))?;
        Some((shard, since.max(membership.timeline_began())))
    };
    let shards = membership.newest().members.iter().map(|placement| placement.shard);
    Some(shards.filter_map(since).collect::<Period>()).filter(|period| !period.is_empty())
}

fn possibly_exposed(evidence: &Evidence, group: GroupId, period: &Period) -> Exposure {
    let writes = evidence.history.writes(group).filter(|write| {
        period.get(&write.address.shard).is_some_and(|since| !write.acknowledged_before(*since))
    });
    writes.fold(Exposure::default(), |sum, write| Exposure {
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
    period: &Period,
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
            && period.get(&write.address.shard).is_some_and(is_exposed)
            && write.acknowledged_before(until)
    });
    writes.fold(Exposure::default(), |sum, write| Exposure {
        writes: sum.writes + 1,
        bytes: sum.bytes + write.extent.len,
    })
}
