//! Merges the calls of nodes, gateways and witnesses into the state, and selects the orders for
//! each.

use std::cell::LazyCell;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use twinsite_api::admin::{Event, EventKind};
use twinsite_api::sync::Removals;
use twinsite_api::sync::validate::{
    ValidateBody, validate_copy, validate_fence, validate_group, validate_notice,
};
use twinsite_api::sync::wire::{
    Call, Cursor, GatewayOrder, GatewayReport, LaneReport, NodeOrder, NodeReport, Notice, Report,
    RunId, WitnessOrder, WitnessReport,
};
use twinsite_identity::group_id_of;
use twinsite_protocol::types::config::Config;
use twinsite_protocol::types::ids::{GatewayId, GroupId, Lane, NodeId, Peer, WitnessId};
use twinsite_protocol::types::status::{
    Arbitration, GroupStatus, ReplicaState, ReplicaStatus, Rule,
};
use twinsite_protocol::witness::Recollection;

use super::State;
use super::orders::{Orders, Reminders};
use super::report_cache::{allowance, too_much};
use super::reports::GatewayCall;
use crate::catalog::Node;
use crate::clock;
use crate::error::Error;
use crate::rules::encryption;
use crate::rules::scopes::Bearer;

/// The manager's handling of one kind of process in the sync protocol.
pub(crate) trait Role: 'static {
    type Id: Copy + DeserializeOwned + Send;
    type Body: DeserializeOwned + ValidateBody + Send;
    type Order: Serialize + Send;
    const PEER: fn(Self::Id) -> Peer;

    fn hear(state: &mut State, call: Call<Self::Id, Self::Body>) -> Result<CallOutcome, Error>;

    /// Returns the orders newer than `version`, and the version that the process has once it
    /// applies them.
    fn orders(state: &State, id: Self::Id, version: u64) -> (Vec<Self::Order>, u64);

    /// An order that lapses by itself, and so ends every reply while it holds.
    fn standing_order(_: &State) -> Option<Self::Order> {
        None
    }
}

pub(crate) struct CallOutcome {
    pub wants_full: bool,
    /// Whether the call reported a change that may need a catalog edit.
    pub had_changes: bool,
}

impl CallOutcome {
    fn nothing(wants_full: bool) -> CallOutcome {
        CallOutcome { wants_full, had_changes: false }
    }
}

pub(crate) struct Nodes;
pub(crate) struct Gateways;
pub(crate) struct Witnesses;

impl Role for Nodes {
    type Id = NodeId;
    type Body = NodeReport;
    type Order = (Lane, NodeOrder);
    const PEER: fn(NodeId) -> Peer = Peer::Node;

    fn hear(state: &mut State, call: Call<NodeId, Self::Body>) -> Result<CallOutcome, Error> {
        let Some(node) = state.fleet.get(call.id).filter(|it| it.id == call.id) else {
            let message = format!(
                "node {} is not listed in the manager's settings, and `twinsite node add` has not added it",
                call.id
            );
            return Err(Error::Malformed(message));
        };
        state.check_not_removed(call.id)?;
        // Only a node whose reports are accepted gets placements, so this check keeps copies out of
        // the wrong site.
        state.check_site(node)?;
        let report_cache = state.reports.nodes.entry(call.id).or_default();
        if !report_cache.is_from(call.run) {
            state.reports.measured.remove(&call.id);
        }
        let Some(report) = call.report else {
            return Ok(CallOutcome::nothing(!report_cache.is_from(call.run)));
        };
        let is_new_run = !report_cache.is_from(call.run);
        let was_away = !report_cache.is_fresh(state.now) || is_new_run;
        let had_volumes =
            is_new_run && report_cache.groups.values().any(|it| !it.volumes.is_empty());
        if !report_cache.admit(state.run, call.run, &report) {
            return Ok(CallOutcome::nothing(true));
        }
        let NodeReport { mut lanes, disk } = report.body;
        let count = u8::try_from(lanes.len()).expect("the call has been validated");
        let ids = || (0..count).map(|lane| call.id.with_lane(Lane(lane)));
        ids().zip(&mut lanes).for_each(|(node, lane)| state.drop_invalid(node, lane));
        let has_large = lanes.iter().flat_map(|it| &it.copies.changed).any(|it| square_of(it) > 0);
        let may_keep_less = report.full
            || was_away
            || lanes.iter().any(|it| !it.copies.gone.is_empty() || !it.diverged.gone.is_empty());
        if report.full {
            state.reports.forget_diverged(call.id);
            state.usage.forget_node(call.id);
        }
        let (mut changed, mut routine) = (Vec::new(), 0);
        for (node, LaneReport { copies, diverged, traffic, usage }) in ids().zip(lanes) {
            state.hear_traffic(node, traffic);
            state.usage.forget_copies(node, &copies.gone);
            let report_cache = &mut state.reports.nodes[&call.id];
            let placed = |it: &crate::catalog::Group| {
                it.holders().filter(|it| it.node.disk() == call.id).count()
            };
            let allowed = LazyCell::new(|| allowance(state.wanted.groups(), placed));
            routine +=
                copies.changed.iter().filter(|it| report_cache.differs_only_in_scrub(it)).count();
            let mut groups =
                report_cache.merge(copies, |copy| copy.group, |it| (it, node.lane()), &allowed)?;
            groups.extend(state.reports.merge_diverged(node, diverged, &allowed)?);
            state.hear_usage(node, usage);
            changed.extend(groups.into_iter().map(|group| (group, node)));
        }
        if has_large {
            state.limit_unlisted_groups(call.id)?;
        }
        state.reports.prune_reporters();
        changed.iter().for_each(|(group, node)| state.reports.note_reporter(*node, *group));
        state.reports.applied.insert(call.id, state.version_of(call.applied));
        if may_keep_less {
            state.release_keeper(call.id);
        }
        let disk_before = state.reports.disk(call.id);
        state.reports.measured.extend(disk.map(|_| call.id));
        state.reports.disks.extend(disk.map(|disk| (call.id, disk)));
        match is_new_run {
            true => state.judge_start(call.id, disk_before, had_volumes),
            false => state.follow_filling(call.id),
        }
        changed.sort();
        for of_group in changed.chunk_by(|one, other| one.0 == other.0) {
            state.follow_copies(of_group[0].0, of_group.iter().map(|(_, node)| *node), was_away);
        }
        if was_away && state.reports.nodes[&call.id].groups.is_empty() {
            state.order_probes();
        }
        let has_other_lanes = state.reports.lanes.insert(call.id, count).unwrap_or(1) != count;
        if has_other_lanes
            || !changed.is_empty() && state.resync_control.cap_bytes_per_second.is_some()
        {
            state.share_resync_cap();
        }
        Ok(CallOutcome { wants_full: false, had_changes: may_keep_less || changed.len() > routine })
    }

    fn orders(state: &State, id: NodeId, version: u64) -> (Vec<Self::Order>, u64) {
        let Some(feed) = state.orders.nodes.get(&id) else { return Default::default() };
        let places_encrypted = |(_, order): &(Lane, NodeOrder)| {
            let NodeOrder::Layout(layout) = order else { return false };
            state.wanted.get(layout.group).is_some_and(|it| it.is_encrypted && it.is_placed_on(id))
        };
        let mut orders = Vec::from_iter(feed.since(version).cloned());
        // An earlier run's word does not count, since the node may have started empty and without its key.
        if !state.reports.measured.contains(&id) && orders.iter().any(places_encrypted) {
            return (Vec::new(), version);
        } else if !encryption::surely_encrypts(state, id) {
            orders.retain(|it| !places_encrypted(it));
        }
        (orders, feed.version())
    }
}

impl Role for Gateways {
    type Id = GatewayId;
    type Body = GatewayReport;
    type Order = GatewayOrder;
    const PEER: fn(GatewayId) -> Peer = Peer::Gateway;

    fn hear(state: &mut State, call: Call<GatewayId, GatewayReport>) -> Result<CallOutcome, Error> {
        let last_call =
            GatewayCall { at: state.now, directory_version: state.version_of(call.applied) };
        state.reports.gateways.insert(call.id, last_call);
        // A leader without its catalog may have been replaced. Refuse a gateway that has not
        // applied this leader's orders before: it may hold a successor's attachments, and cannot
        // tell which are newer.
        if state.catalog_health.is_leadership_unconfirmed && state.version_of(call.applied) == 0 {
            return Err(Error::CatalogDown);
        }
        let had_answered = state.directories.has_answered(call.id);
        match !had_answered && call.applied.is_some_and(|it| it.manager != state.run) {
            true => state.directories.awaited.insert(call.id),
            false => state.directories.awaited.remove(&call.id),
        };
        let mut has_other_portal = false;
        if let Some(Report { gathered_after, full, body }) = call.report {
            if full {
                state.directories.hear_registrations(
                    call.id,
                    body.registrations,
                    &state.registrations,
                );
                state.directories.hear(
                    call.id,
                    body.directory,
                    body.namespaces,
                    (&state.wanted, state.now),
                );
            }
            if gathered_after.manager == state.run {
                let listed = state.portals.get(&*state.name_of(Peer::Gateway(call.id)));
                has_other_portal = listed.map(|it| it.address) != body.status.nvme;
                state.reports.hear_gateway(call.id, gathered_after.elapsed, body.status);
            }
        }
        let has_answered = state.directories.has_answered(call.id);
        let had_changes = has_answered && !had_answered || has_other_portal;
        Ok(CallOutcome { wants_full: !has_answered, had_changes })
    }

    fn standing_order(state: &State) -> Option<GatewayOrder> {
        Some(state.write_limits()).filter(|it| *it != [None; 2]).map(GatewayOrder::LimitWrites)
    }

    fn orders(state: &State, id: GatewayId, version: u64) -> (Vec<GatewayOrder>, u64) {
        if state.directories.withholds_orders(id, state.now) {
            return (Vec::new(), version);
        }
        let Orders { gateways: feed, gateways_resent, gateway_resent, .. } = &state.orders;
        let resent = gateway_resent.get(&id).copied().unwrap_or(0).max(gateways_resent.0);
        let gateway = LazyCell::new(|| Bearer::new(state, id));
        let orders = feed.since(if version < resent { 0 } else { version });
        (orders.map(|it| gateway.fit(it.clone())).collect(), feed.version())
    }
}

impl Role for Witnesses {
    type Id = WitnessId;
    type Body = WitnessReport;
    type Order = WitnessOrder;
    const PEER: fn(WitnessId) -> Peer = Peer::Witness;

    fn hear(state: &mut State, call: Call<WitnessId, WitnessReport>) -> Result<CallOutcome, Error> {
        state.reports.applied_by_witnesses.insert(call.id, state.version_of(call.applied));
        let report_cache = state.reports.witnesses.entry(call.id).or_default();
        let Some(report) = call.report else {
            return Ok(CallOutcome::nothing(!report_cache.is_from(call.run)));
        };
        if !report_cache.admit(state.run, call.run, &report) {
            return Ok(CallOutcome::nothing(true));
        }
        let WitnessReport { mut groups, mut notices } = report.body;
        let invalid = groups.changed.extract_if(.., |it| validate_group(it).is_err());
        groups.gone.extend(invalid.map(|it| it.group));
        notices.retain(|(_, notice)| validate_notice(notice).is_ok());
        let has_large = groups.changed.iter().any(|status| square_at_witness(status) > 0);
        let allowed = LazyCell::new(|| allowance(state.wanted.groups(), |_| 1));
        let changed = report_cache.merge(groups, |status| status.group, |group| group, &allowed)?;
        if has_large {
            state.limit_unlisted_groups_of_witness(call.id)?;
        }
        for group in &changed {
            state.update_last_known(*group);
            state.track_serving_sites(*group);
            if state.is_deleted(*group) {
                state.orders.repeat_deletion(*group);
            }
        }
        let had_changes = report.full || !changed.is_empty() || !notices.is_empty();
        state.take_notices(call.id, call.run, notices);
        state.remind(call.id);
        Ok(CallOutcome { wants_full: false, had_changes })
    }

    fn orders(state: &State, id: WitnessId, version: u64) -> (Vec<WitnessOrder>, u64) {
        let feed = &state.orders.witnesses;
        // The recall counts as the first version, so that it is sent once even if the feed is empty.
        let recall = (version <= state.orders.recall_version).then(|| {
            let groups = state.last_known_states.keys();
            WitnessOrder::Recall(groups.filter_map(|group| state.recollection(*group)).collect())
        });
        let mine =
            feed.since(version.saturating_sub(1)).filter(|(to, _)| to.is_none_or(|to| to == id));
        let reminder = || {
            let groups = state.orders.reminders.get(&id)?.groups.iter();
            let unsent = groups.filter(|(_, (_, at))| version <= *at);
            let unsent = Vec::from_iter(unsent.filter_map(|(group, _)| state.recollection(*group)));
            (!unsent.is_empty()).then_some(WitnessOrder::Recall(unsent))
        };
        let mut orders = Vec::from_iter(recall.or_else(reminder));
        for (_, order) in mine {
            // The witness may be a standby that has missed removals, and would take an older image
            // for a current one.
            if let WitnessOrder::Promote(group, ..) = order {
                orders.extend(state.recollection(*group).map(|it| WitnessOrder::Recall(vec![it])));
            }
            orders.push(order.clone());
        }
        (orders, feed.version() + 1)
    }
}

/// Replaces the characters that would control an operator's terminal.
pub(crate) fn make_printable(text: &mut String) {
    *text = text.replace(char::is_control, " ");
}

/// The shortest interval at which one witness's groups are compared with the last known states.
const REMINDER_PERIOD: Duration = Duration::from_millis(250);

/// A group with at most this many copies costs little to describe.
const SMALL_COPIES_MAX: usize = 16;

/// The most that the [squares](square_of) of one process's unlisted groups may add up to.
const UNLISTED_SQUARES_MAX: usize = 1 << 26;

/// The square of the number of a large group's copies, with which the time to describe it grows.
fn square_of(copy: &ReplicaStatus) -> usize {
    let in_layout = copy.settings.placements.len() + copy.settings.vacating.len();
    square_if_large(in_layout.max(copy.config.as_ref().map_or(0, |it| it.placements().count())))
}

fn square_at_witness(status: &GroupStatus) -> usize {
    square_if_large(status.config.placements().count())
}

fn square_if_large(copies: usize) -> usize {
    if copies > SMALL_COPIES_MAX { copies * copies } else { 0 }
}

impl State {
    /// What a witness must know of a group. It ends that witness's wait.
    fn recollection(&self, group: GroupId) -> Option<Recollection> {
        let known = self.last_known_states.get(&group)?;
        Some(Recollection {
            group,
            key: self.wanted.get(group)?.key,
            config: known.config.clone(),
            watermarks: known.watermarks.clone(),
            tail_limits: known.tail_limits.clone(),
        })
    }

    /// Has the witness told of the configurations that it has missed of groups that do not serve. It
    /// can say what a promotion would lose only once it knows them. It is also told of the groups of
    /// which it is unsure.
    fn remind(&mut self, witness: WitnessId) {
        let last = self.orders.reminders.entry(witness).or_default();
        if self.now < last.due {
            return;
        }
        let last = std::mem::take(&mut last.groups);
        let Some(report) = self.reports.witnesses.get(&witness) else { return };
        let mut next = Reminders { due: self.now + REMINDER_PERIOD, ..Reminders::default() };
        for (group, known) in &self.last_known_states {
            let (reported, id) = (report.groups.get(group).map(|it| it.config.id), known.config.id);
            let is_unsure = report.groups.get(group).is_some_and(|it| it.is_unsure);
            if is_unsure
                || reported.unwrap_or_default() < id
                    && !self.serves_every_shard(*group, &known.config)
            {
                let sent = last.get(group).copied().filter(|(sent, _)| *sent == id);
                let reminder = sent.unwrap_or_else(|| (id, self.orders.witnesses.skip_version()));
                next.groups.insert(*group, reminder);
            }
        }
        self.orders.reminders.insert(witness, next);
    }

    fn serves_every_shard(&self, group: GroupId, config: &Config) -> bool {
        config.members.iter().all(|member| {
            self.reports.all_copies(group).any(|(node, copy)| {
                copy.placement.shard == member.shard
                    && copy.state == ReplicaState::Serving
                    && self.reports.hears(node, self.now)
            })
        })
    }

    /// Drops the node's report if it has too many large groups that the catalog lacks. Anybody can
    /// make those up, and each `status` describes them all.
    fn limit_unlisted_groups(&mut self, node: NodeId) -> Result<(), Error> {
        let copies = self.reports.nodes.get(&node).into_iter().flat_map(|it| it.groups.values());
        let unlisted =
            copies.filter(|it| self.wanted.get(it.group).is_none() && !self.is_deleted(it.group));
        if unlisted.map(square_of).sum::<usize>() > UNLISTED_SQUARES_MAX {
            self.reports.nodes.swap_remove(&node);
            self.reports.applied.swap_remove(&node);
            return Err(too_much());
        }
        Ok(())
    }

    /// The same for a witness.
    fn limit_unlisted_groups_of_witness(&mut self, witness: WitnessId) -> Result<(), Error> {
        let report = self.reports.witnesses.get(&witness);
        let statuses = report.into_iter().flat_map(|it| it.groups.values());
        let unlisted =
            statuses.filter(|it| self.wanted.get(it.group).is_none() && !self.is_deleted(it.group));
        if unlisted.map(square_at_witness).sum::<usize>() > UNLISTED_SQUARES_MAX {
            self.reports.witnesses.insert(witness, Default::default());
            return Err(too_much());
        }
        Ok(())
    }

    /// Notes the removals that a process enforces, and adopts those that the catalog has lost.
    ///
    /// It adopts only what a manager's signature has `proven`, so stolen credentials change nothing.
    /// Independent processes must agree on it too, so neither does one folder from elsewhere.
    pub(crate) fn hear_removals(&mut self, peer: Peer, enforced: Removals, proven: Removals) {
        self.reports.removals.insert(peer, (self.now, enforced));
        if self.reports.proven_removals.insert(peer, proven.clone()).is_some_and(|it| it == proven)
        {
            return;
        }
        for (node, removal) in proven.iter() {
            if self.removals.get(node) >= Some(removal) {
                continue;
            }
            let agreeing = self.reports.proven_removals.iter().filter(|(peer, theirs)| {
                **peer != Peer::Node(node) && theirs.get(node) == Some(removal)
            });
            let (mut witnesses, mut nodes, mut gateways) = (0, 0, 0);
            agreeing.for_each(|(peer, _)| match peer {
                Peer::Witness(_) => witnesses += 1,
                Peer::Node(_) => nodes += 1,
                Peer::Gateway(_) => gateways += 1,
            });
            let is_most_nodes = nodes > 1 && 2 * nodes > self.fleet.present().count();
            if (witnesses > 0 && nodes + gateways > 0) || is_most_nodes {
                self.removals.insert(node, removal);
            }
        }
    }

    pub(crate) fn check_not_removed(&self, node: NodeId) -> Result<(), Error> {
        match self.removals.get(node) {
            Some(removal) if removal.removed => Err(Error::NodeRemoved(self.fleet.name(node))),
            _ => Ok(()),
        }
    }

    /// Fails if the node is calling with a certificate for the other site.
    pub(crate) fn check_site(&self, node: &Node) -> Result<(), Error> {
        match self.reports.certified_site(node.id, self.now) {
            Some(certified) if certified != node.site => {
                let (name, id, listed) = (node.name.clone(), node.id.number(), node.site);
                Err(Error::WrongSite { name, id, listed, certified })
            }
            _ => Ok(()),
        }
    }

    /// The version of this run's orders that a cursor stands for. A cursor from another run counts
    /// as 0.
    pub(crate) fn version_of(&self, cursor: Option<Cursor>) -> u64 {
        cursor.filter(|cursor| cursor.manager == self.run).map_or(0, |cursor| cursor.version)
    }

    /// Takes out of one lane's report what it cannot prove, and what is unfit to keep or show.
    fn drop_invalid(&self, node: NodeId, LaneReport { copies, diverged, .. }: &mut LaneReport) {
        // Accept a status only if it carries the group's key, which a node learns by being given a
        // placement. This proof works even if the catalog predates the placement or has lost the
        // group.
        // Where the catalog has the key, another one with the same hash does not count.
        let is_key_of = |group, key| match self.wanted.get(group) {
            Some(known) => known.key == key,
            None => group_id_of(key) == group,
        };
        copies.changed.retain(|it| is_key_of(it.group, it.key) && it.placement.node == node);
        diverged.changed.retain(|it| is_key_of(it.group, it.key));
        let invalid = copies.changed.extract_if(.., |it| validate_copy(it).is_err());
        copies.gone.extend(invalid.map(|it| it.group));
        for copy in &mut copies.changed {
            copy.fences.retain(|(_, fence)| validate_fence(fence).is_ok());
        }
        for trouble in diverged.changed.iter_mut().filter_map(|it| it.trouble.as_mut()) {
            make_printable(trouble);
        }
        let sets = diverged.changed.iter_mut().flat_map(|it| &mut it.sets);
        sets.for_each(|set| make_printable(&mut set.path));
    }

    /// Updates everything that is derived from these lanes' statuses of one group.
    fn follow_copies(
        &mut self,
        group: GroupId,
        lanes: impl Iterator<Item = NodeId> + Clone,
        was_away: bool,
    ) {
        lanes.clone().for_each(|node| self.notify_if_former(node, group));
        self.update_last_known(group);
        self.list_if_newly_serving(group);
        // A node that was away may report a stop that happened long ago, which must not be
        // debounced.
        if was_away {
            self.reconfig_debounce.forget(group);
        }
        self.track_serving_sites(group);
        lanes.for_each(|node| self.record_findings(node, group));
        self.meter(group);
    }

    fn take_notices(&mut self, witness: WitnessId, run: RunId, notices: Vec<(u64, Notice)>) {
        let taken = self.reports.notices_taken.get(&witness).filter(|(of, _)| *of == run);
        let taken = taken.map_or(0, |(_, number)| *number);
        for (number, notice) in notices.into_iter().filter(|(number, _)| *number > taken) {
            self.reports.notices_taken.insert(witness, (run, number));
            match notice {
                Notice::Arbitration(arbitration) => self.record_arbitration(&arbitration),
                Notice::Promotion(group, order_id, answer) => {
                    self.orders.answer_promotion(group, order_id, answer)
                }
            }
        }
    }

    /// Records that a group has gone on without a member that no witness could remove.
    pub(super) fn record_omission(&mut self, group: GroupId, node: NodeId) {
        let (at, name) = (clock::wall_time(), self.fleet.name(node));
        self.history.push(Event {
            at: clock::rfc3339(at),
            kind: EventKind::Arbitration,
            group: self.wanted.get(group).map(|group| group.name.clone()),
            rule: Some(Rule::NoWitness),
            winner: None,
            by: None,
            call: None,
            message: format!("both sites carry on without {name}: {}", explain(Rule::NoWitness)),
        });
    }

    fn record_arbitration(&mut self, arbitration: &Arbitration) {
        let Arbitration { group, at, config, rule } = arbitration;
        let members = self.fleet.names(config.members.iter().map(|placement| placement.node));
        let newest = config.members.last().map(|it| it.node.disk());
        let beside_newest = config.members.iter().filter(|it| Some(it.node.disk()) == newest);
        if *rule == Rule::NewShard && beside_newest.count() > 1 {
            // The group has only spread over more lanes, or else its growth has an event of its own.
            return;
        }
        let outcome = match config.sole_site() {
            Some(site) => format!("site {site} carries on alone"),
            None if !config.exposed.is_empty() => {
                "some shards are current at one site only".to_owned()
            }
            None => "both sites are current".to_owned(),
        };
        self.history.push(Event {
            at: clock::rfc3339(*at),
            kind: EventKind::Arbitration,
            group: self.wanted.get(*group).map(|group| group.name.clone()),
            rule: Some(*rule),
            winner: config.sole_site(),
            by: None,
            call: None,
            message: format!("{outcome}, on {}: {}", members.join(", "), explain(*rule)),
        });
    }
}

fn explain(rule: Rule) -> &'static str {
    match rule {
        Rule::Preference => "the sites could not reach each other, and the preferred one won",
        Rule::Silence => "the other copies did not answer the witness",
        Rule::Unfit => "the other copies had an old or empty disk, or nobody could vouch for them",
        Rule::LocalCut => "two copies in one site could not reach each other",
        Rule::Crossed => "each site had lost a different shard, so the group goes on with both",
        Rule::Uncrossed => "it has every shard again, and the other site must return as a whole",
        Rule::Admission => "copies that had caught up were admitted",
        Rule::Handover => {
            "a node handed over, because it was shutting down or its disk was full or too slow"
        }
        Rule::Rearranged => "copies that had been replaced were retired, or the preference changed",
        Rule::NewShard => "a shard was added",
        Rule::Reissue => "a change did not go through, so the members stay as they were",
        Rule::Inherited => "the members had adopted this under an earlier term",
        Rule::NoWitness => "it failed while some member could reach no witness",
        Rule::Promotion => "the operator promoted it",
    }
}
