//! What a witness holds in memory for one group: the proposer, the group record, the timer, and
//! what each copy was last sent.

use std::ops::Range;
use std::time::Duration;

use super::lanes::Nodes;
use super::questions::{Filing, Questions};
use super::quota::Charges;
use super::runs::Runs;
use super::saves::Saves;
use super::{GroupRecord, RecordChange, SaveId};
use crate::membership::{Announcement, HealthCheck, Proposer, Report, Timeout};
use crate::types::config::Term;
use crate::types::ids::{GroupId, GroupKey, NodeId, ShardIndex};
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::tables::SmallMap;
use crate::wire::message::{GroupMessage, Progress};
use crate::wire::named::Named;

/// How long the preferred site has to answer a health check once the other site suspects it.
const HEAD_START: Duration = Duration::from_millis(700);

/// How long a health check or a proposal may wait for a member that is connected. A node with a
/// hung disk falls silent sooner than this, so a disk that is only slow is never taken for hung.
const PATIENCE: Duration = Duration::from_secs(5);

/// So long after a witness has stepped aside, the members are about to set its change aside, or their word
/// that they have is on its way. They wait for two seconds.
const SETTING_ASIDE: Range<Duration> = Duration::from_millis(1500)..Duration::from_secs(3);

#[derive(Default)]
pub(super) struct GroupState {
    /// The first key that was shown for the group.
    pub(super) key: GroupKey,
    pub(super) charges: Charges,
    pub(super) proposer: Proposer,
    pub(super) runs: Runs,
    pub(super) group_record: Option<GroupRecord>,
    /// The last save of something that an announcement would reveal.
    pub(super) save: SaveId,
    /// Set until `save` is durable. Meanwhile no announcement goes out, and status shows this older
    /// group record.
    pub(super) shown: Option<Option<GroupRecord>>,
    /// Whether a change of an exposed group has become durable since the last announcements.
    pub(super) is_unannounced: bool,
    /// When the copies were told that this witness cannot decide, if it has announced nothing since.
    aside_since: Option<Instant>,
    /// The last health check, and the save that is this witness's own answer to it.
    pub(super) probe: Option<((Term, HealthCheck), SaveId)>,
    /// The health check or proposal that is being timed, and when it began.
    timed: Option<((Term, HealthCheck, u32), Instant)>,
    /// The last announcement sent on each open connection.
    told: SmallMap<NodeId, Announcement>,
    /// The nodes that may have dropped theirs. They may also have kept it, so it must still be revoked.
    pub(super) to_repeat: SmallMap<NodeId, (), 1>,
    pub(super) questions: Questions,
    /// Whether nothing kept the witness from answering those when it last looked at the group.
    pub(super) is_answering: bool,
    /// The shards in which the record differs from what the saves so far will leave.
    pub(super) unsaved: SmallMap<ShardIndex, (), 8>,
}

impl GroupState {
    pub(super) fn new(key: GroupKey, charges: Charges) -> GroupState {
        GroupState { key, charges, ..GroupState::default() }
    }

    pub(super) fn reopen(group_record: GroupRecord) -> GroupState {
        GroupState {
            key: group_record.key,
            charges: Charges::of_saved(group_record.active_config()),
            proposer: group_record.reopen(),
            runs: Runs::reopen(&group_record.runs),
            group_record: Some(group_record),
            ..GroupState::default()
        }
    }

    /// Counts progress under the configuration that status shows, or the one that is being saved.
    pub(super) fn note(&mut self, node: NodeId, progress: Progress) -> Option<ShardIndex> {
        let group_record = self.group_record.as_mut()?;
        if let Some(Some(shown)) = &mut self.shown
            && let Some(shard) = shown.note(node, progress)
        {
            group_record.inherit(shown);
            return Some(shard);
        }
        group_record.note(node, progress)
    }

    /// Puts back the configurations that a report has only named.
    pub(super) fn complete(&self, report: &mut Report, named: Named) -> Option<()> {
        let node = report.placement.node;
        named.put_back(report.config_slots(), |id| {
            let told = || self.told.get(node)?.configs().find(|it| it.id == id);
            self.proposer.configs_for(node).find(|it| it.id == id).or_else(told)
        })
    }

    /// Forgets what was said on a connection that has closed.
    pub(super) fn lose(&mut self, node: NodeId) {
        self.proposer.lose(node);
        self.told.remove(node);
        self.to_repeat.remove(node);
        self.questions.lose(node);
    }

    /// The record that must be durable before the next announcement, unless the present one will do.
    pub(super) fn next_record(&self, in_force: Version) -> Option<GroupRecord> {
        let old = self.group_record.as_ref();
        let updated = GroupRecord::updated(old, self.key, &self.proposer);
        if in_force < Version::TAGGED {
            return updated;
        }
        let lacks_a_run = |it: &&GroupRecord| self.runs.are_ahead_of(&it.runs, it.active_config());
        let mut record = updated.or_else(|| old.filter(lacks_a_run).cloned())?;
        record.runs = self.runs.to_save(record.active_config());
        Some(record)
    }

    /// The change that saves the whole record.
    pub(super) fn whole_record(&mut self) -> RecordChange {
        self.unsaved = SmallMap::default();
        self.group_record.as_ref().map_or(RecordChange::Remove, RecordChange::put)
    }

    pub(super) fn answer_requests(
        &mut self,
        now: Instant,
        group: GroupId,
        disk: &mut Saves,
        nodes: &mut Nodes,
    ) {
        let (record, unsaved) = (self.group_record.as_mut(), &mut self.unsaved);
        let filing = Filing { group, record, unsaved, config_save: self.save };
        self.questions.answer(now, filing, disk, nodes);
    }

    fn waiting_since(&self, awake_since: Instant) -> Option<Instant> {
        let timed = self.timed.filter(|(awaited, _)| Some(*awaited) == self.proposer.awaited());
        timed.map(|(_, since)| since.max(awake_since))
    }

    /// The head start does not run while a member that has yet to answer is busy with other groups.
    fn deadlines(&self, since: Instant, nodes: &Nodes) -> [Instant; 2] {
        let busy = self.proposer.unanswered().map(|node| nodes.busy_at(node));
        let end = since + PATIENCE;
        [end.min(busy.fold(since, Instant::max) + HEAD_START), end]
    }

    pub(super) fn timeout(&self, now: Instant, nodes: &Nodes) -> Timeout {
        let since = self.waiting_since(nodes.awake_since()).filter(|it| now >= *it + HEAD_START);
        match since.map(|since| self.deadlines(since, nodes)) {
            Some([_, end]) if now >= end => Timeout::Expired,
            Some([grace, _]) if now >= grace => Timeout::Grace,
            _ => Timeout::None,
        }
    }

    /// Times the health check or proposal that the proposer waits for, and returns when its
    /// [`Timeout`] next changes.
    pub(super) fn time(&mut self, now: Instant, nodes: &Nodes) -> Option<Instant> {
        let since = self.waiting_since(nodes.awake_since()).unwrap_or(now);
        self.timed = self.proposer.awaited().map(|awaited| (awaited, since));
        self.timed?;
        if now < since + HEAD_START {
            return Some(since + HEAD_START);
        }
        self.deadlines(since, nodes).into_iter().find(|timer| *timer > now)
    }

    /// Tells the copies that this witness cannot decide, so that they try a standby. It is called
    /// when the next announcement waits for a slow disk, or the disk has hung.
    pub(super) fn step_aside(&mut self, now: Instant, group: GroupId, nodes: &mut Nodes) {
        self.aside_since.get_or_insert(now);
        for (node, told) in self.told.iter_mut().filter(|(_, told)| told.decides) {
            told.decides = false;
            nodes.send(
                node,
                group,
                GroupMessage::Announcement(Box::new(told.clone()), Named::default()),
            );
        }
    }

    /// Whether the members serve without having heard that a change is active, or are about to. In the
    /// second case the witness must look again at the time that `look_again` is given.
    pub(super) fn is_change_set_aside(
        &self,
        now: Instant,
        look_again: impl FnOnce(Instant),
    ) -> bool {
        let Some((since, all_have)) = self.aside_since.zip(self.proposer.is_set_aside()) else {
            return false;
        };
        let is_imminent = !all_have && SETTING_ASIDE.contains(&now.since(since));
        if is_imminent {
            look_again(since + SETTING_ASIDE.end);
        }
        all_have || is_imminent
    }

    pub(super) fn announce(&mut self, group: GroupId, nodes: &mut Nodes) {
        (self.is_unannounced, self.aside_since) = (false, None);
        let connected = &|node| nodes.is_up(node);
        let Some(mut announcer) = self.proposer.announcer(connected) else { return };
        for node in self.proposer.audience() {
            let announcement = announcer.address(node);
            let is_known =
                self.told.get(node) == Some(announcement) && self.to_repeat.get(node).is_none();
            if is_known || !nodes.is_up(node) {
                continue;
            }
            let watermark =
                self.group_record.as_ref().and_then(|group_record| group_record.watermark(node));
            let tail_limit = self
                .group_record
                .as_ref()
                .and_then(|it| it.tail_limit_for(node, announcement.proposal.as_ref()));
            let mut vouched = Announcement { watermark, tail_limit, ..announcement.clone() };
            let kept = self.told.get(node).filter(|it| {
                self.to_repeat.get(node).is_none()
                    && self.proposer.promise_of(node) == Some(it.term)
            });
            let named = Named::leave_out(vouched.config_slots(), |config| {
                kept.is_some_and(|kept| kept.configs().any(|it| it == config))
            });
            nodes.send(node, group, GroupMessage::Announcement(Box::new(vouched), named));
            self.told.insert(node, announcement.clone());
            self.to_repeat.remove(node);
        }
    }
}
