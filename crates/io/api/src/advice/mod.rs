//! What to do. Thousands of groups have a few causes between them, and each cause is named once.

mod groups;
mod processes;

use std::collections::BTreeMap;

pub use self::groups::Surroundings;
use self::groups::{Trouble, advise, troubles};
use self::processes::{full_nodes, silences};
use crate::admin::{CatalogState, Status};

const BLIND: &str = "No node reports to this manager. If hosts still have I/O, it is the manager's \
    site that is cut off: mend the network to it, and restart nothing meanwhile. If not, start the \
    nodes of both sites.";

const CATALOG_DOWN: &str = "The catalog is down: bring a majority of etcd's members within reach. \
    I/O, failover, resync and `group promote` work, but nothing can be created or changed.";

const ALL_PAUSED: &str =
    "Resync is paused, so no group regains its second site: `twinsite resync resume`.";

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
    advice.extend(full_nodes(status));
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
