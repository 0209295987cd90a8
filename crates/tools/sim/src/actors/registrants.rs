//! The registered hosts keep raising their keys, and ask for reports of them.
//!
//! They hold no reservation, which would keep the other clients out. A report must have the last key that has been
//! acknowledged, or a later one, whatever has been lost or has come late meanwhile.

use std::collections::BTreeMap;

use twinsite_protocol::gateway::{ConnectionId, HostRequest, Tag};
use twinsite_protocol::types::fence::{Fenced, ReservationChange};
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::outcome::{Failure, Outcome};

use crate::agenda::{NEVER, Time};
use crate::check::{Verdict, require};
use crate::coverage::Mark;
use crate::evidence::Evidence;
use crate::world::{Input, World};

/// The history has the tags below this one.
const FIRST_TAG: u64 = 1 << 40;

#[derive(Default)]
pub(super) struct Registrants {
    /// Each request's number is also the key that it sets.
    count: u64,
    keys: [Key; 2],
    open: BTreeMap<Tag, Question>,
}

#[derive(Clone, Copy, Default)]
struct Key {
    /// The last that has been acknowledged, and when it was sent.
    acknowledged: (u64, Time),
    /// The path on which a change is awaited.
    awaited: Option<(ConnectionId, Tag)>,
    is_registered: bool,
}

enum Question {
    Change { host: usize, sent: Time },
    Report(ConnectionId, [Key; 2]),
}

impl Registrants {
    /// Returns the tag of a request that has a payload.
    pub(super) fn ask(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        host: usize,
        id: ConnectionId,
    ) -> Option<Tag> {
        self.count += 1;
        let (tag, new_key, keys) = (Tag(FIRST_TAG + self.count), self.count, self.keys);
        let is_awaited =
            keys[host].awaited.is_some_and(|it| evidence.connections.get(it.0).ended == NEVER);
        let changes = !is_awaited && world.rng.chance(0.6);
        let (request, question) = if changes {
            self.keys[host].awaited = Some((id, tag));
            let change = match keys[host].is_registered {
                true => ReservationChange::Replace { key: None, new_key },
                false => ReservationChange::Register { new_key },
            };
            (HostRequest::Reserve(change), Question::Change { host, sent: world.now })
        } else {
            (HostRequest::Reservations, Question::Report(id, keys))
        };
        self.open.insert(tag, question);
        world.tell(
            Peer::Gateway(evidence.connections.guest(id).gateway),
            Input::Request(id, tag, request),
        );
        changes.then_some(tag)
    }

    pub(super) fn has(&self, tag: Tag) -> bool {
        self.open.contains_key(&tag)
    }

    pub(super) fn on_answer(
        &mut self,
        world: &mut World,
        evidence: &Evidence,
        tag: Tag,
        result: &Result<Outcome, Failure>,
    ) -> Verdict {
        match (self.open.remove(&tag).expect("it is open"), result) {
            (Question::Change { host, sent }, result) => {
                let key = &mut self.keys[host];
                key.awaited.take_if(|it| it.1 == tag);
                match result {
                    Ok(_) => {
                        key.acknowledged = key.acknowledged.max((tag.0 - FIRST_TAG, sent));
                        key.is_registered = true;
                    }
                    // It has guessed wrong.
                    Err(Failure::Fenced(Fenced::Reserved)) => key.is_registered ^= true,
                    Err(_) => {}
                }
            }
            (Question::Report(id, keys), Ok(Outcome::Reservations(report))) => {
                let group =
                    evidence.history.volume(evidence.connections.guest(id).volume).address.group;
                let promoted = evidence.membership(group).timeline_began();
                for (host, (key, sent)) in (0..).zip(keys.map(|it| it.acknowledged)) {
                    let found = report.registrants.iter().find(|it| it.host_id[0] == host);
                    if sent > promoted {
                        world.coverage.count(Mark::new("host", "KeyReported"));
                        let is_current = found.is_some_and(|it| it.key >= key);
                        require!(is_current, "P13 a registration went back", "{key}: {report:?}");
                    }
                }
            }
            (Question::Report(..), _) => {}
        }
        Ok(())
    }
}
