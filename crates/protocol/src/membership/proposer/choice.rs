//! Chooses the members of a new configuration from those that answered a health check.
//!
//! Members that are out of date or omitted are dropped first. Of any two that cannot work together,
//! one is dropped, in favour of the preferred site if that site can go on. A copy that knows that
//! it lacks blocks ranks below one that does not, whichever site is preferred. A site that then
//! lacks a shard normally leaves as a whole. If no site is whole, the last resort is to keep part
//! of each.
//!
//! A member that is dropped takes the other lanes of its disk along. They stay without it only if it has
//! lost writes for good, and the other disks could not go on by themselves.
//!
//! Any choice made here is safe, provided that each shard keeps a trusted member, and that the
//! members kept are a quorum.

use crate::membership::{Fitness, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, Seal};
use crate::types::ids::{NodeId, Site};
use crate::types::layout::Placement;
use crate::types::scrub::Completeness;
use crate::types::status::Rule;

pub(super) struct Choice {
    pub(super) members: Vec<Placement>,
    pub(super) rule: Rule,
}

/// Keeps as many of the members that answered as can work together.
pub(super) fn choose<'a>(
    config: &Config,
    answer: impl Fn(NodeId) -> Option<&'a Report>,
) -> Option<Choice> {
    let answered = config.members.iter().filter_map(|it| Some((*it, answer(it.node)?)));
    let answered: Vec<_> = answered.collect();
    let omitted = answered.iter().flat_map(|(_, report)| &report.omissions.omitted).copied();
    let omitted: Vec<_> = omitted.filter(|_| !mutants::active(Mutant::KeepOmitted)).collect();
    let is_unfit = |node| answer(node).is_some_and(Report::is_out) || omitted.contains(&node);
    let lesser_rule = if answered.len() < config.members.len() {
        Rule::Silence
    } else if config.members.iter().any(|it| is_unfit(it.node)) {
        Rule::Unfit
    } else {
        Rule::Reissue
    };
    let mut heard = without_disks(config, &answered, |node| answer(node).is_none());
    let on_fit_disks = without_disks(config, &heard, is_unfit);
    let choose = |able| choose_among(config, able, &answer, &omitted, lesser_rule);
    heard.retain(|(it, _)| !is_unfit(it.node));
    choose(&on_fit_disks).or_else(|| (heard.len() > on_fit_disks.len()).then(|| choose(&heard))?)
}

/// Those of `members` whose disks have no member that `leaves`.
fn without_disks<'a>(
    config: &Config,
    members: &[(Placement, &'a Report)],
    leaves: impl Fn(NodeId) -> bool,
) -> Vec<(Placement, &'a Report)> {
    let mut kept = members.to_vec();
    for leaver in config.members.iter().filter(|it| leaves(it.node)) {
        kept.retain(|(it, _)| !goes_with(it.node, leaver.node));
    }
    kept
}

fn goes_with(lane: NodeId, other: NodeId) -> bool {
    lane == other || (lane.shares_disk_with(other) && !mutants::active(Mutant::RemoveLaneAlone))
}

fn choose_among<'a>(
    config: &Config,
    able: &[(Placement, &Report)],
    answer: impl Fn(NodeId) -> Option<&'a Report>,
    omitted: &[NodeId],
    lesser_rule: Rule,
) -> Option<Choice> {
    let staying =
        without_disks(config, able, |node| answer(node).is_some_and(|it| it.shutting_down));
    let is_out = |node| answer(node).is_some_and(Report::is_out);
    let quorum_from = |choice, any_site| {
        with_quorum(config, choice, able, is_out, any_site)
            .filter(|it| config.is_current_in(&it.members, &answer))
    };
    let quorum = |choice| quorum_from(choice, false);
    let handover = (staying.len() < able.len())
        .then(|| possible_winners(config, &staying, Rule::Handover).find_map(quorum));
    let choice =
        handover.flatten().or_else(|| possible_winners(config, able, lesser_rule).find_map(quorum));
    // A member is omitted only if its own log allows that, so one whose log does not was rolled
    // back.
    let is_rolled_back = |node| {
        omitted.contains(&node) && answer(node).is_some_and(|it| !it.omissions.may_be_omitted)
    };
    let is_behind = |node| is_out(node) || is_rolled_back(node);
    let choice = choice.or_else(|| quorum(cross_sites(config, able, is_behind, lesser_rule)?));
    let any_site = !mutants::active(Mutant::KeepQuorumInSite);
    choice.or_else(|| {
        possible_winners(config, able, lesser_rule).find_map(|it| quorum_from(it, any_site))
    })
}

/// Adds a second member to each shard for which one is too few. The next change can remove it. If its
/// disk lacks some shard, it comes from the same site if the other site is whole, unless `any_site` is
/// set. The group then takes no writes until that next change, so that the other site keeps its ordered image.
fn with_quorum(
    config: &Config,
    mut choice: Choice,
    able: &[(Placement, &Report)],
    is_out: impl Fn(NodeId) -> bool,
    any_site: bool,
) -> Option<Choice> {
    let chosen = choice.members.clone();
    // No later term relies on a member that knows itself to be out, so it counts towards the quorum.
    let counts = |node| chosen.iter().any(|placement| placement.node == node) || is_out(node);
    let is_short = |placement: &&Placement| {
        let is_alone = chosen
            .iter()
            .filter(|it| it.shard == placement.shard)
            .all(|it| it.node.shares_disk_with(placement.node));
        let may_be_omitted =
            able.iter().any(|(it, report)| it == *placement && report.omissions.may_be_omitted);
        (!config.keeps_enough_of(placement.shard, counts) || is_alone && may_be_omitted)
            && !mutants::active(Mutant::LoneSurvivorOfFour)
    };
    let able: Vec<_> = able.iter().map(|(placement, _)| *placement).collect();
    for first in chosen.iter().filter(is_short) {
        let may_stay = |placement: &&Placement| {
            let stays_partial = !config.is_whole_at(placement.site)
                && chosen.iter().any(|it| it.site == placement.site);
            any_site
                || placement.site == first.site
                || stays_partial
                || config.is_covered_by(&able, |it| goes_with(it.node, placement.node))
        };
        let is_second =
            |it: &&Placement| it.shard == first.shard && !it.node.shares_disk_with(first.node);
        if choice.members.iter().any(|it| is_second(&it)) {
            continue;
        }
        let others = able.iter().filter(is_second).filter(may_stay);
        let second = others.min_by_key(|placement| placement.site != first.site)?;
        choice.members.retain(|it| !goes_with(it.node, second.node));
        choice.members.extend(able.iter().filter(|it| goes_with(it.node, second.node)));
    }
    Some(choice)
}

/// For each site, the members that would remain if it won every dispute. The site whose copies are
/// more complete comes first, or else the preferred one. A site that could not go on is left out.
fn possible_winners(
    config: &Config,
    able: &[(Placement, &Report)],
    lesser_rule: Rule,
) -> impl Iterator<Item = Choice> {
    let mut sites = [config.prefer, config.prefer.other()];
    sites.sort_by_key(|site| std::cmp::Reverse(completeness_at(able, *site)));
    sites.into_iter().filter_map(move |winner| {
        let (mut members, dispute) = resolve_disputes(able, winner);
        // A site that loses a shard leaves as a whole, so that its images keep the order of writes.
        // So does one that has complements. Any other that already lacked a shard has no such order to
        // keep, and leaves only at a split.
        let is_whole = |site| config.is_covered_by(&members, |placement| placement.site == site);
        let whole = Site::BOTH.map(is_whole);
        let may_stay_partial = |site: Site| {
            whole[site.other().index()]
                && !config.is_whole_at(site)
                && !config.has_complements_at(site)
                && dispute != Some(Rule::Preference)
        };
        members
            .retain(|placement| whole[placement.site.index()] || may_stay_partial(placement.site));
        if !config.is_covered_by(&members, |placement| is_trusted(able, placement.node)) {
            return None;
        }
        // The other site wins a dispute only when the preferred one could not carry on alone, or
        // lacks blocks.
        let rule = match dispute {
            Some(_) if winner != config.prefer && lesser_rule == Rule::Reissue => Rule::Unfit,
            Some(rule) if winner == config.prefer => rule,
            None if lesser_rule == Rule::Reissue && members.len() < able.len() => Rule::Uncrossed,
            _ => lesser_rule,
        };
        Some(Choice { members, rule })
    })
}

/// Keeps part of each site, which is the last resort when neither is whole. Such a group serves only
/// while the link works, so this is no answer to a split.
///
/// A whole site also needs the other's help if its only member of a shard may have been omitted. It
/// gets that help only if the other site has no ordered image left to lose.
fn cross_sites(
    config: &Config,
    able: &[(Placement, &Report)],
    is_behind: impl Fn(NodeId) -> bool,
    lesser_rule: Rule,
) -> Option<Choice> {
    let (members, dispute) = resolve_disputes(able, config.prefer);
    let is_mirrored = |placement: Placement| {
        members.iter().any(|it| it.shard == placement.shard && it.site != placement.site)
    };
    let could_serve = |(placement, report): &(Placement, &Report)| {
        !members.contains(placement) || is_mirrored(*placement) || report.reaches_other_site
    };
    let is_whole = |site| config.is_covered_by(&members, |placement| placement.site == site);
    let has_ordered_image = |site| {
        config.is_covered_by(&config.members, |placement| {
            placement.site == site && !is_behind(placement.node)
        })
    };
    let may_be_helped = |site: Site| {
        config.is_covered_by(&members, |placement| {
            placement.site == site && is_trusted(able, placement.node)
        }) && !has_ordered_image(site.other())
    };
    let is_viable = Site::BOTH.into_iter().all(|site| !is_whole(site) || may_be_helped(site))
        && config.is_covered_by(&members, |placement| is_trusted(able, placement.node))
        && able.iter().all(could_serve);
    let is_newly_crossed = !config.is_crossed() && !Site::BOTH.into_iter().any(is_whole);
    let rule = if is_newly_crossed { Rule::Crossed } else { dispute.unwrap_or(lesser_rule) };
    is_viable.then_some(Choice { members, rule })
}

/// How complete the worst shard at `site` is, where a shard is as complete as its best copy there.
fn completeness_at(able: &[(Placement, &Report)], site: Site) -> Completeness {
    let there = || able.iter().filter(move |(placement, _)| placement.site == site);
    let best_of = |shard| {
        let copies = there().filter(move |(placement, _)| placement.shard == shard);
        copies.map(|(_, report)| report.completeness).max()
    };
    there().filter_map(|(placement, _)| best_of(placement.shard)).min().unwrap_or_default()
}

fn is_trusted(able: &[(Placement, &Report)], node: NodeId) -> bool {
    able.iter()
        .any(|(placement, report)| placement.node == node && report.fitness == Fitness::Trusted)
}

/// Drops one member of each pair in which one suspects the other, sparing the site `winner`.
/// Returns the members kept, and the kind of dispute if there was one.
fn resolve_disputes(able: &[(Placement, &Report)], winner: Site) -> (Vec<Placement>, Option<Rule>) {
    // Of two members at one site, the more complete is better. Of two that are as complete, the best
    // is known to reach the other site, and the worst is known not to. A member finds that out only
    // while it has suspects. A disk is as good as its worst lane.
    let merit = |&Placement { site, node, .. }: &Placement| {
        let lanes = || able.iter().filter(|(it, _)| goes_with(it.node, node)).map(|(_, it)| it);
        let is_disk_trusted = lanes().all(|it| it.fitness == Fitness::Trusted);
        let completeness = lanes().map(|it| it.completeness).min();
        let (reaches, unknown) =
            (lanes().map(|it| (it.reaches_other_site, it.suspects.is_empty())), (false, true));
        let reach = reaches.filter(|it| *it != unknown).min().unwrap_or(unknown);
        let condition = (is_disk_trusted, is_trusted(able, node), completeness, reach);
        (site == winner, condition, std::cmp::Reverse(node))
    };
    let mut kept: Vec<Placement> = able.iter().map(|(placement, _)| *placement).collect();
    let mut dispute = None;
    for (accuser, report) in able {
        for suspect in &report.suspects {
            let accused = kept.iter().copied().find(|placement| placement.node == *suspect);
            let Some(accused) = accused.filter(|_| kept.contains(accuser)) else { continue };
            let loser = std::cmp::min_by_key(*accuser, accused, merit);
            // Two lanes of one disk have the same shard only while it moves between them.
            let is_inside = accuser.node.shares_disk_with(accused.node);
            kept.retain(|it| *it != loser && (is_inside || !goes_with(it.node, loser.node)));
            if accuser.site != accused.site {
                dispute = Some(Rule::Preference);
            }
            dispute.get_or_insert(Rule::LocalCut);
        }
    }
    (kept, dispute)
}

/// The offered joiners that may be admitted. While an absent site has an ordered image of the
/// group, it returns whole or not at all.
pub(super) fn admissible(
    config: &Config,
    mut offers: Vec<(Placement, Option<Seal>)>,
    has_ordered_image: bool,
) -> Vec<(Placement, Option<Seal>)> {
    let placements: Vec<_> = offers.iter().map(|(placement, _)| *placement).collect();
    let whole = |site| config.is_covered_by(&placements, |placement| placement.site == site);
    offers.retain(|(placement, _)| {
        config.has_site(placement.site) || whole(placement.site) || !has_ordered_image
    });
    offers
}
