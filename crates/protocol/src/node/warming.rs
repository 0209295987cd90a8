//! Fetches the state that a turn's messages will need, for all of them at once.
//!
//! The data of writes sweeps a lane's caches, so a shard's state is seldom in them. It is a chain: a copy,
//! its queues and maps, a volume's fences, and their table. One message would wait for each link in turn. Here
//! each link is asked for on behalf of many messages before the next is followed, so those waits overlap.
//!
//! Nothing here changes anything. See `journal/half-a-turn.md`.

use super::durable_state::DurableReplica;
use super::replica::Replica;
use super::slots::Slotted;
use super::traffic::TrafficCounter;
use super::{Node, NodeInput};
use crate::Event;
use crate::log::fence::Fences;
use crate::log::{Entry, Write};
use crate::types::ids::{GroupId, VolumeId};
use crate::util::prefetch::prefetch;
use crate::util::tables::SmallVec;
use crate::wire::message::{Forward, GroupMessage, Message, Request, ViewMessage};

/// So many messages' misses keep the processor's queue of them full.
const BATCH: usize = 32;

struct Visit<'a> {
    group: GroupId,
    message: &'a GroupMessage,
    replica: &'a Replica,
    durable: &'a DurableReplica,
    /// Whether the message before it was for the same copy.
    is_repeat: bool,
    volume: Option<&'a VolumeId>,
    fences: Option<&'a Fences>,
}

fn write_of(entry: &Entry) -> Option<&Write> {
    if let Entry::Write(write) = entry { Some(write) } else { None }
}

impl<'a> Visit<'a> {
    /// The volume that the message names, or that of the write which it is likely to commit.
    fn find_volume(&self, traffic: &TrafficCounter) -> Option<&'a VolumeId> {
        let write = match self.message {
            GroupMessage::Request(_, Request::Write { write, .. }) => {
                traffic.prefetch(self.group, write.volume);
                write
            }
            GroupMessage::Request(
                _,
                Request::Read(volume, ..) | Request::DatedRead(volume, ..),
            ) => {
                traffic.prefetch(self.group, *volume);
                return Some(volume);
            }
            GroupMessage::InView(
                _,
                ViewMessage::Append(_, entry) | ViewMessage::Forward(Forward { entry, .. }),
            ) => write_of(entry)?,
            GroupMessage::InView(_, ViewMessage::Reached(_)) if !self.is_repeat => {
                let first = write_of(&self.durable.log.tail().entries.front()?.1)?;
                prefetch(first);
                return Some(&first.volume);
            }
            _ => return None,
        };
        self.replica.prefetch_writers(write.volume);
        Some(&write.volume)
    }
}

impl Node {
    pub(super) fn warm(&self, events: &[Event<NodeInput>]) {
        for batch in events.chunks(BATCH) {
            let mut visits = SmallVec::<Visit, BATCH>::new();
            for event in batch {
                let Event::Message(_, Message::Group(group, message)) = event else { continue };
                let visit = match visits.last().filter(|last| last.group == *group) {
                    Some(last) => Some(Visit { message, is_repeat: true, ..*last }),
                    None => self.begin_visit(*group, message),
                };
                visit.into_iter().for_each(|visit| visits.push(visit));
            }
            for visit in visits.iter().filter(|visit| !visit.is_repeat) {
                visit.replica.prefetch_queues();
                visit.durable.log.prefetch_maps();
            }
            visits.iter_mut().for_each(|visit| visit.volume = visit.find_volume(&self.traffic));
            for Visit { durable, volume, fences, .. } in &mut visits {
                *fences = volume.and_then(|volume| durable.log.fences().get(volume));
                fences.inspect(|it| it.prefetch());
            }
            visits.iter().filter_map(|visit| visit.fences).for_each(Fences::prefetch_table);
        }
    }

    fn begin_visit<'a>(&'a self, group: GroupId, message: &'a GroupMessage) -> Option<Visit<'a>> {
        let Slotted { replica, place, .. } = self.replicas.at(self.replicas.slot_of(group)?)?;
        replica.prefetch();
        let durable = self.durable_state.replica_at(*place)?;
        durable.prefetch();
        Some(Visit {
            group,
            message,
            replica,
            durable,
            is_repeat: false,
            volume: None,
            fences: None,
        })
    }
}
