//! What an operator has asked for, in the words that the history uses if the command is cut off.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use twinsite_api::Name;
use twinsite_api::admin::{Event, EventKind};

use crate::clock;

/// The most characters that are kept of the path, and of each field of the body.
const PART_LEN_MAX: usize = 300;

/// A command that has begun to change something. The catalog has it from the command's first commit
/// until the one that saves its last event.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    at: String,
    by: String,
    group: Option<Name>,
    request: String,
}

impl Unfinished {
    pub(crate) fn cut_off(&self) -> Event {
        let Unfinished { at, by, group, request } = self.clone();
        let message = format!(
            "the manager stopped during this command, which may have been carried out: {request}"
        );
        let kind = EventKind::Administration;
        Event { at, kind, group, rule: None, winner: None, by: Some(by), message }
    }
}

/// Its command has ended once this has been dropped.
pub(crate) struct Request {
    line: String,
    fields: OnceLock<String>,
    begun: OnceLock<Arc<Unfinished>>,
}

impl Request {
    pub(crate) fn new(line: &str) -> Request {
        Request { line: shortened(line), fields: OnceLock::new(), begun: OnceLock::new() }
    }

    pub(crate) fn set_body(&self, body: &Value) {
        let fields = body.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null());
        let fields = fields.map(|(name, value)| shortened(&format!(" {name}={value}")));
        self.fields.get_or_init(|| fields.collect());
    }

    /// Returns the command's record, but only for its first change.
    pub(crate) fn begin(&self, by: &str, group: Option<&Name>) -> Option<&Arc<Unfinished>> {
        let command = Unfinished {
            at: clock::rfc3339(clock::wall_time()),
            by: by.to_owned(),
            group: group.cloned(),
            request: self.line.clone() + self.fields.get().map_or("", String::as_str),
        };
        self.begun.set(command.into()).ok().and(self.begun.get())
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.begun.get().is_some()
    }
}

fn shortened(text: &str) -> String {
    match text.char_indices().nth(PART_LEN_MAX) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}
