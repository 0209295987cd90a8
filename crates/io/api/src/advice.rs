//! What to do. Thousands of groups have a few causes between them, and each cause is named once.

use std::collections::BTreeMap;

use twinsite_protocol::ids::Site;

use crate::admin::{
    CatalogState, Condition, CopyView, GroupState, GroupView, ResyncPhase, RoleView, Status,
};
use crate::words::{self, count, some_of};

#[derive(Clone, Debug)]
pub struct Advice {
    /// The cause, in a few words.
    pub headline: String,
    /// Stands without the headline. Commands are between backticks.
    pub text: String,
    /// Whether it cannot wait for the morning.
    pub urgent: bool,
}

impl Advice {
    pub fn urgent(headline: impl Into<String>, text: impl Into<String>) -> Advice {
        Advice { headline: headline.into(), text: text.into(), urgent: true }
    }

    pub fn lesser(headline: impl Into<String>, text: impl Into<String>) -> Advice {
        Advice { urgent: false, ..Advice::urgent(headline, text) }
    }
}

/// What may be wrong with a group, the most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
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

/// The most urgent first.
pub fn of(status: &Status, surroundings: Surroundings) -> Vec<Advice> {
    if is_blind(status) {
        return vec![Advice::urgent("The manager hears from neither site", BLIND)];
    }
    let mut troubled = BTreeMap::<_, Vec<_>>::new();
    for group in &status.groups {
        troubles(group, surroundings).for_each(|it| troubled.entry(it).or_default().push(group));
    }
    let lesser = troubled.split_off(&Trouble::NoRoom);
    let advise = |(trouble, groups): (_, Vec<_>)| advise(trouble, &groups);
    let mut advice: Vec<_> = troubled.into_iter().map(advise).collect();
    advice.extend(full_nodes(&status.full_nodes));
    advice.extend(silences(status));
    if status.roles.catalog == CatalogState::Down {
        advice.push(Advice::lesser("The catalog is down", CATALOG_DOWN));
    }
    advice.extend(status.resync.paused.then(|| Advice::lesser("Resync is paused", ALL_PAUSED)));
    advice.extend(lesser.into_iter().map(advise));
    advice
}

/// With no word from any node, every group looks unavailable whether or not it is.
pub fn is_blind(status: &Status) -> bool {
    status.roles.nodes.iter().all(|node| !node.reachable)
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

fn troubles(group: &GroupView, around: Surroundings) -> impl Iterator<Item = Trouble> {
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

fn advise(trouble: Trouble, groups: &[&GroupView]) -> Advice {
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

fn full_nodes(names: &[String]) -> Option<Advice> {
    let text = format!(
        "Free space on {}: writes there get ENOSPC. Delete a volume, trim, or enlarge the disk.",
        some_of(names.iter().map(String::as_str))
    );
    (!names.is_empty()).then(|| Advice::urgent("Writes are refused for lack of space", text))
}

/// Processes that do not report. If that is all of a site, the site is named instead.
fn silences(status: &Status) -> Vec<Advice> {
    let roles = &status.roles;
    let is_dark = |site| roles.nodes.iter().all(|it| it.site != Some(site) || !it.reachable);
    let (mut advice, mut silent) = (Vec::new(), Vec::new());
    for site in Site::BOTH {
        let is_missed = |role: &&RoleView| role.site == Some(site) && !role.reachable;
        let mut gateways = roles.gateways.iter().filter(|it| it.site == Some(site));
        if is_dark(site) && !gateways.any(|gateway| gateway.reachable) {
            advice.push(dark_site(site, &status.groups));
        } else {
            silent.extend(roles.nodes.iter().chain(&roles.gateways).filter(is_missed));
        }
    }
    if roles.witnesses.iter().any(|witness| witness.reachable) {
        silent.extend(roles.witnesses.iter().filter(|witness| !witness.reachable));
    } else {
        advice.insert(0, Advice::urgent("No witness", NO_WITNESS));
    }
    if !silent.is_empty() {
        let names = some_of(silent.iter().map(|role| &*role.name));
        let text = format!("Start {names}, or mend the network: not reporting.");
        advice.push(Advice::lesser(format!("Silent: {names}"), text));
    }
    advice
}

/// A host that runs at both sites at once ruins its file systems, so silence is not taken for death.
fn dark_site(site: Site, groups: &[GroupView]) -> Advice {
    // The other site serves these, which it could not without leases from this one.
    let still_counts_on_it = |group: &GroupView| group.state == GroupState::Degraded;
    if groups.iter().any(still_counts_on_it) {
        let text = format!(
            "Mend the manager's path to site {site}. Nothing there reports, but its copies have not \
             been voted out. Unless that changes in seconds it is serving, so leave its hosts be."
        );
        Advice::lesser(format!("The manager does not hear from site {site}"), text)
    } else {
        let text = format!(
            "Bring back site {site}, or the network to it: nothing there reports. Once its hosts are \
             surely off, they can be started at site {}, for the groups that serve there.",
            site.other()
        );
        Advice::urgent(format!("Site {site} is down or cut off"), text)
    }
}

const BLIND: &str = "No node reports to this manager. If hosts still have I/O, it is the manager's \
    site that is cut off: mend the network to it, and restart nothing meanwhile. If not, start the \
    nodes of both sites.";

const CATALOG_DOWN: &str = "The catalog is down: bring a majority of etcd's members within reach. \
    I/O, failover, resync and `group promote` work, but nothing can be created or changed.";

const ALL_PAUSED: &str =
    "Resync is paused, so no group regains its second site: `twinsite resync resume`.";

const NO_WITNESS: &str = "Start the witness, or mend the network to it, and restart nothing else: \
    without it no group survives another failure.";
