//! Diagnoses the problems of a group, and words the remedy for all groups that share a problem.

use twinsite_protocol::types::ids::Site;

use super::{Advice, WITNESS_NOT_READY};
use crate::Name;
use crate::admin::{
    Condition, CopyView, GroupState, GroupView, PromotionPlan, ResyncPhase, Status,
};
use crate::words::{self, count, some_of};

/// What may be wrong with a group, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Problem {
    /// The witness hears a copy that the manager does not, so the group may well be serving.
    Unseen,
    /// The group comes from a backup, and those of its nodes that report have no copy of it.
    NoCopy,
    /// The witness cannot save a decision, so it can neither arbitrate nor promote.
    WitnessDisk,
    /// The witness has restarted, and nobody has vouched for it.
    NeedsCatalog,
    /// The current copies are silent, and the given site has an older image.
    SurvivorLost(Site),
    /// The current copies are silent, and the others have never been in sync.
    OnlyImagesLost,
    /// Some shard has no image at either site, and the others could go on at this site.
    LostVolumes(Site),
    /// No copy is current, and this site's images are the best to go on from.
    NoCurrentCopy(Site),
    /// No witness runs, and a member is missing too.
    NeedsWitnessAndLacksNode,
    NeedsWitness,
    /// Members are missing, and a promotion of this site would lose nothing.
    NeedsNodesOrPromotion(Site),
    NeedsNodes,
    /// The group needs both sites, and they cannot reach each other.
    NeedsLink,
    /// No process that the group needs is missing, so the witness is presumably deciding.
    Arbitrating,
    /// The same for longer than any arbitration takes. This site has the best images.
    Undecided(Site),
    /// The group serves, but each site has only some of its shards.
    Crossed,
    CutLink,
    CutNode,
    Stalled,
    SlowDisk,
    SlowPath,
    Pausing,
    NoRoom,
    Refilling,
    Paused,
    Held(Site),
    /// A promotion has joined images of different moments, and some hosts are still held for that.
    Unordered,
    Warned,
    NoWitness,
    Diverged,
    /// Only this site writes, and the group is fixed to prefer the other.
    WrittenAt(Site),
}

/// Facts about the whole cluster that help to diagnose one group.
#[derive(Clone, Copy)]
pub struct ClusterContext {
    a_witness_reports: bool,
    /// Whether some group is working across the link between the sites.
    link_works: bool,
}

impl ClusterContext {
    pub fn of(status: &Status) -> ClusterContext {
        use GroupState::{Degraded, InSync, Resyncing, SingleSite, Unavailable};
        ClusterContext {
            a_witness_reports: status.roles.witnesses.iter().any(|witness| witness.reachable),
            link_works: status.groups.iter().any(|it| match it.state {
                InSync | Degraded | Resyncing => true,
                SingleSite => it.needs_both_sites,
                Unavailable => false,
            }),
        }
    }
}

pub(super) fn problems(
    group: &GroupView,
    context: ClusterContext,
) -> impl Iterator<Item = Problem> {
    let has = |condition| group.copies.iter().any(|copy| copy.condition == condition);
    let is_down = group.state == GroupState::Unavailable;
    let cut = if context.link_works { Problem::CutNode } else { Problem::CutLink };
    // A member that waits for the operator resyncs nobody, so the others only look cut off.
    let needs_link = is_down && group.needs_both_sites;
    let is_cut_off = has(Condition::CutOff) && !needs_link && !(is_down && has(Condition::OldDisk));
    let all = [
        is_down
            .then(|| outage(group, context))
            .filter(|it| *it != Problem::Arbitrating || !group.witness_disk_is_slow),
        group.witness_disk_is_slow.then_some(Problem::WitnessDisk),
        has(Condition::SlowDisk).then_some(Problem::SlowDisk),
        has(Condition::SlowPath).then_some(Problem::SlowPath),
        has(Condition::Pausing).then_some(Problem::Pausing),
        (group.needs_both_sites && !is_down).then_some(Problem::Crossed),
        is_cut_off.then_some(cut),
        has(Condition::Stalled).then_some(Problem::Stalled),
        group.resync.as_ref().filter(|it| it.state == ResyncPhase::NoRoom).map(|_| Problem::NoRoom),
        has(Condition::Refilling).then_some(Problem::Refilling),
        group.resync_paused.then_some(Problem::Paused),
        (!group.warnings.is_empty()).then_some(Problem::Warned),
        (context.a_witness_reports
            && !group.witness_ready
            && !is_down
            && !group.witness_disk_is_slow)
            .then_some(Problem::NoWitness),
        (group.diverged_bytes > 0).then_some(Problem::Diverged),
        (group.written_elsewhere && !group.prefer_auto)
            .then_some(Problem::WrittenAt(group.prefer.other())),
    ];
    let held = group.held_sites.iter().filter(|_| !group.unordered).copied().map(Problem::Held);
    all.into_iter().flatten().chain(group.unordered.then_some(Problem::Unordered)).chain(held)
}

/// Whether the group waits for this copy, and the copy is silent or its disk has stalled.
fn is_missed(group: &GroupView, copy: &CopyView) -> bool {
    group.waiting_for.contains(&copy.node)
        && matches!(copy.condition, Condition::Silent | Condition::Stalled)
}

const ARBITRATION_SECONDS_MAX: u64 = 10;

fn outage(group: &GroupView, context: ClusterContext) -> Problem {
    let any = |holds: &dyn Fn(&CopyView) -> bool| group.copies.iter().any(holds);
    let awaits = |whom: &str| group.waiting_for.iter().any(|name| name == whom);
    let is_missed = |copy: &CopyView| is_missed(group, copy);
    let has_old_image = |site: &Site| {
        let mut there = group.copies.iter().filter(|copy| copy.site == *site);
        there.all(|copy| copy.condition.is_behind())
    };
    let lacks_witness = any(&|copy| copy.condition == Condition::Waiting && !copy.heard_by_witness);
    let cost = |plan: &&PromotionPlan| {
        let harm = (plan.goes_back(), plan.lacks_blocks(), plan.unordered);
        let shorter = plan.images().filter(|image| image.has_shorter_log).count();
        (harm, shorter, plan.needs_link(), plan.site != group.prefer)
    };
    let best = group.promotions.iter().min_by_key(cost);
    let incomplete = best.filter(|plan| plan.shards_without_image().next().is_some());
    if any(&|copy| copy.condition == Condition::Silent && copy.heard_by_witness && !copy.missing) {
        Problem::Unseen
    } else if any(&|copy| copy.missing) {
        Problem::NoCopy
    } else if awaits("catalog") {
        Problem::NeedsCatalog
    } else if let Some(plan) = incomplete.filter(|_| !lacks_witness) {
        Problem::LostVolumes(plan.site)
    } else if awaits("operator") {
        Problem::NoCurrentCopy(best.map_or(group.prefer, |plan| plan.site))
    } else if lacks_witness && !context.a_witness_reports && any(&is_missed) {
        Problem::NeedsWitnessAndLacksNode
    } else if awaits("link") && !any(&is_missed) {
        Problem::NeedsLink
    } else if lacks_witness {
        Problem::NeedsWitness
    } else if !any(&is_missed)
        && group.waited_seconds >= ARBITRATION_SECONDS_MAX
        && !group.witness_disk_is_slow
    {
        Problem::Undecided(best.map_or(group.prefer, |plan| plan.site))
    } else if !any(&is_missed) {
        Problem::Arbitrating
    } else if let Some(plan) = best.filter(|plan| plan.loses_nothing()) {
        Problem::NeedsNodesOrPromotion(plan.site)
    } else if best.is_none()
        && !any(&|copy| !copy.is_new && !is_missed(copy))
        && any(&|copy| copy.is_new)
    {
        Problem::OnlyImagesLost
    } else {
        let site = Site::BOTH.into_iter().find(has_old_image).or(best.map(|plan| plan.site));
        site.map_or(Problem::NeedsNodes, Problem::SurvivorLost)
    }
}

pub(super) fn advise(problem: Problem, groups: &[&GroupView]) -> Advice {
    let (text, them) = (remedy(problem, groups), count(groups.len() as u64, "group"));
    match problem {
        Problem::Unseen => Advice::urgent(format!("The manager has lost sight of {them}"), text),
        Problem::NoCopy
        | Problem::NeedsCatalog
        | Problem::SurvivorLost(_)
        | Problem::OnlyImagesLost
        | Problem::LostVolumes(_)
        | Problem::NoCurrentCopy(_)
        | Problem::NeedsWitnessAndLacksNode
        | Problem::NeedsNodesOrPromotion(_)
        | Problem::NeedsLink
        | Problem::Undecided(_)
        | Problem::NeedsWitness
        | Problem::NeedsNodes => Advice::urgent(format!("Unavailable: {them}"), text),
        Problem::Arbitrating => Advice::urgent(format!("In arbitration: {them}"), text),
        Problem::Crossed => Advice::urgent(format!("Neither site is complete for {them}"), text),
        Problem::CutLink => Advice::urgent("The link between the sites is down", text),
        Problem::CutNode => Advice::urgent("A node is cut off", text),
        Problem::Stalled => Advice::urgent("A disk is full or has hung", text),
        Problem::WitnessDisk => Advice::urgent("The witness's disk is slow or has hung", text),
        Problem::SlowDisk => Advice::urgent("A disk is too slow", text),
        Problem::SlowPath => Advice::urgent("A path carries too little data", text),
        Problem::Pausing => Advice::urgent("A node keeps standing still", text),
        Problem::NoRoom => Advice::urgent("No room to resync", text),
        Problem::Refilling => Advice::urgent("A copy may lack blocks", text),
        Problem::Paused => Advice::non_urgent("A resync is paused", text),
        Problem::Held(_) => Advice::non_urgent("Hosts are kept out", text),
        Problem::Unordered => Advice::urgent("Hosts are kept out", text),
        Problem::Warned => Advice::urgent("Data may have been lost", text),
        Problem::NoWitness => Advice::non_urgent(WITNESS_NOT_READY, text),
        Problem::Diverged => Advice::non_urgent("Writes were given up", text),
        Problem::WrittenAt(_) => Advice::non_urgent("A cut link would stop the writers", text),
    }
}

fn remedy(problem: Problem, groups: &[&GroupView]) -> String {
    // The group with the most at risk is the example.
    let at_risk = |it: &&GroupView| it.at_risk.as_ref().map(|it| (it.bytes, it.writes));
    let first = groups.iter().copied().rev().max_by_key(at_risk).expect("a problem has a group");
    let name = &first.name;
    let them = match groups.len() {
        1 => format!("group {name}"),
        many => count(many as u64, "group"),
    };
    let nodes_of = |holds: &dyn Fn(&CopyView) -> bool| {
        let copies = groups.iter().flat_map(|group| &group.copies);
        some_of(copies.filter(|copy| holds(copy)).map(|copy| &*copy.node))
    };
    let nodes = |condition| nodes_of(&|copy| copy.condition == condition && !copy.missing);
    // The operator is told to see that these are off, so a node that is well must not be among them.
    let awaited = || {
        let missed =
            groups.iter().flat_map(|it| it.copies.iter().filter(|copy| is_missed(it, copy)));
        some_of(missed.map(|copy| &*copy.node))
    };
    match problem {
        Problem::Unseen => format!(
            "Restore the manager's path to {}. The witness still hears from there, so {them} may \
             well be serving. Do not promote.",
            nodes(Condition::Silent)
        ),
        Problem::NoCopy => format!(
            "The backup places {them} on {}, but no node that reports has a copy. Start every \
             node, and `twinsite node add` those that were added since the backup. If none has a \
             copy, as after a deletion, `twinsite group delete {name}` takes the record out.",
            nodes_of(&|copy| copy.missing)
        ),
        Problem::NeedsCatalog => format!(
            "The witness has restarted, and waits for a catalog that knows {them}. Restore the \
             newest backup with `twinsite catalog restore FILE`. If there is none, `twinsite witness \
             waiting --config FILE` on the witness's machine shows how to end the wait."
        ),
        Problem::SurvivorLost(site) => format!(
            "Bring back {} for {them}, and nothing is lost. Failing that, `twinsite group promote \
             {name} --site {site}` shows what going on from site {site}'s image would cost.{}",
            awaited(),
            match groups.len() {
                1 => String::new(),
                _ => format!(" `twinsite group promote --all --site {site}` shows it for all."),
            }
        ),
        Problem::OnlyImagesLost => format!(
            "Bring back {} for {them}, and nothing is lost. No other copy has ever been in sync, so \
             there is nothing to promote. If the data is gone for good, restore a backup.",
            awaited()
        ),
        Problem::LostVolumes(site) => {
            let plans = groups.iter().filter_map(|group| group.promotions.first());
            let shards = plans.flat_map(PromotionPlan::shards_without_image);
            let volumes = some_of(shards.flat_map(|it| &it.volumes).map(Name::as_str));
            format!(
                "Bring back a node or disk of {them}: part of it has no image within reach \
                 (volumes: {volumes}). If those are gone for good, `twinsite group promote {name} \
                 --site {site}` shows how to give them up and recover the other volumes."
            )
        }
        Problem::NeedsWitnessAndLacksNode => format!(
            "Start the witness, on an empty folder if its own is lost: the copies of {them} cannot \
             go on without {} by themselves, and a promotion needs a witness too. If that is not \
             enough, `twinsite status` then says what is. With two copies a site, bringing back \
             a single missing node is enough too.",
            nodes(Condition::Silent)
        ),
        Problem::NeedsNodesOrPromotion(site) => format!(
            "Bring back {} for {them}, unless the witness can do without, which takes seconds. Or \
             make sure that they are off, and run `twinsite group promote {name} --site {site} \
             --accept-data-loss`. That loses nothing, unless a disk of the witness or of a \
             remaining node has been replaced or restored.",
            awaited()
        ),
        Problem::NeedsLink => format!(
            "Mend the link, and nothing is lost: each site has only some shards of {them}, so \
             neither serves alone. A promotion helps only a site that has an old image of the \
             shards that it lacks; `twinsite group promote {name} --site {}` shows if it has.",
            first.promotions.iter().find(|it| !it.needs_link()).map_or(first.prefer, |it| it.site)
        ),
        Problem::Crossed => format!(
            "Keep the link up: each site has only some shards of {them}, so a cut stops all \
             service, and one more lost disk can lose volumes. Writes are refused while they would \
             spoil a site's ordered image. Start the missing nodes, on empty folders if need be. \
             Otherwise their copies are rebuilt on spare nodes, if there are any."
        ),
        Problem::NoCurrentCopy(site) => format!(
            "No copy of {them} is current. Put the right disks back. If the catalog has been \
             restored, `twinsite node add` the nodes that were added, or added again, since the \
             backup. Failing that, see what `twinsite group promote {name} --site {site}` would \
             cost."
        ),
        Problem::NeedsWitness => format!(
            "Get the witness, or the other site, within reach of {}: until then nobody may serve \
             {them}. A witness that has restarted may also need to reach the manager.",
            nodes(Condition::Waiting)
        ),
        Problem::NeedsNodes => format!(
            "Bring back {} for {them}, unless the witness can do without, which takes seconds. \
             What is gone for good calls for `twinsite group promote`.",
            awaited()
        ),
        Problem::Arbitrating => {
            format!("Wait a few seconds: the witness is deciding who serves {them}.")
        }
        Problem::Undecided(site) => {
            let away = nodes_of(&|copy| copy.condition != Condition::Waiting);
            format!(
                "Waiting will not help {them}. A copy that has restarted must first hear the other \
                 copies and every witness, since its disk may be old. So let it reach {}, and mend the \
                 link if that is down. Failing that, `twinsite group promote {name} --site {site}` \
                 shows what going on without them would cost.",
                if away.is_empty() { "them" } else { &away }
            )
        }
        Problem::CutLink => format!(
            "Mend the link: both sites are up, but cut apart, and hosts at the losing site of \
             {them} get errors. Resync then starts by itself. Until then restart nothing at a \
             serving site, nor the witness."
        ),
        Problem::CutNode => format!(
            "Check the network of {}: up, but out of reach of the current copies of {them}.",
            nodes(Condition::CutOff)
        ),
        Problem::Stalled => {
            format!("Check the disk of {}, which does not answer.", nodes(Condition::Stalled))
        }
        Problem::WitnessDisk => format!(
            "Mend the witness's disk, or start the witness on another: it cannot save a decision in \
             time, so a cut or a lost site stops {them}. Restart no node meanwhile."
        ),
        Problem::SlowDisk => format!(
            "Check the disk of {}: its syncs were too slow, so the other copies of {them} go on \
             without it. It returns by itself, at most six minutes after it is quick again.",
            nodes(Condition::SlowDisk)
        ),
        Problem::SlowPath => format!(
            "Check the network of {} for dropped large packets (the MTU), resets and lost \
             bandwidth: heartbeats pass, but too little data, so the other copies of {them} go on \
             without it. It returns by itself, at most six minutes after the path is sound.",
            nodes(Condition::SlowPath)
        ),
        Problem::Pausing => format!(
            "Check the machine of {} for an overloaded hypervisor, swapping or too few cores. It \
             keeps standing still, so its groups go on without it. It returns by itself, at most \
             six minutes after its last pause.",
            nodes(Condition::Pausing)
        ),
        Problem::NoRoom => {
            let short = first.resync.iter().flat_map(|resync| &resync.short_of_space);
            let short: Vec<_> = short.map(words::shortage).collect();
            format!("Make room for the resync of {them}: {}.", short.join("; "))
        }
        Problem::Refilling => format!(
            "Keep the other copies of {them} running, or bring them back, until `twinsite wait \
             in-sync` returns: {} found damage, and is refilled from them. If its log says that an \
             open file has been deleted, that begins only when you restart it.",
            nodes(Condition::Refilling)
        ),
        Problem::Paused => {
            format!("Resync of {them} is paused: `twinsite resync resume --group {name}`.")
        }
        Problem::Held(site) => format!(
            "Site {site} is held for {them}. Rid its hosts of stale caches, then `twinsite group \
             resume {name} --site {site}`."
        ),
        Problem::Unordered => format!(
            "A promotion has joined images of different moments in {them}. `twinsite group rollback \
             {name} --to SNAPSHOT` restores the order of writes, if the snapshot is older than that. To \
             go on without it, run `twinsite group resume {name} --site {}`.",
            first.held_sites.first().unwrap_or(&first.prefer)
        ),
        Problem::Warned => format!("Read the warnings of {them}: `twinsite group show {name}`."),
        Problem::NoWitness => format!(
            "Restart nothing until `twinsite wait witness` returns: the witness has yet to hear \
             from enough members of {them}. If that lasts, see that every node reaches it, also \
             with large packets."
        ),
        Problem::WrittenAt(site) => format!(
            "Only site {site} writes {them}, but a cut link would leave site {} serving. Run \
             `twinsite group set {name} --prefer auto`, or `--prefer {site}`.",
            site.other()
        ),
        Problem::Diverged => {
            format!("Export or discard what {them} gave up: `twinsite group diverged {name}`.")
        }
    }
}
