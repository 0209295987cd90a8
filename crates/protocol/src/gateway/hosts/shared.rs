//! The state that all of a gateway's connections share.

use std::collections::BTreeSet;
use std::time::Duration;

use super::calls::{Call, Calls, Question};
use super::paths::Paths;
use super::repeats::{LastWords, Losses, Silences, Windows};
use super::running::Running;
use crate::gateway::admission::Admission;
use crate::gateway::interface::{CheckId, ConnectionId, HostEffect, Proof};
use crate::gateway::router::{Command, RouterInput};
use crate::gateway::{Tag, VolumeAddress};
use crate::types::fence::{FenceChange, Grant, GrantId, NameHash, WriterStamp};
use crate::types::ids::{GroupId, ShardIndex, Site, VolumeId};
use crate::types::outcome::Failure;
use crate::types::time::Instant;
use crate::types::version::Version;
use crate::util::rng::Rng;
use crate::util::tables::Map;

/// What never changes about a connection.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub(super) id: ConnectionId,
    pub(super) address: VolumeAddress,
    /// The name in its host's certificate.
    pub(super) certified_host: Option<NameHash>,
}

impl Link {
    pub(super) fn shard(self) -> (GroupId, ShardIndex) {
        (self.address.group, self.address.shard)
    }
}

/// A volume that has connections.
#[derive(Default)]
pub(super) struct OpenVolume {
    pub(super) connections: BTreeSet<ConnectionId>,
    /// The stamp that the gateway has last heard of.
    pub(super) stamp: WriterStamp,
}

pub(super) struct Shared {
    pub(super) rng: Rng,
    pub(super) site: Site,
    pub(super) volumes: Map<VolumeId, OpenVolume>,
    pub(super) admission: Admission,
    pub(super) running: Running,
    pub(super) calls: Calls,
    pub(super) paths: Paths,
    pub(super) windows: Windows,
    pub(super) losses: Losses,
    pub(super) last_words: LastWords,
    pub(super) silences: Silences,
    /// The newest entry that each shard has named in a handshake.
    pub(super) last_heard: Map<(GroupId, ShardIndex), GrantId>,
    /// How often the path to each shard has broken or opened.
    pub(super) lapses: Map<(GroupId, ShardIndex), u64>,
    /// Whether the next tick must look for registered hosts' paths that have lapsed.
    pub(super) may_have_lapsed_paths: bool,
    /// The grants for which a roll call is being answered.
    pub(super) roll_calls: BTreeSet<Grant>,
    /// When the gateway last heard of an abort, or may have missed one in a lapse, on any volume.
    pub(super) last_doubt: Instant,
    pub(super) in_force: Version,
    /// Whether requests are now neither begun nor answered. Their hosts will send them again.
    pub(super) is_stopping: bool,
    /// When each connection that sits out a wait is to be looked at again.
    alarms: BTreeSet<(Instant, ConnectionId)>,
    last_check: CheckId,
    pub(super) to_router: Vec<RouterInput>,
    pub(super) effects: Vec<(ConnectionId, HostEffect)>,
}

impl Shared {
    pub(super) fn new(seed: u64, site: Site, admission: Admission) -> Shared {
        Shared {
            rng: Rng::new(seed),
            site,
            lapses: Map::default(),
            may_have_lapsed_paths: false,
            roll_calls: BTreeSet::new(),
            last_doubt: Instant::default(),
            volumes: Map::default(),
            admission,
            running: Running::default(),
            calls: Calls::default(),
            paths: Paths::default(),
            windows: Windows::default(),
            losses: Losses::default(),
            last_words: LastWords::default(),
            silences: Silences::default(),
            last_heard: Map::default(),
            in_force: Version::OLDEST,
            is_stopping: false,
            alarms: BTreeSet::new(),
            last_check: CheckId(0),
            to_router: Vec::new(),
            effects: Vec::new(),
        }
    }

    pub(super) fn newest_stamp(&mut self, link: Link) -> &mut WriterStamp {
        &mut self.volumes.entry(link.address.volume).or_default().stamp
    }

    pub(super) fn lapses(&self, link: Link) -> u64 {
        self.lapses.get(&link.shard()).copied().unwrap_or(0)
    }

    /// What asks for `change` under the version that is in force. If that has no use for it, it only asks for a description.
    pub(super) fn command(&self, change: FenceChange) -> Command {
        let change =
            if self.in_force < Version::TAGGED { change.for_version_19() } else { Some(change) };
        change.map_or(Command::Describe, Command::from)
    }

    pub(super) fn call(
        &mut self,
        call: Call,
        to: VolumeAddress,
        command: Command,
        waited: Duration,
    ) -> Tag {
        let tag = self.calls.start(call);
        self.to_router.push(RouterInput::Request(tag, to, command, waited));
        tag
    }

    pub(super) fn ask(&mut self, link: Link, question: Question, command: Command) {
        let call = Call { asker: Some((link.id, question)), ..Call::default() };
        self.call(call, link.address, command, Duration::ZERO);
    }

    /// Sends nothing more that a connection has asked.
    pub(super) fn cancel_questions(&mut self, id: ConnectionId) {
        self.to_router.extend(self.calls.of(id).map(RouterInput::Abandon));
    }

    pub(super) fn ask_for_check(&mut self, link: Link, proof: Proof) -> CheckId {
        self.last_check.0 += 1;
        self.effects.push((link.id, HostEffect::Check(self.last_check, proof)));
        self.last_check
    }

    /// Lets a write go on whose host has passed a check, for a new `stamp` if one is given.
    pub(super) fn resume(&mut self, tag: Tag, stamp: Option<WriterStamp>) {
        self.running.resume(&mut self.admission, tag);
        self.to_router.push(match stamp {
            Some(stamp) => RouterInput::Confirmed(tag, stamp),
            None => RouterInput::HostChecked(tag),
        });
    }

    pub(super) fn abandon(&mut self, now: Instant, tag: Tag) {
        self.running.note_left(now, tag);
        self.to_router.push(RouterInput::Abandon(tag));
    }

    pub(super) fn fail(&mut self, tag: Tag, failure: Failure) {
        self.running.note_refusal(tag, failure);
        self.to_router.push(RouterInput::Abandon(tag));
    }

    pub(super) fn wake_at(&mut self, at: Instant, link: Link) {
        self.alarms.insert((at, link.id));
    }

    pub(super) fn pop_due(&mut self, now: Instant) -> Option<ConnectionId> {
        self.alarms.first().filter(|(at, _)| *at <= now)?;
        self.alarms.pop_first().map(|(_, id)| id)
    }
}
