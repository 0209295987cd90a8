//! The changes of a running replica's [`DiskState`], above all how a member comes to be trusted.
//!
//! A restarted member's disk may have been rolled back, and nothing on that disk could show it. So it
//! waits until a witness has confirmed the configuration, and has given the **watermark**: the highest
//! commit index that the witness knows of. Then it compares its log with the other members', after a
//! view has made them equal if need be. The first row that applies decides:
//!
//! | The other members                                        | Its own log            | Its [`DiskState`]       |
//! |----------------------------------------------------------|------------------------|-------------------------|
//! | One is trusted, and no newer                             |                        | `Trusted`               |
//! | One is unheard or newer, and none corroborates           |                        | `Unverified`, `Damaged` |
//! |                                                          | Short of the watermark | `NeedsPromotion`        |
//! | One corroborates                                         |                        | `Trusted`               |
//! | One in its own site is no newer, and meets the watermark | Damaged                | `Damaged`               |
//! |                                                          | Damaged                | `NeedsPromotion`        |
//! |                                                          | Whole                  | `Trusted`               |
//!
//! A member **corroborates** if its log is whole, no newer, and meets the watermark. Both disks would
//! then have had to be rolled back. The disks of one site may have been restored together, so a member
//! in the same site corroborates only a whole log, against a known watermark, while none is newer.
//!
//! While the [quorum](super::omission) lets one member be omitted, each row needs one more log: two
//! trusted peers, three whole logs, or two whole logs when every member has been heard. If all have
//! been heard and that is not met, the member needs a promotion. Without a witness there is no
//! watermark, so only trusted peers count.
//!
//! A log that has once been short of the watermark counts as damaged from then on. A view may make
//! it long enough, but it is then only as good as the log that the entries came from.

use super::Replica;
use crate::membership::AcceptorStep;
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::shared::Cx;
use crate::types::config::Config;
use crate::types::disk_state::DiskState;
use crate::types::ids::Site;
use crate::types::log::Index;
use crate::util::tables::SmallVec;
use crate::wire::message::{MemberState, QuorumState};

/// How the other members' logs compare with this replica's. Every member that was not omitted holds
/// every committed entry, so a log is complete if it is as new as that of any such member that has
/// not been rolled back.
#[derive(Default)]
struct PeerLogs {
    any_unheard: bool,
    any_newer: bool,
    /// Whether this log, or a whole one that is no newer, lets a member be omitted.
    may_omit: bool,
    /// The quorum of each trusted peer whose log is no newer.
    trusted: SmallVec<QuorumState, 4>,
    /// The site of each peer whose log is no newer, and is trusted or else is whole and meets the
    /// watermark.
    whole: SmallVec<Site, 4>,
}

impl PeerLogs {
    /// Whether every member has been heard, and none has a newer log.
    fn show_ours_is_newest(&self) -> bool {
        !self.any_unheard && !self.any_newer
    }

    /// How many other logs it takes to be sure of one that was not omitted.
    fn needed(&self) -> usize {
        if self.may_omit && !mutants::active(Mutant::TrustOmitted) { 2 } else { 1 }
    }

    /// Whether our log is as new as that of a trusted member which was not omitted.
    fn vouch(&self) -> bool {
        self.trusted.contains(&QuorumState::All) || self.trusted.len() >= self.needed()
    }

    /// Whether our log is as new as others that are unlikely to have been rolled back with it.
    fn corroborate(&self, our_site: Site, ours_is_whole: bool, has_watermark: bool) -> bool {
        if self.may_omit {
            let logs = self.whole.len() + usize::from(ours_is_whole);
            return logs > self.needed() || (logs == 2 && self.show_ours_is_newest());
        }
        let has_sibling = !self.whole.is_empty() || mutants::active(Mutant::TrustLoneDisk);
        self.whole.iter().any(|site| *site != our_site)
            || (has_sibling
                && ours_is_whole
                && has_watermark
                && self.any_unheard
                && !self.any_newer)
    }
}

impl Replica {
    /// Journals a step that may make this replica a member or end that, and updates its disk state.
    pub(super) fn change_membership(&mut self, cx: &mut Cx, step: AcceptorStep) {
        // A joiner's image was complete when it accepted, and nothing has been committed since. Its
        // disk cannot have been swapped meanwhile, unless the node has restarted.
        let is_complete = matches!(&step, AcceptorStep::Active(config)
            if self.accepted == Some(config.id) && !cx.durable.acceptor.is_promotion(config));
        self.proposer_client.persist(cx, step);
        self.disk_state = match self.disk_state {
            _ if !cx.durable.disk_state().is_member() => cx.durable.disk_state(),
            DiskState::Blank | DiskState::Stale if is_complete => DiskState::Trusted,
            DiskState::Trusted | DiskState::NeedsPromotion => self.disk_state,
            _ => cx.durable.disk_state(),
        };
    }

    /// Updates the disk state of a member that is not trusted yet, by the table above.
    pub(super) fn seek_trust(&mut self, cx: &mut Cx) {
        let is_due = self.disk_state != DiskState::Trusted && self.proposer_client.is_confirmed();
        let Some(config) = cx.membership().filter(|_| is_due) else { return };
        let timeline = config.id.timeline;
        let answer = self.proposer_client.watermark(timeline);
        let watermark = answer.flatten();
        let peers = self.compare_logs(cx, config, watermark);
        if answer.is_none() && !peers.vouch() {
            return;
        }
        let is_short = Some(cx.durable.log.end().index) < watermark;
        if is_short && !cx.durable.damaged {
            cx.record(Step::FellShort);
        }
        let damaged = cx.durable.damaged;
        let corroborated =
            peers.corroborate(cx.durable.placement.site, !damaged, watermark.is_some());
        self.disk_state = if peers.vouch() || mutants::active(Mutant::TrustOwnDisk) {
            DiskState::Trusted
        } else if !corroborated && !peers.show_ours_is_newest() {
            cx.durable.disk_state()
        } else if is_short {
            DiskState::NeedsPromotion
        } else if corroborated {
            DiskState::Trusted
        } else if peers.may_omit || (damaged && peers.whole.is_empty()) {
            DiskState::NeedsPromotion
        } else if damaged {
            DiskState::Damaged
        } else {
            DiskState::Trusted
        };

        let is_trusted = self.disk_state == DiskState::Trusted;
        let promoted = self.promotion.is_some_and(|(id, _)| id.timeline == timeline);
        let has_evidence = peers.vouch() || corroborated || watermark.is_some();
        self.self_vouched = is_trusted && !has_evidence && !promoted;
        if is_trusted && damaged {
            cx.record(Step::Vouched);
        }
    }

    fn compare_logs(&self, cx: &Cx, config: &Config, watermark: Option<Index>) -> PeerLogs {
        let may_omit = cx.durable.quorum() != QuorumState::All;
        let mut logs = PeerLogs { may_omit, ..PeerLogs::default() };
        for peer in self.peers.members(config) {
            match peer.member_state(config) {
                Some(MemberState::Out) => {}
                Some(MemberState::Unconfirmed) | None => logs.any_unheard = true,
                Some(MemberState::Member { log_end, .. }) if log_end > cx.durable.log.end() => {
                    logs.any_newer = true
                }
                Some(MemberState::Member { disk_state, log_end, quorum, .. }) => {
                    let is_trusted = disk_state == DiskState::Trusted;
                    let looks_whole =
                        disk_state == DiskState::Unverified && Some(log_end.index) >= watermark;
                    logs.trusted.extend(is_trusted.then_some(quorum));
                    // A log that has lost its end shows only what the quorum was at some earlier
                    // time. Ours is at least as new, so it shows any change up to that time too.
                    if is_trusted || looks_whole {
                        logs.may_omit |= quorum != QuorumState::All;
                        logs.whole.push(peer.placement.site);
                    }
                }
            }
        }
        logs
    }
}
