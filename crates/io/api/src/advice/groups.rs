//! What is wrong with a group, and the remedy for all those that share the trouble.

use twinsite_protocol::ids::Site;

use super::Advice;
use crate::admin::{Condition, CopyView, GroupState, GroupView, ResyncPhase, Status};
use crate::words::{self, count, some_of};

/// What may be wrong with a group, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Trouble {
    /// Only the manager has lost its current copies, so it may well be serving.
    Unseen,
    /// Its current copies are silent, and this site has an older image.
    SurvivorLost(Site),
    NoCurrentCopy,
    NeedsWitness,
    NeedsNodes,
    /// Everybody whom it needs is there.
    Arbitrating,
    CutLink,
    CutNode,
    Stalled,
    NoRoom,
    Paused,
    Held(Site),
    Warned,
    NoWitness,
    GivenUp,
}

/// What other groups say of a group's trouble.
#[derive(Clone, Copy)]
pub struct Surroundings {
    a_witness_reports: bool,
    /// Some group is working across it.
    link_works: bool,
}

impl Surroundings {
    pub fn of(status: &Status) -> Surroundings {
        use GroupState::{Degraded, InSync, Resyncing};
        Surroundings {
            a_witness_reports: status.roles.witnesses.iter().any(|witness| witness.reachable),
            link_works: status
                .groups
                .iter()
                .any(|it| matches!(it.state, InSync | Degraded | Resyncing)),
        }
    }
}

pub(super) fn troubles(group: &GroupView, around: Surroundings) -> impl Iterator<Item = Trouble> {
    let has = |condition| group.copies.iter().any(|copy| copy.condition == condition);
    let is_down = group.state == GroupState::Unavailable;
    let cut = if around.link_works { Trouble::CutNode } else { Trouble::CutLink };
    let all = [
        is_down.then(|| outage(group)),
        has(Condition::CutOff).then_some(cut),
        has(Condition::Stalled).then_some(Trouble::Stalled),
        group.resync.as_ref().filter(|it| it.state == ResyncPhase::NoRoom).map(|_| Trouble::NoRoom),
        group.resync_paused.then_some(Trouble::Paused),
        (!group.warnings.is_empty()).then_some(Trouble::Warned),
        (around.a_witness_reports && !group.witness_ready && !is_down)
            .then_some(Trouble::NoWitness),
        (group.given_up_bytes > 0).then_some(Trouble::GivenUp),
    ];
    all.into_iter().flatten().chain(group.held_sites.iter().copied().map(Trouble::Held))
}

fn outage(group: &GroupView) -> Trouble {
    let any = |holds: &dyn Fn(&CopyView) -> bool| group.copies.iter().any(holds);
    let awaits = |whom: &str| group.waiting_for.iter().any(|name| name == whom);
    let is_missed = |copy: &CopyView| {
        awaits(&copy.node) && matches!(copy.condition, Condition::Silent | Condition::Stalled)
    };
    let has_old_image = |site: &Site| {
        let mut there = group.copies.iter().filter(|copy| copy.site == *site);
        there.all(|copy| matches!(copy.condition, Condition::Behind | Condition::CutOff))
    };
    if any(&|copy| copy.condition == Condition::Silent && copy.heard_by_witness) {
        Trouble::Unseen
    } else if awaits("operator") {
        Trouble::NoCurrentCopy
    } else if any(&|copy| copy.condition == Condition::Waiting && !copy.heard_by_witness) {
        Trouble::NeedsWitness
    } else if any(&is_missed) {
        let site = Site::BOTH.into_iter().find(has_old_image);
        site.map_or(Trouble::NeedsNodes, Trouble::SurvivorLost)
    } else {
        Trouble::Arbitrating
    }
}

pub(super) fn advise(trouble: Trouble, groups: &[&GroupView]) -> Advice {
    let (text, them) = (remedy(trouble, groups), count(groups.len() as u64, "group"));
    match trouble {
        Trouble::Unseen => Advice::urgent(format!("The manager has lost sight of {them}"), text),
        Trouble::SurvivorLost(_)
        | Trouble::NoCurrentCopy
        | Trouble::NeedsWitness
        | Trouble::NeedsNodes => Advice::urgent(format!("Unavailable: {them}"), text),
        Trouble::Arbitrating => Advice::urgent(format!("In arbitration: {them}"), text),
        Trouble::CutLink => Advice::urgent("The link between the sites is down", text),
        Trouble::CutNode => Advice::urgent("A node is cut off", text),
        Trouble::Stalled => Advice::urgent("A disk is full or has hung", text),
        Trouble::NoRoom => Advice::urgent("No room to resync", text),
        Trouble::Paused => Advice::lesser("A resync is paused", text),
        Trouble::Held(_) => Advice::lesser("Hosts are kept out", text),
        Trouble::Warned => Advice::urgent("Data may have been lost", text),
        Trouble::NoWitness => Advice::lesser("The witness is not ready", text),
        Trouble::GivenUp => Advice::lesser("Writes were given up", text),
    }
}

fn remedy(trouble: Trouble, groups: &[&GroupView]) -> String {
    let (first, name) = (groups[0], &groups[0].name);
    let them = match groups.len() {
        1 => format!("group {name}"),
        many => count(many as u64, "group"),
    };
    let nodes = |condition| {
        let copies = groups.iter().flat_map(|group| &group.copies);
        some_of(copies.filter(|copy| copy.condition == condition).map(|copy| &*copy.node))
    };
    let awaited = || some_of(groups.iter().flat_map(|it| &it.waiting_for).map(String::as_str));
    match trouble {
        Trouble::Unseen => format!(
            "Restore the manager's path to {}. The witness still hears from there, so {them} may \
             well be serving. Do not promote.",
            nodes(Condition::Silent)
        ),
        Trouble::SurvivorLost(site) => format!(
            "Bring back {} for {them}, and nothing is lost. Failing that, `twinsite group promote \
             {name} --site {site}` shows what going on from site {site}'s older image would cost.",
            awaited()
        ),
        Trouble::NoCurrentCopy => format!(
            "No copy of {them} is current. Put the right disks back, or see what `twinsite group \
             promote {name} --site {}` would cost.",
            first.prefer
        ),
        Trouble::NeedsWitness => format!(
            "Get the witness, or the other site, within reach of {}: until then nobody may serve \
             {them}.",
            nodes(Condition::Waiting)
        ),
        Trouble::NeedsNodes => format!(
            "Bring back {} for {them}, unless the witness can do without, which takes seconds. \
             What is gone for good calls for `twinsite group promote`.",
            awaited()
        ),
        Trouble::Arbitrating => format!(
            "Wait a few seconds: the witness is deciding who serves {them}. If it lasts, see \
             `twinsite group show {name}`."
        ),
        Trouble::CutLink => format!(
            "Mend the link: both sites are up, but cut apart, and hosts at the losing site of \
             {them} get errors. Resync then starts by itself. Until then restart nothing at a \
             serving site, nor the witness."
        ),
        Trouble::CutNode => format!(
            "Check the network of {}: up, but out of reach of the current copies of {them}.",
            nodes(Condition::CutOff)
        ),
        Trouble::Stalled => {
            format!("Check the disk of {}, which does not answer.", nodes(Condition::Stalled))
        }
        Trouble::NoRoom => {
            let short = first.resync.iter().flat_map(|resync| &resync.short_of_space);
            let short: Vec<_> = short.map(words::shortage).collect();
            format!("Make room for the resync of {them}: {}.", short.join("; "))
        }
        Trouble::Paused => {
            format!("Resync of {them} is paused: `twinsite resync resume --group {name}`.")
        }
        Trouble::Held(site) => format!(
            "Site {site} is held for {them}. Rid its hosts of stale caches, then `twinsite group \
             resume {name} --site {site}`."
        ),
        Trouble::Warned => format!("Read the warnings of {them}: `twinsite group show {name}`."),
        Trouble::NoWitness => format!(
            "Restart nothing until `twinsite wait witness` returns: the witness has yet to hear \
             from every member of {them}."
        ),
        Trouble::GivenUp => {
            format!("Export or discard what {them} gave up: `twinsite group given-up {name}`.")
        }
    }
}
