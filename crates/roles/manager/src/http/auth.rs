//! Authenticates callers by certificate or by token.

use std::sync::Arc;

use axum::extract::{ConnectInfo, FromRequestParts, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;
use twinsite_handshakes::Slot;
use twinsite_identity::{Identity, Role};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer};

use crate::caller::Operator;
use crate::command::Command;
use crate::error::Error;
use crate::manager::Manager;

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

    pub(super) fn must_be_a_gateway(&self) -> Result<GatewayId, Error> {
        let id = if let Role::Gateway(_, id) = self.role() { Some(id) } else { None };
        self.require(id.is_some(), "speak for a gateway").map(|()| id.unwrap_or_default())
    }

    /// Its connection is closed within a second too.
    pub(super) fn must_not_be_revoked(&self, manager: &Manager) -> Result<(), Error> {
        let is_revoked = manager.credential().revoked().contains(self.identity.name());
        self.require(!is_revoked, "do anything, since its certificate has been revoked")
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
    mut request: Request,
) -> Result<Request, Error> {
    let (identity, role) = (&caller.identity, caller.role());
    let is_known = matches!(role, Role::Admin | Role::Operator | Role::Viewer);
    caller.require(is_known, "administer the cluster")?;
    let groups = identity.groups().cloned().map(Arc::new);
    request.extensions_mut().insert(Operator { name: identity.name().into(), role, groups });
    Ok(request)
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
    mut request: Request,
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
    let role = if is_admin { Role::Admin } else { Role::Viewer };
    request.extensions_mut().insert(Operator { name: TOKEN_HOLDER.into(), role, groups: None });
    Ok(request)
}

impl<S: Sync> FromRequestParts<S> for Operator {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Operator, Error> {
        parts.extensions.get().cloned().ok_or(Error::NoToken)
    }
}

/// Extracts a handle on the manager whose actions are attributed to the operator who made the
/// request.
pub(super) struct Acting(pub Manager);

impl FromRequestParts<Manager> for Acting {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, manager: &Manager) -> Result<Acting, Error> {
        // A route that only looks has no command, so it cannot act by mistake.
        let command = parts.extensions.remove::<Arc<Command>>().ok_or(Error::MayOnlyLook)?;
        command.check(manager.now())?;
        let date = parts.headers.get("date").and_then(|it| it.to_str().ok());
        let date = date.and_then(|it| httpdate::parse_http_date(it).ok());
        let acting = manager.acting_for(Some(command));
        Ok(Acting(acting.with_callers_date(date.map(crate::clock::wall_time_of))))
    }
}
