//! One seat: its holder, the line of those that are to have it, and who must wait for whom.
//!
//! Nobody takes a seat while an occupant ahead of it is connected. Grants and paths are indexes of the log,
//! so "older" is a comparison, and a seat needs no list of those that it has shut out.

use serde::{Deserialize, Serialize};

use super::occupant::{Errand, Occupant};
use super::roll::MemberId;
use crate::mutants::{self, Mutant};
use crate::types::fence::{Ending, Fenced, GuestId, Memory, Newcomer, SeatStatus};
use crate::types::outcome::Failure;
use crate::types::position::Index;
use crate::util::since_21;

pub(super) const LINE_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct LastWrite {
    pub(super) index: Index,
    /// An anonymous one has none.
    pub(super) grant: Option<Index>,
    pub(super) path: Index,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename = "Seat20")]
pub(super) struct Seat {
    pub(super) name: Option<String>,
    /// Older grants never write again.
    pub(super) floor: Index,
    pub(super) last_write: Option<LastWrite>,
    /// When the operator last released it, unless the volume has gone back since. At version 20 a claim counts too.
    pub(super) given_up: Option<Index>,
    /// When a run in it was first saved without a mark. Any image that has none may be that one.
    pub(super) unmarked_save: Option<Index>,
    /// The run that was saved last, once a claim or a restore has fenced it. Neither changes the disk.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub(super) saved: Option<Occupant>,
    /// Its grant is the floor, unless it has been fenced and only keeps anonymous clients out.
    pub(super) holder: Option<Occupant>,
    /// The oldest comes first. A guest that has migrated stays here until its first write.
    pub(super) line: Vec<Occupant>,
    /// Where its memory ran when a site was lost, until that member has been cleared or is out.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub(super) absent_with: Option<MemberId>,
}

/// How far a contender has got with waiting for those ahead of it.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    pub(super) now: Index,
    /// Once it has waited in full, the entry at which it began to.
    pub(super) spent_since: Option<Index>,
}

impl Seat {
    pub(super) fn occupants(&self) -> impl Iterator<Item = &Occupant> + Clone {
        self.holder.iter().chain(&self.line)
    }

    pub(super) fn occupants_mut(&mut self) -> impl Iterator<Item = &mut Occupant> {
        self.holder.iter_mut().chain(&mut self.line)
    }

    pub(super) fn occupant(&mut self, grant: Index) -> Option<&mut Occupant> {
        self.occupants_mut().find(|it| it.number() == grant)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.occupants().next().is_none()
    }

    /// Whether it may be dropped to make room: it is empty, or its guests have all ended.
    pub(super) fn is_spare(&self) -> bool {
        self.occupants()
            .all(|it| it.is_bound() && !it.is_connected() && it.tenant.owner.guest().is_some())
    }

    /// Whether it has been claimed with a lock, and nobody has shown that grant.
    pub(super) fn awaits_locking_guest(&self) -> bool {
        self.holder.as_ref().is_some_and(|it| it.locks && !it.is_bound())
    }

    /// The newest that has had the seat, or has been promised it.
    pub(super) fn newest_claim(&self) -> Index {
        self.line.iter().filter(|it| it.is_heir()).map(Occupant::number).fold(self.floor, Ord::max)
    }

    /// Says whether `grant` holds it by `path`. It fails if that path can never write.
    pub(super) fn held_by(&self, grant: Index, path: Index) -> Result<bool, Fenced> {
        match &self.holder {
            _ if grant < self.floor && mutants::active(Mutant::SpareFormerWriter) => Ok(true),
            _ if grant < self.floor => Err(Fenced::Replaced),
            Some(holder) if holder.number() == grant => {
                holder.check_path(path).map(|()| path <= holder.path)
            }
            _ => Ok(false),
        }
    }

    /// Requires that none of the occupants that `are_ahead` is connected. One whose gateway has not answered
    /// throughout the wait is lost, and counts as gone unless it has a lock. That may be the `guest`'s own, though.
    pub(super) fn check_left(
        &self,
        Patience { now, spent_since }: Patience,
        are_ahead: impl Fn(&Occupant) -> bool,
        guest: Option<GuestId>,
    ) -> Result<(), Failure> {
        let mut ahead = self.occupants().filter(|it| it.is_connected() && are_ahead(it)).peekable();
        if ahead.peek().is_none() || mutants::active(Mutant::TakeWithoutWaiting) {
            return Ok(());
        }
        let since = spent_since.ok_or(Failure::Occupied(now))?;
        let is_lost = |it: &Occupant| it.seen <= since || mutants::active(Mutant::IgnorePresence);
        let is_free = self.last_write.is_none_or(|it| it.index <= since)
            && ahead.all(|it| is_lost(it) && (!it.locks || it.belongs_to(guest)));
        if is_free { Ok(()) } else { Err(Fenced::Locked.into()) }
    }

    /// Requires that nobody but `grant` has written after the entry `since`.
    fn check_unwritten(&self, grant: Index, since: Index) -> Result<(), Fenced> {
        // It may have written without the seat, while the volume was shared.
        let missed = self.last_write.is_some_and(|it| it.index > since && it.grant != Some(grant));
        let is_outrun = missed && !mutants::active(Mutant::TakeAfterStaleRead);
        if is_outrun { Err(Fenced::Outrun) } else { Ok(()) }
    }

    /// Requires that a process which has made no claim may take the seat.
    pub(super) fn check_newcomer(
        &self,
        grant: Index,
        who: &Newcomer,
        patience: Patience,
        was_quiet: bool,
    ) -> Result<(), Failure> {
        self.check_unwritten(grant, who.first_use)?;
        // A later handover waits for this process, if that is its guest or the source that had no place here.
        let waits_for_it = |it: &Occupant| {
            let has_source = matches!(it.errand, Errand::Handover { has_source: true, .. });
            it.is_heir()
                && it.number() > grant
                && (it.belongs_to(who.guest)
                    || !has_source && (!it.locks || self.awaits_locking_guest()))
        };
        let are_ahead = |it: &Occupant| it.number() != grant && !waits_for_it(it);
        self.check_left(patience, are_ahead, who.guest)?;
        // Nothing says when an anonymous writer has gone.
        let is_busy = !was_quiet && self.last_write.is_some_and(|it| it.grant.is_none());
        if is_busy { Err(Failure::Held) } else { Ok(()) }
    }

    /// Takes the heir `grant` out of the line, once its source has ended.
    pub(super) fn call_heir(
        &mut self,
        grant: Index,
        path: Index,
        patience: Patience,
    ) -> Result<Occupant, Failure> {
        let at = self.line.iter().position(|it| it.number() == grant).ok_or(Fenced::Replaced)?;
        self.line[at].check_path(path)?;
        if let Errand::Handover { has_source, waits_since } = self.line[at].errand
            && !mutants::active(Mutant::HandOverEarly)
        {
            // A source that writes when its destination does was resumed, so the migration has been aborted.
            let since = waits_since.unwrap_or(patience.now);
            self.line[at].errand = Errand::Handover { has_source, waits_since: Some(since) };
            self.check_unwritten(grant, since)?;
            self.check_left(patience, |it| it.number() < grant, None)?;
        }
        Ok(self.line.remove(at))
    }

    /// Moves the holder to a newer path, and says whether `grant` is the holder. It fails if an older
    /// path has written since this one opened: that one is in use, and this one may have read old data.
    pub(super) fn switch_path(&mut self, grant: Index, path: Index) -> Result<bool, Fenced> {
        let Some(holder) = self.holder.as_mut().filter(|it| it.number() == grant) else {
            return Ok(false);
        };
        if self
            .last_write
            .is_some_and(|it| it.index > path && it.grant == Some(grant) && it.path < path)
        {
            return Err(Fenced::OldPath);
        }
        holder.move_to(path);
        Ok(true)
    }

    pub(super) fn give_to(&mut self, holder: Occupant) {
        self.fence_older_than(holder.number());
        self.line.retain(|it| it.number() != holder.number());
        self.holder = Some(Occupant { errand: Errand::Seated, ..holder });
        self.absent_with = None;
    }

    pub(super) fn fence_older_than(&mut self, grant: Index) {
        self.floor = self.floor.max(grant);
        self.holder.take_if(|it| it.number() < grant);
        self.line.retain(|it| it.number() >= grant);
    }

    pub(super) fn line_up(&mut self, occupant: Occupant) {
        if self.line.len() == LINE_MAX {
            self.line.remove(self.line.iter().position(|it| !it.is_connected()).unwrap_or(0));
        }
        self.line.push(occupant);
    }

    /// The first that is connected. Every heir behind it is its destination, or that of a migration that failed.
    pub(super) fn source(&self) -> Option<Index> {
        self.occupants().find(|it| it.is_connected()).map(Occupant::number)
    }

    /// A guest has one migration at a time, so the next one ends those that are not complete. One whose source
    /// had no place here may be complete if libvirt's hook announces the next, or if it has the `memory`.
    pub(super) fn end_open_handovers(&mut self, guest: Option<GuestId>, memory: Memory) {
        let source = self.source();
        self.line.retain(|it| {
            let has_source = matches!(it.errand, Errand::Handover { has_source: true, .. });
            let is_complete =
                source.is_none_or(|first| first >= it.number()) && (has_source || guest.is_some());
            !it.is_heir() || it.is_bound() && (is_complete || memory == Memory::Of(it.tenant.grant))
        });
    }

    /// `source` has turned out not to have ended, so only its latest destination is left.
    pub(super) fn end_earlier_handovers(&mut self, source: Index) {
        let latest = self.newest_claim();
        self.line.retain(|it| !it.is_heir() || it.number() <= source || it.number() == latest);
    }

    /// `source` has ended without having migrated. A destination that has asked for the seat since its last
    /// write runs with all that it wrote, and so is spared.
    pub(super) fn end_handovers_of(&mut self, source: Index) {
        let is_listed = self.occupants().any(|it| it.number() == source);
        if is_listed && self.source().is_none_or(|first| first >= source) {
            let last = self.last_write.map(|it| it.index);
            let has_seen_all = |it: &Occupant| matches!(it.errand, Errand::Handover { waits_since, .. } if waits_since > last);
            self.line.retain(|it| !it.is_heir() || it.number() <= source || has_seen_all(it));
        }
    }

    pub(super) fn note_ending(&mut self, now: Index, grant: Index, ending: Ending) {
        self.occupant(grant).into_iter().for_each(|it| it.ending = Some(ending));
        if ending != Ending::Stopped {
            self.saved = None;
        }
        if ending == Ending::Saved {
            self.unmarked_save.get_or_insert(now);
        }
    }

    /// A claim is about to fence its occupants.
    pub(super) fn keep_saved_run(&mut self) {
        let is_saved = |it: &&Occupant| it.ending.is_some_and(|it| it != Ending::Stopped);
        if let Some(run) = self.occupants().filter(is_saved).last().cloned() {
            self.saved = Some(run);
        }
    }

    pub(super) fn status(&self) -> SeatStatus {
        let heir = self.line.iter().find(|it| it.is_connected()).or(self.line.last());
        let [holder, heir] = [self.holder.as_ref(), heir].map(|it| Some(it?.tenant.clone()));
        SeatStatus { name: self.name.clone(), holder, heir }
    }
}
