//! A connection's handshake, which ends with one answer of the volume's shard. Nothing else names a
//! size, so a host is never told an old one.

use super::calls::{Call, Question};
use super::connection::Connection;
use super::grantee::Grantee;
use super::shared::{Link, Shared};
use super::stamps::Stamps;
use crate::gateway::interface::{Accepted, ConnectionId, Handshake, Identity};
use crate::gateway::router::Command;
use crate::types::fence::{
    Applicant, Authority, FenceChange, FencingToken, Grant, GrantId, NameHash, ProcessRecord,
};
use crate::types::outcome::Description;
use crate::types::position::Index;

pub(super) struct Greeting {
    pub(super) link: Link,
    applicant: Applicant,
    identity: Identity,
    /// The path that its process had open already.
    joined: Option<Index>,
    /// Whether the shard is being asked, and whether the host has gone meanwhile.
    pub(super) is_asking: bool,
    pub(super) has_gone: bool,
}

impl Greeting {
    pub(super) fn new(id: ConnectionId, handshake: Handshake) -> Greeting {
        let Handshake { address, host, is_certified, attachment, identity } = handshake;
        let certified_host = host.as_deref().filter(|_| is_certified).map(NameHash::of);
        Greeting {
            link: Link { id, address, certified_host },
            applicant: Applicant { attachment, host, seat: identity.seat().cloned() },
            identity,
            joined: None,
            is_asking: false,
            has_gone: false,
        }
    }

    /// The grant that the host has already.
    pub(super) fn grant(&self) -> Option<Grant> {
        match self.identity {
            Identity::Process { record, .. } => Some(record.grant),
            Identity::Token { grant, .. } => Some(grant),
            Identity::Anonymous | Identity::NewProcess { .. } | Identity::Claim { .. } => None,
        }
    }

    /// What to ask the shard. If there is a grant, this must be its turn.
    pub(super) fn question(&mut self, shared: &mut Shared) -> (Call, Command) {
        self.is_asking = true;
        let applicant = self.applicant.clone();
        let command = match self.identity {
            Identity::Anonymous => Command::Describe,
            Identity::NewProcess { .. } => FenceChange::Issue(applicant).into(),
            Identity::Claim { is_handover, .. } => {
                FenceChange::Claim { applicant, is_handover }.into()
            }
            Identity::Token { grant, .. } => {
                FenceChange::Show { applicant, grant: grant.id }.into()
            }
            Identity::Process { record, .. } => {
                self.joined = shared.paths.join(record.grant);
                match self.joined {
                    Some(_) => Command::Describe,
                    None => FenceChange::Reopen { applicant, grant: record.grant.id }.into(),
                }
            }
        };
        (Call { asker: Some((self.link.id, Question::Handshake)), turn_of: self.grant() }, command)
    }

    /// The token of the path that a handshake which has failed must leave again.
    pub(super) fn joined_path(&self) -> Option<FencingToken> {
        Some(self.applicant.token(self.grant()?.id, self.joined?, Default::default()))
    }

    /// A claim makes no connection.
    pub(super) fn accept(
        self,
        shared: &mut Shared,
        Description { size, stamp, era, now }: Description,
    ) -> (Accepted, Option<Connection>) {
        let issued = Grant { volume: self.link.address.volume, id: GrantId { era, number: now } };
        let grant = self.grant().unwrap_or(issued);
        let Greeting { link, applicant, identity, joined, .. } = self;
        let accepted = Accepted { size, grant: Some(grant) };
        let record = match identity {
            Identity::Claim { .. } => return (accepted, None),
            Identity::Anonymous => {
                let is_certified = link.certified_host.is_some();
                let token = FencingToken {
                    attachment: applicant.attachment,
                    host: applicant.host.as_deref().map(NameHash::of),
                    era,
                    authority: Authority::Anonymous { since: now, is_certified },
                    stamp,
                };
                let connection = Connection::new(link, Stamps::new(shared, link, token), None);
                return (Accepted { size, grant: None }, Some(connection));
            }
            Identity::Token { .. } => None,
            Identity::Process { record, .. } => Some(record),
            Identity::NewProcess { is_inherited, .. } => {
                Some(ProcessRecord { grant, first_use: None, is_inherited })
            }
        };
        if joined.is_none() {
            shared.paths.open(grant, now, record.is_some());
        }
        let token = applicant.token(grant.id, joined.unwrap_or(now), stamp);
        let grantee = match identity {
            Identity::NewProcess { .. } => Grantee::issued(applicant, record, accepted),
            _ => Grantee::returned(applicant, record, joined.is_none()),
        };
        (accepted, Some(Connection::new(link, Stamps::new(shared, link, token), Some(grantee))))
    }
}
