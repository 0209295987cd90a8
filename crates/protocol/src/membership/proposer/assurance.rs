//! How a witness that has started becomes sure that it may believe a group's copies.
//!
//! Its disk may be old or empty, and so may that of any node which has restarted. Together they would bring
//! back a configuration that has been replaced. So the witness is **unsure** of each group, and does nothing for
//! it, until one of these vouches:
//!
//! - A catalog that knows the group, or the operator.
//! - A **running** member, which is one that is trusted, or is founding the group. Its memory cannot have gone back with a disk.
//! - For a lone survivor, the other site's copies, if they have kept their disks. They would show a promotion.

use super::Proposer;
use crate::membership::{Fitness, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::Config;
use crate::types::ids::NodeId;
use crate::util::tables::SmallMap;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Assurance {
    /// Holds what each copy has last said of itself.
    Unsure(SmallMap<NodeId, Voucher>),
    Sure,
}

impl Default for Assurance {
    fn default() -> Assurance {
        Assurance::Unsure(SmallMap::default())
    }
}

/// What a copy can vouch with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Voucher {
    Nothing,
    /// It has an image, on a disk that is not known to be damaged.
    Intact,
    /// It is a trusted member.
    Running,
}

impl Voucher {
    pub(super) fn of(report: &Report) -> Voucher {
        match report.fitness {
            Fitness::Trusted => Voucher::Running,
            Fitness::Unvouched if report.is_founding => Voucher::Running,
            fitness if fitness == Fitness::Blank || report.damaged => Voucher::Nothing,
            _ => Voucher::Intact,
        }
    }
}

impl Proposer {
    /// Ends the wait for the rest of this run, on the word of the catalog or the operator.
    pub fn vouch(&mut self) {
        self.assurance = Assurance::Sure;
    }

    pub(crate) fn note_voucher(&mut self, node: NodeId, voucher: Voucher) {
        if self.concerns(node)
            && let Assurance::Unsure(vouchers) = &mut self.assurance
        {
            vouchers.insert(node, voucher);
        }
    }

    /// Returns whether the witness may act. The copies' word lasts for the rest of this run only once no change
    /// is open, because a member that has accepted one may yet go back, and take all knowledge of it along.
    pub(crate) fn seek_assurance(&mut self) -> bool {
        if self.is_unsure() {
            return false;
        }
        if self.decides() || self.replicas.values().all(|it| it.report.accepted.is_none()) {
            self.vouch();
        }
        true
    }

    pub fn is_unsure(&self) -> bool {
        let Assurance::Unsure(vouchers) = &self.assurance else { return false };
        let copies_vouch = self.active_config.as_ref().is_some_and(|config| {
            self.members_vouch(config, |node| vouchers.get(node) == Some(&Voucher::Running))
                || other_site_vouches(config, |node| {
                    vouchers.get(node).is_some_and(|it| *it != Voucher::Nothing)
                })
        });
        !copies_vouch && !mutants::active(Mutant::SkipRecallWait)
    }

    /// A witness that has never decided for the group knows that it knows nothing. One member is not enough for it,
    /// since that may be a process that was removed unawares, or replaced by a clone that a peer has forgotten.
    fn members_vouch(&self, config: &Config, is_running: impl Fn(NodeId) -> bool) -> bool {
        if self.has_decided {
            return config.members.iter().any(|it| is_running(it.node));
        }
        let is_replaced = |node| {
            let reports = config.members.iter().filter_map(|it| self.live(it.node));
            self.live(node).is_some_and(|it| it.may_have_been_replaced(reports))
        };
        !config.could_go_on_with(|node| !is_running(node) || is_replaced(node))
    }
}

/// A promotion takes a copy of every shard, so all the copies of any one shard would show it. A copy is
/// no more intact than the others on its disk.
fn other_site_vouches(config: &Config, is_intact: impl Fn(NodeId) -> bool) -> bool {
    let Some(survivor) = config.sole_site() else { return false };
    let copies = || config.absent.iter().filter(|it| it.site != survivor);
    let is_intact =
        |node| copies().filter(|it| it.node.shares_disk_with(node)).all(|it| is_intact(it.node));
    copies().any(|one| copies().filter(|it| it.shard == one.shard).all(|it| is_intact(it.node)))
}
