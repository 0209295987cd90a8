//! What a certificate says of its holder.
//!
//! The name is the subject's common name. The role is an alternative name, a URI such as
//! `twinsite:node/a/3`. A limit to some groups is part of that URI, as in `twinsite:operator/db-*`, so a
//! release that does not know the limit knows no role either, and refuses the certificate.

use std::fmt;
use std::str::FromStr;

use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, Site, WitnessId};
use x509_parser::prelude::{GeneralName, X509Certificate, parse_x509_certificate};

use crate::{Error, GroupPatterns};

const SCHEME: &str = "twinsite:";

/// X.509 allows no longer common name.
const NAME_LEN_MAX: usize = 64;

/// The name and role in a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    name: String,
    role: Role,
    /// Boxed, since identities travel in errors.
    groups: Option<Box<GroupPatterns>>,
}

/// The kind of process or client that holds a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Node(Site, NodeId),
    Gateway(Site, GatewayId),
    Witness(WitnessId),
    Manager,
    /// A member of etcd.
    Catalog,
    /// A person or a tool that may do anything.
    Admin,
    /// One that may manage groups, but not purge, promote, export or issue credentials.
    Operator,
    /// A person or a tool that may look, but neither change anything nor read a volume's data.
    Viewer,
    /// An NBD client.
    Host,
    /// The holder of a token, who may only ask for the certificates of nodes and gateways.
    Joiner,
}

impl Identity {
    /// A name must be fit to be a file's.
    pub fn new(name: &str, role: Role) -> Result<Identity, Error> {
        let valid = name.len() <= NAME_LEN_MAX
            && name.starts_with(|c: char| c.is_ascii_alphanumeric())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "_-.".contains(c));
        let identity = valid.then(|| Identity { name: name.into(), role, groups: None });
        identity.ok_or(Error::BadName(name.into()))
    }

    /// The reverse of [`Identity::rights`].
    pub fn with_rights(name: &str, rights: &str) -> Result<Identity, Error> {
        match rights.split_once('/') {
            Some((role @ ("admin" | "operator" | "viewer"), groups)) => {
                Identity::new(name, role.parse()?)?.limited_to(groups.parse()?)
            }
            _ => Identity::new(name, rights.parse()?),
        }
    }

    pub fn limited_to(self, groups: GroupPatterns) -> Result<Identity, Error> {
        match self.role {
            Role::Operator | Role::Viewer => Ok(Identity { groups: Some(groups.into()), ..self }),
            _ => Err(Error::CannotBeLimited),
        }
    }

    /// The groups to which it is limited, if it is.
    pub fn groups(&self) -> Option<&GroupPatterns> {
        self.groups.as_deref()
    }

    /// Its role and its limit, as its certificate states them.
    pub fn rights(&self) -> String {
        self.groups().map_or(self.role.to_string(), |groups| format!("{}/{groups}", self.role))
    }

    pub(crate) fn uri(&self) -> String {
        format!("{SCHEME}{}", self.rights())
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn role(&self) -> Role {
        self.role
    }

    /// Who the other end has proved to be, in a handshake that is complete.
    pub fn of_peer(connection: &rustls::CommonState) -> Result<Identity, Error> {
        let der = connection.peer_certificates().and_then(<[_]>::first);
        Identity::stated_in(&parse(der.ok_or(Error::NoIdentity)?)?)
    }

    pub(crate) fn stated_in(certificate: &X509Certificate) -> Result<Identity, Error> {
        let name = certificate.subject().iter_common_name().find_map(|name| name.as_str().ok());
        let alternatives = certificate.subject_alternative_name().ok().flatten();
        let role = alternatives.iter().flat_map(|it| &it.value.general_names).find_map(|it| {
            let GeneralName::URI(uri) = it else { return None };
            uri.strip_prefix(SCHEME)
        });
        let (name, role) = name.zip(role).ok_or(Error::NoIdentity)?;
        Identity::with_rights(name, role)
    }
}

pub(crate) fn parse(der: &[u8]) -> Result<X509Certificate<'_>, Error> {
    let parsed = parse_x509_certificate(der).map_err(|_| Error::Lacks("a valid certificate"));
    Ok(parsed?.1)
}

impl Role {
    /// Its name in the protocol, if it takes part.
    pub fn peer(self) -> Option<Peer> {
        match self {
            Role::Node(_, id) => Some(Peer::Node(id)),
            Role::Gateway(_, id) => Some(Peer::Gateway(id)),
            Role::Witness(id) => Some(Peer::Witness(id)),
            Role::Manager
            | Role::Catalog
            | Role::Admin
            | Role::Operator
            | Role::Viewer
            | Role::Host
            | Role::Joiner => None,
        }
    }

    pub fn site(self) -> Option<Site> {
        match self {
            Role::Node(site, _) | Role::Gateway(site, _) => Some(site),
            _ => None,
        }
    }

    /// Whether it accepts connections.
    pub(crate) fn serves(self) -> bool {
        !matches!(self, Role::Admin | Role::Operator | Role::Viewer | Role::Host | Role::Joiner)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.name, self.rights())
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::Node(site, id) => write!(f, "node/{site}/{}", id.0),
            Role::Gateway(site, id) => write!(f, "gateway/{site}/{}", id.0),
            Role::Witness(id) => write!(f, "witness/{}", id.0),
            Role::Manager => f.write_str("manager"),
            Role::Catalog => f.write_str("catalog"),
            Role::Admin => f.write_str("admin"),
            Role::Operator => f.write_str("operator"),
            Role::Viewer => f.write_str("viewer"),
            Role::Host => f.write_str("host"),
            Role::Joiner => f.write_str("joiner"),
        }
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Role, Error> {
        let parse = || {
            Some(match text.split('/').collect::<Vec<_>>()[..] {
                ["node", site, id] => {
                    Role::Node(site.parse().ok()?, NodeId(id.parse::<u32>().ok()?.into()))
                }
                ["gateway", site, id] => {
                    Role::Gateway(site.parse().ok()?, GatewayId(id.parse::<u32>().ok()?.into()))
                }
                ["witness", id] => Role::Witness(WitnessId(id.parse().ok()?)),
                ["manager"] => Role::Manager,
                ["catalog"] => Role::Catalog,
                ["admin"] => Role::Admin,
                ["operator"] => Role::Operator,
                ["viewer"] => Role::Viewer,
                ["host"] => Role::Host,
                ["joiner"] => Role::Joiner,
                _ => return None,
            })
        };
        parse().ok_or_else(|| Error::BadRole(text.into()))
    }
}
