//! The web console: its files, which are in the binary, the route that it polls, and their relay.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use twinsite_api::admin::{Client, ErrorBody, OVERVIEW_PATH};

use crate::error::Error;
use crate::manager::{Manager, joined};
use crate::monitoring::{CaptureCache, Overview, OverviewQuery};
use crate::ops::inspect;

/// The content security policy, which makes the browser refuse other origins, inline scripts and
/// framing.
const POLICY: &str =
    "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! file_at {
    ($name:literal, $kind:expr) => {
        (concat!("/console/", $name), $kind, include_str!(concat!("../../console/", $name)))
    };
}

const PAGE: &str = include_str!("../../console/index.html");

const FILES: &[(&str, &str, &str)] = &[
    file_at!("icon.svg", "image/svg+xml"),
    file_at!("style.css", "text/css; charset=utf-8"),
    file_at!("capacity.js", SCRIPT),
    file_at!("deleted.js", SCRIPT),
    file_at!("details.js", SCRIPT),
    file_at!("dom.js", SCRIPT),
    file_at!("events.js", SCRIPT),
    file_at!("figures.js", SCRIPT),
    file_at!("format.js", SCRIPT),
    file_at!("groups.js", SCRIPT),
    file_at!("main.js", SCRIPT),
    file_at!("pager.js", SCRIPT),
    file_at!("panels.js", SCRIPT),
    file_at!("plots.js", SCRIPT),
    file_at!("schedules.js", SCRIPT),
    file_at!("session.js", SCRIPT),
    file_at!("snapshots.js", SCRIPT),
    file_at!("volumes.js", SCRIPT),
];

/// Who serves the page. That decides where its user finds a token.
pub(super) enum Server {
    Manager,
    Relay,
}

/// Serves the console's static files without authentication. They reveal nothing about the cluster,
/// and a browser needs them before it can send a token.
pub(super) fn files(server: Server) -> Router {
    let page = match server {
        Server::Manager => Bytes::from(PAGE),
        Server::Relay => PAGE.replacen("<body>", r#"<body class="relayed">"#, 1).into(),
    };
    let files = FILES.iter().map(|&(path, kind, contents)| (path, kind, Bytes::from(contents)));
    let files = files.chain([("/", "text/html; charset=utf-8", page)]);
    files.fold(Router::new(), |router, (path, kind, contents)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, contents)))
    })
}

pub(super) fn routes(captures: Arc<CaptureCache>) -> Router<Manager> {
    Router::new().route(OVERVIEW_PATH, get(overview)).with_state(captures)
}

/// Forwards only the overview route, so that the browser cannot use the operator's credential for
/// anything else.
pub(super) fn relayed_routes(manager: Client) -> Router {
    let forward = async move |RawQuery(query)| {
        let ask = move || manager.overview(&query.unwrap_or_default());
        match joined(tokio::task::spawn_blocking(ask)).await {
            Ok(body) => ([(CONTENT_TYPE, "application/json")], body).into_response(),
            Err(error) => {
                let body = Json(ErrorBody { error: error.to_string() });
                (StatusCode::BAD_GATEWAY, body).into_response()
            }
        }
    };
    Router::new().route(OVERVIEW_PATH, get(forward))
}

async fn overview(
    State(captures): State<Arc<CaptureCache>>,
    query: Result<Query<OverviewQuery>, QueryRejection>,
) -> Result<Response, Error> {
    let Query(query) = query?;
    inspect::await_first_reports(&captures.manager).await;
    // Building a capture is slow, so it must not occupy a thread that handles reports.
    let turn = captures.overview_turn.clone().lock_owned().await;
    let look = move || {
        let _turn = turn;
        Json(Overview::new(&captures.capture(), &captures.manager, &query)).into_response()
    };
    Ok(joined(tokio::task::spawn_blocking(look)).await)
}
