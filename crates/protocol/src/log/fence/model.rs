//! Runs a few hosts and an operator against the real log, in every order of their steps.
//!
//! A write that is held up may land at any later step. The checks look only at what the hosts have done
//! and been told, and date that by the step, so they share no state with the log. Every write has the
//! current stamp, so that only grants protect it.

use std::collections::HashSet;

use serde::Serialize;
use twox_hash::XxHash3_64;

use self::Op::*;
use super::tests::{Shard, VOLUME, late_taker};
use crate::log::Log;
use crate::types::fence::{
    Access, Applicant, Attachment, AttachmentEpoch, FenceChange, FencePolicy, FencingToken,
    GrantId, NameHash, Reach, Taker,
};
use crate::types::ids::Site;
use crate::types::outcome::Failure;
use crate::types::position::Index;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Op {
    /// A local process connects while its gateway cannot reach the log. It starts later.
    Arrive,
    /// A local process connects.
    Start,
    Anonymous,
    Claim,
    Handover,
    /// The next claim or handover has a lock.
    Locking,
    /// It takes a copy of the first host's claimed grant.
    Copy,
    /// It opens a new path, under its host's latest attachment.
    Connect,
    Read,
    /// It is taken again, after the wait, if the seat is held.
    Take,
    /// Its gateway answers a roll call.
    Answer,
    Write,
    /// Sends a write that is held up.
    Hold,
    /// Sends its last write again.
    Resend,
    Leave,
    /// A tool connects by its claimed name, and leaves.
    Glance,
    // The operator's. A detachment is of the first host, which is attached again at once.
    Detach,
    OrderRelease,
    DeliverRelease,
    /// The other site stops following the log.
    Split,
    Promote,
}

struct Scenario {
    access: Access,
    /// Each actor's seat and steps.
    actors: &'static [(Option<&'static str>, &'static [Op])],
}

/// A number of steps.
type Time = usize;

#[derive(Clone, Default, Serialize)]
struct Host {
    next: usize,
    grant: Option<GrantId>,
    is_process: bool,
    token: Option<FencingToken>,
    /// That of a tool which has glanced since it connected.
    newer_token: Option<FencingToken>,
    locks: bool,
    first_use: Option<Index>,
    /// What the manager had heard of the log when it arrived, and when that was.
    arrival: Option<GrantId>,
    arrived: Time,
    /// Whether an older host has been seated since, which the log may take for a newer one.
    may_yield: bool,
    has_waited: bool,
    /// When its wait began, and the entry that the log named then.
    wait: Option<(Time, Index)>,
    /// When its gateway last answered for it.
    seen: Time,
    /// When it last wrote, or a tool glanced by its name.
    active: Time,
    held: Option<(FencingToken, Time)>,
    last_value: u8,

    born: Time,
    /// When its present path was opened or left.
    path: Time,
    /// Its paths from before this have ended.
    oldest_path: Time,
    /// Whether an older path has written since the present one opened.
    is_overtaken: bool,
    is_connected: bool,
    /// When it was first told that the seat is its own.
    seated: Option<Time>,
    /// Whether it has been detached, or has run through a promotion.
    is_ended: bool,
    /// Whether a newer host has been seated, or the seat has been released.
    is_replaced: bool,
    /// Whether another has written in its seat since its first use, while it was not seated.
    has_missed_a_write: bool,
    has_written: bool,
}

#[derive(Clone, Serialize)]
struct World {
    shard: Shard,
    hosts: Vec<Host>,
    now: Time,
    policy: FencePolicy,
    /// The host that holds the volume, and the one that the operator means to release.
    holder: Option<usize>,
    unwanted: Option<usize>,
    last_writer: Option<usize>,
    stale: Option<Log>,
}

type Check = Result<(), &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Check {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl Scenario {
    /// The other hosts that must not write beside `host`.
    fn rivals<'a>(&self, hosts: &'a mut [Host], host: usize) -> impl Iterator<Item = &'a mut Host> {
        let seat = self.actors[host].0;
        let has_seat = seat.is_some() || self.access != Access::Shared;
        let is_rival = move |at: usize| has_seat && at != host && self.actors[at].0 == seat;
        hosts
            .iter_mut()
            .enumerate()
            .filter(move |it| it.1.born > 0 && is_rival(it.0))
            .map(|it| it.1)
    }

    /// Returns the number of states, or the first history that fails a check.
    fn explore(&self) -> Result<usize, String> {
        let shard = Shard::new(self.access);
        let (policy, hosts) = (shard.policy(), vec![Host::default(); self.actors.len()]);
        let (holder, unwanted, last_writer, stale) = Default::default();
        let start = World { shard, hosts, now: 0, policy, holder, unwanted, last_writer, stale };
        let mut seen = HashSet::new();
        self.visit(&start, &mut seen).map(|()| seen.len())
    }

    fn visit(&self, world: &World, seen: &mut HashSet<u64>) -> Result<(), String> {
        if !seen.insert(XxHash3_64::oneshot(&crate::util::codec::to_vec(world))) {
            return Ok(());
        }
        for (at, (host, (_, ops))) in world.hosts.iter().zip(self.actors).enumerate() {
            for op in ops.get(host.next).map(Some).into_iter().chain(host.held.map(|_| None)) {
                let mut next = World { now: world.now + 1, ..world.clone() };
                let check = match op {
                    Some(op) => next.step(self, at, *op),
                    None => next.land(self, at),
                };
                let name = || op.map_or("Lands".into(), |op| format!("{op:?}"));
                (check.map_err(String::from).and_then(|()| self.visit(&next, seen)))
                    .map_err(|rest| format!("{at} {}, {rest}", name()))?;
            }
        }
        Ok(())
    }
}

impl World {
    fn step(&mut self, scenario: &Scenario, at: usize, op: Op) -> Check {
        let (name, seat) = (at.to_string(), scenario.actors[at].0.map(String::from));
        let heard = self.policy.revoked.last_detachment(NameHash::of(&name));
        let attachment = Attachment::Host(AttachmentEpoch(1), heard);
        let applicant = Applicant { attachment, host: Some(name), seat };
        let (now, shard, host) = (self.now, &mut self.shard, &mut self.hosts[at]);
        host.next += 1;
        match (op, host.token) {
            (Arrive, _) => {
                let (era, number) = (shard.log.end().view.era, shard.status().last_fence);
                (host.arrival, host.arrived, host.born) = (Some(GrantId { era, number }), now, now);
            }
            (Start, _) => {
                let issue = FenceChange::Issue { applicant: applicant.clone(), born: host.arrival };
                let Ok(grant) = shard.change(issue) else {
                    return require(host.is_ended, "a host could not connect");
                };
                require(!host.is_ended, "a host connected after its grant had ended")?;
                let token = applicant.token(grant, grant.number, Default::default());
                (host.grant, host.token, host.is_process) = (Some(grant), Some(token), true);
                (host.born, host.path, host.is_connected) = (now, now, true);
            }
            (Anonymous, _) => (host.token, host.born) = (Some(shard.anonymous(&applicant)), now),
            (Locking, _) => host.locks = true,
            (Claim | Handover, _) => {
                let (is_handover, locks) = (op == Handover, host.locks);
                let claim = FenceChange::Claim { applicant, is_handover, locks };
                (host.grant, host.born) = (shard.change(claim).ok(), now);
                require(host.grant.is_some(), "a claim was refused")?;
                if op == Claim {
                    self.note_seated(scenario, at);
                }
            }
            (Copy, _) => {
                let (next, first) = (host.next, self.hosts[0].clone());
                self.hosts[at] = Host { next, token: None, held: None, ..first };
            }
            (Connect, _) => return self.connect(at, applicant),
            (Detach | OrderRelease | DeliverRelease | Split | Promote, _) => {
                self.operate(scenario, op)
            }
            (_, None) => {}
            (Glance, Some(_)) => {
                if let Ok(token) = shard.open(&applicant, host.grant.unwrap(), false) {
                    let leave = super::tests::leave(token, token, true);
                    shard.change(leave).unwrap();
                    (host.newer_token, host.active) = (Some(token), now);
                }
            }
            (Read, Some(token)) => {
                host.first_use = host.first_use.or(host.is_process.then(|| shard.now()));
                let is_served = shard.log.check_read(VOLUME, token).is_ok();
                require(is_served || host.is_ended, "a reader was refused")?;
                require(!is_served || !host.is_ended, "a host read after its grant had ended")?;
            }
            (Answer, Some(token)) => {
                let reach = Reach { site: Site::A, served_since: None };
                shard.change(FenceChange::Present { token, guest: None, reach }).unwrap();
                host.seen = now;
            }
            (Take, Some(token)) => return self.take(scenario, at, token, &applicant),
            (Write, Some(token)) => {
                host.last_value = now as u8;
                let has_no_seat = scenario.access == Access::Shared && applicant.seat.is_none();
                let is_due = match host.grant {
                    Some(_) => host.seated.is_some() && !host.is_overtaken || has_no_seat,
                    None => scenario.access != Access::Exclusive && self.holder.is_none(),
                };
                let (is_due, path) = (is_due && !host.is_ended && !host.is_replaced, host.path);
                let has_landed = self.write(scenario, at, (token, path), now as u8)?;
                require(has_landed || !is_due, "a rightful writer was refused")?;
                require(is_due || !has_landed, "a host wrote that had no right to")?;
            }
            (Hold, Some(token)) => host.held = Some((token, host.path)),
            (Resend, Some(token)) => {
                let is_overwritten = host.has_written && self.last_writer != Some(at);
                let (path, value) = (host.path, host.last_value);
                let has_landed = self.write(scenario, at, (token, path), value)?;
                require(!has_landed || !is_overwritten, "a repeat landed on another's write")?;
                require(has_landed || is_overwritten, "a harmless repeat was refused")?;
            }
            (Leave, Some(token)) => {
                let leave = super::tests::leave(token, host.newer_token.unwrap_or(token), false);
                shard.change(leave).unwrap();
                (host.token, host.path, host.is_connected) = (None, now, false);
                host.oldest_path = now;
            }
        }
        Ok(())
    }

    fn connect(&mut self, at: usize, applicant: Applicant) -> Check {
        let Some(grant) = self.hosts[at].grant else { return Ok(()) };
        let mut others = self.hosts.iter().enumerate().filter(|(other, _)| *other != at);
        let is_anothers = others.any(|(_, it)| it.grant == Some(grant) && it.token.is_some());
        let host = &mut self.hosts[at];
        match self.shard.open(&applicant, grant, host.is_process) {
            Ok(token) => {
                (host.token, host.path, host.is_connected) = (Some(token), self.now, true);
                host.newer_token = None;
                if host.is_process {
                    host.oldest_path = self.now;
                }
                require(!is_anothers, "two hosts use one grant")?;
                require(!host.is_ended, "a host connected after its grant had ended")
            }
            Err(_) => require(
                host.is_ended || is_anothers || host.is_replaced && !host.is_process,
                "a host could not connect",
            ),
        }
    }

    fn take(
        &mut self,
        scenario: &Scenario,
        at: usize,
        token: FencingToken,
        who: &Applicant,
    ) -> Check {
        let is_held = scenario
            .rivals(&mut self.hosts, at)
            .any(|it| it.seated.is_some() && it.is_connected && !it.is_replaced && !it.is_ended);
        let (has_owners, wait) = (self.shard.has_owners(), self.hosts[at].wait);
        let is_ahead = |it: &&mut Host| it.is_connected && !it.is_replaced;
        let (mut has_answered, mut may_be_there) = (false, false);
        for it in scenario.rivals(&mut self.hosts, at).filter(is_ahead).filter(|_| has_owners) {
            has_answered |=
                it.seated.is_some() && !it.is_ended && wait.is_some_and(|wait| it.seen > wait.0);
            let last_sign = it.seen.max(it.path).max(it.active).max(it.seated.unwrap_or(0));
            may_be_there |= wait.is_some_and(|wait| last_sign > wait.0);
        }
        // A lock that nobody has connected by passes to the next process.
        let (mut is_locked, mut inherits_lock) = (false, false);
        for it in scenario.rivals(&mut self.hosts, at).filter(|it| it.locks && !it.is_replaced) {
            is_locked |= it.is_connected && !it.is_ended;
            inherits_lock |= it.seated.is_some() && it.path == 0;
        }
        let host = &mut self.hosts[at];
        let first_use = host.first_use.unwrap_or(self.shard.now());
        let must_yield =
            host.is_process || (is_locked || has_owners) && is_held && host.seated.is_none();
        host.first_use = host.first_use.or(must_yield.then_some(first_use));
        let taker = match host.is_process {
            true => late_taker(who, first_use, host.has_waited, host.arrival.map(|it| it.number)),
            false => Taker::Claimed { has_waited: host.has_waited },
        };
        let is_barred = host.is_ended
            || host.is_replaced
            || host.is_overtaken
            || host.has_missed_a_write
            || (host.is_process || has_owners && is_held) && is_locked && host.seated.is_none()
            || has_answered;
        let mut change = FenceChange::Take { token, taker };
        if has_owners {
            change = change.for_version_20(GrantId::default());
        }
        if let FenceChange::Occupy { request, .. } = &mut change {
            request.waited_since = wait.map(|it| it.1);
        }
        match self.shard.change(change) {
            Ok(_) | Err(Failure::Shared) => {
                host.oldest_path = host.path;
                host.locks |= host.is_process && inherits_lock;
                require(!is_barred, "a host was seated that had no right to")?;
                require(!is_held || !must_yield || host.has_waited, "the holder had no time")?;
                self.note_seated(scenario, at);
            }
            Err(Failure::Held) if !host.has_waited => {
                (host.next, host.has_waited) = (host.next - 1, true)
            }
            Err(Failure::Occupied(index)) if wait.is_none() => {
                (host.next, host.has_waited) = (host.next - 1, true);
                host.wait = Some((self.now, index));
            }
            Err(_) => require(
                is_barred || host.may_yield || may_be_there,
                "a rightful host was not seated",
            )?,
        }
        Ok(())
    }

    fn note_seated(&mut self, scenario: &Scenario, at: usize) {
        let born = self.hosts[at].born;
        let is_new = *self.hosts[at].seated.get_or_insert(self.now) == self.now;
        for rival in scenario.rivals(&mut self.hosts, at) {
            let is_late = rival.arrival.is_some() && rival.seated.is_none();
            rival.may_yield |= is_late && is_new;
            rival.is_replaced |= match is_late {
                true => rival.arrived < born,
                false => rival.born < born || rival.grant.is_none(),
            };
        }
        if scenario.access != Access::Shared {
            self.holder = Some(at);
        }
    }

    fn land(&mut self, scenario: &Scenario, at: usize) -> Check {
        let held = self.hosts[at].held.take().expect("only a held write lands");
        self.write(scenario, at, held, self.now as u8).map(drop)
    }

    /// Says whether the write has landed, and checks that it was allowed to.
    fn write(
        &mut self,
        scenario: &Scenario,
        at: usize,
        (token, path): (FencingToken, Time),
        value: u8,
    ) -> Result<bool, &'static str> {
        if self.shard.write(token, 0, value).is_err() {
            return Ok(false);
        }
        let host = &mut self.hosts[at];
        require(!host.is_ended, "a host wrote after its grant had ended")?;
        require(!host.is_replaced, "a host wrote after it had been replaced")?;
        host.is_overtaken |= path < host.path && !host.is_process;
        require(
            path >= host.oldest_path || host.seated.is_none(),
            "a write landed by an old path",
        )?;
        (host.has_written, host.active, self.last_writer) = (true, self.now, Some(at));
        for rival in scenario.rivals(&mut self.hosts, at) {
            rival.has_missed_a_write |= rival.first_use.is_some() && rival.seated.is_none();
        }
        Ok(true)
    }

    fn operate(&mut self, scenario: &Scenario, op: Op) {
        match op {
            Detach => {
                self.policy.revoked.add_detachment(NameHash::of("0"));
                self.shard.follow(self.policy.clone());
                self.hosts[0].is_ended |= self.hosts[0].born > 0;
            }
            OrderRelease => {
                self.unwanted = self.holder;
                let grant = self.holder.and_then(|at| self.hosts[at].grant);
                self.policy.add_release(grant.into_iter().collect());
            }
            DeliverRelease => {
                self.shard.follow(self.policy.clone());
                if let Some(at) = self.holder.take_if(|at| Some(*at) == self.unwanted) {
                    self.hosts[at].is_replaced = true;
                    scenario.rivals(&mut self.hosts, at).for_each(|it| it.is_replaced = true);
                }
            }
            Split => self.stale = Some(self.shard.log.clone()),
            _ => {
                self.shard.log = self.stale.take().expect("a promotion follows a split");
                self.shard.begin_era();
                self.hosts.iter_mut().for_each(|host| host.is_ended |= host.born > 0);
            }
        }
    }
}

const GUEST: &[Op] = &[Start, Read, Take, Write, Hold, Connect, Take, Write];
const BRIEF: &[Op] = &[Start, Read, Take, Write];
const LATE: &[Op] = &[Arrive, Start, Read, Take, Write, Connect, Take, Write];
const STRAY: &[Op] = &[Start, Take, Hold, Leave];
const OVER_TCP: &[Op] = &[Claim, Connect, Take, Hold, Connect, Take, Write];
const LOCKED: &[Op] =
    &[Locking, Claim, Connect, Leave, Connect, Glance, Take, Write, Glance, Leave];
/// Its gateway restarts after the first `Connect`, and so never says that this path has ended.
const UNCOUNTED: &[Op] = &[Locking, Claim, Connect, Glance, Connect, Glance, Take, Write, Leave];
const IDLE: &[Op] = &[Start, Take, Write, Answer, Answer, Leave];
const NAMELESS: &[Op] = &[Anonymous, Write, Read, Write];

const SCENARIOS: &[Scenario] = &[
    Scenario { access: Access::Auto, actors: &[(None, GUEST), (None, GUEST)] },
    Scenario { access: Access::Auto, actors: &[(None, BRIEF), (None, BRIEF), (None, STRAY)] },
    Scenario { access: Access::Auto, actors: &[(None, OVER_TCP), (None, GUEST)] },
    Scenario {
        access: Access::Exclusive,
        actors: &[
            (None, OVER_TCP),
            (None, &[Handover, Connect, Read, Take, Write]),
            (None, &[Anonymous, Write]),
        ],
    },
    Scenario { access: Access::Auto, actors: &[(None, OVER_TCP), (None, &[Copy, Connect, Write])] },
    Scenario {
        access: Access::Auto,
        actors: &[(None, BRIEF), (None, NAMELESS), (None, &[OrderRelease, DeliverRelease])],
    },
    Scenario {
        access: Access::Auto,
        actors: &[(None, STRAY), (None, BRIEF), (None, &[OrderRelease, DeliverRelease])],
    },
    Scenario { access: Access::Auto, actors: &[(None, GUEST), (None, BRIEF), (None, &[Detach])] },
    Scenario {
        access: Access::Auto,
        actors: &[(None, GUEST), (None, BRIEF), (None, &[Split, Promote])],
    },
    Scenario {
        access: Access::Shared,
        actors: &[(None, NAMELESS), (None, BRIEF), (None, &[Detach, Split, Promote])],
    },
    Scenario {
        access: Access::Shared,
        actors: &[(Some("one"), BRIEF), (Some("one"), STRAY), (Some("two"), BRIEF)],
    },
    Scenario {
        access: Access::Shared,
        actors: &[
            (None, &[Start, Write, Connect, Resend]),
            (None, BRIEF),
            (None, &[Anonymous, Write]),
        ],
    },
    Scenario {
        access: Access::Auto,
        actors: &[
            (None, &[Handover, Connect, Glance, Take, Glance, Write, Connect, Glance, Take, Write]),
            (None, BRIEF),
        ],
    },
    Scenario { access: Access::Auto, actors: &[(None, LATE), (None, GUEST)] },
    Scenario { access: Access::Auto, actors: &[(None, LATE), (None, LATE)] },
    Scenario {
        access: Access::Auto,
        actors: &[(None, LATE), (None, &[Start, Take]), (None, &[Detach, Split, Promote])],
    },
    Scenario {
        access: Access::Auto,
        actors: &[(None, LATE), (None, &[Claim]), (None, &[OrderRelease, DeliverRelease])],
    },
    Scenario { access: Access::Auto, actors: &[(None, LOCKED), (None, STRAY)] },
    Scenario {
        access: Access::Auto,
        actors: &[(None, &[Locking, Claim]), (None, STRAY), (None, BRIEF)],
    },
    Scenario {
        access: Access::Auto,
        actors: &[
            (None, &[Locking, Handover, Connect, Leave, Connect, Take, Write]),
            (None, STRAY),
        ],
    },
    Scenario {
        access: Access::Auto,
        actors: &[(None, LOCKED), (None, &[Locking, Handover, Connect, Read, Take, Write, Take])],
    },
    Scenario { access: Access::Auto, actors: &[(None, UNCOUNTED), (None, STRAY)] },
    Scenario { access: Access::Auto, actors: &[(None, IDLE), (None, BRIEF)] },
    Scenario {
        access: Access::Auto,
        actors: &[(None, IDLE), (None, &[Handover, Connect, Take, Take, Write])],
    },
];

#[test]
fn no_order_lets_a_wrong_host_in_or_keeps_a_rightful_one_out() {
    for (at, scenario) in SCENARIOS.iter().enumerate() {
        let states =
            scenario.explore().unwrap_or_else(|history| panic!("scenario {at}: {history}"));
        println!("scenario {at}: {states} states");
    }
}

#[test]
fn nor_does_any_order_before_an_upgrade_is_finalised() {
    super::tests::at_older_versions(&[no_order_lets_a_wrong_host_in_or_keeps_a_rightful_one_out]);
}

#[test]
#[cfg(debug_assertions)]
fn every_planted_bug_is_caught() {
    use crate::mutants::{Mutant, plant};
    for (bug, scenario, finding) in [
        (Mutant::SpareFormerWriter, 0, "after it had been replaced"),
        (Mutant::KeepOldPath, 2, "by an old path"),
        (Mutant::ShareGrant, 4, "two hosts use one grant"),
        (Mutant::TakeAfterStaleRead, 0, "was seated that had no right to"),
        (Mutant::TakeWithoutWaiting, 1, "the holder had no time"),
        (Mutant::AnonymousBypass, 5, "wrote that had no right to"),
        (Mutant::IgnoreRevocation, 7, "after its grant had ended"),
        (Mutant::ReviveGrant, 7, "after its grant had ended"),
        (Mutant::OutlivePromotion, 9, "after its grant had ended"),
        (Mutant::ReadUnchecked, 7, "read after its grant had ended"),
        (Mutant::ReleaseAnyHolder, 6, "a rightful writer was refused"),
        (Mutant::ApplyResend, 11, "a repeat landed on another's write"),
        (Mutant::ForgetArrival, 13, "was seated that had no right to"),
        (Mutant::IgnorePresence, 22, "was seated that had no right to"),
        (Mutant::HandOverEarly, 23, "the holder had no time"),
        (Mutant::LockOnlyByWriting, 17, "was seated that had no right to"),
    ] {
        plant(Some(bug));
        let history = SCENARIOS[scenario].explore().err().unwrap_or_default();
        assert!(history.ends_with(finding), "{bug:?}: {history}");
    }
}
