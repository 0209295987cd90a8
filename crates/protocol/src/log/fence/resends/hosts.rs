//! What a volume keeps of the writes of registered hosts, which have several paths at once.
//!
//! Each write says which of its path's earlier answers the host had read when it sent the data, so little more is
//! kept than what is in flight. A write is **alike** a kept one if they have the same bytes wherever they overlap,
//! since a host may cut a repeat differently. If another writer has overwritten the kept one, its answer decides.
//!
//! | The kept write's answer | The write that is alike | It |
//! |---|---|---|
//! | Has been read, or its host still has that path | Is new | Lands |
//! | Is not known yet | May be either | Is bounced, while that path's gateway is asked |
//! | Was a failure, was never sent, or cannot be found out | May be either | Is refused once |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{ITEMS_MAX, Kept};
use crate::types::extent::{Content, Extent, Piece, SECTOR, VOLUME_SIZE_MAX};
use crate::types::fence::AnswersStep;
use crate::types::position::Index;
use crate::types::validate::{PART_MAX, Validate, Validity, at_most, in_range, require};

/// How many paths are listed.
pub(super) const PATHS_MAX: usize = 4096;

/// A write is split where another writer overwrites it, until it has so many parts. A part then counts as a whole.
const PARTS_MAX: usize = 64;

/// Who has sent a write. Its host had had the answers to the path's writes below `read`.
#[derive(Clone, Copy)]
pub(super) struct Sender {
    pub(super) grant: Index,
    pub(super) path: Index,
    pub(super) serial: u64,
    pub(super) read: u64,
}

pub(super) enum Ruling {
    Passes,
    /// It passes, but may have landed before.
    MayRepeat,
    /// Its gateway has given up on it.
    Late,
    /// The gateways of these paths must be asked. One of them has been silent since that entry.
    Unsettled(Index, BTreeSet<Index>),
    InDoubt,
}

/// What a part has written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Print {
    Zeros,
    /// A digest of each sector.
    Sectors(Vec<u32>),
    /// There was no room for those, so every write is alike it.
    Blurred,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Answer {
    Due,
    /// The write at the entry `first` was alike it, and came by another path. Its gateway has been silent since `last`.
    Asked {
        first: Index,
        last: Index,
    },
    /// Its gateway has not said in time.
    Unknown,
    /// Its gateway has said that the host will never get a success.
    Withheld,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Part {
    entry: Index,
    len: u64,
    print: Print,
    is_overwritten: bool,
    answer: Answer,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PathParts {
    grant: Index,
    /// The entry that last named the path.
    last: Index,
    read: u64,
    /// No write with a lower serial lands any more.
    floor: u64,
    /// The host has had time to repeat the writes up to this entry, so they are the first to give way.
    resent: Index,
    /// By serial and offset.
    parts: BTreeMap<(u64, u64), Part>,
}

/// Names a part. The order is that in which a write looks for those that it overlaps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Spot {
    is_long: bool,
    offset: u64,
    path: Index,
    serial: u64,
    len: u64,
}

#[derive(Debug, Default)]
struct Lookup {
    spots: BTreeSet<Spot>,
    items: usize,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct HostWrites {
    paths: BTreeMap<Index, PathParts>,
    /// It follows from `paths`, and is made when it is first needed.
    #[serde(skip)]
    lookup: Option<Box<Lookup>>,
}

impl Clone for HostWrites {
    fn clone(&self) -> HostWrites {
        HostWrites { paths: self.paths.clone(), lookup: None }
    }
}

impl PartialEq for HostWrites {
    fn eq(&self, other: &HostWrites) -> bool {
        self.paths == other.paths
    }
}

fn digest(sector: &[u8]) -> u32 {
    XxHash3_64::oneshot(sector) as u32
}

fn common(a: Extent, b: Extent) -> Extent {
    let offset = a.offset.max(b.offset);
    Extent { offset, len: a.end().min(b.end()).saturating_sub(offset) }
}

/// The sectors of `extent`, counted from `start`.
fn sectors(extent: Extent, start: u64) -> std::ops::Range<usize> {
    ((extent.offset - start) / SECTOR) as usize..((extent.end() - start) / SECTOR) as usize
}

impl Print {
    fn of(piece: &Piece) -> Print {
        match &piece.content {
            Content::Data(data) => {
                Print::Sectors(data.chunks(SECTOR as usize).map(digest).collect())
            }
            Content::Zero(_) | Content::Lost(_) => Print::Zeros,
        }
    }

    fn digests(&self) -> usize {
        if let Print::Sectors(all) = self { all.len() } else { 0 }
    }

    /// Whether `piece` has the same bytes wherever it overlaps `extent`, of which this is the print.
    fn is_alike(&self, extent: Extent, piece: &Piece) -> bool {
        static ZEROS: LazyLock<u32> = LazyLock::new(|| digest(&[0; SECTOR as usize]));
        let both = common(extent, piece.extent());
        let theirs = |at: usize| match &piece.content {
            Content::Data(data) => digest(&data[at * SECTOR as usize..][..SECTOR as usize]),
            Content::Zero(_) | Content::Lost(_) => *ZEROS,
        };
        let mut theirs = sectors(both, piece.offset).map(theirs);
        match self {
            Print::Zeros => piece.payload() == 0 || theirs.all(|it| it == *ZEROS),
            Print::Sectors(ours) => theirs.eq(ours[sectors(both, extent.offset)].iter().copied()),
            Print::Blurred => true,
        }
    }
}

impl Part {
    /// What it has of `extent`, if it begins at `offset`.
    fn within(&self, offset: u64, extent: Extent) -> Part {
        let print = match &self.print {
            Print::Sectors(all) => Print::Sectors(all[sectors(extent, offset)].into()),
            other => other.clone(),
        };
        Part { len: extent.len, print, ..*self }
    }

    fn items(&self) -> usize {
        1 + self.print.digests().div_ceil(8)
    }
}

impl PathParts {
    pub(super) fn items(&self) -> usize {
        self.parts.values().map(Part::items).sum()
    }

    fn digests(&self) -> usize {
        self.parts.values().map(|it| it.print.digests()).sum()
    }

    fn spots(&self, path: Index) -> impl Iterator<Item = Spot> {
        self.parts.iter().map(move |(key, it)| Spot::new(path, *key, it.len))
    }
}

impl Spot {
    fn new(path: Index, (serial, offset): (u64, u64), len: u64) -> Spot {
        Spot { is_long: len > PART_MAX, offset, path, serial, len }
    }

    fn key(self) -> (u64, u64) {
        (self.serial, self.offset)
    }

    fn extent(self) -> Extent {
        Extent { offset: self.offset, len: self.len }
    }
}

impl HostWrites {
    fn lookup(&mut self) -> &mut Lookup {
        self.lookup.get_or_insert_with(|| {
            let spots = self.paths.iter().flat_map(|(path, it)| it.spots(*path)).collect();
            Box::new(Lookup { spots, items: self.paths.values().map(PathParts::items).sum() })
        })
    }

    fn listed(&mut self, path: Index) -> &mut PathParts {
        self.paths.get_mut(&path).expect("the path is listed")
    }

    fn part(&mut self, spot: Spot) -> &mut Part {
        self.listed(spot.path).parts.get_mut(&spot.key()).expect("the lookup is in step")
    }

    /// Only a faulty gateway gives two writes one serial, and the longer then stays.
    fn put(&mut self, path: Index, key: (u64, u64), part: Part) {
        match self.listed(path).parts.get(&key).map(|it| it.len) {
            Some(len) if len >= part.len => return,
            Some(len) => _ = self.take(Spot::new(path, key, len)),
            None => {}
        }
        let lookup = self.lookup();
        lookup.spots.insert(Spot::new(path, key, part.len));
        lookup.items += part.items();
        self.listed(path).parts.insert(key, part);
    }

    fn take(&mut self, spot: Spot) -> Part {
        self.lookup().spots.remove(&spot);
        let part = self.listed(spot.path).parts.remove(&spot.key()).expect("the lookup is in step");
        self.lookup().items -= part.items();
        part
    }

    /// Takes those parts of a path's writes with these serials that are `unwanted`.
    fn take_all(
        &mut self,
        path: Index,
        serials: std::ops::Range<u64>,
        unwanted: impl Fn(&Part) -> bool,
    ) -> Vec<(Spot, Part)> {
        let keys = (serials.start, 0)..(serials.end.max(serials.start), 0);
        let parts = self.listed(path).parts.range(keys).filter(|it| unwanted(it.1));
        let spots = Vec::from_iter(parts.map(|(key, it)| Spot::new(path, *key, it.len)));
        spots.into_iter().map(|spot| (spot, self.take(spot))).collect()
    }

    fn unlist(&mut self, path: Index) -> Vec<(Spot, Part)> {
        let parts = self.take_all(path, 0..u64::MAX, |_| true);
        self.paths.remove(&path);
        parts
    }

    /// Takes `extent` out of the parts at `spots`.
    fn cut(&mut self, spots: &[Spot], extent: Extent) {
        for (spot, part) in Vec::from_iter(spots.iter().map(|it| (*it, self.take(*it)))) {
            for rest in spot.extent().without(extent) {
                self.put(spot.path, (spot.serial, rest.offset), part.within(spot.offset, rest));
            }
        }
    }

    fn overlapping(&mut self, extent: Extent) -> Vec<Spot> {
        let spots = &self.lookup().spots;
        let found =
            [(false, PART_MAX), (true, u64::MAX)].into_iter().flat_map(|(is_long, reach)| {
                let at = |offset| Spot { is_long, offset, ..Spot::default() };
                spots.range(at(extent.offset.saturating_sub(reach))..at(extent.end()))
            });
        found.copied().filter(|it| it.extent().overlaps(extent)).collect()
    }

    /// The parts that `piece` may repeat. A path carries no repeat of a write that it may yet answer with a success.
    fn alike(&mut self, by: Sender, piece: &Piece) -> Vec<Spot> {
        let mut spots = self.overlapping(piece.extent());
        let mut unalike = BTreeSet::new();
        spots.retain(|spot| {
            let PathParts { grant, parts, .. } = &self.paths[&spot.path];
            let Part { print, answer, .. } = &parts[&spot.key()];
            let is_meant =
                *grant == by.grant && (spot.path != by.path || *answer == Answer::Withheld);
            if is_meant && !print.is_alike(spot.extent(), piece) {
                unalike.insert((spot.path, spot.serial));
            }
            is_meant
        });
        spots.retain(|it| !unalike.contains(&(it.path, it.serial)));
        spots
    }

    fn list(&mut self, now: Index, grant: Index, path: Index) -> &mut PathParts {
        let listed = self.paths.entry(path).or_default();
        (listed.grant, listed.last) = (grant, now);
        listed
    }

    fn keep(&mut self, now: Index, by: Sender, piece: &Piece, is_overwritten: bool) {
        let (len, print, answer) = (piece.content.len(), Print::of(piece), Answer::Due);
        let part = Part { entry: now, len, print, is_overwritten, answer };
        self.put(by.path, (by.serial, piece.offset), part);
    }

    /// A write that `is_outlined` is in doubt, whatever is kept here.
    pub(super) fn judge(
        &mut self,
        now: Index,
        by: Sender,
        piece: &Piece,
        is_outlined: bool,
    ) -> Ruling {
        let listed = self.list(now, by.grant, by.path);
        let (before, read) = (listed.read, listed.read.max(by.read));
        (listed.read, listed.floor) = (read, listed.floor.max(read));
        if by.serial < listed.floor {
            return Ruling::Late;
        }
        self.take_all(by.path, before..read, |it| it.answer != Answer::Withheld);
        let (alike, mut is_in_doubt) = (self.alike(by, piece), is_outlined);
        let (mut silent_since, mut asked) = (now, BTreeSet::new());
        for &spot in &alike {
            let part = self.part(spot);
            match part.answer {
                _ if !part.is_overwritten => {}
                // Nothing shows whether the host sends that write again, or has given it up.
                Answer::Withheld | Answer::Unknown => is_in_doubt = true,
                Answer::Due => {
                    part.answer = Answer::Asked { first: now, last: now };
                    asked.insert(spot.path);
                }
                Answer::Asked { last, .. } => {
                    silent_since = silent_since.min(last);
                    asked.insert(spot.path);
                }
            }
        }
        if is_in_doubt {
            // The error may be lost too, so it stands for them from now on.
            self.cut(&alike, piece.extent());
            self.keep(now, by, piece, true);
            Ruling::InDoubt
        } else if asked.is_empty() {
            Ruling::Passes
        } else {
            Ruling::Unsettled(silent_since, asked)
        }
    }

    /// For a write whose gateway has yet to hear of version 21. A bounce tells it, and the next attempt has a serial.
    pub(super) fn judge_unnumbered(
        &mut self,
        now: Index,
        (grant, path): (Index, Index),
        piece: &Piece,
    ) -> Ruling {
        if self.paths.is_empty() || !piece.extent().fits(VOLUME_SIZE_MAX) {
            return Ruling::Passes;
        }
        let alike = self.alike(Sender { grant, path, serial: 0, read: 0 }, piece);
        match alike.into_iter().any(|it| self.part(it).is_overwritten) {
            true => Ruling::Unsettled(now, BTreeSet::new()),
            false => Ruling::Passes,
        }
    }

    /// Keeps a write that has passed, in place of those that it is alike. It `is_overwritten` if it has left out sectors of later ones.
    pub(super) fn note(&mut self, now: Index, by: Sender, piece: &Piece, is_overwritten: bool) {
        let mut alike = self.alike(by, piece);
        alike.retain(|it| self.part(*it).print != Print::Blurred);
        self.cut(&alike, piece.extent());
        self.list(now, by.grant, by.path);
        self.keep(now, by, piece, is_overwritten);
    }

    /// Takes in a write of any writer.
    pub(super) fn overwrite(&mut self, extent: Extent, by: Option<Index>) {
        if self.paths.values().all(|it| Some(it.grant) == by) {
            return;
        }
        for spot in self.overlapping(extent) {
            let listed = &self.paths[&spot.path];
            if Some(listed.grant) == by || listed.parts[&spot.key()].is_overwritten {
                continue;
            }
            let siblings = listed.parts.range((spot.serial, 0)..=(spot.serial, u64::MAX));
            let hit = common(spot.extent(), extent);
            if hit == spot.extent() || siblings.count() >= PARTS_MAX {
                self.part(spot).is_overwritten = true;
            } else {
                let part = self.part(spot).within(spot.offset, hit);
                self.cut(&[spot], hit);
                self.put(
                    spot.path,
                    (spot.serial, hit.offset),
                    Part { is_overwritten: true, ..part },
                );
            }
        }
    }

    fn parts_of(&mut self, grant: Index) -> impl Iterator<Item = &mut Part> {
        let own = self.paths.values_mut().filter(move |it| it.grant == grant);
        own.flat_map(|it| it.parts.values_mut())
    }

    /// Takes in what the gateway of a grant's path says.
    pub(super) fn step(
        &mut self,
        now: Index,
        (grant, path): (Index, Index),
        step: &AnswersStep,
        is_shared: bool,
    ) {
        let listed = self.list(now, grant, path);
        match *step {
            AnswersStep::Failed { ref withheld } => {
                for &serial in withheld {
                    listed.floor = listed.floor.max(serial.saturating_add(1));
                    let parts = listed.parts.range_mut((serial, 0)..=(serial, u64::MAX));
                    parts.for_each(|(_, it)| it.answer = Answer::Withheld);
                }
            }
            AnswersStep::Read { answered } => {
                self.take_all(path, 0..answered, |it| it.answer != Answer::Withheld);
            }
            AnswersStep::Open { below } => {
                for (_, part) in listed.parts.range_mut(..(below, 0)) {
                    if let Answer::Asked { last, .. } = &mut part.answer {
                        *last = now;
                    }
                }
            }
            AnswersStep::Held { since, answered } => {
                let is_settled =
                    |it: &Part| matches!(it.answer, Answer::Asked { first, .. } if first <= since);
                self.take_all(path, 0..answered, is_settled);
            }
            AnswersStep::GiveUp { asked } => {
                let is_meant = |it: &&mut Part| matches!(it.answer, Answer::Asked { last, .. } if last <= asked);
                self.parts_of(grant).filter(is_meant).for_each(|it| it.answer = Answer::Unknown);
            }
            AnswersStep::Resent { up_to } => {
                let own = self.paths.values_mut().filter(|it| it.grant == grant);
                own.for_each(|it| it.resent = it.resent.max(up_to));
                self.forget(|it| it.last <= it.resent && (!is_shared || it.parts.is_empty()));
            }
        }
    }

    fn forget(&mut self, is_meant: impl Fn(&PathParts) -> bool) {
        for path in Vec::from_iter(self.paths.iter().filter(|it| is_meant(it.1)).map(|it| *it.0)) {
            self.unlist(path);
        }
    }

    pub(super) fn forget_grant(&mut self, grant: Index) {
        self.forget(|it| it.grant == grant);
    }

    /// Takes a step towards the bounds, unless they hold. Returns a grant, and those of its writes that must be outlined.
    pub(super) fn shrink(&mut self) -> Option<(Index, Vec<(Index, Kept)>)> {
        let items = if self.paths.is_empty() { 0 } else { self.lookup().items };
        let (&path, listed) = if self.paths.len() > PATHS_MAX {
            self.paths.iter().min_by_key(|it| it.1.last)?
        } else if items > ITEMS_MAX {
            let weight = |it: &PathParts| (it.last <= it.resent, it.digests(), it.parts.len());
            self.paths.iter().max_by_key(|it| weight(it.1))?
        } else {
            return None;
        };
        let PathParts { grant, last, resent, .. } = *listed;
        if self.paths.len() <= PATHS_MAX && last > resent && listed.digests() > 0 {
            self.blur(path);
            return Some((grant, Vec::new()));
        }
        let outlined = |(spot, Part { entry, is_overwritten, .. }): (Spot, Part)| {
            (
                entry,
                Kept { path, extent: spot.extent(), digest: 0, is_overwritten, is_first: false },
            )
        };
        let mut needed = Vec::from_iter(self.unlist(path).into_iter().map(outlined));
        needed.retain(|it| it.0 > resent);
        needed.sort_by_key(|it| it.0);
        Some((grant, needed))
    }

    /// Drops the digests of a path's writes, and joins the parts of each.
    fn blur(&mut self, path: Index) {
        let mut parts = self.take_all(path, 0..u64::MAX, |_| true);
        parts.dedup_by(|(spot, next), (start, part)| {
            let is_joined = (start.serial, start.offset + part.len, part.answer)
                == (spot.serial, spot.offset, next.answer);
            if is_joined {
                (part.len, part.entry) = (part.len + next.len, part.entry.max(next.entry));
                part.is_overwritten |= next.is_overwritten;
            }
            is_joined
        });
        for (spot, part) in parts {
            self.put(path, spot.key(), Part { print: Print::Blurred, ..part });
        }
    }

    /// The paths that differ in `new`.
    pub(super) fn edits_to(&self, new: &HostWrites) -> Vec<(Index, Option<PathParts>)> {
        let added = new.paths.keys().filter(|it| !self.paths.contains_key(it));
        let all = self.paths.keys().chain(added).map(|it| (*it, new.paths.get(it)));
        let changed = all.filter(|(path, new)| self.paths.get(path) != *new);
        changed.map(|(path, new)| (path, new.cloned())).collect()
    }

    pub(super) fn edit(&mut self, edits: &[(Index, Option<PathParts>)]) {
        self.lookup = None;
        for (path, new) in edits {
            match new {
                Some(new) => self.paths.insert(*path, new.clone()),
                None => self.paths.remove(path),
            };
        }
    }
}

impl Validate for PathParts {
    fn validate(&self) -> Validity {
        let is_whole = |(&(serial, offset), it): (&(u64, u64), &Part)| {
            let has_all_digests = it.print.digests() as u64 * SECTOR == it.len;
            serial < u64::MAX
                && Extent { offset, len: it.len }.fits(u64::MAX)
                && (has_all_digests || !matches!(it.print, Print::Sectors(_)))
        };
        require(self.parts.iter().all(is_whole), "a kept write is malformed")?;
        in_range(self.spots(Index(0)).map(Spot::extent))
    }
}

impl Validate for HostWrites {
    fn validate(&self) -> Validity {
        at_most(self.paths.len(), PATHS_MAX)?;
        at_most(self.paths.values().map(PathParts::items).sum(), ITEMS_MAX)?;
        self.paths.values().try_for_each(PathParts::validate)
    }
}
