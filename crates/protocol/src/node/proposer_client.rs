//! A replica's client of the witnesses.
//!
//! The replica sends its report to the witness whose term it has promised, and takes announcements
//! from it. If that witness is silent or cannot decide, the replica reports to the standbys as
//! well, and withdraws those reports once it has a witness that decides. A member also sends its shard's progress to every witness, which keeps it as the
//! watermark.

use std::time::Duration;

use super::durable_state::Step;
use super::shared::Cx;
use crate::membership::{AcceptorStep, Announcement, HealthCheck, Image, Report};
use crate::mutants::{self, Mutant};
use crate::types::config::{Config, ConfigId, LogPoint, TailLimit, Term, Timeline};
use crate::types::ids::{Lsn, NodeId, Peer, WitnessId};
use crate::types::position::Index;
use crate::types::status::Exposure;
use crate::types::time::Instant;
use crate::util::tables::{SmallMap, SmallVec};
use crate::wire::message::{GroupMessage, Progress};
use crate::wire::named::Named;

/// How long our witness may be silent before we also turn to the others.
const SILENCE: Duration = Duration::from_secs(1);

/// How long our witness may be connected but unable to decide before we also turn to the others.
const INDECISION: Duration = Duration::from_secs(3);

/// How often progress is reported while the shard's members lie in one site, so that the count
/// of the writes at risk is recent.
const PROGRESS_PERIOD_EXPOSED: Duration = Duration::from_millis(100);
const PROGRESS_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct ProposerClient {
    /// The latest announcement of the term that we have promised, on the present connection.
    announcement: Option<Announcement>,
    /// Whether the copy has learnt since it started that its configuration is the newest, from a
    /// witness that can decide or from all the other members.
    confirmed: bool,
    /// Whether this run made the copy's first promise, and has yet to be trusted.
    is_founding: bool,
    /// A newer active configuration, which the copy cannot come under until some leases have run out.
    pub(super) postponed: Option<Config>,
    /// Whether the copy has made a promise since it was last confirmed.
    has_promised_since: bool,
    /// Whether this run has heard a witness decide, and has promised no other since.
    witness_has_decided: bool,
    /// The promise before the present one, if the copy may go back to it.
    earlier_promise: Option<Term>,
    /// The highest watermark from a witness that can decide. It outlasts the connection.
    watermark: Option<(Timeline, Option<Index>)>,
    /// Since when our own witness has been unable to decide.
    undecided_since: Option<Instant>,
    /// The highest term that any witness has told this run of.
    highest_term: Option<Term>,
    answered: HealthCheck,
    /// The commit position at the last health check that this copy answered.
    committed: LogPoint,
    /// The other copies of the shard that have connected since that health check.
    reconnected: SmallVec<NodeId>,
    /// The journal record that must be durable before a report goes out, so that a report tells
    /// only of durable state.
    acceptor_lsn: Lsn,
    reported: SmallMap<WitnessId, Report, 1>,
    progress: Option<Progress>,
    /// The configuration under which this copy, being out, has last vouched at the witnesses.
    vouched: Option<ConfigId>,
    next_progress: Instant,
    /// What the witnesses were last sent after the active configuration.
    tail_limits: Vec<TailLimit>,
}

impl ProposerClient {
    pub(super) fn new() -> ProposerClient {
        ProposerClient {
            announcement: None,
            confirmed: false,
            is_founding: false,
            postponed: None,
            has_promised_since: false,
            witness_has_decided: false,
            earlier_promise: None,
            watermark: None,
            undecided_since: None,
            highest_term: None,
            answered: HealthCheck(0),
            committed: LogPoint::default(),
            reconnected: SmallVec::new(),
            acceptor_lsn: Lsn(0),
            reported: SmallMap::default(),
            progress: None,
            vouched: None,
            next_progress: Instant(0),
            tail_limits: Vec::new(),
        }
    }

    pub(super) fn announcement(&self) -> Option<&Announcement> {
        self.announcement.as_ref()
    }

    /// The announcement, if it comes from a witness that can decide and whose active configuration
    /// is `config`.
    pub(super) fn announcement_on(&self, config: &Config) -> Option<&Announcement> {
        let agrees = |announcement: &Announcement| {
            announcement.active_config.as_ref().is_some_and(|c| c.id == config.id)
        };
        self.announcement().filter(|announcement| announcement.decides && agrees(announcement))
    }

    pub(super) fn is_founding(&self) -> bool {
        self.is_founding
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.confirmed && self.postponed.is_none()
    }

    pub(super) fn confirm(&mut self) {
        (self.confirmed, self.has_promised_since) = (true, false);
    }

    /// Waits for a witness's next word, as after a start.
    pub(super) fn drop_confirmation(&mut self) {
        (self.confirmed, self.witness_has_decided) = (false, false);
    }

    /// Drops a confirmation from an earlier term, whose witness may have been replaced unawares.
    pub(super) fn require_recent_confirmation(&mut self) {
        self.confirmed &= !self.has_promised_since;
    }

    /// Whether a witness that can decide is within reach.
    pub(super) fn has_witness(&self) -> bool {
        self.announcement().is_some_and(|announcement| announcement.decides)
    }

    /// Whether no other witness can still be deciding with this copy's peers.
    pub(super) fn has_sole_witness(&self, cx: &Cx) -> bool {
        self.witness_has_decided || cx.shared.witnesses.len() == 1
    }

    pub(super) fn can_go_back(&self, cx: &Cx) -> bool {
        self.earlier_promise
            .is_some_and(|it| cx.shared.connections.is_up(Peer::Witness(it.witness)))
    }

    /// The watermark in `timeline`. The outer `None` means that no witness has answered yet, and
    /// the inner one that the witness knows of no watermark.
    pub(super) fn watermark(&self, timeline: Timeline) -> Option<Option<Index>> {
        self.watermark.filter(|(theirs, _)| *theirs == timeline).map(|(_, reached)| reached)
    }

    pub(super) fn answered(&self) -> HealthCheck {
        self.answered
    }

    pub(super) fn committed(&self) -> LogPoint {
        self.committed
    }

    pub(super) fn acceptor_lsn(&self) -> Lsn {
        self.acceptor_lsn
    }

    /// Holds reports back until everything recorded so far is durable.
    pub(super) fn probe(&mut self, cx: &mut Cx) {
        self.acceptor_lsn = cx.record_and_wait(Step::Probe);
    }

    pub(super) fn persist(&mut self, cx: &mut Cx, step: AcceptorStep) {
        if let AcceptorStep::Promise(term) = step {
            self.is_founding |= cx.durable.acceptor.promised.is_none();
            self.witness_has_decided &=
                cx.durable.acceptor.promised.is_some_and(|last| last.witness == term.witness);
            (self.announcement, self.undecided_since, self.answered) = (None, None, HealthCheck(0));
            (self.has_promised_since, self.earlier_promise) = (true, None);
            self.repeat_progress();
        }
        self.acceptor_lsn = cx.record_and_wait(Step::Acceptor(Box::new(step)));
    }

    pub(super) fn note_reconnection(&mut self, peer: NodeId) {
        if !self.reconnected.contains(&peer) {
            self.reconnected.push(peer);
        }
    }

    pub(super) fn reconnected(&self) -> &[NodeId] {
        &self.reconnected
    }

    /// Takes in an announcement. Returns its active configuration if this copy has promised its
    /// term.
    pub(super) fn hear(
        &mut self,
        cx: &mut Cx,
        from: WitnessId,
        mut announcement: Announcement,
        is_trusted: bool,
    ) -> Option<Config> {
        if let Some(config) = &mut announcement.active_config {
            config.share_with(cx.durable.acceptor.active_config.as_ref());
            config.share_with(cx.durable.acceptor.accepted.as_ref());
        }
        self.highest_term = self.highest_term.max(Some(announcement.term));
        if let Some(step) = cx.durable.acceptor.answer(&announcement) {
            let earlier = cx.durable.acceptor.promise_before(announcement.term, is_trusted);
            self.persist(cx, step);
            self.earlier_promise = earlier;
        } else if let Some(step) = cx.durable.acceptor.go_back(&announcement, self.earlier_promise)
        {
            self.persist(cx, step);
            // The first witness may still hold the very report that this copy would now send.
            self.reported = SmallMap::default();
            cx.shared.connections.send(Peer::Witness(from), cx.group, GroupMessage::Withdraw);
        }
        let promised = cx.durable.acceptor.promised.filter(|promised| promised.witness == from)?;
        self.announcement = Some(announcement).filter(|announcement| announcement.term == promised);
        let Announcement { decides, health_check, active_config, watermark, .. } =
            self.announcement.clone()?;
        if let Some(config) = active_config.as_ref().filter(|_| decides) {
            self.confirm();
            (self.witness_has_decided, self.earlier_promise) = (true, None);
            self.watermark = self.watermark.max(Some((config.id.timeline, watermark)));
        }
        if health_check > self.answered {
            self.answered = health_check;
            self.reconnected.clear();
            self.committed =
                LogPoint { timeline: cx.durable.timeline, index: cx.durable.log.committed().index };
            self.probe(cx);
        }
        active_config
    }

    pub(super) fn lose(&mut self, witness: WitnessId) {
        self.reported.remove(witness);
        self.announcement.take_if(|announcement| announcement.term.witness == witness);
    }

    /// Takes back this copy's reports, which would otherwise stand for as long as the connections do.
    pub(super) fn withdraw(&mut self, cx: &mut Cx) {
        for witness in std::mem::take(&mut self.reported).keys() {
            cx.shared.connections.send(Peer::Witness(witness), cx.group, GroupMessage::Withdraw);
        }
    }

    /// Sends `report` to each witness that should have it and has not had it yet.
    pub(super) fn report(&mut self, cx: &mut Cx, report: &Report) {
        let own = report.promised.map(|promised| promised.witness).or(cx
            .shared
            .witnesses
            .first()
            .copied());
        let turning = cx.shared.witnesses.len() > 1 && self.has_lost_faith(cx, own)
            || own.is_some_and(|own| !cx.shared.witnesses.contains(&own));
        let successor = self.successor(cx);
        for witness in &cx.shared.witnesses {
            let peer = Peer::Witness(*witness);
            let wanted = turning || [own, successor].contains(&Some(*witness));
            let addressed = wanted && cx.shared.connections.is_up(peer);
            if addressed && self.reported.get(*witness) != Some(report) {
                let mut brief = Box::new(report.clone());
                let named =
                    Named::leave_out(brief.config_slots(), |it| self.has_exchanged(*witness, it));
                let message = GroupMessage::Report(cx.durable.layout.key, brief, named);
                cx.shared.connections.send(peer, cx.group, message);
                self.reported.insert(*witness, report.clone());
            }
            let withdraws = self.has_witness() && !mutants::active(Mutant::KeepReportAtStandby);
            if !wanted && withdraws && self.reported.get(*witness).is_some() {
                self.reported.remove(*witness);
                cx.shared.connections.send(peer, cx.group, GroupMessage::Withdraw);
            }
        }
    }

    /// Whether `witness` has a standing report of ours, and that or its announcement has `config`.
    fn has_exchanged(&self, witness: WitnessId, config: &Config) -> bool {
        let announced = self.announcement.iter().filter(|it| it.term.witness == witness);
        self.reported.get(witness).is_some_and(|last| {
            last.configs().chain(announced.flat_map(Announcement::configs)).any(|it| it == config)
        })
    }

    /// Puts back the configurations that an announcement has only named, or else asks for it again.
    pub(super) fn complete(
        &mut self,
        cx: &mut Cx,
        announcement: &mut Announcement,
        named: Named,
    ) -> bool {
        let witness = announcement.term.witness;
        let last = self.announcement.as_ref().filter(|it| it.term.witness == witness);
        let find = |id| last?.configs().find(|it| it.id == id);
        let is_whole = named.put_back(announcement.config_slots(), find).is_some();
        if !is_whole {
            self.announcement.take_if(|it| it.term.witness == witness);
            cx.shared.connections.send(Peer::Witness(witness), cx.group, GroupMessage::Repeat);
        }
        is_whole
    }

    pub(super) fn repeat_report(&self, cx: &mut Cx, witness: WitnessId) {
        if let Some(last) = self.reported.get(witness).cloned().map(Box::new) {
            let message = GroupMessage::Report(cx.durable.layout.key, last, Named::default());
            cx.shared.connections.send(Peer::Witness(witness), cx.group, message);
        }
    }

    /// The witness that the members may have gone to before they were lost. A copy that is out
    /// reports there as well, since a promotion needs one witness to hear all of a site's images.
    fn successor(&self, cx: &Cx) -> Option<WitnessId> {
        let announcement =
            self.announcement().filter(|it| !it.hears_all && cx.membership().is_none())?;
        self.highest_term.filter(|term| *term > announcement.term).map(|term| term.witness)
    }

    fn has_lost_faith(&mut self, cx: &mut Cx, own: Option<WitnessId>) -> bool {
        let Some(own) = own.map(Peer::Witness) else { return false };
        if self.has_witness() {
            self.undecided_since = None;
            return false;
        }
        let since = *self.undecided_since.get_or_insert(cx.now);
        let silent_since = cx.shared.connections.silent_since(own);
        (!cx.shared.connections.is_up(own) && cx.has_passed(silent_since + SILENCE))
            || cx.has_passed(since + INDECISION)
    }

    /// Makes the next progress report go out at once, for a witness that has just connected.
    pub(super) fn repeat_progress(&mut self) {
        (self.progress, self.vouched) = (None, None);
    }

    /// As a stale copy, tells the witnesses a member's count, which the member may not live to do.
    pub(super) fn pass_on_count(&mut self, cx: &mut Cx, progress: Progress) {
        if self.progress != Some(progress) && cx.has_passed(self.next_progress) {
            (self.progress, self.next_progress) =
                (Some(progress), cx.now + PROGRESS_PERIOD_EXPOSED);
            for witness in cx.shared.witnesses.iter().copied().map(Peer::Witness) {
                cx.shared.connections.send(witness, cx.group, GroupMessage::Progress(progress));
            }
        }
    }

    /// Sends the shard's progress to every witness, so that a standby's figures stay true as well.
    ///
    /// A member that is not `trusted` reports only what is at risk. Even an old disk's count is a
    /// lower bound, and a survivor whose witness has lost the count may not be trusted for a long
    /// time. The progress `is_known` if the witnesses have saved it as recorders.
    pub(super) fn report_progress(
        &mut self,
        cx: &mut Cx,
        trusted: bool,
        at_risk: Exposure,
        is_known: bool,
    ) {
        self.is_founding &= !trusted;
        let Some(config) = cx.membership() else { return self.vouch_for_survivor(cx) };
        // A witness can save a survivor's claim only once it has been told the configuration.
        let is_exposed = config.exposure_of(cx.durable.placement.shard).is_some();
        if !trusted && !is_exposed && at_risk == Exposure::default() {
            return;
        }
        let period = if is_exposed { PROGRESS_PERIOD_EXPOSED } else { PROGRESS_PERIOD };
        let committed = trusted.then(|| cx.durable.log.committed().index);
        let progress = Progress { config: config.id, committed, at_risk };
        let urgent = self
            .progress
            .is_none_or(|last| last.config != config.id || last.committed.is_some() != trusted);
        if is_known && !urgent {
            return;
        }
        let informed = self.announcement_on(config).map(|it| it.term.witness);
        let news = urgent.then(|| GroupMessage::Active {
            key: cx.durable.layout.key,
            config: config.clone(),
            promised: cx.durable.acceptor.promised,
        });
        if self.progress != Some(progress) && (urgent || cx.has_passed(self.next_progress)) {
            // The first write after a change of configuration or trust is reported at once.
            self.next_progress = if urgent { cx.now } else { cx.now + period };
            self.progress = Some(progress);
            if urgent {
                self.tail_limits.clear();
            }
            for witness in &cx.shared.witnesses {
                let news = news.iter().filter(|_| informed != Some(*witness));
                for message in news.cloned().chain([GroupMessage::Progress(progress)]) {
                    cx.shared.connections.send(Peer::Witness(*witness), cx.group, message);
                }
            }
        }
    }

    /// When the commits since the last report of progress are to be reported, if that is not yet.
    pub(super) fn next_report_of_progress(&self, cx: &Cx) -> Option<Instant> {
        let has_news = self.progress?.committed? != cx.durable.log.committed().index;
        (has_news && cx.now < self.next_progress).then_some(self.next_progress)
    }

    /// As an intact copy that is out, tells the witnesses that it has not been promoted. A survivor that has
    /// restarted needs them all, and only one gets this copy's reports.
    fn vouch_for_survivor(&mut self, cx: &mut Cx) {
        let is_intact = cx.durable.acceptor.image != Image::Blank && !cx.durable.damage.exists();
        if let Some(config) = &cx.durable.acceptor.active_config
            && cx.shared.witnesses.len() > 1
            && is_intact
            && config.sole_site() == Some(cx.durable.placement.site.other())
            && self.vouched.replace(config.id) != Some(config.id)
        {
            for witness in cx.shared.witnesses.iter().copied().map(Peer::Witness) {
                let (key, config) = (cx.durable.layout.key, config.clone());
                let message = GroupMessage::Active { key, config, promised: None };
                cx.shared.connections.send(witness, cx.group, message);
            }
        }
    }

    /// Called after [`Self::report_progress`], which has told the witnesses the configuration.
    pub(super) fn report_tail_limits(&mut self, cx: &mut Cx, limits: Vec<TailLimit>) {
        let is_news = !limits.is_empty() && limits != self.tail_limits;
        let Some(config) = cx.membership().filter(|_| is_news).map(|it| it.id) else { return };
        for witness in cx.shared.witnesses.iter().copied().map(Peer::Witness) {
            let message = GroupMessage::TailLimits(config, limits.clone());
            cx.shared.connections.send(witness, cx.group, message);
        }
        self.tail_limits = limits;
    }
}
