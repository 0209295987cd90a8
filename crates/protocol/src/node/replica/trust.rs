//! How a member that has restarted comes to be trusted again.
//!
//! Its disk may have been rolled back, and nothing on that disk could show it. So it waits until a
//! witness has confirmed the configuration, and has given the **watermark**: the highest commit
//! index that the witness knows of. Unless a trusted member vouches for it, it also waits for the
//! other [recorders](super::watermark) that may know of a higher one. Then it compares its log with the other members', after a view
//! has made them equal if need be. The first row that applies decides:
//!
//! | The other members                                        | Its own log            | It is     |
//! |----------------------------------------------------------|------------------------|-----------|
//! | One is trusted, and no newer                             |                        | Trusted   |
//! | One is unheard or newer, and none corroborates           |                        | Unvouched |
//! |                                                          | Short of the watermark | Doubtful  |
//! | One corroborates                                         |                        | Trusted   |
//! | One in its own site is no newer, and meets the watermark | Damaged                | Unvouched |
//! |                                                          | Damaged                | Doubtful  |
//! |                                                          | Whole                  | Trusted   |
//!
//! A member **corroborates** if it is at the other site, and its log is whole, no newer, and meets the
//! watermark. Both sites would then have had to be rolled back. The disks of one site may have gone
//! back together, by less than the watermark shows, so a member in the same site proves nothing.
//!
//! While the [quorum](super::omission) lets one member be omitted, each row needs one more log: two
//! trusted peers, three whole logs, or two whole logs when every member has been heard. Without a
//! witness there is no watermark, so only trusted peers count.
//!
//! A log that has once been short of the watermark counts as damaged from then on. A view may make
//! it long enough, but it is then only as good as the log that the entries came from.
//!
//! A gateway says how far it has had writes acknowledged whenever it connects. Nobody waits for that, but
//! a member whose log lacks that entry, or is of an earlier timeline, is not trusted, or no longer. It
//! tells the witness so, and a promotion then counts its image as an older one.
//!
//! If the sites cannot reach each other, the witness compares their logs, and leaves the group to one
//! that the other corroborates. That site then has no other member to wait for.
//!
//! An unvouched member waits for the others, and a doubtful one for the operator.
//!
//! A disk that has gone back may show it in one lane only. So a lane that has come to be trusted serves
//! only once the witness says that all the members on its disk are, or a peer is known to have got that far.

use std::time::Duration;

use super::Replica;
use crate::membership::{DiskTrust, Fitness};
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::peers::PeerReplica;
use crate::node::shared::Cx;
use crate::types::config::{Config, LogPoint};
use crate::types::ids::{GatewayId, count_disks};
use crate::types::layout::Placement;
use crate::types::position::{Index, Position};
use crate::types::time::{LEASE, with_drift};
use crate::util::tables::SmallVec;
use crate::wire::message::{Credit, MemberState, QuorumState};

/// How long a loss that has come to light after a promotion is shown. The manager's event stays.
const LOSS_REPORTED_FOR: Duration = Duration::from_secs(3600);

/// What the other members' logs say about the log of a node that has restarted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    /// The log is as new as a trusted member's.
    Vouched,
    /// The log is as new as another that looks whole, and that is unlikely to have been rolled back
    /// with it.
    Corroborated,
    /// The log is the newest, but the others prove nothing. `alone` is set if all the others are
    /// out, damaged or rolled back.
    Unrivalled {
        alone: bool,
    },
    Lacking,
    /// The log is the newest, but this member may have been omitted, and no other log is whole.
    Inconclusive,
}

impl Replica {
    pub(super) fn is_promoted(&self, cx: &Cx) -> bool {
        let timeline = cx.membership().map(|config| config.id.timeline);
        self.promotion.is_some_and(|(id, _)| Some(id.timeline) == timeline)
    }

    /// Nobody can know better than a copy that this very run has had promoted.
    pub(super) fn has_heard_recorders(&self, cx: &Cx) -> bool {
        self.is_promoted(cx) || self.unheard_recorders(cx.durable, cx.shared).is_empty()
    }

    /// A write that a promotion has lost does not stop the group, since the operator has chosen that image.
    /// It is reported, unless the promotion was known to lose writes.
    pub(super) fn hear_point(&mut self, cx: &Cx, gateway: GatewayId, point: LogPoint) {
        let known = self.acknowledged.get_or_insert_with(gateway.process(), || point);
        *known = point.max(*known);
        self.needs_reconcile |= self.lacks_an_acknowledged_write(cx);
        let log = &cx.durable.log;
        if point.timeline < cx.durable.timeline
            && log.continues(point.timeline)
            && log.lacks(gateway, point.index)
        {
            self.reports_loss_until = cx.now + LOSS_REPORTED_FOR;
        }
    }

    /// Whether a gateway knows of a write that followed a promotion of which this member has not heard.
    fn has_missed_a_promotion(&self, cx: &Cx) -> bool {
        let known = self.acknowledged.values().max().zip(cx.membership());
        known.is_some_and(|(point, config)| point.timeline > config.id.timeline)
    }

    /// Whether a gateway knows of a write that this member lacks. One that may have been omitted
    /// answers only for what it has committed.
    pub(super) fn lacks_an_acknowledged_write(&self, cx: &Cx) -> bool {
        // This rule would hide those planted bugs, since either rule prevents their histories.
        let hidden = [
            Mutant::TrustOwnDisk,
            Mutant::HearOneWitness,
            Mutant::IgnoreRecall,
            Mutant::SkipRecallWait,
        ];
        let timeline = cx.membership().map(|config| config.id.timeline);
        let mut points = self.acknowledged.iter().filter(|(_, it)| Some(it.timeline) == timeline);
        let lacks_one = points.any(|(gateway, point)| match cx.durable.quorum() {
            QuorumState::All => cx.durable.log.lacks(gateway, point.index),
            _ => cx.durable.log.has_replaced(gateway, point.index),
        });
        (lacks_one || self.has_missed_a_promotion(cx)) && !hidden.into_iter().any(mutants::active)
    }

    /// The end of this member's log, if it lacks only corroboration, and could give that too.
    pub(super) fn log_end_to_offer(&self, cx: &Cx) -> Option<Position> {
        let config = cx.membership().filter(|_| self.trust == Fitness::Unvouched)?;
        let watermark = self.proposer_client.watermark(config.id.timeline)?;
        let end = cx.durable.log.end();
        let is_whole = Some(end.index) >= watermark.max(self.recorders.highest())
            && !cx.durable.damage.exists()
            && !self.lacks_an_acknowledged_write(cx);
        let is_informed = self.proposer_client.is_confirmed() && self.has_heard_recorders(cx);
        (is_whole && is_informed && cx.durable.quorum() == QuorumState::All).then_some(end)
    }

    pub(super) fn seek_trust(&mut self, cx: &mut Cx) {
        // Another process may have gone on from a copy of this one's disk, or its memory may have gone back.
        let meets_recorders = self.recorders.are_met_by(&cx.durable.log);
        let is_exposed = cx.durable.at_risk.is_exposed();
        // No rule below may restore the trust that this one takes away, or the two would never end.
        let is_behind = is_exposed && !meets_recorders && !mutants::active(Mutant::TrustOwnDisk);
        let lacks_a_write = self.lacks_an_acknowledged_write(cx);
        if self.trust == Fitness::Trusted && (is_behind || lacks_a_write) {
            self.trust = Fitness::Unvouched;
            self.leave_view(cx);
        }
        let wanting = self.trust != Fitness::Trusted && self.proposer_client.is_confirmed();
        let Some(config) = cx.membership().filter(|_| wanting) else { return };
        let timeline = config.id.timeline;
        let known = self.proposer_client.watermark(timeline);
        let watermark = known.flatten().max(self.recorders.highest());
        let evidence = self.evidence(cx, config, watermark);
        let long_enough =
            Some(cx.durable.log.end().index) >= watermark && (meets_recorders || !is_exposed);
        let is_informed = known.is_some() && (self.has_heard_recorders(cx) || !long_enough);
        if !is_informed && evidence != Evidence::Vouched {
            return;
        }
        // A member that was removed unawares lacks writes too, but it does not hear those that went on.
        let has_lost_a_write = lacks_a_write
            && !self.has_missed_a_promotion(cx)
            && matches!(evidence, Evidence::Corroborated | Evidence::Unrivalled { .. });
        if (!long_enough || has_lost_a_write) && !cx.durable.damage.exists() {
            cx.record(Step::FellShort);
        }
        let trust = match evidence {
            _ if mutants::active(Mutant::TrustOwnDisk) => Fitness::Trusted,
            Evidence::Lacking => Fitness::Unvouched,
            _ if lacks_a_write => Fitness::Doubtful,
            Evidence::Vouched if meets_recorders || !is_exposed => Fitness::Trusted,
            Evidence::Vouched => Fitness::Doubtful,
            Evidence::Inconclusive => Fitness::Doubtful,
            _ if !long_enough => Fitness::Doubtful,
            Evidence::Unrivalled { alone: true } if cx.durable.damage.exists() => Fitness::Doubtful,
            Evidence::Unrivalled { alone: false } if cx.durable.damage.exists() => {
                Fitness::Unvouched
            }
            Evidence::Corroborated | Evidence::Unrivalled { .. } => Fitness::Trusted,
        };
        // A former run may answer local reads on a recorder's word, until a lease after that has heard this one.
        if trust == Fitness::Trusted
            && is_exposed
            && evidence != Evidence::Vouched
            && !self.is_promoted(cx)
        {
            let since = *self.informed_since.get_or_insert(cx.now);
            if !cx.has_passed(since + with_drift(LEASE)) {
                return;
            }
        }
        (self.trust, self.informed_since) = (trust, None);
        self.self_vouched = self.trust == Fitness::Trusted
            && matches!((evidence, watermark), (Evidence::Unrivalled { .. }, None))
            && !self.proposer_client.is_founding()
            && !self.is_promoted(cx);
        if self.trust == Fitness::Trusted && cx.durable.damage.exists() {
            cx.record(Step::Vouched);
        }
        self.awaits_lanes = self.trust == Fitness::Trusted;
    }

    /// Whether only an operator can vouch for this member, or for another on its disk.
    pub(super) fn is_doubtful(&self, config: &Config) -> bool {
        self.trust == Fitness::Doubtful || self.disk_trust(config) == DiskTrust::Doubtful
    }

    fn disk_trust(&self, config: &Config) -> DiskTrust {
        self.proposer_client.announcement_on(config).map_or(DiskTrust::Unknown, |it| it.disk_trust)
    }

    pub(super) fn follow_lanes(&mut self, cx: &Cx) {
        let Some(config) = cx.membership().filter(|it| it.has_other_lanes(cx.shared.id)) else {
            self.awaits_lanes = false;
            return;
        };
        let may_serve = |peer: &PeerReplica| {
            peer.is_trusted_in(config)
                && peer.peer_status.as_ref().is_some_and(|it| !it.awaits_lanes)
        };
        self.awaits_lanes = match self.disk_trust(config) {
            DiskTrust::Trusted => false,
            DiskTrust::Doubtful => true,
            DiskTrust::Unknown => self.awaits_lanes && !self.peers.members(config).any(may_serve),
        } && !mutants::active(Mutant::TrustLaneAlone);
    }

    /// Compares this copy's log with the other members'. Every member that was not omitted holds
    /// every committed entry, so a log is complete if it is as new as that of any such member that
    /// has not been rolled back.
    fn evidence(&self, cx: &Cx, config: &Config, watermark: Option<Index>) -> Evidence {
        let (mut unheard, mut outdone) = (false, false);
        let mut may_omit = cx.durable.quorum() != QuorumState::All;
        // The peers whose logs look whole and are no newer, and how many are trusted.
        let (mut whole, mut trusted) = (SmallVec::<Placement, 4>::new(), 0);
        for peer in self.peers.members(config) {
            match peer.member_state(config) {
                Some(MemberState::Out) => {}
                Some(MemberState::Unconfirmed) | None => unheard = true,
                Some(MemberState::Member { log_end, .. }) if log_end > cx.durable.log.end() => {
                    outdone = true
                }
                Some(MemberState::Member { credit: Credit::Unchecked, .. }) => unheard = true,
                Some(MemberState::Member { credit, log_end, quorum, .. }) => {
                    if credit == Credit::Trusted && quorum == QuorumState::All {
                        return Evidence::Vouched;
                    }
                    trusted += usize::from(credit == Credit::Trusted);
                    let meets_watermark =
                        credit == Credit::Unvouched && Some(log_end.index) >= watermark;
                    // A log that has lost its end shows only what the quorum was at some earlier
                    // time. Ours is at least as new, so it shows any change up to that time too.
                    if credit == Credit::Trusted || meets_watermark {
                        may_omit |= quorum != QuorumState::All;
                        whole.push(peer.placement);
                    }
                }
            }
        }
        let is_whole = !cx.durable.damage.exists() && Some(cx.durable.log.end().index) >= watermark;
        let is_unrivalled = !unheard && !outdone;
        if may_omit {
            let needed = if mutants::active(Mutant::TrustOmitted) { 1 } else { 2 };
            let logs = whole.iter().map(|it| it.node).chain(is_whole.then_some(cx.shared.id));
            return match count_disks(logs) {
                _ if trusted >= needed => Evidence::Vouched,
                logs if logs > needed || (logs == 2 && is_unrivalled) => Evidence::Corroborated,
                _ if is_unrivalled => Evidence::Inconclusive,
                _ => Evidence::Lacking,
            };
        }
        let trusts_own_site = (!whole.is_empty() && mutants::active(Mutant::TrustSibling))
            || mutants::active(Mutant::TrustLoneDisk);
        if whole.iter().any(|it| it.site != cx.durable.placement.site)
            || (trusts_own_site && is_whole && watermark.is_some() && unheard && !outdone)
        {
            Evidence::Corroborated
        } else if is_unrivalled {
            Evidence::Unrivalled { alone: whole.is_empty() }
        } else {
            Evidence::Lacking
        }
    }
}
