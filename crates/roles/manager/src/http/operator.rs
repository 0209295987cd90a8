//! An operator who has been let in: an admin, or a viewer who may only look.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request};
use axum::http::Method;
use axum::http::request::Parts;

use crate::error::Error;
use crate::manager::Manager;

#[derive(Clone)]
pub(super) struct Operator {
    pub name: Arc<str>,
    pub is_admin: bool,
}

impl Operator {
    pub(super) fn admit(self, mut request: Request) -> Result<Request, Error> {
        if !self.is_admin && !is_open_to_viewers(request.method(), request.uri().path()) {
            return Err(Error::OnlyAViewer);
        }
        request.extensions_mut().insert(self);
        Ok(request)
    }
}

/// So whatever changes anything, or returns a volume's data, must not be a `GET`. A backup of the
/// catalog is the exception, because it holds the groups' keys.
pub(super) fn is_open_to_viewers(method: &Method, path: &str) -> bool {
    (method == Method::GET && path != "/v1/catalog") || path == "/v1/wait/in-sync"
}

/// The manager, acting for whoever made the request.
pub(super) struct Acting(pub Manager);

impl FromRequestParts<Manager> for Acting {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, manager: &Manager) -> Result<Acting, Error> {
        let operator = parts.extensions.remove::<Operator>().ok_or(Error::NoToken)?;
        Ok(Acting(manager.acting_for(operator.name)))
    }
}
