//! Turns what the processes did into the lines of a transcript.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::time::Instant;
use twinsite_protocol::wire::message::{GroupMessage, Message};

use crate::cluster::Action;
use crate::describe::{self, Text, name, site};

/// A gap between two lines is shown if it is at least this long.
const GAP_SHOWN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Recorder {
    /// The facts in the last [`Text::State`] of each kind from one process to another.
    last_facts: BTreeMap<(Peer, Peer, &'static str), Vec<String>>,
}

impl Recorder {
    pub(crate) fn describe(
        &mut self,
        start: Instant,
        actions: Vec<(Instant, Peer, Action)>,
    ) -> String {
        let (mut lines, mut last) = (String::new(), start);
        for (now, actor, action) in actions {
            let Some((verb, text)) = self.line(actor, &action) else { continue };
            let gap = now.since(std::mem::replace(&mut last, now));
            if gap >= GAP_SHOWN {
                writeln!(lines, "... {:.1} s later", gap.as_secs_f64()).unwrap();
            }
            writeln!(lines, "{:9} {verb:12}  {text}", name(actor)).unwrap();
        }
        lines
    }

    /// Makes the next messages of a process that has restarted appear in full.
    pub(crate) fn forget(&mut self, process: Peer) {
        self.last_facts.retain(|(from, to, _), _| *from != process && *to != process);
    }

    fn line(&mut self, actor: Peer, action: &Action) -> Option<(String, String)> {
        let (verb, text, peer) = match action {
            Action::Send { to, message: Message::Group(_, message), is_lost } => {
                // A gateway normally uses its own site's node, so the other's routes only add noise.
                if matches!(message, GroupMessage::Route(_)) && site(actor) != site(*to) {
                    return None;
                }
                let arrow = if *is_lost { "-x" } else { "->" };
                (format!("{arrow} {}", name(*to)), describe::message(message)?, *to)
            }
            Action::Send { .. } | Action::Close(Peer::Gateway(_)) => return None,
            Action::Close(_) if matches!(actor, Peer::Gateway(_)) => return None,
            Action::Close(peer) => {
                return Some(("closes".to_owned(), format!("its connection to {}", name(*peer))));
            }
            Action::Node(output) => {
                return describe::node_output(output).map(|(verb, text)| (verb.to_owned(), text));
            }
            Action::Witness(output) => {
                let (verb, text) = describe::witness_output(output)?;
                (verb.to_owned(), text, actor)
            }
            Action::Gateway(output) => {
                return Some(("-> host".to_owned(), describe::gateway_output(output)));
            }
        };
        match text {
            Text::Event(text) => Some((verb, text)),
            Text::State(kind, facts) => Some((verb, self.news((actor, peer, kind), facts)?)),
        }
    }

    /// Describes those of `facts` that were not in the last such message, if there are any.
    fn news(&mut self, key: (Peer, Peer, &'static str), facts: Vec<String>) -> Option<String> {
        let known = self.last_facts.insert(key, facts.clone()).unwrap_or_default();
        let news: Vec<_> = facts.into_iter().filter(|fact| !known.contains(fact)).collect();
        (!news.is_empty()).then(|| format!("{}: {}", key.2, news.join(", ")))
    }
}
