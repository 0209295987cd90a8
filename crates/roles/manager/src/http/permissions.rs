//! What each route asks of its caller.
//!
//! A route's row names a [`Right`] and a [`Reach`], and they become part of the OpenAPI document, from
//! which they are read here. Whatever is not in that document is for admins alone.

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{FromRequest, MatchedPath, Query, RawPathParams, Request};
use axum::{RequestExt, http::Method};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use twinsite_api::Name;
use twinsite_api::admin::OVERVIEW_PATH;
use twinsite_identity::Role;

use super::openapi;
use crate::caller::Operator;
use crate::error::Error;
use crate::manager::Manager;
use crate::request;
use crate::state::State;

const EXTENSION: &str = "x-permission";

/// The longest body that a viewer may send, in bytes.
const VIEWER_BODY_LEN_MAX: u64 = 4 << 10;

/// On any route, these options erase data for good.
const ADMINS_OPTIONS: [&str; 2] = ["purge", "accept_data_loss"];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Permission {
    pub right: Right,
    pub reach: Reach,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Right {
    /// It changes nothing, and reveals neither keys nor hosts' data.
    Look,
    /// It changes something that an operator may.
    Operate,
    /// It gives up data, or changes who and what is part of the deployment.
    Administer,
    /// It returns keys or hosts' data, so it is for admins, and is recorded as a change is.
    Export,
}

/// Where a request names the groups that it concerns, for a credential that is limited to some.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Reach {
    /// It may concern any group, so a limited credential is refused.
    Cluster,
    /// It neither changes nor reveals one.
    NoGroup,
    /// Its handler leaves out the groups that are beyond the caller's reach.
    Sifted,
    /// The path has a `{group}` or a `{volume}`.
    Path,
    /// The body's `group`.
    BodyGroup,
    /// The body's `name`.
    NewGroup,
    /// The body's `names` are those of groups.
    Groups,
    /// The body's `names` are those of volumes.
    Volumes,
    /// The `group` of each of the body's `rows`.
    Rows,
    /// The groups that the body attaches to a set of hosts, or detaches from it.
    HostSet,
}

impl Right {
    pub(super) fn least_role(self) -> Role {
        match self {
            Right::Look => Role::Viewer,
            Right::Operate => Role::Operator,
            Right::Administer | Right::Export => Role::Admin,
        }
    }
}

impl Permission {
    pub(super) fn extension(self) -> (String, Value) {
        (EXTENSION.to_owned(), serde_json::to_value(self).expect("it is plain data"))
    }

    pub(super) fn of(operation: &Value) -> Permission {
        let strictest = Permission { right: Right::Administer, reach: Reach::Cluster };
        Permission::deserialize(&operation[EXTENSION]).unwrap_or(strictest)
    }

    pub(super) fn for_request(request: &Request) -> Permission {
        match request.extensions().get::<MatchedPath>().map(MatchedPath::as_str) {
            Some(OVERVIEW_PATH) if request.method() == Method::GET => {
                Permission { right: Right::Look, reach: Reach::Cluster }
            }
            path => Permission::of(openapi::operation(request.method(), path.unwrap_or_default())),
        }
    }

    /// Returns the request if `by` may make it. It notes in `asked` what it learns meanwhile.
    pub(super) async fn check(
        self,
        manager: &Manager,
        by: &Operator,
        asked: &request::Request,
        mut request: Request,
    ) -> Result<Request, Error> {
        let in_path = match request.extract_parts::<RawPathParams>().await {
            Ok(names) => groups_in_path(&manager.state(), request.uri().path(), &names),
            Err(_) => Ok(Vec::new()),
        };
        if let Ok([group]) = in_path.as_deref() {
            asked.set_group(group);
        }
        if by.role == Role::Admin {
            return Ok(request);
        }
        let options = self.check_role(by, &request)?;
        if by.groups.is_none() {
            return Ok(request);
        } else if self.reach == Reach::Cluster {
            return Err(by.beyond_reach());
        }
        let (head, body) = request.into_parts();
        let bytes = Bytes::from_request(Request::from_parts(head.clone(), body), &()).await;
        let bytes = bytes.map_err(|rejection| Error::Malformed(rejection.body_text()))?;
        let body = serde_json::from_slice(&bytes).unwrap_or_default();
        asked.set_body(&body);
        let mut groups = in_path?;
        // A request whose groups cannot be made out is refused, whatever its handler would make of it.
        let in_body = self.groups_in_body(&manager.state(), &body);
        groups.extend(in_body.ok_or_else(|| by.beyond_reach())?);
        if self.reach == Reach::Path && groups.is_empty() {
            return Err(by.beyond_reach());
        }
        let in_query = options.iter().filter(|(name, _)| name == "group");
        groups.extend(in_query.filter_map(|(_, value)| value.parse().ok()));
        groups.extend(Name::deserialize(&body["group"]));
        groups.iter().try_for_each(|group| by.require_reach(group))?;
        Ok(Request::from_parts(head, Body::from(bytes)))
    }

    /// Returns the request's options.
    fn check_role(self, by: &Operator, request: &Request) -> Result<Vec<(String, String)>, Error> {
        if ![Role::Viewer, by.role].contains(&self.right.least_role()) {
            by.require_admin()?;
        }
        let Query(options) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
        if options.iter().any(|(name, it)| ADMINS_OPTIONS.contains(&&**name) && it != "false") {
            by.require_admin()?;
        }
        let len = request.body().size_hint().upper();
        if by.role == Role::Viewer && len.is_none_or(|len| len > VIEWER_BODY_LEN_MAX) {
            return Err(Error::Malformed("a viewer's request must state a short length".into()));
        }
        Ok(options)
    }

    fn groups_in_body(self, state: &State, body: &Value) -> Option<Vec<Name>> {
        let one = |value: &Value| Name::deserialize(value).ok();
        let all = |value: &Value| Vec::<Name>::deserialize(value).ok();
        match self.reach {
            Reach::Cluster => None,
            Reach::NoGroup | Reach::Sifted | Reach::Path => Some(Vec::new()),
            Reach::BodyGroup => Some(vec![one(&body["group"])?]),
            Reach::NewGroup => Some(vec![one(&body["name"])?]),
            Reach::Groups => all(&body["names"]),
            Reach::Volumes => {
                let names = all(&body["names"])?;
                let known = names.iter().filter_map(|it| state.wanted.volume(it).ok());
                Some(known.map(|(group, _)| group.name.clone()).collect())
            }
            Reach::Rows => body["rows"].as_array()?.iter().map(|row| one(&row["group"])).collect(),
            Reach::HostSet => {
                let change = body["change"].as_object().filter(|it| it.len() == 1)?;
                all(&change.get("attach").or(change.get("detach"))?["groups"])
            }
        }
    }
}

/// Several groups may keep a deleted volume of the same name.
fn groups_in_path(state: &State, path: &str, names: &RawPathParams) -> Result<Vec<Name>, Error> {
    let mut groups = Vec::new();
    for (key, name) in names.iter().filter_map(|(key, it)| Some((key, it.parse::<Name>().ok()?))) {
        match key {
            "group" => groups.push(name),
            "volume" if path.starts_with("/v1/deleted-volumes/") => {
                let keepers = state.wanted.groups().filter(|group| {
                    let mut kept = group.kept_volumes();
                    kept.any(|(volume, it)| volume.name == name || it.former_name == name)
                });
                groups.extend(keepers.map(|it| it.name.clone()));
                if groups.is_empty() {
                    return Err(Error::NoSuchDeletedVolume(name));
                }
            }
            "volume" => groups.push(state.wanted.volume(&name)?.0.name.clone()),
            _ => {}
        }
    }
    Ok(groups)
}

/// Takes the names of the groups that are beyond the caller's reach out of an error.
pub(super) fn without_other_groups(state: &State, by: &Operator, error: &str) -> String {
    let mut parts = error.split("group ");
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let word = part.split([' ', ',', ';', ')']).next().unwrap_or_default();
        let is_hidden = |word: &&str| {
            word.parse().is_ok_and(|name| !by.reaches(&name) && state.wanted.find(&name).is_some())
        };
        match [word, word.trim_end_matches(['.', ':'])].into_iter().find(is_hidden) {
            Some(name) => text += &format!("another group{}", &part[name.len()..]),
            None => text += &format!("group {part}"),
        }
    }
    text
}
