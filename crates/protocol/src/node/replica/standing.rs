//! A replica's part in membership: adopting grants, and saying where it stands.

use super::Replica;
use super::access::may_leave_harmlessly;
use super::omission::Omission;
use crate::config::{Config, Reach};
use crate::ids::{NodeId, Peer, Site};
use crate::membership::{Fitness, Image, Pledge, Report, Wish};
use crate::message::{Credit, Note, QuorumState, Readiness, Stance, Standing};
use crate::node::host::Cx;
use crate::sabotage::{self, Bug};
use crate::tables::Few;
use crate::time::{LEASE, with_drift};

impl Replica {
    /// Takes in that `config` has come into force.
    pub(super) fn learn(&mut self, cx: &mut Cx, config: &Config) {
        let Some(pledge) = cx.copy.allegiance.learn(config) else { return };
        self.leave_view(cx);
        self.sources.stop(cx);
        let allegiance = &cx.copy.allegiance;
        if allegiance.image != Image::Current {
            // Nothing has been committed since it adopted, and what it had then was complete.
            let complete = self.adopted == Some(config.id) && !allegiance.is_promotion(config);
            self.trust = if complete { Fitness::Trusted } else { Fitness::Unvouched };
        }
        self.self_vouched &= config.exposure_of(cx.copy.seat.shard).is_some();
        self.joiner.stop();
        self.mates.turn_over(cx);
        self.petition.pledge(cx, pledge);
        self.meet_mates(cx);
    }

    /// Whether one more change could leave the group with no site that has every shard.
    fn may_need_other_site(&self, cx: &Cx) -> bool {
        let is_uneven =
            |config: &Config| !config.exposed.is_empty() && config.sole_site().is_none();
        self.suspects_a_mate || cx.membership().is_some_and(is_uneven)
    }

    /// The group's copies at the site other than `ours` that this copy keeps connections to.
    pub(super) fn other_site(&self, ours: Site) -> impl Iterator<Item = Peer> {
        let seats = self.mates.iter().map(|mate| mate.seat).chain(self.other_shards.seats());
        seats.filter(move |seat| seat.site != ours).map(|seat| Peer::Node(seat.node))
    }

    pub(super) fn handle_standing(
        &mut self,
        cx: &mut Cx,
        from: NodeId,
        mut standing: Standing,
        asks: bool,
    ) {
        if let Some(config) = &mut standing.in_force {
            self.learn(cx, config);
            config.share_with(cx.copy.allegiance.in_force.as_ref());
        }
        // An old or empty disk may have forgotten an oath that its mates still keep.
        let unvouched = cx.membership().is_none() || self.trust != Fitness::Trusted;
        if let Some(term) = standing.sworn.filter(|term| Some(*term) > cx.copy.allegiance.sworn)
            && unvouched
        {
            self.petition.pledge(cx, Pledge::Swear(term));
        }
        let Some(mate) = self.mates.get_mut(from).filter(|mate| mate.seat == standing.seat) else {
            return;
        };
        mate.hear(cx.now, standing);
        if asks {
            self.repeat_standing(cx, from);
        }
        self.stir();
    }

    /// The grant that we mean to adopt. A source admits a joiner only if its log has stood still.
    fn grant<'a>(&'a self, cx: &Cx) -> Option<&'a Config> {
        let allegiance = &cx.copy.allegiance;
        let grant = allegiance.grant_to_adopt(self.petition.ruling()?)?;
        let sealed = |joiner| self.sources.seal_of(joiner) == grant.admission_of(joiner);
        let base = allegiance.in_force.as_ref()?;
        let promotion = allegiance.is_promotion(grant);
        let is_safe = || {
            grant.joiners_of(cx.host.id, base).all(sealed)
                && self.omissions(cx).allow(base, grant, cx.copy.seat.shard)
                && self.omissions(cx).are_recorded_in(grant)
        };
        (promotion || is_safe()).then_some(grant)
    }

    /// Adopts the grant once whoever it removes can no longer be serving.
    pub(super) fn follow_grant(&mut self, cx: &mut Cx) {
        let Some(grant) = self.grant(cx).cloned() else { return };
        assert!(self.view.is_none(), "a grant ends the view");
        let mut fenced_at = cx.membership().map(|config| self.mates.fenced_at(config, &grant));
        if cx.copy.allegiance.is_promotion(&grant) {
            self.promotion.take_if(|(id, _)| *id != grant.id);
            let (_, heard) = *self.promotion.get_or_insert((grant.id, cx.now));
            fenced_at = fenced_at.max(Some(heard + with_drift(LEASE)));
        }
        if cx.has_passed(fenced_at.unwrap_or_default()) || sabotage::active(Bug::SkipLeaseWait) {
            self.adopted = Some(grant.id);
            self.petition.pledge(cx, Pledge::Adopt(grant));
            self.sources.stop(cx);
        }
    }

    fn is_being_promoted(&self, cx: &Cx) -> bool {
        let allegiance = &cx.copy.allegiance;
        let ruling = self.petition.ruling();
        let granted = ruling.and_then(|ruling| ruling.grant.as_ref());
        let dropped = ruling.is_some_and(|ruling| ruling.decides);
        let adopted = allegiance.adopted.as_ref().filter(|_| !dropped);
        granted.into_iter().chain(adopted).any(|config| allegiance.is_promotion(config))
    }

    pub(super) fn stance(&self, cx: &Cx) -> Stance {
        let promoting = self.is_being_promoted(cx);
        let Some(config) = cx.membership() else {
            return if promoting { Stance::Unconfirmed } else { Stance::Out };
        };
        if !self.petition.is_confirmed() {
            return Stance::Unconfirmed;
        }
        // Once the witness has dropped what we adopted, a view may level the logs, though no more.
        let dropped = self.petition.ruling_on(config).is_some_and(|ruling| ruling.grant.is_none());
        let pending = cx.copy.allegiance.adopted.is_some() && !dropped;
        let changing = promoting || pending || self.grant(cx).is_some();
        let Omission { suspect, member: omits, is_fenced, promise } = self.omission;
        let is_prepared =
            (omits.is_none() || is_fenced) && promise.is_none_or(|(_, lsn)| cx.is_synced(lsn));
        let readiness = if changing || self.sources.is_frozen() || !is_prepared {
            Readiness::Busy
        } else if self.participants(config).all(|mate| cx.host.sessions.is_up(mate.peer())) {
            Readiness::Ready
        } else {
            Readiness::Blocked
        };
        // Inside a view the log's end never stops moving. The mates need at most to know that this
        // copy has entered the view, in case they had omitted it.
        let (quorum, end) = (cx.copy.quorum(), cx.copy.log.end());
        let (log_end, last_entry) = match self.standing.as_ref().filter(|_| self.view.is_some()) {
            Some(&Standing { stance: Stance::Member { log_end, last_entry, .. }, .. })
                if log_end.view == end.view || quorum == QuorumState::All =>
            {
                (log_end, last_entry)
            }
            _ => (end, cx.copy.log.last_entry()),
        };
        let credit = match self.trust {
            Fitness::Trusted => Credit::Trusted,
            _ if cx.copy.damage.exists() => Credit::Damaged,
            _ => Credit::Unvouched,
        };
        let next_view = promise.map(|(number, _)| number);
        Stance::Member { readiness, credit, log_end, last_entry, quorum, suspect, omits, next_view }
    }

    pub(super) fn publish_standing(&mut self, cx: &mut Cx) {
        let standing = Standing {
            seat: cx.copy.seat,
            ticket: self.ticket,
            sworn: cx.copy.allegiance.sworn,
            in_force: cx.copy.allegiance.in_force.clone(),
            has_adopted: cx.copy.allegiance.adopted.is_some(),
            stance: self.stance(cx),
            full: cx.host.full,
            // Other shards have no use for it, and would only repeat their standings.
            has_witness: self.petition.has_witness()
                || !cx.membership().is_some_and(|it| it.has_two_a_site(cx.copy.seat.shard)),
        };
        if self.standing.as_ref() != Some(&standing) {
            self.standing = Some(standing);
            for mate in self.mates.iter() {
                self.repeat_standing(cx, mate.seat.node);
            }
        }
    }

    pub(super) fn repeat_standing(&self, cx: &mut Cx, to: NodeId) {
        if let Some(standing) = self.standing.clone().filter(|last| last.ticket == self.ticket) {
            // It may have spoken before we knew of the group, or of its seat.
            let asks = self.mates.get(to).is_some_and(|mate| mate.standing.is_none());
            let note = Note::Standing { standing: Box::new(standing), asks };
            cx.host.sessions.revoke(Peer::Node(to), cx.group, note);
        }
    }

    pub(super) fn report(&mut self, cx: &mut Cx) {
        if !cx.is_synced(self.petition.pledged()) {
            self.report_due = Some(self.petition.pledged());
            return;
        }
        let (suspects, met) = match cx.copy.allegiance.in_force.clone() {
            Some(config) if cx.membership().is_some() => {
                (self.mates.suspects(cx, &config), self.mates.met(&config))
            }
            Some(config) => (self.mates.unreachable(cx, &config), Few::new()),
            None => Default::default(),
        };
        self.suspects_a_mate = cx.membership().is_some() && !suspects.is_empty();
        self.other_shards.connect(cx, self.may_need_other_site(cx));
        let reaches_other_site = self.may_need_other_site(cx)
            && self.other_site(cx.copy.seat.site).any(|peer| cx.host.sessions.is_up(peer));
        let allegiance = &cx.copy.allegiance;
        let wish = cx.membership().and_then(|config| Wish::unmet(&cx.copy.layout, config));
        let fitness = match allegiance.image {
            Image::Blank => Fitness::Blank,
            Image::Stale => Fitness::Stale,
            Image::Current => self.trust,
        };
        let departing = self.departing || self.leaves_for_lack_of_room(cx);
        let report = Report {
            seat: cx.copy.seat,
            boot: cx.host.boot,
            sworn: allegiance.sworn,
            has_sole_witness: self.petition.has_sole_witness(cx),
            in_force: allegiance.in_force.clone(),
            adopted: allegiance.adopted.clone(),
            fitness,
            omissions: self.omissions(cx),
            reach: match fitness {
                Fitness::Trusted => self.petition.committed(),
                _ => Reach { era: cx.copy.era, index: cx.copy.log.end().index },
            },
            sealed: cx.copy.sealed_reach().filter(|_| allegiance.adopted.is_some()),
            damaged: cx.copy.damage.exists(),
            answered: self.petition.answered(),
            suspects,
            reaches_other_site,
            met,
            joiners: self.sources.offers(),
            backlog: self.sources.backlog(),
            departing,
            harmless: departing && may_leave_harmlessly(cx.copy),
            wish: wish.filter(|_| !self.mending),
        };
        self.petition.report(cx, &report);
    }
}
