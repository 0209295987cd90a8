//! The layer around all routes. It checks each caller's permission, gives each command its id, and writes
//! the audit trail.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Json;
use axum::body::to_bytes;
use axum::extract::{self, ConnectInfo, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use twinsite_api::Name;
use twinsite_api::admin::{
    COMMAND_HEADER, Call, ErrorBody, Event, EventKind, Failure, Outcome, UNSETTLED_HEADER,
};
use twinsite_identity::Role;

use super::Caller;
use super::permissions::{Permission, Right, without_other_groups};
use crate::caller::{Line, Operator};
use crate::clock;
use crate::command::Command;
use crate::error::Error;
use crate::leadership::Leadership;
use crate::manager::{Manager, joined};
use crate::ops::commands;
use crate::request::{Request, TEXT_LEN_MAX, printable};

/// The name of a caller that has shown no valid token.
const NOBODY: &str = "(nobody)";

/// An export reads diverged data in thousands of requests.
const CHUNKED_EXPORT: &str = "/v1/diverged/read";

/// Marks a reply that has passed [`operators`].
#[derive(Clone)]
struct Considered;

/// A request that is on its way to the audit trail.
struct Entry {
    by: Arc<str>,
    asked: Arc<Request>,
    command: Option<Arc<Command>>,
    is_export: bool,
}

pub(super) async fn operators(
    State(manager): State<Manager>,
    by: Operator,
    request: extract::Request,
    next: Next,
) -> Response {
    let permission = Permission::for_request(&request);
    let answer = answer(manager.clone(), by.clone(), permission, request, next);
    // A command is recorded even if its caller hangs up.
    let mut response = match permission.right {
        Right::Look => answer.await,
        _ => joined(tokio::spawn(answer)).await,
    };
    if by.groups.is_some() && !response.status().is_success() {
        let error = error_in(&mut response).await.unwrap_or_default();
        let error = without_other_groups(&manager.state(), &by, &error);
        *response.body_mut() = Json(ErrorBody { error }).into_response().into_body();
        response.headers_mut().remove(axum::http::header::CONTENT_LENGTH);
    }
    response.extensions_mut().insert(Considered);
    response
}

async fn answer(
    manager: Manager,
    by: Operator,
    permission: Permission,
    mut request: extract::Request,
    next: Next,
) -> Response {
    let (asked, is_export) = (Arc::new(describe(&request)), permission.right == Right::Export);
    let is_chunk = request.uri().path() == CHUNKED_EXPORT;
    request.extensions_mut().insert(asked.clone());
    let mut entry = Entry { by: by.name.clone(), asked, command: None, is_export };
    let mut admitted = permission.check(&manager, &by, &entry.asked, request).await;
    if permission.right != Right::Look {
        admitted = admitted.and_then(|mut request| {
            let command = admit(&manager, by, &entry.asked, &request)?;
            request.extensions_mut().insert(entry.command.insert(command).clone());
            Ok(request)
        });
    }
    let mut response = match admitted {
        Ok(request) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    if let Some(command) = &entry.command {
        // A bulk command would list the refusal as each name's failure.
        response = command.refusal().map_or(response, IntoResponse::into_response);
        let id = command.id.name().as_str().parse().expect("a name is plain text");
        response.headers_mut().insert(COMMAND_HEADER, id);
    }
    let is_repeat = is_chunk && response.status().is_success() && {
        let asked = entry.asked.to_string();
        let set = asked.split(' ').filter(|field| !field.starts_with("from="));
        let what = format!("{} {}", entry.by, String::from_iter(set));
        manager.state().history.is_repeat(manager.now(), what)
    };
    if !is_repeat && (permission.right != Right::Look || is_denial(response.status())) {
        // Refusals are saved in batches, so that a flood of them costs few commits.
        if !matches!(entry.record(&manager, &mut response).await, Outcome::Void | Outcome::Denied) {
            manager.save_history().await;
        }
    }
    response
}

fn admit(
    manager: &Manager,
    by: Operator,
    asked: &Arc<Request>,
    request: &extract::Request,
) -> Result<Arc<Command>, Error> {
    let line = request.extensions().get::<Line>().cloned().ok_or(Error::MayOnlyLook)?;
    let mut state = manager.state();
    let id = match request.headers().get(COMMAND_HEADER) {
        Some(id) => id.to_str().map_err(|_| Error::NoSuchCommand)?.parse()?,
        None => commands::issue(&mut state, &by, None)?,
    };
    match state.commands.admit(id, asked.clone(), by, line) {
        Err(Error::TicketLapsed) if commands::record_of(&state, id).is_some() => {
            Err(Error::TicketUsed)
        }
        admitted => admitted,
    }
}

/// Records what is denied to callers that are no operators, and all that the holder of a token for
/// joining does. A manager that is not the active one has only its log.
pub(super) async fn other_callers(
    State(leadership): State<Leadership>,
    request: extract::Request,
    next: Next,
) -> Response {
    let caller = request.extensions().get::<ConnectInfo<Caller>>().map(|it| it.identity.clone());
    let asked = Arc::new(describe(&request));
    let is_joining =
        caller.as_ref().is_some_and(|it| it.role() == Role::Joiner) && !request.method().is_safe();
    let mut response = next.run(request).await;
    let is_new = response.extensions().get::<Considered>().is_none();
    if !(is_new && (is_joining || is_denial(response.status()))) {
        return response;
    }
    let by: Arc<str> = caller.as_ref().map_or(NOBODY, |it| it.name()).into();
    let Some(manager) = leadership.leader().map(|it| it.manager.clone()) else {
        tracing::info!(%by, address = asked.address, "refused: {asked}");
        return response;
    };
    // A process that has been removed calls again and again.
    let is_process = caller.is_some_and(|it| it.role().peer().is_some());
    if !(is_process && manager.state().history.is_repeat(manager.now(), format!("{by} {asked}"))) {
        let entry = Entry { by, asked, command: None, is_export: false };
        if entry.record(&manager, &mut response).await == Outcome::Done {
            manager.save_history().await;
        }
    }
    response
}

impl Entry {
    /// This ends the command, unless one of its commits hangs.
    async fn record(self, manager: &Manager, response: &mut Response) -> Outcome {
        let Entry { by, asked, command, is_export } = self;
        let error = match is_export && response.status().is_success() {
            true => None,
            false => error_in(response).await.map(|it| printable(&it, TEXT_LEN_MAX)),
        };
        let is_committing = response.headers().contains_key(UNSETTLED_HEADER)
            && command.as_ref().is_some_and(|it| Arc::strong_count(it) > 1);
        let outcome = match &error {
            None => Outcome::Done,
            Some(_) if command.as_ref().is_some_and(|it| it.has_changed()) => Outcome::Failed,
            Some(_) if is_denial(response.status()) => Outcome::Denied,
            Some(_) if is_committing => Outcome::Interrupted,
            Some(_) => Outcome::Void,
        };
        let (id, address) = (command.as_ref().map(|it| it.id.name()), asked.address.clone());
        let message = format!("{outcome}: {asked}");
        tracing::info!(%by, address, command = id.as_ref().map(Name::as_str), error, "{message}");
        let request = asked.to_string();
        let call = Call { command: id, address, request, outcome, error, is_export };
        manager.state().history.push(Event {
            at: clock::rfc3339(clock::wall_time()),
            kind: EventKind::Administration,
            group: asked.group().cloned(),
            rule: None,
            winner: None,
            by: Some(by.to_string()),
            message,
            call: Some(call.into()),
        });
        manager.reconcile_soon();
        outcome
    }
}

fn describe(request: &extract::Request) -> Request {
    let address = request.extensions().get::<SocketAddr>().map(ToString::to_string);
    let (method, uri) = (request.method().as_str(), request.uri());
    Request::new(address.unwrap_or_default(), method, uri.path(), uri.query())
}

fn is_denial(status: StatusCode) -> bool {
    [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&status)
}

/// The reply's error, or for which names a bulk command has failed.
async fn error_in(response: &mut Response) -> Option<String> {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Said {
        error: Option<String>,
        failed: Vec<Failure>,
    }

    let body = std::mem::take(response.body_mut());
    let bytes = to_bytes(body, usize::MAX).await.expect("a reply is in memory");
    let Said { error, failed } = serde_json::from_slice(&bytes).unwrap_or_default();
    *response.body_mut() = bytes.into();
    if !response.status().is_success() {
        return error.or_else(|| Some(response.status().to_string()));
    }
    let Failure { name, error } = failed.first()?;
    Some(format!("it failed for {} name(s), the first being {name}: {error}", failed.len()))
}
