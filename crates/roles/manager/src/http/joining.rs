//! The routes of [`twinsite_api::joining`].

use std::sync::Arc;

use axum::extract::rejection::JsonRejection;
use axum::extract::{ConnectInfo, DefaultBodyLimit, State};
use axum::routing::post;
use axum::{Json, Router};
use twinsite_api::joining::{ENROL_PATH, PEERS_PATH, RENEW_PATH};
use twinsite_settings::Joining;

use super::Caller;
use crate::error::Error;
use crate::manager::Manager;
use crate::ops::joining::Registrar;

const BODY_LEN_MAX: usize = 16 << 10;

pub(crate) fn routes(manager: &Manager, settings: Option<Joining>) -> Router {
    macro_rules! calling {
        ($method:ident) => {
            post(
                async |State(registrar): State<Option<Arc<Registrar>>>,
                       ConnectInfo(caller): ConnectInfo<Caller>,
                       body: Result<Json<_>, JsonRejection>| {
                    let off = || Error::Joining("this manager's settings have no `joining`".into());
                    let registrar = registrar.ok_or_else(off)?;
                    registrar.check_token(&caller.identity, &caller.certificate).await?;
                    registrar.$method(&caller.identity, body?.0).await.map(Json)
                },
            )
        };
    }
    Router::new()
        .route(ENROL_PATH, calling!(enrol))
        .route(RENEW_PATH, calling!(renew))
        .route(PEERS_PATH, calling!(peers))
        .layer(DefaultBodyLimit::max(BODY_LEN_MAX))
        .with_state(settings.map(|it| Arc::new(Registrar::new(manager.clone(), it))))
}
