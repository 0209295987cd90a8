//! Tells the log which writes a host may still send again, so that it can forget the others.
//!
//! The log keeps a grant's writes to a shared volume (`log/fence/resends`). Every so many writes the gateway
//! finds out which replies the host has read, and says so in a **round**. A write is known by its **date**, an
//! entry that precedes its own. No write waits for a round.
//!
//! The log takes a new path to mean that the earlier ones have been lost. A process's connections share
//! their path, so if one of them is lost the others' writes wait until the log has been told.
//!
//! A registered host's paths need no rounds. They have `answers`.

mod answers;
mod last_words;
mod replies;
mod silences;
mod window;

use std::time::Duration;

pub(super) use self::answers::Answers;
pub(super) use self::last_words::LastWords;
pub(super) use self::replies::Replies;
pub(super) use self::silences::Silences;
pub(super) use self::window::Windows;
use super::calls::{Call, Question};
use super::connection::Connection;
use super::shared::Shared;
use super::{Hosts, Need};
use crate::gateway::interface::{ConnectionId, HostEffect, UNREAD_PRESUMED};
use crate::gateway::router::RouterInput;
use crate::gateway::{Tag, VolumeAddress};
use crate::mutants::{self, Mutant};
use crate::types::fence::{Authority, FenceChange, FencingToken, RepliesStep};
use crate::types::ids::VolumeId;
use crate::types::outcome::{Failure, Outcome};
use crate::types::position::Index;
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::tables::Map;

pub(super) type PathId = (VolumeId, Index);

pub(super) fn path_of(volume: VolumeId, token: FencingToken) -> Option<PathId> {
    let Authority::Granted { path, .. } = token.authority else { return None };
    Some((volume, path))
}

/// A path that has lost a connection, until the log has heard of that.
struct Loss {
    address: VolumeAddress,
    token: FencingToken,
    /// The lost connections' writes that may still land.
    running: Vec<Tag>,
    /// The call that tells the log, and whether a further connection has been lost since it began.
    call: Option<(Tag, bool)>,
    /// Whether the last call has failed. The next waits until a write does.
    has_failed: bool,
    /// The writes of the other connections that wait meanwhile. Admission bounds their number.
    held: Vec<(Tag, Need)>,
}

#[derive(Default)]
pub(super) struct Losses(Map<PathId, Loss>);

impl Losses {
    pub(super) fn has(&self, path: Option<PathId>) -> bool {
        !self.0.is_empty() && path.is_some_and(|it| self.0.contains_key(&it))
    }

    /// Keeps a write that the router holds, if its path has lost a connection. Returns whether it has.
    pub(super) fn hold(&mut self, path: Option<PathId>, tag: Tag, need: Need) -> bool {
        path.and_then(|it| self.0.get_mut(&it)).map(|it| it.held.push((tag, need))).is_some()
    }
}

fn on_path(
    shared: &Shared,
    connections: &Map<ConnectionId, Connection>,
    path: PathId,
) -> Vec<ConnectionId> {
    let all = shared.volumes.get(&path.0).into_iter().flat_map(|it| &it.connections);
    all.copied().filter(|it| connections[it].path() == Some(path)).collect()
}

impl Hosts {
    pub(super) fn sharing_path_with(&self, id: ConnectionId) -> Vec<ConnectionId> {
        let path = self.connections.get(&id).and_then(Connection::path);
        let all = path.into_iter().flat_map(|it| on_path(&self.shared, &self.connections, it));
        all.filter(|it| *it != id).collect()
    }

    /// Asks how many replies are unread on each of the path's connections. The last answer begins the round.
    pub(super) fn count_unread(&mut self, id: ConnectionId) {
        if self.connections[&id].path().is_none() {
            return;
        }
        for other in self.sharing_path_with(id).into_iter().chain([id]) {
            let of = self.connections[&other].replies.sent();
            self.shared.effects.push((other, HostEffect::CountUnread { of }));
        }
    }

    pub(super) fn take_unread(&mut self, now: Instant, id: ConnectionId, of: u64, at_most: u64) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let unread = if mutants::active(Mutant::ForgetUnread) { 0 } else { at_most };
        connection.replies.note_read(of.saturating_sub(unread));
        connection.replies.is_presumed = unread >= UNREAD_PRESUMED;
        let (link, token, path) = (connection.link, connection.token(), connection.path());
        if !connection.replies.begin_round() || self.shared.losses.has(path) {
            return;
        }
        let has_resent = connection.replies.has_resent(now);
        let all =
            on_path(&self.shared, &self.connections, path.expect("it has written with a grant"));
        let dates = all.iter().filter_map(|it| self.connections[it].replies.oldest_unread());
        let up_to = dates.fold(self.connections[&id].replies.date(), Ord::min);
        let is_presumed = all.iter().any(|it| self.connections[it].replies.is_presumed);
        let step = if is_presumed && self.shared.in_force >= Version::FACTS {
            let expired = self.connections[&id].replies.presume(now, up_to);
            RepliesStep::Presumed { up_to, has_resent, expired }
        } else {
            RepliesStep::Read { up_to, has_resent }
        };
        self.shared.ask(link, Question::Replies, FenceChange::Replies { token, step }.into());
    }

    /// A round that has failed only leaves more to the next.
    pub(super) fn end_round(
        &mut self,
        now: Instant,
        id: ConnectionId,
        answer: Result<Outcome, Failure>,
    ) {
        let path = self.connections.get(&id).and_then(Connection::path);
        if let (Some(path), Ok(Outcome::Described(it))) = (path, answer) {
            for id in on_path(&self.shared, &self.connections, path) {
                self.update(now, id, |connection, _| connection.replies.set_date(it.now));
            }
        }
    }

    /// Takes in a connection that has written and has been lost, if its path goes on.
    pub(super) fn note_loss(
        &mut self,
        id: ConnectionId,
        address: VolumeAddress,
        token: FencingToken,
    ) {
        let path = path_of(address.volume, token);
        let Some(path) = path.filter(|_| {
            self.shared.in_force >= Version::TAGGED && !mutants::active(Mutant::HideLostConnection)
        }) else {
            return;
        };
        for other in on_path(&self.shared, &self.connections, path) {
            self.connections[&other].replies.note_loss();
            // The driver may have read a repeat just before it saw the close.
            self.shared
                .to_router
                .extend(self.shared.running.writes_of(other).map(RouterInput::Doubt));
        }
        let (running, call, has_failed, held) = Default::default();
        let loss = self.shared.losses.0.entry(path).or_insert(Loss {
            address,
            token,
            running,
            call,
            has_failed,
            held,
        });
        loss.running.extend(self.shared.running.writes_of(id));
        loss.call.iter_mut().for_each(|(_, is_outdated)| *is_outdated = true);
    }

    /// Tells the log of each loss whose writes have ended, and forgets those whose paths have.
    pub(super) fn report_losses(&mut self) {
        if self.shared.losses.0.is_empty() {
            return;
        }
        let mut losses = std::mem::take(&mut self.shared.losses);
        losses
            .0
            .retain(|path, it| self.shared.paths.is_open(path.0, it.token) || !it.held.is_empty());
        for Loss { address, token, running, call, has_failed, held } in losses.0.values_mut() {
            running.retain(|it| self.shared.running.has(*it));
            held.retain(|(it, _)| self.shared.running.has(*it));
            if running.is_empty() && call.is_none() && !(*has_failed && held.is_empty()) {
                let change = FenceChange::Replies { token: *token, step: RepliesStep::Lost };
                let tag =
                    self.shared.call(Call::default(), *address, change.into(), Duration::ZERO);
                *call = Some((tag, false));
            }
        }
        self.shared.losses = losses;
    }

    /// Takes the answer to a call, which may be one that has told the log of a loss.
    pub(super) fn end_report(&mut self, now: Instant, tag: Tag, failure: Option<Failure>) {
        let mut losses = self.shared.losses.0.iter_mut();
        let Some((&path, loss)) = losses.find(|(_, it)| it.call.is_some_and(|it| it.0 == tag))
        else {
            return;
        };
        let is_outdated = loss.call.take().is_some_and(|(_, it)| it);
        // A path whose token has ended never writes again.
        let is_told = matches!(failure, None | Some(Failure::Fenced(_)));
        if is_told && !is_outdated {
            let loss = self.shared.losses.0.swap_remove(&path).expect("it has just been found");
            for (tag, need) in loss.held {
                self.shared
                    .running
                    .connection_of(tag)
                    .into_iter()
                    .for_each(|id| self.go_on(now, id, tag, need));
            }
        } else {
            loss.has_failed = failure.is_some();
            if let Some(failure) = failure {
                for (tag, _) in std::mem::take(&mut loss.held) {
                    if self.shared.running.has(tag) {
                        self.shared.fail(tag, failure);
                    }
                }
            }
        }
    }
}
