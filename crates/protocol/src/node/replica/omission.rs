//! Committing without one member, while no witness can remove it.
//!
//! An entry normally commits when every member has it, and only the witness can shrink the
//! membership. If each site has two members of a shard and any of them has no witness, the
//! sequencer logs [`Quorum::AllButOne`]. That entry commits at every member, so each durably knows
//! that the others may go on without it. If a member then fails, the others open a view that
//! **omits** it. The configuration does not change, and the witness's term is left alone. When
//! every member has a witness again, a view with all of them logs [`Quorum::All`].
//!
//! It is safe for four reasons:
//!
//! - Any two such views share two members, and a view opens on the newest log. So at most one member
//!   lacks committed entries, and every entry is still in both sites. As in Viewstamped Replication, the
//!   members first promise one number for the view, or an omitted log could carry a higher one.
//! - The members wait out the leases that they gave to the omitted one, which then serves nothing.
//! - A member that may have been omitted is never believed alone: not by the witness
//!   (`membership/quorum.rs`), and not by a peer that has restarted (`trust.rs`).
//! - So the witness keeps two members of the shard. One of them is in any view of three, and leaves
//!   it before it accepts the change. In case that one forgets the change, a member omits only a peer
//!   that it has heard from since it restarted.
//!
//! An omitted member that returns is sent the entries that it lacks by the next view. If it is too
//! far behind for that, it is resynced like any joiner and is then **readmitted** by its source.
//! That needs no witness either, since it only gives a member a newer image.
//!
//! `journal/two-faults.md` gives the reasons for this design, and its limits.

use super::Replica;
use crate::log::Quorum;
use crate::membership::{AcceptorStep, Fitness, Image, Omissions};
use crate::mutants::{self, Mutant};
use crate::node::Step;
use crate::node::durable_state::DurableReplica;
use crate::node::peers::PeerReplica;
use crate::node::shared::Cx;
use crate::node::view::OpenView;
use crate::types::config::{Config, Seal};
use crate::types::ids::{Lsn, NodeId};
use crate::wire::message::{MemberState, QuorumState, Readiness};

/// One member's part in choosing whom to omit.
#[derive(Clone, Copy, Default)]
pub(super) struct Omission {
    /// The only member that this one cannot work with, if there is just one.
    pub(super) suspect: Option<NodeId>,
    /// The member that this copy's next view must omit. Its view nonce is good for no other view.
    pub(super) member: Option<NodeId>,
    /// Whether the leases that this copy gave to that member have run out.
    pub(super) is_fenced: bool,
    /// The view number that this copy has promised with its present view nonce, and the journal
    /// record of that promise.
    pub(super) promise: Option<(u32, Lsn)>,
}

impl DurableReplica {
    /// What the log says about the quorum. That counts only while each site has two members.
    pub(in crate::node) fn quorum(&self) -> QuorumState {
        let applies = |config: &Config| config.has_two_a_site(self.placement.shard);
        let mut quorums = self.log.quorums();
        match quorums.next().filter(|_| self.acceptor.membership().is_some_and(applies)) {
            None => QuorumState::All,
            Some(committed) if quorums.any(|pending| pending != committed) => QuorumState::Changing,
            Some(Quorum::All) => QuorumState::All,
            Some(Quorum::AllButOne) => QuorumState::AllButOne,
        }
    }
}

impl Replica {
    pub(super) fn omissions(&self, cx: &Cx) -> Omissions {
        let may_be_omitted = cx.durable.quorum() != QuorumState::All;
        let reconnected =
            self.proposer_client.reconnected().iter().copied().filter(|_| may_be_omitted);
        Omissions {
            may_be_omitted,
            omitted: cx.durable.omitted.clone(),
            reconnected: reconnected.collect(),
        }
    }

    /// As the sequencer of a view with every member, logs the quorum that the members' witnesses call for.
    pub(super) fn follow_witnesses(&mut self, cx: &mut Cx) {
        let Some(config) = cx.membership().filter(|_| self.omission.member.is_none()) else {
            return;
        };
        let has_witness =
            |peer: &PeerReplica| peer.peer_status.as_ref().is_some_and(|it| it.has_witness);
        let all_have_one =
            self.proposer_client.has_witness() && self.peers.members(config).all(has_witness);
        let wanted = match config.has_two_a_site(cx.durable.placement.shard) && !all_have_one {
            true => Quorum::AllButOne,
            false => Quorum::All,
        };
        if let Some(view) = self.view.as_mut().filter(|view| view.is_established()) {
            view.set_quorum(cx, wanted);
        }
    }

    /// Confirms the configuration of a node that has restarted, without a witness. Any newer
    /// configuration would have kept one of the other members, and that member would be busy with
    /// it. While the others have a witness, the node waits for that witness instead, so that it
    /// learns of the node's new incarnation.
    pub(super) fn seek_confirmation(&mut self, cx: &Cx) {
        let Some(config) = cx.membership().filter(|_| !self.proposer_client.is_confirmed()) else {
            return;
        };
        let confirms = |peer: &PeerReplica| {
            let lacks_witness = peer.peer_status.as_ref().is_some_and(|it| !it.has_witness);
            let is_unbound =
                peer.set_aside(config).is_none() || mutants::active(Mutant::ConfirmBesideProposal);
            is_unbound
                && matches!(peer.member_state(config), Some(MemberState::Member { readiness, quorum, .. })
                if (lacks_witness || quorum != QuorumState::All) && readiness != Readiness::Busy)
        };
        let mut members = self.peers.members(config);
        let is_confirmed = match mutants::active(Mutant::ConfirmByOnePeer) {
            true => members.any(|peer| peer.member_state(config).is_some()),
            false => config.has_two_a_site(cx.durable.placement.shard) && members.all(confirms),
        };
        if is_confirmed {
            self.proposer_client.confirm();
        }
    }

    /// Chooses the member to omit, and leaves the view if that choice has changed. A member that
    /// suspects nobody follows the others' choice, so that three agree when two cannot reach each
    /// other.
    pub(super) fn choose_omission(&mut self, cx: &mut Cx) {
        let (mut suspect, mut member) = (None, None);
        let may_omit = cx.durable.quorum() == QuorumState::AllButOne
            || mutants::active(Mutant::OmitWithoutConsent)
                && self.proposer_client.announcement().is_none();
        if let Some(config) = cx.membership().filter(|_| may_omit).cloned()
            && config.has_two_a_site(cx.durable.placement.shard)
        {
            match self.peers.suspects_to_omit(cx, &config)[..] {
                [] => {
                    member = self.most_suspected(cx, &config).filter(|node| *node != cx.shared.id)
                }
                [only] => (suspect, member) = (Some(only), Some(only)),
                _ => {}
            }
        }
        let member = member.filter(|node| self.may_omit(*node));
        self.omission.suspect = suspect;
        if std::mem::replace(&mut self.omission.member, member) != member {
            self.omission.is_fenced = false;
            self.leave_view(cx);
        }
    }

    /// Whether this copy may omit `peer`. Before this node restarted, it and `peer` may have
    /// accepted a configuration of just those two, which an old disk would not show. A peer that
    /// had not accepted it by the time that it was heard [never will](Omissions::reconnected).
    fn may_omit(&self, peer: NodeId) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.was_heard_unbound)
            || mutants::active(Mutant::OmitUnheard)
    }

    fn most_suspected(&self, cx: &Cx, config: &Config) -> Option<NodeId> {
        let is_omitted = |node| cx.durable.omitted.contains(&node);
        // A suspect that suspects nobody itself must judge as the others do, or no three would agree.
        let has_witness = |node| match self.peers.get(node) {
            Some(peer) => peer.peer_status.as_ref().is_some_and(|it| it.has_witness),
            None => node == cx.shared.id && self.proposer_client.has_witness(),
        };
        let suspects = || {
            self.peers.members(config).filter_map(|peer| {
                let MemberState::Member { suspect, .. } = peer.member_state(config)? else {
                    return None;
                };
                let (accuser, suspect) = (peer.placement.node, suspect?);
                // Of two that cannot work together, keep the one that has a witness. If the other's
                // site then fails, the witness can go on with this one's. That must hold after the
                // omission too, since nobody else may suspect the other.
                if !has_witness(accuser) && has_witness(suspect) && !is_omitted(suspect) {
                    return Some(accuser);
                }
                // Ignore the suspicions of a member that was omitted before. It is behind already, so
                // it is the cheapest to go on without.
                (!is_omitted(accuser)).then_some(suspect)
            })
        };
        suspects().max_by_key(|node| (suspects().filter(|it| it == node).count(), *node))
    }

    /// Waits out the leases of the omitted member. The caller has closed those of the last view.
    pub(super) fn fence_omitted(&mut self, cx: &mut Cx) {
        if let Some(peer) = self.omission.member.and_then(|node| self.peers.get(node)) {
            self.omission.is_fenced = self.omission.is_fenced
                || cx.has_passed(peer.fenced_at())
                || mutants::active(Mutant::OmitWithoutLeaseWait);
        }
    }

    /// The other members that take part in this copy's present or next view.
    pub(super) fn participants<'a>(
        &'a self,
        config: &'a Config,
    ) -> impl Iterator<Item = &'a PeerReplica> {
        self.peers.members(config).filter(|peer| Some(peer.placement.node) != self.omission.member)
    }

    /// Promises a number for the next view: a new one, and as high as any other participant's.
    ///
    /// The log alone says whether that is needed. A configuration that cannot omit anybody may grow
    /// into one that can, with no view completed in between. The member that is then omitted must
    /// not have entered a view whose number the others go on to use.
    pub(super) fn promise_view(&mut self, cx: &mut Cx) {
        let is_needed = self.view.is_none()
            && self.proposer_client.is_confirmed()
            && cx.durable.log.quorums().any(|quorum| quorum == Quorum::AllButOne)
            && !mutants::active(Mutant::ReuseViewNumber);
        let Some(config) = cx.membership().filter(|_| is_needed) else { return };
        let offers = self.participants(config).filter(|peer| peer.fresh_view_nonce().is_some());
        let least = offers.filter_map(|peer| match peer.member_state(config)? {
            MemberState::Member { next_view, log_end, .. } => {
                next_view.or(Some(log_end.view.number + 1))
            }
            _ => None,
        });
        let least = least.fold(cx.durable.log.end().view.number + 1, u32::max);
        if self.omission.promise.is_some_and(|(number, _)| number < least) {
            self.leave_view(cx);
        }
        if self.omission.promise.is_none() {
            let number = least.max(cx.durable.promised_view + 1);
            cx.record(Step::PromiseView(number));
            self.proposer_client.probe(cx);
            self.omission.promise = Some((number, self.proposer_client.acceptor_lsn()));
        }
    }

    /// Takes the members that have caught up off the list of the omitted. A member has caught up
    /// once it has entered our last view, or a later one. Between views it is also enough that its
    /// log ends with our last entry, for the view that omitted it may have committed nothing.
    pub(super) fn forget_omissions(&mut self, cx: &mut Cx) {
        let Some(config) = cx.membership() else { return };
        let is_behind =
            |node: &NodeId| match self.peers.get(*node).and_then(|it| it.member_state(config)) {
                Some(MemberState::Member { log_end, last_entry, .. }) => {
                    let lacks_nothing =
                        self.view.is_none() && last_entry == cx.durable.log.last_entry();
                    log_end.view < cx.durable.log.end().view && !lacks_nothing
                }
                _ => true,
            };
        if !cx.durable.omitted.iter().all(is_behind) {
            let behind = cx.durable.omitted.iter().copied().filter(is_behind).collect();
            cx.record(Step::Omit(behind));
            self.sources.drop_unwanted(cx);
        }
    }

    /// The configuration from which this copy may feed resyncs, if any. One that may have been omitted
    /// is known to be current only inside a view, and feeds only while that view omits somebody else.
    pub(super) fn config_for_resync(&self, cx: &Cx) -> Option<Config> {
        let is_fit = self.trust == Fitness::Trusted
            && self.proposer_client.is_confirmed()
            && cx.durable.acceptor.accepted.is_none();
        let config = cx.membership().filter(|_| is_fit)?;
        if cx.durable.quorum() == QuorumState::All {
            return Some(config.clone());
        }
        let in_view = self.view.as_ref().is_some_and(OpenView::is_established);
        let omitted = self.omission.member.filter(|_| in_view || self.sources.is_frozen())?;
        Some(config.without(omitted))
    }

    /// Makes the staged layer this member's image. The source sealed it while holding every
    /// committed entry.
    pub(super) fn handle_readmission(&mut self, cx: &mut Cx, seal: Seal) {
        let acceptor = &cx.durable.acceptor;
        if acceptor.seal == Some(seal)
            && acceptor.image != Image::Current
            && acceptor.accepted.is_none()
            && acceptor.active_config.as_ref().is_some_and(|config| config.has(cx.shared.id))
        {
            self.joiner.stop(true);
            self.proposer_client.persist(cx, AcceptorStep::Readmit);
            self.proposer_client.confirm();
            self.trust = Fitness::Unvouched;
            self.leave_view(cx);
        }
    }
}
