//! What a replica knows of the other copies of its shard, and what follows from it.

use std::time::Duration;

use super::host::Cx;
use crate::config::Config;
use crate::ids::{Incarnation, NodeId, Peer};
use crate::layout::Seat;
use crate::log::View;
use crate::message::{Reached, Readiness, Stance, Standing, Ticket};
use crate::tables::Few;
use crate::time::{Instant, LEASE, with_drift};

/// How long a member may be silent, or unsure of itself, before it is complained of.
const SUSPICION: Duration = Duration::from_secs(1);

/// The same for a member that cannot reach a third. It is longer, so that those two speak first.
const SUSPICION_OF_BLOCKED: Duration = Duration::from_secs(3);

/// How much longer a member is given if only the path to it seems to be at fault. Networks hold a
/// flow up for a second now and then, and this covers the beats before that and the dialling after.
/// A lost link, which may bring a stampede, is given no longer.
const BLIP: Duration = Duration::from_millis(400);

pub(super) struct Mate {
    pub(super) seat: Seat,
    /// What it has said on the present connection.
    pub(super) standing: Option<Standing>,
    pub(super) reached: Option<(View, Reached)>,
    /// Its ticket to the last view that we heard of.
    pub(super) spent: Option<Ticket>,
    /// The run of it that we last heard from as a member.
    met: Option<Incarnation>,
    /// Whether this run has heard from it at a time when it had no proposal accepted.
    pub(super) was_heard_unbound: bool,
    /// When the leases that it held in our last view run out.
    leased_until: Instant,
    /// When we last came to be members together. It is not blamed for anything before that.
    fellow_since: Instant,
    troubled_since: Option<Instant>,
    /// Since when it has been saying that its disk is full.
    pub(super) full_since: Option<Instant>,
}

impl Mate {
    fn new(now: Instant, seat: Seat) -> Mate {
        Mate {
            seat,
            standing: None,
            reached: None,
            spent: None,
            met: None,
            was_heard_unbound: false,
            // For all we know, our last run gave a lease just before it ended.
            leased_until: now + with_drift(LEASE),
            fellow_since: now,
            troubled_since: None,
            full_since: None,
        }
    }

    pub(super) fn peer(&self) -> Peer {
        Peer::Node(self.seat.node)
    }

    /// Its stance, if it knows the same configuration as we do.
    pub(super) fn stance(&self, config: &Config) -> Option<Stance> {
        let standing = self.standing.as_ref()?;
        standing
            .active_config
            .as_ref()
            .filter(|theirs| theirs.id == config.id)
            .map(|_| standing.stance)
    }

    /// Its ticket, unless a view has used it.
    pub(super) fn fresh_ticket(&self) -> Option<Ticket> {
        let ticket = self.standing.as_ref()?.ticket;
        self.spent.is_none_or(|spent| ticket.supersedes(spent)).then_some(ticket)
    }

    /// When it can no longer be serving in our last view. One that has sent a new ticket has left
    /// that view, and so has handed its leases back.
    pub(super) fn fenced_at(&self) -> Instant {
        if self.fresh_ticket().is_some() { Instant::default() } else { self.leased_until }
    }

    pub(super) fn reached_in(&self, view: View) -> Option<Reached> {
        self.reached.filter(|(theirs, _)| *theirs == view).map(|(_, reached)| reached)
    }

    pub(super) fn hear(&mut self, now: Instant, standing: Standing) {
        self.full_since = standing.full.then(|| self.full_since.unwrap_or(now));
        self.was_heard_unbound |= !standing.has_accepted;
        if matches!(standing.stance, Stance::Member { .. }) {
            self.met = Some(standing.ticket.incarnation);
        }
        self.standing = Some(standing);
    }

    pub(super) fn lose(&mut self) {
        (self.standing, self.reached, self.spent) = (None, None, None);
    }

    fn is_suspect(&mut self, cx: &mut Cx, config: &Config) -> bool {
        let grace = match self.stance(config) {
            Some(Stance::Out) => return true,
            Some(Stance::Member { readiness: Readiness::Blocked, .. }) => SUSPICION_OF_BLOCKED,
            Some(Stance::Member { .. }) => {
                self.troubled_since = None;
                return false;
            }
            Some(Stance::Unconfirmed) | None => SUSPICION,
        };
        let sessions = &cx.host.sessions;
        let onset = match sessions.is_up(self.peer()) {
            true => cx.now,
            false => sessions.silent_since(self.peer()),
        };
        let since = *self.troubled_since.get_or_insert(onset.max(self.fellow_since));
        let due = since.max(sessions.awake_since()) + grace;
        cx.has_passed(due) && (!self.may_be_a_blip(cx) || cx.has_passed(due + BLIP))
    }

    fn may_be_a_blip(&self, cx: &Cx) -> bool {
        let site = self.seat.site;
        cx.host.sessions.has_faded(self.peer())
            && (site == cx.copy.seat.site || cx.host.hears_a_node_at(site))
    }
}

#[derive(Default)]
pub(super) struct Mates {
    all: Vec<Mate>,
}

impl Mates {
    /// Brings the list into line with the configuration and the layout, and returns the newcomers.
    pub(super) fn refresh(&mut self, cx: &mut Cx) -> Vec<NodeId> {
        let (me, config) = (cx.copy.seat, cx.copy.acceptor.active_config.as_ref());
        let members = config.into_iter().flat_map(|config| config.members_of(me.shard));
        let wanted = cx.copy.layout.seats_in(me.shard);
        let others = wanted.filter(|seat| !config.is_some_and(|config| config.has(seat.node)));
        let seats: Vec<_> = members.chain(others).filter(|seat| seat.node != me.node).collect();

        self.part_with(cx, |mate| !seats.contains(&mate.seat));
        let known = self.all.len();
        for seat in seats {
            if self.get(seat.node).is_none() {
                self.all.push(Mate::new(cx.now, seat));
                cx.host.partners.insert(seat.node, seat.site);
                if seat.node > me.node {
                    cx.host.sessions.dial(cx.now, Peer::Node(seat.node));
                }
            }
        }
        self.all[known..].iter().map(|mate| mate.seat.node).collect()
    }

    pub(super) fn part_with(&mut self, cx: &mut Cx, leaves: impl Fn(&Mate) -> bool) {
        for mate in self.all.extract_if(.., |mate| leaves(mate)) {
            if mate.seat.node > cx.copy.seat.node {
                cx.host.sessions.release(cx.now, mate.peer());
            }
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Mate> {
        self.all.iter()
    }

    pub(super) fn get(&self, node: NodeId) -> Option<&Mate> {
        self.all.iter().find(|mate| mate.seat.node == node)
    }

    pub(super) fn get_mut(&mut self, node: NodeId) -> Option<&mut Mate> {
        self.all.iter_mut().find(|mate| mate.seat.node == node)
    }

    pub(super) fn members<'a>(&'a self, config: &'a Config) -> impl Iterator<Item = &'a Mate> {
        self.all.iter().filter(|mate| config.has(mate.seat.node))
    }

    /// Notes the leases outstanding as a view ends. Later ones do not cover that view.
    pub(super) fn close_leases(&mut self, cx: &Cx) {
        for mate in &mut self.all {
            mate.leased_until = mate.leased_until.max(cx.host.sessions.granted_until(mate.peer()));
        }
    }

    /// When the members that `proposal` removes from `config` can no longer serve.
    pub(super) fn fenced_at(&self, config: &Config, proposal: &Config) -> Instant {
        let removed = self.members(config).filter(|mate| !proposal.has(mate.seat.node));
        removed.map(Mate::fenced_at).max().unwrap_or_default()
    }

    pub(super) fn met(&self, config: &Config) -> Few<(NodeId, Incarnation)> {
        self.members(config).filter_map(|mate| Some((mate.seat.node, mate.met?))).collect()
    }

    /// The configuration is about to change. Whoever becomes a fellow member starts with a clean slate.
    pub(super) fn turn_over(&mut self, cx: &Cx) {
        let fellow = |mate: &Mate| cx.membership().is_some_and(|config| config.has(mate.seat.node));
        for mate in self.all.iter_mut().filter(|mate| !fellow(mate)) {
            (mate.fellow_since, mate.troubled_since) = (cx.now, None);
        }
    }

    pub(super) fn unreachable(&self, cx: &Cx, config: &Config) -> Few<NodeId> {
        let down = self.members(config).filter(|mate| !cx.host.sessions.is_up(mate.peer()));
        down.map(|mate| mate.seat.node).collect()
    }

    pub(super) fn suspects(&mut self, cx: &mut Cx, config: &Config) -> Few<NodeId> {
        let members = self.all.iter_mut().filter(|mate| config.has(mate.seat.node));
        let mut suspects: Few<_> = members
            .filter_map(|mate| mate.is_suspect(cx, config).then_some(mate.seat.node))
            .collect();
        // Those lost in the same cut are a moment behind. One change is enough for them all.
        if !suspects.is_empty() {
            suspects.extend(self.unreachable(cx, config));
            suspects.sort();
            suspects.dedup();
        }
        suspects
    }
}
