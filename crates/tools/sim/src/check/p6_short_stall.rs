//! P6: every request is answered within 10 seconds, and one clean fault stalls the winner for 2.

use std::collections::BTreeMap;
use std::time::Duration;

use twinsite_protocol::types::extent::BLOCK;
use twinsite_protocol::types::ids::{GatewayId, GroupId, NodeId, Site};
use twinsite_protocol::types::layout::{Placement, WhenStale};
use twinsite_protocol::types::outcome::Failure;

use super::{Verdict, require};
use crate::agenda::{NEVER, Time, ms};
use crate::evidence::{Evidence, Reign, Request, Verb};
use crate::scenario::{Fault, Weather};
use crate::script::Demand;
use crate::world::World;

const ANSWER_TIME: Duration = ms(10_000);
const CLEAN_STALL: Duration = ms(2000);

/// A busy disk has failed once its syncs have taken longer than the first for as long as the second.
const SYNC_MAX: Duration = ms(150);
const LATE_FOR_MAX: Duration = ms(4000);

/// How soon a path that drops large packets must be left behind. Until it drops one, it cannot be
/// told from a sound path.
const LEFT_BEHIND: Duration = ms(9000);

/// When each gateway last woke from a pause, since nobody can answer in their sleep.
#[derive(Default)]
pub(crate) struct Stopwatch(BTreeMap<GatewayId, Time>);

impl Stopwatch {
    pub(crate) fn pause(&mut self, gateway: GatewayId) {
        self.0.insert(gateway, NEVER);
    }

    pub(crate) fn resume(&mut self, gateway: GatewayId, now: Time) {
        self.0.insert(gateway, now);
    }

    pub(crate) fn check(&self, request: &Request, now: Time) -> Verdict {
        let awake = self.0.get(&request.gateway).copied().unwrap_or_default();
        require!(
            now.saturating_sub(request.issued.max(awake)) <= ANSWER_TIME,
            "P6 no answer within 10 s",
            "{request}, issued at {:.6?}",
            request.issued
        );
        Ok(())
    }
}

/// A trim is how a host makes room, but part of a block that a snapshot or a clone shares takes a new one.
pub(super) fn may_take_room(evidence: &Evidence, request: &Request) -> bool {
    let edges = [request.extent.offset, request.extent.end()].into_iter();
    let mut split_blocks = edges.filter(|it| it % BLOCK != 0).map(|it| it / BLOCK);
    let is_shared = |block| may_be_shared(evidence, request, block);
    request.has_payload || request.verb == Verb::Zero && split_blocks.any(is_shared)
}

/// Whether a block of the request's volume may have had data that another image had too.
fn may_be_shared(evidence: &Evidence, request: &Request, block: u64) -> bool {
    let (group, volume) = (request.address.group, request.address.volume);
    let snapshots = &evidence.snapshots;
    let was_written = |volume, by: Time| {
        let mut writes = evidence.history.writes(group).filter(|it| it.has_payload);
        writes.any(|it| {
            it.address.volume == volume && it.issued <= by && it.extent.blocks().contains(&block)
        })
    };
    // A clone shares its origin's blocks, and so may a clone of it.
    let mut lineage = vec![volume];
    for (made, _, of) in snapshots.origins.iter().rev() {
        if lineage.contains(made) {
            lineage.push(*of);
        }
    }
    snapshots.ordered.iter().filter(|it| it.1.group == group).any(|(order, it)| {
        let is_origin = snapshots.origins.iter().any(|(_, mark, _)| mark.order == *order);
        let is_gone = it.holders.is_empty() && it.released.is_some_and(|at| at < request.issued);
        let taken = it.taken.map_or(NEVER, |(at, _)| at);
        (is_origin || !is_gone) && lineage.iter().any(|volume| was_written(*volume, taken))
    })
}

pub(crate) fn on_failure(evidence: &Evidence, request: &Request, failure: Failure) -> Verdict {
    require!(
        failure != Failure::NoSpace || may_take_room(evidence, request),
        "P6 a full disk refused a request without data",
        "{request}"
    );
    Ok(())
}

/// Judges the runs whose faults were mild.
pub(crate) fn at_end(world: &World, evidence: &Evidence) -> Verdict {
    let first_drop = world.first_drop();
    evidence.groups().try_for_each(|group| match &evidence.scenario.weather {
        Weather::Clean(fault) => after_clean_fault(evidence, group, *fault),
        Weather::Benign(fault) => after_benign_faults(world, evidence, group, *fault),
        Weather::Scripted(script) => {
            script.demands.iter().try_for_each(|it| meets(evidence, group, it, first_drop))
        }
        Weather::Stormy { .. } => Ok(()),
    })
}

fn meets(
    evidence: &Evidence,
    group: GroupId,
    demand: &Demand,
    first_drop: Option<Time>,
) -> Verdict {
    match demand {
        Demand::Serves { during, stall }
        | Demand::ServesReads { during, stall }
        | Demand::SiteServes { during, stall, .. } => {
            let is_exempt = |it: &Request| match demand {
                Demand::SiteServes { site, .. } => *site != it.site(),
                Demand::ServesReads { .. } => it.is_write(),
                _ => false,
            };
            // The time to leave a path behind counts from its first drop. No request may fail meanwhile.
            let settled = first_drop.map_or(during.start, |it| during.start.max(it + LEFT_BEHIND));
            let during = during.start.min(first_drop.unwrap_or(NEVER))..during.end;
            let answers = answers(evidence, group)
                .filter(|(it, ..)| during.contains(&it.issued) && !is_exempt(it));
            for (request, waited, succeeded) in answers {
                let issued = request.issued;
                require!(
                    succeeded,
                    "P6 an error under tolerable faults",
                    "{request} of {issued:.3?}"
                );
                require!(
                    waited <= if issued < settled { ANSWER_TIME } else { *stall },
                    "P6 a long stall under tolerable faults",
                    "{request} of {issued:.3?} took {waited:.3?}"
                );
            }
        }
        Demand::OneSiteServes(during) => {
            let mut answers =
                answers(evidence, group).filter(|(it, ..)| during.contains(&it.issued));
            let is_served = answers
                .any(|(it, waited, succeeded)| it.is_write() && succeeded && waited < ms(2000));
            require!(is_served, "P6 neither site served", "during {during:.3?}");
        }
        Demand::ChangesAtMost(most, during) => {
            let reigns = &evidence.membership(group).reigns;
            let changes = reigns.iter().filter(|reign| during.contains(&reign.since)).count();
            require!(
                changes <= *most,
                "P6 too many changes of members",
                "{changes} in {during:.3?}"
            );
        }
        Demand::Absent(node, at) => {
            let at = first_drop.map_or(*at, |drop| drop + LEFT_BEHIND);
            let config = evidence.membership(group).since(at).next();
            require!(
                config.is_some_and(|config| !config.has(*node)),
                "P6 a copy that cannot work is still a member",
                "{node:?} at {at:.3?}: {config:?}"
            );
        }
        Demand::AllMembers(at) => {
            let config = evidence.membership(group).since(*at).next();
            require!(
                config.is_some_and(|config| config.absent.is_empty()),
                "P9 a copy was not admitted again",
                "at {at:.3?}: {config:?}"
            );
        }
    }
    Ok(())
}

fn after_clean_fault(evidence: &Evidence, group: GroupId, fault: Fault) -> Verdict {
    let configs = || evidence.membership(group).since(Time::ZERO);
    let won = |site: Site| configs().all(|config| config.has_site(site));
    require!(
        Site::BOTH.into_iter().any(won),
        "P6 both sites lost to one fault",
        "{group:?} {fault:?}"
    );
    require!(
        fault != Fault::LinkCut || won(evidence.layout(group).prefer),
        "P6 the preferred site lost a clean cut",
        "{group:?}"
    );
    // After a clean stop even the hosts of a site that is out go on, if they may be forwarded.
    let forwarded =
        fault == Fault::Departure && evidence.layout(group).when_stale == WhenStale::Forward;
    for (request, waited, succeeded) in
        answers(evidence, group).filter(|(request, ..)| forwarded || won(request.site()))
    {
        require!(succeeded, "P6 the winner gave an error", "{fault:?}: {request}");
        require!(
            waited <= if fault == Fault::Departure { CLEAN_STALL / 4 } else { CLEAN_STALL },
            "P6 the winner stalled",
            "{fault:?}: {request} took {waited:.3?}"
        );
    }
    Ok(())
}

/// Whether the journal's syncs have just been over their limit, on average, for as long as is allowed.
fn has_failed_disk(world: &World, node: NodeId, at: Time) -> bool {
    let lately = at.saturating_sub(LATE_FOR_MAX + CLEAN_STALL)..=at;
    let syncs = world.slow_syncs(node).iter().filter(|(ended, _)| lately.contains(ended));
    let syncs = Vec::from_iter(syncs.map(|(_, took)| *took));
    (0..syncs.len()).any(|first| {
        let mut busy = Duration::ZERO;
        (1..).zip(&syncs[first..]).any(|(count, took)| {
            busy += *took;
            busy >= LATE_FOR_MAX && busy > SYNC_MAX * count
        })
    })
}

/// Whether the site has no member `at` that time, or is only just being admitted.
fn is_out(evidence: &Evidence, group: GroupId, site: Site, at: Time) -> bool {
    let has_none = |at| evidence.membership(group).since(at).take(1).any(|it| !it.has_site(site));
    has_none(at) || has_none(at.saturating_sub(CLEAN_STALL / 4))
}

fn after_benign_faults(
    world: &World,
    evidence: &Evidence,
    group: GroupId,
    fault: Fault,
) -> Verdict {
    let is_needless = |Reign { since, config }: &&Reign| {
        let has_failed = |it: &&Placement| has_failed_disk(world, it.node, *since);
        // Disks that are all slow remove nobody.
        let site = (config.absent.iter().find(has_failed).map(|it| it.site))
            .filter(|site| config.members.iter().filter(has_failed).all(|it| it.site == *site));
        config.absent.iter().any(|it| Some(it.site) != site)
    };
    let split = evidence.membership(group).reigns.iter().find(is_needless).map(|it| &it.config);
    require!(split.is_none(), "P6 a needless split", "{fault:?}: {group:?} {split:?}");
    for (request, waited, succeeded) in answers(evidence, group) {
        let is_rightly_refused = evidence.layout(group).when_stale == WhenStale::Refuse
            && is_out(evidence, group, request.site(), request.issued + waited);
        require!(succeeded || is_rightly_refused, "P6 a needless error", "{fault:?}: {request}");
        require!(
            fault != Fault::WitnessKill || waited <= CLEAN_STALL / 4,
            "P6 a dead witness stalled a group in sync",
            "{request} took {waited:.3?}"
        );
    }
    Ok(())
}

/// Each answered request, how long it took, and whether it succeeded.
fn answers(
    evidence: &Evidence,
    group: GroupId,
) -> impl Iterator<Item = (&Request, Duration, bool)> {
    let requests = evidence.history.requests.iter();
    requests.filter(move |request| request.address.group == group).filter_map(|request| {
        let (at, result) = request.answer?;
        Some((request, at - request.issued, result.is_ok()))
    })
}
