//! What a connection's handshake asks the shard, and the token that it makes of the answer.

use super::calls::{Call, Question};
use super::connection::Connection;
use super::grantee::Grantee;
use super::presence::Patience;
use super::registered::HostPath;
use super::shared::{Link, Shared};
use super::stamps::Stamps;
use crate::gateway::Tag;
use crate::gateway::interface::{Accepted, ConnectionId, Handshake, Identity, Voucher};
use crate::gateway::router::Command;
use crate::types::fence::{
    Applicant, Authority, FenceChange, FencingToken, Grant, GrantId, HostAttachment, NameHash,
    ProcessRecord, Profile, Role,
};
use crate::types::outcome::{Description, Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::types::version::Version;

/// How far the question to the shard has got.
pub(super) enum Attempt {
    /// It waits for its grant's turn or, after a failure, for a request.
    Idle,
    /// Its turn began at this time, and it waits for these writes.
    Draining(Instant, Vec<Tag>),
    Asking,
    /// A claim, or the word of how a guest has ended, asks for its date.
    Dating,
    /// A claim waits for the seat's occupant to leave, and asks again at this time.
    Waiting(Instant),
    /// The driver is saving its process's record.
    Recording,
}

/// How far the question to the manager has got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fallback {
    Unasked,
    Asking,
    Denied,
    /// It is to end the handshake, once the process has a record.
    Given(Voucher),
    /// The handshake has ended, by this voucher if any, and the connection waits for its token.
    Used(Option<Voucher>),
}

/// A connection that has no token yet.
pub(super) struct Greeting {
    pub(super) link: Link,
    pub(super) began: Instant,
    /// An entry that the gateway had heard of by then.
    pub(super) last_heard: Option<GrantId>,
    applicant: Applicant,
    pub(super) identity: Identity,
    /// The path that its process had open already.
    joined: Option<Index>,
    /// For a claim, an entry after which its caller was still there.
    date: Option<GrantId>,
    /// Whether a registered host's path was asked for under version 20, and so without its machine.
    is_nameless: bool,
    pub(super) patience: Patience,
    pub(super) attempt: Attempt,
    pub(super) fallback: Fallback,
    /// Whether the host has gone while the shard was being asked.
    pub(super) has_gone: bool,
}

fn issue(applicant: Applicant, born: Option<GrantId>, role: Role, profile: Profile) -> FenceChange {
    match profile.locking_guest(role) {
        Some(guest) => FenceChange::Join { applicant, born, guest, plug: profile.plug },
        None => FenceChange::Issue { applicant, born },
    }
}

impl Greeting {
    pub(super) fn new(began: Instant, id: ConnectionId, handshake: Handshake) -> Greeting {
        let Handshake { address, host, is_certified, attachment, identity } = handshake;
        let certified_host = host.as_deref().filter(|_| is_certified).map(NameHash::of);
        let needs_log = matches!(
            identity,
            Identity::Claim { .. }
                | Identity::Ended { .. }
                | Identity::Idle { .. }
                | Identity::Host { .. }
        );
        Greeting {
            link: Link { id, address, certified_host },
            began,
            last_heard: None,
            applicant: Applicant { attachment, host, seat: identity.seat().cloned() },
            identity,
            joined: None,
            date: None,
            is_nameless: false,
            patience: Patience::default(),
            attempt: Attempt::Idle,
            fallback: if needs_log { Fallback::Denied } else { Fallback::Unasked },
            has_gone: false,
        }
    }

    /// For a connection that is open, and whose process has another `record` now.
    pub(super) fn again(
        began: Instant,
        link: Link,
        who: Applicant,
        record: ProcessRecord,
    ) -> Greeting {
        let Applicant { attachment, host, seat } = who;
        let (is_certified, identity) =
            (link.certified_host.is_some(), Identity::Process { seat, record });
        let handshake =
            Handshake { address: link.address, host, is_certified, attachment, identity };
        Greeting { fallback: Fallback::Used(None), ..Greeting::new(began, link.id, handshake) }
    }

    /// The grant that the host has already.
    pub(super) fn grant(&self) -> Option<Grant> {
        match self.identity {
            Identity::Process { record, .. } => record.has_grant().then_some(record.grant),
            _ => self.shown(),
        }
    }

    pub(super) fn shown(&self) -> Option<Grant> {
        if let Identity::Token { grant, .. } = self.identity { Some(grant) } else { None }
    }

    /// The record of a process that has connected during an outage, and has no grant yet.
    pub(super) fn arrival(&self) -> Option<ProcessRecord> {
        let Identity::Process { record, .. } = self.identity else { return None };
        (!record.has_grant()).then_some(record)
    }

    pub(super) fn take_record(&mut self, record: ProcessRecord) {
        self.identity = Identity::Process { seat: self.applicant.seat.clone(), record };
    }

    /// What to ask the shard. If there is a grant, this must be its turn.
    pub(super) fn question(&mut self, now: Instant, shared: &mut Shared) -> (Call, Command) {
        self.attempt = Attempt::Asking;
        self.is_nameless = shared.in_force < Version::FACTS;
        let applicant = self.applicant.clone();
        let command = match self.identity {
            // It is answered only once no destination can write any more.
            Identity::Ended { grant, ending: Some(ending), .. }
                if shared.in_force >= Version::TAGGED =>
            {
                match self.date {
                    Some(date) => {
                        let token = self.token(grant, date.number);
                        FenceChange::EndHandovers { token, ending }.into()
                    }
                    None => {
                        self.attempt = Attempt::Dating;
                        Command::Describe
                    }
                }
            }
            Identity::Anonymous | Identity::Ended { .. } | Identity::Idle { .. } => {
                Command::Describe
            }
            Identity::NewProcess { role, profile, .. } => {
                shared.command(issue(applicant, None, role, profile))
            }
            Identity::Claim { terms, .. } => match self.date.take() {
                Some(since) => {
                    let waited_since = self.patience.spent_since(now);
                    shared.command(FenceChange::Acquire { applicant, terms, since, waited_since })
                }
                None => {
                    self.attempt = Attempt::Dating;
                    Command::Describe
                }
            },
            Identity::Host { attached: HostAttachment { site, serial, era, .. }, .. }
                if shared.in_force < Version::FACTS =>
            {
                let attached = HostAttachment::new(site, serial, era);
                FenceChange::Connect { applicant, attached }.into()
            }
            Identity::Host { attached, .. } => FenceChange::Connect { applicant, attached }.into(),
            Identity::Token { grant, .. } => {
                FenceChange::Show { applicant, grant: grant.id }.into()
            }
            Identity::Process { record, .. } if !record.has_grant() => {
                shared.command(issue(applicant, record.born, record.role, record.profile))
            }
            Identity::Process { record, .. } => {
                self.joined = shared.paths.join(record.grant);
                match self.joined {
                    Some(_) => Command::Describe,
                    None => FenceChange::Reopen { applicant, grant: record.grant.id }.into(),
                }
            }
        };
        (
            Call {
                asker: Some((self.link.id, Question::Handshake)),
                turn_of: self.grant(),
                answers_for: None,
            },
            command,
        )
    }

    /// Whether this is a claim that has a further question after that answer: it has got its date, or
    /// has been overtaken by another. The end of a guest has one until its handovers have been ended.
    pub(super) fn goes_on_claiming(&mut self, answer: &Result<Outcome, Failure>) -> bool {
        if let (Identity::Ended { ending, .. }, Some(_)) = (&mut self.identity, self.date) {
            (*ending, self.date) = (None, None);
            return !matches!(answer, Err(Failure::Unavailable));
        }
        match (&self.attempt, answer) {
            (Attempt::Dating, &Ok(Outcome::Described(it))) => {
                self.date = Some(self.grant_after(it).id)
            }
            (_, Err(Failure::Held)) if matches!(self.identity, Identity::Claim { .. }) => {}
            _ => return false,
        }
        true
    }

    /// The token of the path that an attempt which has failed must leave again.
    pub(super) fn take_joined_path(&mut self) -> Option<FencingToken> {
        Some(self.applicant.token(self.grant()?.id, self.joined.take()?, Default::default()))
    }

    /// That of a path of `grant` which was opened `now`.
    pub(super) fn token(&self, grant: Grant, now: Index) -> FencingToken {
        self.applicant.token(grant.id, now, Default::default())
    }

    /// The grant that the host has, or else that which the shard's answer issues.
    pub(super) fn grant_after(&self, Description { era, now, .. }: Description) -> Grant {
        let issued = Grant { volume: self.link.address.volume, id: GrantId { era, number: now } };
        self.grant().unwrap_or(issued)
    }

    /// Gives the connection its token, and returns what a host that still waits is to be told.
    pub(super) fn bind(
        self,
        shared: &mut Shared,
        connection: &mut Connection,
        description: Description,
    ) -> Accepted {
        let (grant, Description { size, stamp, era, now }) =
            (self.grant_after(description), description);
        let Greeting { link, applicant, identity, joined, fallback, is_nameless, .. } = self;
        *shared.newest_stamp(link) = stamp;
        let voucher = if let Fallback::Used(it) = fallback { it } else { None };
        let is_told_grant = !matches!(identity, Identity::Anonymous | Identity::Host { .. });
        let accepted = Accepted { size, grant: is_told_grant.then_some(grant) };
        let (token, grantee) = if let Identity::Host { attached, host_id, keep_alive } = identity {
            let mut path = HostPath::new(attached, host_id, keep_alive, now);
            path.is_nameless = is_nameless;
            shared.may_have_lapsed_paths |= path.is_outdated(shared.in_force);
            connection.host = Some(Box::new(path));
            let authority = Authority::Host { path: now, mark: now };
            let token = FencingToken { authority, ..applicant.token(grant.id, now, stamp) };
            (token, Some(Grantee::returned(applicant, None, false)))
        } else if identity == Identity::Anonymous {
            let is_certified = link.certified_host.is_some();
            let token = FencingToken {
                attachment: applicant.attachment,
                host: applicant.host.as_deref().map(NameHash::of),
                era,
                authority: Authority::Anonymous { since: now, is_certified },
                stamp,
            };
            (token, None)
        } else {
            if joined.is_none() {
                shared.paths.open(grant, now, !matches!(identity, Identity::Token { .. }));
            }
            let token = applicant.token(grant.id, joined.unwrap_or(now), stamp);
            let grantee = match identity {
                Identity::NewProcess { is_inherited, role, profile, .. } => {
                    let record =
                        ProcessRecord { profile, ..ProcessRecord::new(grant, is_inherited, role) };
                    Grantee::issued(applicant, Some(record), accepted)
                }
                Identity::Process { record, .. } => {
                    Grantee::returned(applicant, Some(record), joined.is_none())
                }
                _ => Grantee::returned(applicant, None, true),
            };
            (token, Some(grantee))
        };
        let mut stamps = Stamps::new(shared, token);
        if voucher.is_some() {
            // The host may have left since its handshake.
            stamps.forget(shared);
        }
        connection.bind(shared, stamps, grantee);
        // A host that is told too small a size silently leaves data out. A later growth is no matter.
        if voucher.is_some_and(|it| !it.is_sure && it.size < size) {
            connection.refuse(Failure::Outgrown);
        }
        accepted
    }
}
