//! Registered hosts that write the same few bytes to a shared volume again and again, and lose their paths.
//!
//! Each region is written by one host at a time, and is read after each write. But a host may wait before it sends
//! a write again, and another then overwrites what has landed of it.

use twinsite_protocol::gateway::Proof;
use twinsite_protocol::types::extent::Extent;
use twinsite_protocol::types::fence::{Attachment, AttachmentEpoch, HostAttachment};
use twinsite_protocol::types::outcome::Outcome;

use super::*;
use crate::agenda::NEVER;

const HOSTS: usize = 3;
const REGIONS: usize = 12;
/// A write of all of them would have two parts, if it were not a registered host's.
const REGION_SECTORS: usize = 80;
const READER: usize = 0;

const UNDONE: &str = "a repeat has landed on another host's write";
const DROPPED: &str = "a new write was dropped";
const REFUSED: &str = "a write was refused although its doubt could be settled";

/// Its index is its id.
struct Path {
    /// The reader has none.
    host: Option<usize>,
    gateway: Peer,
    is_open: bool,
    is_lost: bool,
    /// When its gateway notices the loss.
    closes_at: Time,
    /// What the gateway has sent. The host reads that in order.
    unread: VecDeque<HostEffect>,
    reads_from: Time,
    unasked: VecDeque<Tag>,
    /// The attempts whose answers the host has read, and that it has not yet shown that for.
    answered: Vec<usize>,
}

/// Its index is its tag.
struct Attempt {
    path: usize,
    region: usize,
    byte: u8,
    /// The attempts that its payload shows to have been answered.
    shows: Vec<usize>,
    /// Whether the log has been shown that.
    is_settled: bool,
}

struct Write {
    host: usize,
    byte: u8,
    sectors: usize,
    /// How many of them have been acknowledged, and how many the next attempt has at most.
    done: usize,
    step: usize,
    began: Time,
    has_failed: bool,
    /// The bytes of the writes that were under way with it.
    rivals: Vec<u8>,
    /// For each sector, whether it has been seen there, and whether it has been overwritten since.
    has_landed: Vec<bool>,
    is_overwritten: Vec<bool>,
}

#[derive(Default)]
struct Region {
    /// The first byte of each sector, as it was last read.
    bytes: Vec<u8>,
    /// The last is under way. Another waits beneath it.
    writes: Vec<Write>,
    awaited: Option<usize>,
    is_read_due: bool,
}

#[derive(Debug, Default)]
struct Counts {
    refused: usize,
    landed: usize,
}

struct Run {
    world: World,
    paths: Vec<Path>,
    attempts: Vec<Attempt>,
    regions: [Region; REGIONS],
    /// When each host last opened a path or had an error.
    upset_at: [Time; HOSTS],
    counts: Counts,
}

fn extent(region: usize, sectors: std::ops::Range<usize>) -> Extent {
    let offset = ((region as u64) << 16) + sectors.start as u64 * SECTOR;
    Extent { offset, len: sectors.len() as u64 * SECTOR }
}

impl Run {
    fn tell(&mut self, id: usize, event: HostEvent) {
        let input = GatewayInput::Host(ConnectionId(id as u64), event);
        self.world.tell(self.paths[id].gateway, Input::Gateway(input));
    }

    fn connect(&mut self, host: Option<usize>, gateway: u64) {
        let (serial, era, is_certified, attachment) = Default::default();
        let (identity, attachment) = host.map_or((Identity::Anonymous, attachment), |it| {
            let attached = HostAttachment::new(Site::BOTH[it % 2], serial, era);
            let attachment = Attachment::Host(AttachmentEpoch(u64::MAX), Default::default());
            (Identity::Host { attached, host_id: [it as u8; 16], keep_alive: ms(2000) }, attachment)
        });
        let name = host.map(|it| format!("host-{it}"));
        let handshake =
            Handshake { address: ADDRESS, host: name, is_certified, attachment, identity };
        let (is_open, is_lost, unread, reads_from, unasked, answered) = Default::default();
        let (gateway, closes_at) = (Peer::Gateway(GatewayId(gateway)), NEVER);
        self.paths.push(Path {
            host,
            gateway,
            is_open,
            is_lost,
            closes_at,
            unread,
            reads_from,
            unasked,
            answered,
        });
        self.tell(self.paths.len() - 1, HostEvent::Connected(handshake.into()));
    }

    fn live(&self, of: impl Fn(&Path) -> bool) -> Vec<usize> {
        let is_meant = |it: &Path| it.host.is_some() && !it.is_lost && of(it);
        (0..self.paths.len()).filter(|id| is_meant(&self.paths[*id])).collect()
    }

    fn lose(&mut self, id: usize, is_noticed_in: Time) {
        (self.paths[id].is_lost, self.paths[id].closes_at) = (true, self.world.now + is_noticed_in);
        for at in 0..REGIONS {
            if self.regions[at].awaited.take_if(|it| self.attempts[*it].path == id).is_some() {
                self.plan_retry(at);
            }
        }
    }

    fn plan_retry(&mut self, at: usize) {
        let Region { writes, is_read_due, .. } = &mut self.regions[at];
        *is_read_due = writes.len() == 1 && self.world.rng.chance(0.6);
        if self.world.rng.chance(0.1) {
            writes.last_mut().expect("it is under way").step = 24;
        }
    }

    fn request(&mut self, path: usize, region: usize, byte: u8, request: HostRequest) -> Tag {
        let tag = Tag(self.attempts.len() as u64);
        self.regions[region].awaited = Some(self.attempts.len());
        self.attempts.push(Attempt { path, region, byte, shows: Vec::new(), is_settled: false });
        self.world.tell(
            self.paths[path].gateway,
            Input::Request(ConnectionId(path as u64), tag, request),
        );
        tag
    }

    fn begin(&mut self, at: usize) {
        let (rng, writes) = (&mut self.world.rng, &mut self.regions[at].writes);
        let hosts = (0..HOSTS).filter(|host| writes.iter().all(|it| it.host != *host));
        let host = rng.pick(Vec::from_iter(hosts)).expect("at most one write waits");
        let (byte, sectors) =
            (1 + 2 * host as u8 + rng.within(0..=1), rng.one_of(&[8, REGION_SECTORS]));
        let none = vec![false; REGION_SECTORS];
        let (began, has_landed, is_overwritten) = (self.world.now, none.clone(), none);
        let rivals = writes.iter().map(|it| it.byte).collect();
        writes.iter_mut().for_each(|it| it.rivals.push(byte));
        writes.push(Write {
            rivals,
            host,
            byte,
            sectors,
            done: 0,
            step: sectors,
            began,
            has_failed: false,
            has_landed,
            is_overwritten,
        });
    }

    fn advance(&mut self, at: usize) {
        if self.regions[at].awaited.is_some() {
            return;
        } else if self.regions[at].is_read_due {
            _ = self.request(READER, at, 0, HostRequest::Read(extent(at, 0..REGION_SECTORS)));
            return;
        } else if self.regions[at].writes.is_empty() {
            self.begin(at);
        }
        let &Write { host, byte, sectors, done, step, .. } =
            self.regions[at].writes.last().expect("there is one");
        if let Some(path) = self.world.rng.pick(self.live(|it| it.is_open && it.host == Some(host)))
        {
            let Extent { offset, len } = extent(at, done..sectors.min(done + step));
            let content = Content::Data(vec![byte; len as usize].into());
            let tag = self.request(path, at, byte, HostRequest::Write(Piece { offset, content }));
            self.paths[path].unasked.push_back(tag);
        }
    }

    /// Whether the doubt that has failed the region's write was one that nobody could settle.
    fn is_excused(&self, at: usize) -> bool {
        let write = self.regions[at].writes.last().expect("it is under way");
        let is_lost = |it: &Attempt| {
            (it.region, it.byte) == (at, write.byte)
                && self.paths[it.path].is_lost
                && !it.is_settled
        };
        self.upset_at[write.host] >= write.began || self.attempts.iter().any(is_lost)
    }

    fn take_answer(&mut self, tag: usize, failure: Option<Failure>) -> Verdict {
        let Attempt { path, region: at, .. } = self.attempts[tag];
        if failure == Some(Failure::InDoubt) && !self.is_excused(at) {
            return Err(REFUSED);
        }
        self.paths[path].unasked.retain(|it| it.0 != tag as u64);
        let Region { writes, awaited, is_read_due, .. } = &mut self.regions[at];
        let write = writes.last_mut().expect("it is under way");
        *awaited = None;
        match failure {
            None => {
                write.done = write.sectors.min(write.done + write.step);
                *is_read_due = write.done == write.sectors;
                self.paths[path].answered.push(tag);
                for shown in std::mem::take(&mut self.attempts[tag].shows) {
                    self.attempts[shown].is_settled = true;
                }
            }
            Some(Failure::InDoubt) => {
                (write.has_failed, *is_read_due) = (true, true);
                self.upset_at[write.host] = self.world.now;
            }
            Some(Failure::Bounced | Failure::Unavailable) => self.plan_retry(at),
            Some(other) => panic!("a write has failed: {other}"),
        }
        Ok(())
    }

    fn take_read(&mut self, at: usize, pieces: &[Piece]) -> Verdict {
        let sectors = |piece: &Piece| match &piece.content {
            Content::Data(data) => Vec::from_iter(data.iter().copied().step_by(SECTOR as usize)),
            other => vec![0; (other.len() / SECTOR) as usize],
        };
        let Region { bytes, writes, awaited, is_read_due } = &mut self.regions[at];
        let before = std::mem::replace(bytes, pieces.iter().flat_map(sectors).collect());
        (*awaited, *is_read_due) = (None, false);
        for (sector, &found) in bytes.iter().enumerate() {
            for it in writes.iter_mut().filter(|it| sector < it.sectors) {
                if it.is_overwritten[sector] && found == it.byte {
                    return Err(UNDONE);
                }
                it.is_overwritten[sector] |= it.has_landed[sector] && found != it.byte;
                it.has_landed[sector] |= found == it.byte && before.get(sector) != Some(&found);
            }
        }
        let Some(write) = writes.pop_if(|it| it.has_failed || it.done == it.sectors) else {
            self.begin(at);
            return Ok(());
        };
        // What another host has written meanwhile may lie on top of it, though nobody has seen it there.
        let is_dropped = |found: &u8| *found != write.byte && !write.rivals.contains(found);
        if !write.has_failed && bytes[..write.sectors].iter().any(is_dropped) {
            return Err(DROPPED);
        }
        self.counts.refused += usize::from(write.has_failed);
        self.counts.landed += usize::from(!write.has_failed);
        Ok(())
    }

    /// The host reads what has come by a path.
    fn read(&mut self, id: usize) -> Verdict {
        while !self.paths[id].is_lost
            && self.paths[id].reads_from <= self.world.now
            && let Some(effect) = self.paths[id].unread.pop_front()
        {
            match effect {
                HostEffect::Done { tag, result: Ok(Outcome::Read(pieces)), .. } => {
                    self.take_read(self.attempts[tag.0 as usize].region, &pieces)?
                }
                HostEffect::Done { tag, result, .. } => {
                    self.take_answer(tag.0 as usize, result.err())?
                }
                _ => {
                    let Path { gateway, unasked, answered, .. } = &mut self.paths[id];
                    let tag = unasked.pop_front().expect("the gateway asks for each payload once");
                    self.attempts[tag.0 as usize].shows = std::mem::take(answered);
                    self.world.tell(*gateway, Input::Payload(ConnectionId(id as u64), tag));
                }
            }
        }
        Ok(())
    }

    fn run_for(&mut self, span: Time) -> Verdict {
        let end = self.world.now + span;
        while let Some((id, effect)) = next_effect(&mut self.world, end) {
            match effect {
                HostEffect::Greet(Ok(_)) => {
                    self.paths[id].is_open = true;
                    self.paths[id]
                        .host
                        .into_iter()
                        .for_each(|it| self.upset_at[it] = self.world.now);
                }
                HostEffect::Greet(Err(_)) => self.lose(id, Time::ZERO),
                // Its admin queue goes on while it reads nothing else.
                HostEffect::Check(check, Proof::Echo | Proof::Fresh) if !self.paths[id].is_lost => {
                    self.tell(id, HostEvent::Seen { check, is_there: true, checks: 0 });
                }
                HostEffect::Admitted | HostEffect::Done { .. } => {
                    self.paths[id].unread.push_back(effect);
                    self.read(id)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// One step of the hosts, and perhaps now and then a fault.
    fn step(&mut self, has_faults: bool) -> Verdict {
        for id in 0..self.paths.len() {
            self.read(id)?;
            if self.paths[id].closes_at <= self.world.now {
                self.paths[id].closes_at = NEVER;
                self.tell(id, HostEvent::Gone { answered: false });
            }
        }
        for host in 0..HOSTS {
            if self.live(|it| it.host == Some(host)).len() < 3 {
                let gateway = self.world.rng.within(0..=1);
                self.connect(Some(host), gateway);
            }
        }
        (0..REGIONS).for_each(|at| self.advance(at));
        let span = self.world.rng.spread(ms(1)..=ms(10));
        self.run_for(span)?;
        let Some(id) = self.world.rng.pick(self.live(|it| it.is_open)) else { return Ok(()) };
        match self.world.rng.within(0..=1999) {
            0..20 => self.paths[id].reads_from = self.world.now + ms(100),
            20..26 if has_faults => self.lose(id, Time::ZERO),
            26..28 if has_faults => self.lose(id, ms(3000)),
            28 if has_faults => {
                let gateway = self.paths[id].gateway;
                self.world.stop(gateway, Death::Kill);
                self.live(|it| it.gateway == gateway)
                    .into_iter()
                    .for_each(|it| self.lose(it, Time::ZERO));
                self.paths
                    .iter_mut()
                    .filter(|it| it.gateway == gateway)
                    .for_each(|it| it.closes_at = NEVER);
                self.world.start(gateway);
                self.run_for(ms(200))?;
                publish(&mut self.world, gateway, true);
            }
            _ => {}
        }
        Ok(())
    }
}

/// Odd seeds have faults.
fn run(seed: u64) -> Result<Counts, &'static str> {
    let (paths, attempts, regions, upset_at, counts) = Default::default();
    let mut run = Run { world: found(seed, 3), paths, attempts, regions, upset_at, counts };
    run.connect(None, 2);
    run.run_for(ms(500))?;
    (0..if seed % 2 == 1 { 12_000 } else { 2000 }).try_for_each(|_| run.step(seed % 2 == 1))?;
    Ok(run.counts)
}

#[test]
fn no_repeat_lands_no_new_write_is_dropped_and_only_an_open_doubt_gives_an_error() {
    for seed in 0..4 {
        let counts = run(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        println!("seed {seed}: {counts:?}");
        assert!(counts.landed > 500, "seed {seed}: {counts:?}");
        assert_eq!(counts.refused > 0, seed % 2 == 1, "seed {seed}: {counts:?}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn every_planted_bug_lets_a_repeat_land_or_drops_or_refuses_a_new_write() {
    use twinsite_protocol::mutants::{Mutant, plant};

    for (bug, expected) in [
        (Mutant::ApplyResend, UNDONE),
        (Mutant::ForgetUnread, UNDONE),
        (Mutant::AssumePathHeld, UNDONE),
        (Mutant::CutHostWrite, REFUSED),
        (Mutant::AcknowledgeDoubt, DROPPED),
    ] {
        plant(Some(bug));
        assert_eq!((0..8).find_map(|seed| run(seed).err()), Some(expected), "{bug:?}");
    }
}
