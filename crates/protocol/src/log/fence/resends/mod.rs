//! Keeps a write that a host sends again from landing on another host's.
//!
//! NBD gives a write no identity. So when a connection has ended with replies unaccounted for, the same
//! bytes for the same sectors may be a repeat, which must not be applied, or a new write, which must.
//! That matters only if another writer has since written there, and an error is then right for both.
//!
//! A grant's write to a shared volume is kept until its gateway says that the host has read the reply
//! (`gateway/hosts/repeats.rs`). It is **in doubt** once its connection has been lost. Where too many
//! are kept, some become an `outline`, which refuses more writes than they would, and never fewer.
//! Where the gateway can only presume that a reply has been read, the write leaves one of the `traces`.
//!
//! A repeat of a write that nobody has overwritten lands, which changes nothing. But another host may have read the
//! first one before it issued a write of its own, so that write must not go beneath the repeat.
//!
//! The same rule holds for registered `hosts`, whose gateways can more often tell which of the two a write is.

mod edits;
mod hosts;
mod outline;
#[cfg(test)]
mod tests;
mod traces;
mod version_19;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::edits::LastWritesEdit;
use self::hosts::{HostWrites, Ruling, Sender};
use self::outline::Outline;
use self::traces::Traces;
pub(super) use self::version_19::LastWrites;
use super::{Fences, Now};
use crate::log::Write;
use crate::mutants::{self, Mutant};
use crate::types::class::BULK_PART;
use crate::types::extent::{Extent, VOLUME_SIZE_MAX};
use crate::types::fence::{
    AnswersStep, Authority, FencingToken, Grant, GrantId, KEPT_WRITES_MAX, RepliesStep,
};
use crate::types::ids::GatewayId;
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most, in_range};
use crate::types::version::Version;
use crate::util::since_21;

/// How many grants are listed.
const WRITERS_MAX: usize = 4096;

/// How many parts of writes, and ranges of outlines, a volume keeps in all.
const ITEMS_MAX: usize = 16 * WRITERS_MAX;

/// How many outlines one grant has.
const OUTLINES_MAX: usize = 8;

/// A part of a write.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Kept {
    path: Index,
    extent: Extent,
    digest: u32,
    is_overwritten: bool,
    /// Whether it is the first part of its request.
    is_first: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Writer {
    /// By the entries that made them.
    writes: BTreeMap<Index, Kept>,
    /// They stand for older writes. The oldest comes first.
    outlines: Vec<Outline>,
    /// When a path last lost one of its connections, and went on.
    lost_at: Index,
}

impl Writer {
    fn items(&self) -> usize {
        self.writes.len() + self.outlines.iter().map(Outline::items).sum::<usize>()
    }

    fn last_entry(&self) -> Index {
        let outlined = self.outlines.last().map(|it| it.last);
        self.writes.keys().next_back().copied().or(outlined).unwrap_or_default()
    }

    fn seen_from(&self, path: Index) -> Doubt {
        Doubt { path, lost_at: self.lost_at }
    }
}

/// Which of a grant's writes may be repeated by way of `path`.
#[derive(Clone, Copy)]
struct Doubt {
    path: Index,
    lost_at: Index,
}

impl Doubt {
    fn covers(self, path: Index, entry: Index) -> bool {
        path < self.path || entry < self.lost_at
    }
}

/// The last write of a volume that is not shared, unless its host has had every reply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct SoleWrite {
    grant: Index,
    path: Index,
    entry: Index,
    lost_at: Index,
}

/// What one volume keeps.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Resends {
    /// By grant. None is empty.
    writers: BTreeMap<Index, Writer>,
    /// The newest grant that has had to leave the list. Any write of an unlisted one up to it is in doubt.
    dropped: Option<Index>,
    sole_write: Option<SoleWrite>,
    /// Of registered hosts, `writers` has only outlines.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    hosts: HostWrites,
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    traces: Traces,
    /// It follows from `writers`, and is made when it is first needed.
    #[serde(skip)]
    lookup: Option<Box<Lookup>>,
}

/// Each checkpoint clones a lane's logs on that lane's thread, and has no use for the lookup.
impl Clone for Resends {
    fn clone(&self) -> Resends {
        let (writers, hosts, traces) =
            (self.writers.clone(), self.hosts.clone(), self.traces.clone());
        Resends { writers, hosts, traces, lookup: None, ..*self }
    }
}

impl PartialEq for Resends {
    fn eq(&self, other: &Resends) -> bool {
        let Resends { writers, dropped, sole_write, hosts, traces, lookup: _ } = self;
        (writers, dropped, sole_write, hosts, traces)
            == (&other.writers, &other.dropped, &other.sole_write, &other.hosts, &other.traces)
    }
}

/// The order is that in which a write looks for those that it overwrites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    /// Only zeros come in parts of more than [`BULK_PART`].
    is_long: bool,
    offset: u64,
    grant: Index,
    len: u64,
    digest: u32,
}

impl Key {
    fn new(grant: Index, Kept { extent: Extent { offset, len }, digest, .. }: Kept) -> Key {
        Key { is_long: len > BULK_PART, offset, grant, len, digest }
    }
}

#[derive(Debug, Default)]
struct Lookup {
    /// The entries of the writes that nobody has overwritten, and those of the others.
    intact: BTreeMap<Key, Index>,
    overwritten: BTreeMap<Key, Index>,
    /// No part that was ever listed is longer, among those that are not long.
    reach: u64,
    /// The grants that have outlines, and how many ranges those have.
    outlined: BTreeSet<Index>,
    ranges: usize,
}

impl Lookup {
    fn list(&mut self, kept: Kept) -> &mut BTreeMap<Key, Index> {
        self.reach = self.reach.max(kept.extent.len.min(BULK_PART));
        if kept.is_overwritten { &mut self.overwritten } else { &mut self.intact }
    }

    fn items(&self) -> usize {
        self.intact.len() + self.overwritten.len() + self.ranges
    }

    /// The intact writes within `extent` that are not those of the grant `own`.
    fn beneath(&self, extent: Extent, own: Option<Index>) -> Vec<(Key, Index)> {
        let mut found = Vec::new();
        for (is_long, reach) in [(false, self.reach), (true, u64::MAX)] {
            let offset = (extent.offset + 1).saturating_sub(reach);
            let mut keys = self.intact.range(Key { is_long, offset, ..Key::default() }..);
            while let Some((&key, &entry)) =
                keys.next().filter(|(it, _)| it.is_long == is_long && it.offset < extent.end())
            {
                if Some(key.grant) == own {
                    // One grant may have thousands for a hot block.
                    let next = Key { grant: key.grant.next(), len: 0, digest: 0, ..key };
                    keys = self.intact.range(next..);
                } else if key.offset + key.len > extent.offset {
                    found.push((key, entry));
                }
            }
        }
        found
    }
}

/// A volume's writers, with their lookup in step.
struct Table<'a> {
    writers: &'a mut BTreeMap<Index, Writer>,
    lookup: &'a mut Lookup,
}

impl Table<'_> {
    /// It stands for an earlier one of the same bytes too.
    fn put(&mut self, grant: Index, entry: Index, kept: Kept) {
        let (key, writes) =
            (Key::new(grant, kept), &mut self.writers.entry(grant).or_default().writes);
        let other = Kept { is_overwritten: !kept.is_overwritten, ..kept };
        let earlier =
            [self.lookup.list(other).remove(&key), self.lookup.list(kept).insert(key, entry)];
        earlier.iter().flatten().for_each(|it| _ = writes.remove(it));
        // Only a faulty source's state has a write for an entry that is yet to come.
        if let Some(old) = writes.insert(entry, kept) {
            self.lookup.list(old).remove(&Key::new(grant, old));
        }
    }

    /// Removes those of a grant's writes up to the entry `last` that are `unwanted`.
    fn remove(&mut self, grant: Index, last: Index, mut unwanted: impl FnMut(Index, Kept) -> bool) {
        let Some(writer) = self.writers.get_mut(&grant) else { return };
        for (_, kept) in writer.writes.extract_if(..=last, |entry, it| unwanted(*entry, *it)) {
            self.lookup.list(kept).remove(&Key::new(grant, kept));
        }
    }

    /// A writer that this leaves with nothing is removed.
    fn change_outlines(&mut self, grant: Index, change: impl FnOnce(&mut Vec<Outline>)) {
        let Writer { writes, outlines, .. } = self.writers.entry(grant).or_default();
        let ranges = |outlines: &[Outline]| outlines.iter().map(Outline::items).sum::<usize>();
        self.lookup.ranges -= ranges(outlines);
        change(outlines);
        outlines.retain(|it| it.items() > 0);
        self.lookup.ranges += ranges(outlines);
        match outlines.is_empty() {
            true => self.lookup.outlined.remove(&grant),
            false => self.lookup.outlined.insert(grant),
        };
        if writes.is_empty() && outlines.is_empty() {
            self.writers.remove(&grant);
        }
    }

    fn overwrite(&mut self, extent: Extent, by: Option<Index>) {
        for (key, entry) in self.lookup.beneath(extent, by) {
            self.lookup.intact.remove(&key);
            self.lookup.overwritten.insert(key, entry);
            let kept = self.writers.get_mut(&key.grant).and_then(|it| it.writes.get_mut(&entry));
            kept.expect("the lookup is in step").is_overwritten = true;
        }
        let is_hit = |grant: &Index| {
            Some(*grant) != by
                && self.writers[grant].outlines.iter().any(|it| it.has(extent, false))
        };
        for grant in Vec::from_iter(self.lookup.outlined.iter().copied().filter(is_hit)) {
            self.change_outlines(grant, |all| all.iter_mut().for_each(|it| it.overwrite(extent)));
        }
    }

    /// Outlines the older half of a writer's writes, or makes its outlines coarser. Old writers, which
    /// have probably ended, give way before those that are at work.
    fn shrink(&mut self, now: Index) {
        let weight = |it: &Writer| {
            let age = now.0.saturating_sub(it.last_entry().0) >> 20;
            (it.items().saturating_sub(2 * OUTLINES_MAX - 1) as u64).saturating_mul(1 + age)
        };
        let (&grant, writer) =
            self.writers.iter().max_by_key(|(_, it)| weight(it)).expect("there are items");
        let (count, lost_at) = (writer.writes.len(), writer.lost_at);
        if 2 * count < writer.items() {
            return self.change_outlines(grant, |all| all.iter_mut().for_each(Outline::coarsen));
        }
        let older =
            Vec::from_iter(writer.writes.iter().take(count.div_ceil(2)).map(|(e, k)| (*e, *k)));
        self.remove(grant, older[older.len() - 1].0, |_, _| true);
        if mutants::active(Mutant::ForgetOutline) {
            return;
        }
        self.outline(grant, &older, lost_at);
    }

    /// The `writes` are in the order of their entries.
    fn outline(&mut self, grant: Index, writes: &[(Index, Kept)], lost_at: Index) {
        self.change_outlines(grant, |all| {
            let is_alike = |a: &(Index, Kept), b: &(Index, Kept)| {
                a.1.path == b.1.path && (a.0 < lost_at) == (b.0 < lost_at)
            };
            all.extend(writes.chunk_by(is_alike).map(Outline::of));
            while all.len() > OUTLINES_MAX {
                let second = all.remove(1);
                all[0].absorb(&second);
            }
        });
    }
}

impl Kept {
    fn of(write: &Write, path: Index, is_overwritten: bool) -> Kept {
        let extent = write.piece.extent();
        let sums = write.piece.blocks(extent).map(|block| block.sum as u32);
        let digest = sums.fold(0, |all: u32, sum| all.wrapping_mul(0x9e37_79b1).wrapping_add(sum));
        Kept { path, extent, digest, is_overwritten, is_first: write.first }
    }
}

fn grant_and_path(token: FencingToken) -> Option<(Index, Index)> {
    let Authority::Granted { grant, path, .. } = token.authority else { return None };
    Some((grant, path))
}

impl Resends {
    fn table(&mut self) -> Table<'_> {
        let is_made = self.lookup.is_some();
        let mut table =
            Table { writers: &mut self.writers, lookup: self.lookup.get_or_insert_default() };
        if !is_made {
            for (grant, Writer { writes, outlines, lost_at }) in std::mem::take(table.writers) {
                table.writers.entry(grant).or_default().lost_at = lost_at;
                writes.into_iter().for_each(|(entry, kept)| table.put(grant, entry, kept));
                table.change_outlines(grant, |all| *all = outlines);
            }
        }
        table
    }

    /// Takes in what a volume's last writer may have sent before the volume was shared, and what a grant
    /// that writes `now` may have sent before it was dropped.
    fn recall(&mut self, now: Index, grant: Option<Index>) {
        if let Some(SoleWrite { grant, path, entry, lost_at }) = self.sole_write.take() {
            let mut table = self.table();
            // An older outline may be of an older path, and covers no more than this one.
            table.change_outlines(grant, |all| {
                let mut whole = Outline::whole(path, entry, false);
                all.drain(..).for_each(|it| whole.absorb(&it));
                all.push(whole);
            });
            table.writers.entry(grant).and_modify(|it| it.lost_at = it.lost_at.max(lost_at));
        }
        if let Some(grant) = grant.filter(|it| Some(*it) <= self.dropped)
            && !self.writers.contains_key(&grant)
        {
            let whole = Outline::whole(Index(0), now, true);
            self.table().change_outlines(grant, |all| all.push(whole));
        }
    }

    /// Whether `write` may be a repeat. That it may be of one which another writer has overwritten is said once:
    /// what a host sends after it has had the error is a new write.
    ///
    /// Outlines count only while the volume `is_shared`, since nothing ends their doubt otherwise.
    fn judge_granted(&mut self, now: Index, write: &Write, is_shared: bool) -> Ruling {
        let Some((grant, path)) = grant_and_path(write.token) else { return Ruling::Passes };
        if is_shared {
            self.recall(now, Some(grant));
        } else if self.writers.is_empty() {
            return Ruling::Passes;
        }
        let kept = Kept::of(write, path, true);
        let traced = self.traces.take((grant, path), kept);
        let (mut table, none) = (self.table(), Writer::default());
        let writer = table.writers.get(&grant).unwrap_or(&none);
        let (doubt, key) = (writer.seen_from(path), Key::new(grant, kept));
        let is_in_doubt = |entry: &Index| doubt.covers(writer.writes[entry].path, *entry);
        let is_outlined = |is_overwritten| {
            let mut outlines = writer.outlines.iter().filter(|it| is_shared && it.is_in(doubt));
            outlines.any(|it| it.has(kept.extent, is_overwritten))
        };
        let intact = table.lookup.intact.get(&key);
        let is_refused = match table.lookup.overwritten.get(&key) {
            Some(entry) => is_in_doubt(entry),
            None => is_outlined(true) || traced == Some(true) && intact.is_none(),
        };
        let is_intact = intact.is_some_and(is_in_doubt) || is_outlined(false) || traced.is_some();
        if is_refused {
            table.put(grant, now, kept);
        } else if is_outlined(true) {
            // This is the retry. It lands on the other host's write, so no repeat can do that any more.
            table.change_outlines(grant, |all| all.iter_mut().for_each(|it| it.cut(kept.extent)));
        }
        self.keep_bounds(now);
        match (is_refused, is_intact) {
            (true, _) => Ruling::InDoubt,
            (false, true) => Ruling::MayRepeat,
            (false, false) => Ruling::Passes,
        }
    }

    /// The same for a registered host's write, which is never a cover.
    fn judge(&mut self, now: Index, by: Sender, write: &Write) -> Ruling {
        let extent = write.piece.extent();
        let mut outlines = self.writers.get(&by.grant).into_iter().flat_map(|it| &it.outlines);
        let is_outlined = outlines.any(|it| it.has(extent, true));
        let ruling = self.hosts.judge(now, by, &write.piece, is_outlined);
        if is_outlined && matches!(ruling, Ruling::InDoubt) {
            self.table()
                .change_outlines(by.grant, |all| all.iter_mut().for_each(|it| it.cut(extent)));
        }
        self.keep_bounds_of_hosts(now);
        ruling
    }

    fn keep_bounds_of_hosts(&mut self, now: Index) {
        while let Some((grant, writes)) = self.hosts.shrink() {
            self.table().outline(grant, &writes, Index(0));
            self.keep_bounds(now);
        }
    }

    pub(super) fn forget_host(&mut self, grant: Index) {
        self.hosts.forget_grant(grant);
        self.end_outlines(grant, Index(u64::MAX));
    }

    /// Drops a registered host's outlines of writes up to the entry `last`.
    fn end_outlines(&mut self, grant: Index, last: Index) {
        if self.writers.contains_key(&grant) {
            self.table().change_outlines(grant, |all| all.retain(|it| it.last > last));
        }
    }

    /// Takes in a write to a shared volume `by` that grant. It `is_overwritten` if it has left out sectors of later ones.
    fn note(&mut self, now: Index, write: &Write, by: Option<Index>, is_overwritten: bool) {
        let own = grant_and_path(write.token);
        self.recall(now, None);
        if own.is_none() && self.writers.is_empty() {
            return;
        }
        let mut table = self.table();
        table.overwrite(write.piece.extent(), by);
        if let Some((grant, path)) = own {
            table.put(grant, now, Kept::of(write, path, is_overwritten));
        }
        self.keep_bounds(now);
    }

    fn keep_bounds(&mut self, now: Index) {
        while self.writers.len() > WRITERS_MAX {
            let oldest = self.writers.iter().min_by_key(|(_, it)| it.last_entry());
            let grant = *oldest.expect("there are writers").0;
            self.table().remove(grant, Index(u64::MAX), |_, _| true);
            self.table().change_outlines(grant, Vec::clear);
            self.dropped = self.dropped.max(Some(grant));
        }
        let mut table = self.table();
        while table.lookup.items() > ITEMS_MAX {
            table.shrink(now);
        }
    }

    /// Forgets the writes of a path up to the entry `last`, unless they are in doubt, and gives each to `leave`. Those
    /// from the entry `spared` on stay too.
    fn forget(
        &mut self,
        (grant, path): (Index, Index),
        last: Index,
        spared: Option<Index>,
        mut leave: impl FnMut(Index, Kept),
    ) {
        let Some(doubt) = self.writers.get(&grant).map(|it| it.seen_from(path)) else { return };
        let is_read = |by, entry| by == path && !doubt.covers(by, entry);
        let mut table = self.table();
        table.remove(grant, last, |entry, it| {
            let is_meant = is_read(it.path, entry) && spared.is_none_or(|spared| entry < spared);
            if is_meant {
                leave(entry, it);
            }
            is_meant
        });
        table.change_outlines(grant, |all| {
            all.retain(|it| !(is_read(it.path, it.first) && it.last <= last));
        });
    }

    fn take_round(
        &mut self,
        own @ (grant, _): (Index, Index),
        up_to: Index,
        has_resent: bool,
        leave: impl FnMut(Index, Kept),
    ) {
        if has_resent {
            self.end_doubt(own, up_to);
        }
        self.forget(own, up_to, Some(self.start_of_last_requests(grant)), leave);
    }

    /// Where a grant's last requests begin. What has read their replies may have been a proxy.
    fn start_of_last_requests(&self, grant: Index) -> Index {
        let writes = self.writers.get(&grant).into_iter().flat_map(|it| it.writes.iter().rev());
        let first = writes.filter(|(_, it)| it.is_first).nth(KEPT_WRITES_MAX - 1);
        first.map_or(Index(0), |(entry, _)| *entry)
    }

    /// Drops the outlines and traces that are in doubt, since they refuse new writes too. A write that is kept refuses
    /// only its own bytes, so it stays however late its repeat may come.
    fn end_doubt(&mut self, (grant, path): (Index, Index), since: Index) {
        let Some(doubt) = self.writers.get(&grant).map(|it| it.seen_from(path)) else { return };
        if doubt.lost_at <= since {
            self.table().change_outlines(grant, |all| all.retain(|it| !it.is_over(doubt, since)));
            self.traces.end_doubt((grant, path), since);
        }
    }
}

impl Fences {
    /// The grant and the path of a registered host's request.
    fn host_of(&self, token: FencingToken) -> Option<(Index, Index)> {
        let (path, _) = token.authority.path_and_mark()?;
        Some((self.for_seats(token).ok()?.authority.since(), path))
    }

    fn sender(&self, write: &Write) -> Option<Sender> {
        let Authority::HostWrite { serial, unread, .. } = write.token.authority else {
            return None;
        };
        let ((grant, path), read) =
            (self.host_of(write.token)?, serial.saturating_sub(unread.into()));
        let is_sound = write.piece.extent().fits(VOLUME_SIZE_MAX) && serial < u64::MAX;
        is_sound.then_some(Sender { grant, path, serial, read })
    }

    /// The last verdict on a write, as to whether its host may have sent it before. One that passes may cover others,
    /// unless this returns false. It adds to the `inquiries` the paths whose gateways may know more.
    pub(in crate::log) fn check_resend(
        &mut self,
        now: Index,
        version: Version,
        write: &Write,
        inquiries: &mut Vec<(GatewayId, Grant)>,
    ) -> Result<bool, Failure> {
        let ruling = match (self.sender(write), self.host_of(write.token)) {
            (Some(by), _) => self.resends.judge(now, by, write),
            _ if version < Version::TAGGED => {
                let is_refused = self.is_shared() && self.last_writes.refuse_once(write);
                if is_refused { Ruling::InDoubt } else { Ruling::Passes }
            }
            (None, Some(own)) => self.resends.hosts.judge_unnumbered(now, own, &write.piece),
            (None, None) => self.resends.judge_granted(now, write, self.is_shared()),
        };
        match ruling {
            Ruling::Passes => Ok(true),
            Ruling::MayRepeat => {
                Ok(version < Version::FACTS || mutants::active(Mutant::CoverByRepeat))
            }
            Ruling::InDoubt if mutants::active(Mutant::ApplyResend) => Ok(true),
            // An earlier attempt that is still held up must not land after the error.
            Ruling::InDoubt => {
                self.note_path(now, write);
                Err(Failure::InDoubt)
            }
            Ruling::Late => Err(Failure::Late(now)),
            Ruling::Unsettled(asked, paths) => {
                let (volume, FencingToken { era, host, .. }) = (write.volume, write.token);
                for gateway in self.table().gateways_of(host) {
                    let call = |&number| (gateway, Grant { volume, id: GrantId { era, number } });
                    inquiries.extend(paths.iter().map(call));
                }
                Err(Failure::Unsettled(asked))
            }
        }
    }

    /// Takes in a write that has passed, with the `parts` that it is to write if it leaves out sectors of later ones.
    pub(in crate::log) fn note_for_resends(
        &mut self,
        now: Index,
        version: Version,
        write: &Write,
        parts: Option<&[Extent]>,
    ) {
        let (sender, extent, is_overwritten) =
            (self.sender(write), write.piece.extent(), parts.is_some());
        let by = grant_and_path(write.token).or(self.host_of(write.token)).map(|it| it.0);
        if let Some(sender) = sender {
            self.resends.hosts.note(now, sender, &write.piece, is_overwritten);
        }
        for part in parts.unwrap_or(&[extent]) {
            self.resends.hosts.overwrite(*part, by);
            self.resends.traces.overwrite(*part, by);
        }
        self.resends.keep_bounds_of_hosts(now);
        match (version < Version::TAGGED, self.is_shared()) {
            (true, true) => self.last_writes.note(write, is_overwritten),
            (true, false) => {}
            (false, true) => self.resends.note(now, write, by, is_overwritten),
            (false, false) => {
                let own = grant_and_path(write.token);
                if !self.resends.writers.is_empty() {
                    self.resends.table().overwrite(extent, by);
                    self.resends.keep_bounds(now);
                }
                let before = self.resends.sole_write;
                self.resends.sole_write = own.map(|(grant, path)| {
                    // This may be only the first of its host's repeats.
                    let is_in_doubt = before.is_some_and(|it| {
                        it.grant == grant && (it.path < path || it.entry < it.lost_at)
                    });
                    let lost_at = if is_in_doubt { now.next() } else { Index(0) };
                    SoleWrite { grant, path, entry: now, lost_at }
                });
            }
        }
    }

    pub(super) fn step_answers(
        &mut self,
        now: Now,
        token: FencingToken,
        step: &AnswersStep,
    ) -> Result<(), Failure> {
        self.check_access(now, token)?;
        // A host that has been attached anew has no old writes.
        let Some(own @ (grant, _)) = self.host_of(token) else { return Ok(()) };
        let is_shared = self.is_shared();
        self.resends.hosts.step(now.index, own, step, is_shared);
        if let AnswersStep::Resent { up_to } = *step {
            self.resends.end_outlines(grant, up_to);
        }
        self.resends.keep_bounds_of_hosts(now.index);
        Ok(())
    }

    /// The host of a path that has ended has had every reply.
    pub(super) fn forget_writes_of(&mut self, now: Index, token: FencingToken) {
        let Some((grant, path)) = grant_and_path(token) else { return };
        self.last_writes.forget(path);
        self.resends.sole_write.take_if(|it| (it.grant, it.path) == (grant, path));
        self.resends.forget((grant, path), now, None, |_, _| {});
        self.resends.traces.forget((grant, path), now);
    }

    pub(super) fn step_replies(
        &mut self,
        now: Now,
        version: Version,
        token: FencingToken,
        step: RepliesStep,
    ) -> Result<(), Failure> {
        self.check_access(now, token)?;
        let Some(own @ (grant, _)) = grant_and_path(token) else { return Ok(()) };
        if version < Version::TAGGED {
            // The gateway has heard of the version first, and must keep its window meanwhile.
            return if step == RepliesStep::Lost { Ok(()) } else { Err(Failure::Held) };
        }
        let resends = &mut self.resends;
        match step {
            RepliesStep::Read { up_to, has_resent } => {
                resends.take_round(own, up_to, has_resent, |_, _| {});
                resends.traces.forget(own, up_to);
            }
            RepliesStep::Presumed { up_to, has_resent, expired } => {
                let mut writes = Vec::new();
                resends.take_round(own, up_to, has_resent, |entry, it| writes.push((entry, it)));
                resends.traces.forget(own, expired);
                resends.traces.add(own, &writes);
            }
            RepliesStep::Lost => {
                resends.traces.note_loss(grant);
                let sole_write = resends.sole_write.as_mut().filter(|it| it.grant == grant);
                sole_write.into_iter().for_each(|it| it.lost_at = now.index);
                resends.writers.entry(grant).and_modify(|it| it.lost_at = now.index);
            }
        }
        Ok(())
    }

    /// Takes over what version 19 has kept. It did not date the writes, so each gets the latest date that it can have.
    pub(in crate::log) fn convert_last_writes(&mut self, now: Index) {
        for (grant, writes) in std::mem::take(&mut self.last_writes).0 {
            let first = now.0.saturating_sub(writes.len() as u64);
            for (entry, kept) in (first..).map(Index).zip(writes) {
                self.resends.table().put(grant, entry, kept);
            }
        }
    }
}

impl Validate for Writer {
    fn validate(&self) -> Validity {
        at_most(self.outlines.len(), OUTLINES_MAX)?;
        in_range(self.writes.values().map(|it| it.extent))
    }
}

impl Validate for Resends {
    fn validate(&self) -> Validity {
        at_most(self.writers.len(), WRITERS_MAX)
            .and(self.hosts.validate())
            .and(self.traces.validate())?;
        at_most(self.writers.values().map(Writer::items).sum(), ITEMS_MAX)?;
        self.writers.iter().try_for_each(|(grant, it)| grant.validate().and(it.validate()))
    }
}
