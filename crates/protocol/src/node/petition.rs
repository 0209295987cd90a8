//! A replica's dealings with the witnesses, and with the member that stands in for them.

use std::time::Duration;

use super::host::Cx;
use super::ledger::Step;
use crate::config::{Config, Era, ProposerId, Reach, Term};
use crate::ids::{Lsn, NodeId, Peer, WitnessId};
use crate::log::Index;
use crate::membership::{Pledge, Poll, Report, Ruling, Takeover};
use crate::message::{Note, Progress};
use crate::status::Exposure;
use crate::tables::{Few, FewMap};
use crate::time::Instant;

/// How long our witness may be silent before we also turn to the others.
const SILENCE: Duration = Duration::from_secs(1);

/// The same for one that is connected but cannot decide.
const INDECISION: Duration = Duration::from_secs(3);

/// A rollback of a lone site that is shorter than this may go unnoticed.
const PROGRESS_PERIOD_EXPOSED: Duration = Duration::from_millis(100);
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Petition {
    /// The latest ruling of the term that we are sworn to, on the present connection.
    ruling: Option<Ruling>,
    /// Whether a proposer that can decide has told this run what is in force.
    confirmed: bool,
    /// The furthest that a witness that can decide has said the log reached. It outlasts the connection.
    voucher: Option<(Era, Option<Index>)>,
    /// Since when our own witness has been unable to decide.
    undecided_since: Option<Instant>,
    /// The highest term that any witness has told this run of.
    highest_term: Option<Term>,
    answered: Poll,
    /// What was committed at that poll.
    committed: Reach,
    /// A report speaks only of what is durable, so none goes out before this is.
    pledged: Lsn,
    reported: FewMap<ProposerId, Report, 1>,
    takeover: Takeover,
    /// Whether this run has had time to reach a witness, and has not.
    waited_for_witness: bool,
    /// Whether this run has heard a witness decide, and has sworn to no other since.
    witness_has_decided: bool,
    /// The member that we report to while no witness can be reached.
    member: Option<NodeId>,
    /// Members that have said on their present connections that they do not know the group.
    declined: Few<NodeId>,
    progress: Option<Progress>,
    next_progress: Instant,
}

impl Petition {
    pub(super) fn new() -> Petition {
        Petition {
            ruling: None,
            confirmed: false,
            voucher: None,
            undecided_since: None,
            highest_term: None,
            answered: Poll(0),
            committed: Reach::default(),
            pledged: Lsn(0),
            reported: FewMap::default(),
            takeover: Takeover::None,
            waited_for_witness: false,
            witness_has_decided: false,
            member: None,
            declined: Few::new(),
            progress: None,
            next_progress: Instant(0),
        }
    }

    pub(super) fn ruling(&self) -> Option<&Ruling> {
        self.ruling.as_ref()
    }

    /// The ruling, if it comes from a proposer that can decide and has `config` in force.
    pub(super) fn ruling_on(&self, config: &Config) -> Option<&Ruling> {
        let agrees = |ruling: &Ruling| ruling.in_force.as_ref().is_some_and(|c| c.id == config.id);
        self.ruling().filter(|ruling| ruling.decides && agrees(ruling))
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.confirmed
    }

    /// What the witnesses know of how far the log got in `era`, once one of them has spoken.
    pub(super) fn voucher(&self, era: Era) -> Option<Option<Index>> {
        self.voucher.filter(|(theirs, _)| *theirs == era).map(|(_, reached)| reached)
    }

    pub(super) fn takeover(&self) -> Takeover {
        self.takeover
    }

    pub(super) fn has_sole_witness(&self, cx: &Cx) -> bool {
        self.witness_has_decided || cx.host.witnesses.len() == 1
    }

    pub(super) fn answered(&self) -> Poll {
        self.answered
    }

    pub(super) fn committed(&self) -> Reach {
        self.committed
    }

    pub(super) fn pledged(&self) -> Lsn {
        self.pledged
    }

    /// Holds reports back until everything recorded so far is durable.
    pub(super) fn probe(&mut self, cx: &mut Cx) {
        self.pledged = cx.record_and_wait(Step::Probe);
    }

    pub(super) fn pledge(&mut self, cx: &mut Cx, pledge: Pledge) {
        if let Pledge::Swear(term) = pledge {
            self.takeover = self.takeover.after_oath(term);
            self.witness_has_decided &= !cx.copy.allegiance.is_change_of_witness(term);
            (self.ruling, self.undecided_since, self.answered) = (None, None, Poll(0));
            self.repeat_progress();
        }
        if let Pledge::InForce(config) = &pledge
            && cx.copy.allegiance.needs_confirmation_of(config)
            && self.ruling_on(config).is_none()
        {
            self.confirmed = false;
        }
        self.pledged = cx.record_and_wait(Step::Pledge(Box::new(pledge)));
    }

    /// Takes in a ruling, and returns what it says is in force if we are bound to listen.
    pub(super) fn hear(
        &mut self,
        cx: &mut Cx,
        from: ProposerId,
        mut ruling: Ruling,
    ) -> Option<Config> {
        let is_asked =
            from.witness().is_some() || Some(from) == self.member.map(ProposerId::Member);
        if !is_asked || ruling.term.proposer != from {
            return None;
        }
        if let Some(config) = &mut ruling.in_force {
            config.share_with(cx.copy.allegiance.in_force.as_ref());
            config.share_with(cx.copy.allegiance.adopted.as_ref());
        }
        self.highest_term = self.highest_term.max(from.witness().map(|_| ruling.term));
        if let Some(oath) = cx.copy.allegiance.swear(&ruling) {
            self.pledge(cx, oath);
        }
        let sworn = cx.copy.allegiance.sworn.filter(|sworn| sworn.proposer == from)?;
        self.ruling = Some(ruling).filter(|ruling| ruling.term == sworn);
        let confirms = self.ruling().is_some_and(|it| cx.copy.allegiance.is_confirmed_by(it));
        let Ruling { poll, in_force, voucher, .. } = self.ruling.clone()?;
        if let Some(config) = in_force.as_ref().filter(|_| confirms) {
            self.confirmed = true;
            if sworn.is_a_members() {
                self.takeover = Takeover::Complete(cx.copy.allegiance.witness_term);
            } else {
                self.witness_has_decided = true;
                self.voucher = self.voucher.max(Some((config.id.era, voucher)));
            }
        }
        if poll > self.answered {
            self.answered = poll;
            self.committed = Reach { era: cx.copy.era, index: cx.copy.log.committed().index };
            self.probe(cx);
        }
        in_force
    }

    /// Forgets what was said to and by a proposer, whose connection has ended or is no longer used.
    pub(super) fn lose(&mut self, proposer: ProposerId) {
        self.reported.remove(proposer);
        self.ruling.take_if(|ruling| ruling.term.proposer == proposer);
        self.declined.retain(|node| ProposerId::Member(*node) != proposer);
    }

    pub(super) fn handle_decline(&mut self, node: NodeId) {
        if self.member == Some(node) && !self.declined.contains(&node) {
            self.declined.push(node);
        }
    }

    /// Gives a node that has just started time to reach a witness. It must not wait for ever, because
    /// members that lost it and the witness together cannot take over until it reports to them.
    pub(super) fn wait_for_witness(&mut self, cx: &mut Cx) {
        let is_waiting =
            !self.confirmed && !self.waited_for_witness && !cx.host.reaches_a_witness();
        if is_waiting && cx.membership().is_some_and(Config::has_spare_member) {
            self.waited_for_witness = cx.has_passed(cx.host.sessions.awake_since() + SILENCE);
        }
    }

    /// Whether a member should act as the proposer. A node that has only just started first waits
    /// for a witness, unless it has a sign that the members have taken over.
    pub(super) fn needs_member(&self, cx: &Cx) -> bool {
        let allegiance = &cx.copy.allegiance;
        !cx.host.reaches_a_witness()
            && (self.confirmed
                || self.waited_for_witness
                || allegiance.sworn.is_some_and(Term::is_a_members))
            && allegiance.in_force.as_ref().is_some_and(Config::has_spare_member)
    }

    /// The member to report to: the first within reach, so that all who reach it agree.
    pub(super) fn best_member(&self, cx: &Cx) -> Option<NodeId> {
        let config = cx.copy.allegiance.in_force.as_ref().filter(|_| self.needs_member(cx))?;
        let is_in_reach = |node| node == cx.host.id || cx.host.sessions.is_up(Peer::Node(node));
        let mut members = config.members.iter().map(|seat| seat.node);
        members.find(|node| is_in_reach(*node) && !self.declined.contains(node))
    }

    /// Reports to `member` from now on. Returns the member that this replaces, which must be told.
    pub(super) fn turn_to(&mut self, member: Option<NodeId>) -> Option<NodeId> {
        let former =
            std::mem::replace(&mut self.member, member).filter(|it| Some(*it) != member)?;
        self.reported.remove(ProposerId::Member(former));
        self.ruling.take_if(|ruling| ruling.term.proposer == ProposerId::Member(former));
        Some(former)
    }

    /// Sends `report` wherever it is news. Returns true if that includes this node's own proposer,
    /// to which the caller must hand it.
    pub(super) fn report(&mut self, cx: &mut Cx, report: &Report) -> bool {
        let own = cx.copy.allegiance.witness_term.and_then(|term| term.proposer.witness());
        let own = own.or(cx.host.witnesses.first().copied());
        let turning = cx.host.witnesses.len() > 1 && self.has_lost_faith(cx, own)
            || own.is_some_and(|own| !cx.host.witnesses.contains(&own));
        let successor = self.successor(cx);
        let is_wanted = |witness: &WitnessId| {
            (turning || [own, successor].contains(&Some(*witness)))
                && cx.host.sessions.is_up(Peer::Witness(*witness))
        };
        let witnesses = cx.host.witnesses.iter().copied().filter(is_wanted);
        let mut proposers: Few<_> = witnesses.map(ProposerId::Witness).collect();
        proposers.extend(self.member.map(ProposerId::Member));
        proposers.retain(|proposer| self.reported.get(*proposer) != Some(report));
        for proposer in &proposers {
            self.reported.insert(*proposer, report.clone());
            let peer = match *proposer {
                ProposerId::Witness(witness) => Peer::Witness(witness),
                ProposerId::Member(node) if node == cx.host.id => continue,
                ProposerId::Member(node) => Peer::Node(node),
            };
            let note = Note::Report(cx.copy.layout.key, Box::new(report.clone()));
            cx.host.sessions.send(peer, cx.group, note);
        }
        proposers.contains(&ProposerId::Member(cx.host.id))
    }

    /// The witness that the members may have gone to before they were lost. A copy that is out
    /// reports there as well, since a promotion needs one witness to hear all of a site's images.
    fn successor(&self, cx: &Cx) -> Option<WitnessId> {
        let ruling = self.ruling().filter(|it| !it.hears_all && cx.membership().is_none())?;
        self.highest_term.filter(|term| *term > ruling.term)?.proposer.witness()
    }

    fn has_lost_faith(&mut self, cx: &mut Cx, own: Option<WitnessId>) -> bool {
        let Some(own) = own.map(Peer::Witness) else { return false };
        if self.ruling().is_some_and(|ruling| ruling.decides) {
            self.undecided_since = None;
            return false;
        }
        let since = *self.undecided_since.get_or_insert(cx.now);
        let silent_since = cx.host.sessions.silent_since(own);
        (!cx.host.sessions.is_up(own) && cx.has_passed(silent_since + SILENCE))
            || cx.has_passed(since + INDECISION)
    }

    /// A witness has connected.
    pub(super) fn repeat_progress(&mut self) {
        self.progress = None;
    }

    /// Tells every witness, so that a standby's figures stay true as well.
    ///
    /// A member that is not `trusted` tells only what is at risk. Even an old disk's count is a
    /// lower bound, and trust may be long in coming to a survivor whose witness has lost the count.
    pub(super) fn report_progress(&mut self, cx: &mut Cx, trusted: bool, at_risk: Exposure) {
        let has_something_to_tell = trusted || at_risk != Exposure::default();
        let Some(config) = cx.membership().filter(|_| has_something_to_tell) else { return };
        let period = config
            .exposure_of(cx.copy.seat.shard)
            .map_or(PROGRESS_PERIOD, |_| PROGRESS_PERIOD_EXPOSED);
        let committed = trusted.then(|| cx.copy.log.committed().index);
        let progress = Progress { config: config.id, committed, at_risk };
        let urgent = self
            .progress
            .is_none_or(|last| last.config != config.id || last.committed.is_some() != trusted);
        let news = urgent.then(|| Note::InForce {
            key: cx.copy.layout.key,
            config: config.clone(),
            sworn: cx.copy.allegiance.sworn,
        });
        if self.progress != Some(progress) && (urgent || cx.has_passed(self.next_progress)) {
            // The first write after a change is worth telling of at once.
            self.next_progress = if urgent { cx.now } else { cx.now + period };
            self.progress = Some(progress);
            for witness in &cx.host.witnesses {
                for note in news.iter().cloned().chain([Note::Progress(progress)]) {
                    cx.host.sessions.send(Peer::Witness(*witness), cx.group, note);
                }
            }
        }
    }
}
