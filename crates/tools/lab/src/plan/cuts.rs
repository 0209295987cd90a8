//! The cuts in force, as they were asked for and as the link and the processes must be told.

use std::collections::BTreeSet;

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use twinsite_link::{Cut, Place};
use twinsite_settings::Cuts;

use super::{Member, Plan, Role, answers_to};

/// One side of a cut: the name of a site or the full name of a process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Party(String);

impl Party {
    pub(crate) fn named(plan: &Plan, name: &str) -> anyhow::Result<Party> {
        let members = plan.select(name)?;
        ensure!(members[0].role != Role::Link, "the link is not a side of a cut; name two sites");
        Ok(Party(if let [only] = members[..] { only.name.clone() } else { name.to_owned() }))
    }

    fn includes(&self, name: &str, place: Option<Place>) -> bool {
        answers_to(&self.0, name, place)
    }
}

/// Each entry drops what its first party sends to its second. Cuts that overlap stay apart, so
/// healing one leaves the other whole.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CutList(BTreeSet<(Party, Party)>);

impl CutList {
    pub(crate) fn cut(&mut self, from: &Party, to: &Party) {
        self.0.insert((from.clone(), to.clone()));
    }

    /// Returns whether there was such a cut.
    pub(crate) fn heal(&mut self, x: &Party, y: &Party) -> bool {
        self.0.remove(&(x.clone(), y.clone())) | self.0.remove(&(y.clone(), x.clone()))
    }

    pub(crate) fn for_link(&self, plan: &Plan) -> Vec<Cut> {
        let ends = plan.ends();
        let names = |party: &Party| {
            let included = ends.iter().filter(|end| party.includes(&end.name, Some(end.place)));
            included.map(|end| end.name.clone()).collect()
        };
        self.0.iter().map(|(from, to)| Cut { from: names(from), to: names(to) }).collect()
    }

    /// The part that each member has to enforce itself, because it does not pass through the link.
    pub(crate) fn for_members(&self, plan: &Plan) -> Vec<Cuts> {
        plan.members.iter().map(|member| self.for_member(plan, member)).collect()
    }

    fn for_member(&self, plan: &Plan, member: &Member) -> Cuts {
        let neighbours = plan.members.iter().filter(|to| member.is_direct_to(to) && member != *to);
        let muted = neighbours.filter(|to| self.separates(member, to)).filter_map(|to| to.peer);
        Cuts { muted: muted.collect() }
    }

    fn separates(&self, from: &Member, to: &Member) -> bool {
        self.0
            .iter()
            .any(|(x, y)| x.includes(&from.name, from.place) && y.includes(&to.name, to.place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Topology;

    fn link_cuts(cuts: &CutList, plan: &Plan) -> Vec<String> {
        let cuts = cuts.for_link(plan);
        let pairs =
            plan.members.iter().flat_map(|from| plan.members.iter().map(move |to| (from, to)));
        let linked = pairs.filter(|(from, to)| !from.is_direct_to(to));
        let named = linked.map(|(from, to)| (&*from.name, &*to.name));
        let floors = [("a-floor", "b-floor"), ("b-floor", "a-floor")];
        let cut = named.chain(floors).filter(|(from, to)| cuts.iter().any(|it| it.drops(from, to)));
        cut.map(|(from, to)| format!("{from}>{to}")).collect()
    }

    #[test]
    fn healing_a_site_leaves_the_cut_of_one_of_its_processes() {
        let plan = Plan::new(Topology::default(), 20_000);
        let party = |name| Party::named(&plan, name).unwrap();
        let mut cuts = CutList::default();
        cuts.cut(&party("a"), &party("b"));
        cuts.cut(&party("a-node"), &party("b-node-0"));
        assert_eq!(link_cuts(&cuts, &plan).len(), 5, "two by two processes, and the floor");
        assert!(cuts.heal(&party("b"), &party("a")));
        assert_eq!(link_cuts(&cuts, &plan), ["a-node-0>b-node-0"]);
    }

    #[test]
    fn a_cut_inside_a_data_site_falls_to_the_sender() {
        let plan = Plan::new(Topology::default(), 20_000);
        let member = |name| plan.select(name).unwrap()[0];
        let mut cuts = CutList::default();
        cuts.cut(&Party::named(&plan, "a-gateway").unwrap(), &Party::named(&plan, "a").unwrap());
        let muted = |name| cuts.for_member(&plan, member(name)).muted;
        assert_eq!(muted("a-gateway-0"), [member("a-node-0").peer.unwrap()]);
        assert!(muted("a-node-0").is_empty() && link_cuts(&cuts, &plan).is_empty());
    }
}
