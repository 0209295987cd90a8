//! Keeps a path's unanswered writes among those that a log of version 19 would recognise if they were sent again.
//!
//! Such a log keeps only a grant's last writes to a shared volume. So until the log is known to have version 20, a write
//! waits until it is no more than [`WINDOW`] after the oldest that is unanswered, on whichever connection.

use std::collections::VecDeque;

use super::PathId;
use crate::gateway::Tag;
use crate::gateway::interface::ConnectionId;
use crate::types::fence::KEPT_WRITES_MAX;
use crate::util::tables::Map;

/// The rest of what the log keeps is for replies that are on their way.
const WINDOW: usize = KEPT_WRITES_MAX / 2;

#[derive(Default)]
pub(in super::super) struct Windows {
    /// None is empty.
    paths: Map<PathId, Window>,
    /// The connections that have got a place after a wait, and have yet to use it.
    woken: VecDeque<ConnectionId>,
}

#[derive(Default)]
struct Window {
    /// The writes from the oldest unanswered one on. Those that have been answered are `None`.
    sent: VecDeque<Option<(ConnectionId, Tag)>>,
    /// The connections whose announced writes have a place, and those that wait for one.
    placed: Vec<ConnectionId>,
    waiting: VecDeque<ConnectionId>,
}

impl Windows {
    /// Whether the connection's announced write has a place. If not, it waits for one.
    pub(in super::super) fn ask(&mut self, path: PathId, id: ConnectionId) -> bool {
        let Window { sent, placed, waiting } = self.paths.entry(path).or_default();
        if placed.contains(&id) {
            return true;
        }
        let has_room = sent.len() + placed.len() < WINDOW;
        if has_room {
            placed.push(id);
        } else if !waiting.contains(&id) {
            waiting.push_back(id);
        }
        has_room
    }

    /// The announced request has been sent as that `write`, or needs no place any more.
    pub(in super::super) fn leave(&mut self, path: PathId, id: ConnectionId, write: Option<Tag>) {
        self.change(path, |window| match window.placed.iter().position(|it| *it == id) {
            Some(place) => {
                window.placed.swap_remove(place);
                window.sent.extend(write.map(|tag| Some((id, tag))));
            }
            None => window.waiting.retain(|it| *it != id),
        });
    }

    /// No write waits any more for that one of the connection, or for any if none is named.
    pub(in super::super) fn end(&mut self, path: PathId, id: ConnectionId, write: Option<Tag>) {
        self.change(path, |window| {
            for sent in &mut window.sent {
                sent.take_if(|(by, tag)| *by == id && write.is_none_or(|it| it == *tag));
            }
        });
    }

    pub(in super::super) fn pop_woken(&mut self) -> Option<ConnectionId> {
        self.woken.pop_front()
    }

    fn change(&mut self, path: PathId, change: impl FnOnce(&mut Window)) {
        let Some(window) = self.paths.get_mut(&path) else { return };
        change(window);
        let Window { sent, placed, waiting } = window;
        while sent.pop_front_if(|it| it.is_none()).is_some() {}
        while sent.len() + placed.len() < WINDOW
            && let Some(id) = waiting.pop_front()
        {
            placed.push(id);
            self.woken.push_back(id);
        }
        if sent.is_empty() && placed.is_empty() {
            self.paths.swap_remove(&path);
        }
    }
}
