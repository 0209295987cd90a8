//! Going on when the witness fails in the middle of a change.
//!
//! A member that has accepted a proposal commits nothing, since the proposal may be active. If no
//! witness says whether it is, the member **sets it aside**, and serves again under the old
//! configuration. That decides nothing: the acceptance stands, and a witness may still make the
//! proposal active. It is safe whether or not that has happened, for these reasons:
//!
//! - The view has every old member, so those that the proposal keeps lack nothing. None of them can
//!   go on under the proposal until it has left that view, and has waited out its leases again.
//! - Each joiner first gives up its seal. If the proposal is active, the joiner is a member that is out.
//!   It must not have restarted, since it might have been admitted, gone on alone, and forgotten that.
//! - Every shard has both sites before and after the change. So each site's image keeps the order of
//!   writes, and a member whose disk goes back is still checked against the other site.
//! - The proposal keeps three of four members. A view of three then has two of those, and they omit
//!   nobody, even if one has forgotten its acceptance.
//! - The member has accepted no other proposal under this configuration. An old disk could bring that
//!   one back, and it might leave the shard to that disk.
//! - A member that has set a proposal aside confirms no peer that has restarted.
//!
//! `journal/bugs/H5-witness-dies-during-a-change.md` shows why other proposals cannot be set aside.

use std::time::Duration;

use super::Replica;
use crate::membership::{AcceptorStep, Fitness};
use crate::mutants::{self, Mutant};
use crate::node::peers::PeerReplica;
use crate::node::shared::Cx;
use crate::types::config::{Config, ConfigId};
use crate::types::ids::Lsn;
use crate::types::time::Instant;
use crate::wire::message::MemberState;

/// How long a member waits for a witness before it sets a proposal aside. A standby takes over
/// sooner, and a joiner that has given up its seal needs another resync.
const PATIENCE: Duration = Duration::from_secs(2);

/// How far a copy has come in setting a proposal aside.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum SetAside {
    #[default]
    No,
    /// Its proposal has replaced another, and may not be set aside.
    Barred,
    /// It has had no witness since then.
    Waiting(Instant),
    /// It waits for the joiners to give up their seals.
    Asking(ConfigId),
    Done(ConfigId),
    /// As a joiner, it has given up its seal in this journal record.
    Unsealed(ConfigId, Lsn),
}

impl Replica {
    /// Whether this member has accepted a proposal that keeps it from committing.
    pub(super) fn is_bound(&self, cx: &Cx) -> bool {
        cx.durable.acceptor.accepted.as_ref().is_some_and(|proposal| {
            self.set_aside != SetAside::Done(proposal.id) || self.omission.member.is_some()
        })
    }

    /// What to tell the peers.
    pub(super) fn proposal_set_aside(&self, cx: &Cx) -> Option<ConfigId> {
        match self.set_aside {
            SetAside::No | SetAside::Barred | SetAside::Waiting(_) => None,
            SetAside::Asking(id) | SetAside::Done(id) => Some(id),
            SetAside::Unsealed(id, lsn) => cx.is_synced(lsn).then_some(id),
        }
    }

    pub(super) fn set_proposal_aside(&mut self, cx: &mut Cx) {
        let Some(config) = cx.membership().cloned() else { return self.give_up_seal(cx) };
        let shard = cx.durable.placement.shard;
        let Some(proposal) = cx.durable.acceptor.accepted.clone().filter(|proposal| {
            self.accepted == Some(proposal.id)
                && self.trust == Fitness::Trusted
                && config.may_outlast(proposal, shard)
        }) else {
            return;
        };
        self.set_aside = match self.set_aside {
            SetAside::Done(_) | SetAside::Barred => return,
            _ if self.proposer_client.has_witness() => SetAside::No,
            state @ (SetAside::Waiting(_) | SetAside::Asking(_)) => state,
            _ => SetAside::Waiting(cx.now),
        };
        if matches!(self.set_aside, SetAside::Waiting(since) if cx.has_passed(since + PATIENCE)) {
            self.set_aside = SetAside::Asking(proposal.id);
        }
        let is_unsealed = |peer: &PeerReplica| {
            let run = peer.peer_status.as_ref().map(|it| it.view_nonce.incarnation);
            let remembers = run.is_some_and(|it| proposal.is_proposed_to(peer.placement.node, it))
                || mutants::active(Mutant::SetAsideForgotten);
            remembers
                && peer.member_state(&config) == Some(MemberState::Out)
                && peer.set_aside(&config) == Some(proposal.id)
        };
        let mut joiners = proposal.members_of(shard).filter(|it| !config.has(it.node));
        let may_write = joiners.all(|it| self.peers.get(it.node).is_some_and(is_unsealed))
            || mutants::active(Mutant::SetAsideSealed);
        if self.set_aside == SetAside::Asking(proposal.id) && may_write {
            self.set_aside = SetAside::Done(proposal.id);
        }
    }

    /// As a copy that is out, does what a member asks, unless a witness may yet finish the change.
    fn give_up_seal(&mut self, cx: &mut Cx) {
        let Some(config) = &cx.durable.acceptor.active_config else { return };
        let asked = self.peers.members(config).filter_map(|peer| peer.set_aside(config)).max();
        let announcement = self.proposer_client.announcement_on(config);
        let is_under_way = announcement.is_some_and(|it| it.proposal.is_some());
        if let Some(id) = asked.filter(|_| !is_under_way)
            && !matches!(self.set_aside, SetAside::Unsealed(last, _) if last >= id)
        {
            self.proposer_client.persist(cx, AcceptorStep::Unseal);
            self.set_aside = SetAside::Unsealed(id, self.proposer_client.acceptor_lsn());
        }
    }

    /// Whether the members that `config` removes may hold leases that this copy gave after it had
    /// accepted `config`. An earlier run may have given them too.
    pub(super) fn may_have_outlasted(&self, cx: &Cx, config: &Config) -> bool {
        let shard = cx.durable.placement.shard;
        let may_have_served =
            self.accepted != Some(config.id) || self.set_aside == SetAside::Done(config.id);
        cx.durable.acceptor.accepted.as_ref() == Some(config)
            && may_have_served
            && cx.membership().is_some_and(|base| {
                base.may_outlast(config, shard)
                    && base.members_of(shard).any(|it| !config.has(it.node))
            })
            && !mutants::active(Mutant::LearnWithoutLeaseWait)
    }

    /// Comes under a postponed configuration once those leases have run out. The caller has closed
    /// those of the last view.
    pub(super) fn learn_once_fenced(&mut self, cx: &mut Cx) {
        let Some(config) = self.proposer_client.postponed.clone() else { return };
        let fenced_at = cx.membership().map(|base| self.peers.fenced_at(base, &config));
        if cx.has_passed(fenced_at.unwrap_or_default()) {
            self.come_under(cx, &config);
        }
    }
}
