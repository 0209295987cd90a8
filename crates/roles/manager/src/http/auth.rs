//! Authenticates callers by certificate or by token, and checks what each may do.

use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{ConnectInfo, FromRequestParts, Request, State};
use axum::http::Method;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;
use twinsite_handshakes::Slot;
use twinsite_identity::{Identity, Role};
use twinsite_protocol::types::ids::{NodeId, Peer};

use crate::caller::{Command, Line};
use crate::error::Error;
use crate::manager::Manager;

/// The longest body that a viewer may send, in bytes.
const VIEWER_BODY_LEN_MAX: u64 = 4 << 10;

/// The operator's name in the history for a request that used a token. No certificate can have this
/// name.
const TOKEN_HOLDER: &str = "(token)";

/// The identity in the client certificate of a connection.
#[derive(Clone, Debug)]
pub(crate) struct Caller {
    pub(super) identity: Identity,
    /// In DER.
    pub(super) certificate: Arc<[u8]>,
    /// The turns at reading a body, which all connections with this identity share.
    pub(super) bodies: Arc<Semaphore>,
}

impl Caller {
    pub(super) fn must_be(&self, peer: Peer) -> Result<(), Error> {
        self.require(self.identity.role().peer() == Some(peer), "report as another")
    }

    pub(super) fn must_be_a_node(&self) -> Result<NodeId, Error> {
        match self.role() {
            Role::Node(_, id) => Ok(id),
            _ => Err(Error::Forbidden { caller: self.identity.clone(), act: "speak for a node" }),
        }
    }

    pub(super) fn must_be_a_gateway(&self) -> Result<(), Error> {
        self.require(matches!(self.role(), Role::Gateway(..)), "speak for a gateway")
    }

    fn require(&self, allowed: bool, act: &'static str) -> Result<(), Error> {
        if allowed { Ok(()) } else { Err(Error::Forbidden { caller: self.identity.clone(), act }) }
    }

    fn role(&self) -> Role {
        self.identity.role()
    }
}

pub(super) async fn operators_only(
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
) -> Result<Request, Error> {
    let is_admin = caller.role() == Role::Admin;
    caller.require(is_admin || caller.role() == Role::Viewer, "administer the cluster")?;
    Operator { name: caller.identity.name().into(), is_admin }.admit(request)
}

/// Admits only nodes, gateways and witnesses. It runs before the request's body is read.
pub(super) async fn peers_only(
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
) -> Result<Request, Error> {
    caller.require(caller.role().peer().is_some(), "report as another").map(|()| request)
}

/// The bearer tokens that the plain listener accepts in place of certificates.
#[derive(Clone)]
pub(crate) struct Tokens {
    pub admin: Arc<str>,
    pub viewer: Option<Arc<str>>,
}

pub(super) async fn token_holders_only(
    State(tokens): State<Tokens>,
    request: Request,
) -> Result<Request, Error> {
    let header = request.headers().get(AUTHORIZATION);
    let shown = header.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    let shows = |token: &str| shown.is_some_and(|shown| shown.ct_eq(token.as_bytes()).into());
    let is_admin = shows(&tokens.admin);
    if !is_admin && !tokens.viewer.as_deref().is_some_and(shows) {
        return Err(Error::NoToken);
    }
    if let Some(slot) = request.extensions().get::<Arc<Slot>>() {
        slot.release();
    }
    Operator { name: TOKEN_HOLDER.into(), is_admin }.admit(request)
}

/// An authenticated operator: an admin, or a viewer who has read-only access.
#[derive(Clone)]
pub(super) struct Operator {
    pub name: Arc<str>,
    pub is_admin: bool,
}

impl Operator {
    pub(super) fn admit(self, mut request: Request) -> Result<Request, Error> {
        if !self.is_admin && !is_open_to_viewers(request.method(), request.uri().path()) {
            return Err(Error::AdminRequired);
        }
        let len = request.body().size_hint().upper();
        if !self.is_admin && len.is_none_or(|len| len > VIEWER_BODY_LEN_MAX) {
            return Err(Error::Malformed(
                "a viewer's request must state a short length".to_owned(),
            ));
        }
        request.extensions_mut().insert(self);
        Ok(request)
    }
}

/// Viewers may use every `GET`, so a route that changes anything or returns a volume's data must
/// use another method. The catalog's backup is excluded because it holds the groups' keys.
pub(super) fn is_open_to_viewers(method: &Method, path: &str) -> bool {
    (method == Method::GET && path != "/v1/catalog") || path == "/v1/wait/in-sync"
}

/// Extracts a handle on the manager whose actions are attributed to the operator who made the
/// request.
pub(super) struct Acting(pub Manager);

impl FromRequestParts<Manager> for Acting {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, manager: &Manager) -> Result<Acting, Error> {
        let operator = parts.extensions.remove::<Operator>().ok_or(Error::NoToken)?;
        let line = parts.extensions.remove::<Line>().ok_or(Error::AdminRequired)?;
        let request = parts.extensions.get().cloned().ok_or(Error::AdminRequired)?;
        let command = Command::new(operator.name, line);
        command.check().map(|()| Acting(manager.acting_for(command, request)))
    }
}
