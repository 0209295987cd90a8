//! A shared volume's **roll**: who has to show at a site's loss that it has kept its path, and who has not.
//!
//! A **member** of the roll is a registered host, or a gateway, which stands for all the grants that use it.
//! Each loss makes the site's members absent, and only an answer that names it brings one back. One that
//! stays silent is out as soon as it has company, since that may have taken it for dead.

use serde::{Deserialize, Serialize};

use crate::mutants::{self, Mutant};
use crate::types::fence::NameHash;
use crate::types::ids::{GatewayId, Site};
use crate::types::position::Index;
use crate::types::validate::{Validate, Validity, at_most};

const MEMBERS_MAX: usize = 1024;

/// How many of a host's paths may yet show that it has kept one.
const PATHS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum MemberId {
    Gateway(GatewayId),
    Host(NameHash),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Attendance {
    Present,
    /// It has been called, and all writes wait for its answer.
    Absent,
    /// The wait is over, but one of the host's `open_paths` may yet be heard from.
    Awaited,
    Silent,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename = "RollMember")]
struct Member {
    id: MemberId,
    /// It is known from its first answer, or its first request for a seat.
    site: Option<Site>,
    attendance: Attendance,
    /// Whether another has been seen at work since the loss that it has not answered.
    has_company: bool,
    /// At each site, its grants from before this entry are out, unless a seat lists them.
    out_before: [Index; 2],
    /// The host's paths that were open on a serving gateway during the wait. A silent gateway has the first
    /// that was opened through it after the last loss.
    open_paths: Vec<Index>,
    /// Whether one of those may stay quiet for longer than the usual wait.
    is_slow: bool,
    /// It still owes an answer for an earlier loss, which no later path can give.
    newest_path: Option<Index>,
}

impl Member {
    fn may_be_at(&self, site: Site) -> bool {
        self.site.is_none_or(|it| it == site)
    }

    fn clear(&mut self) {
        (self.attendance, self.has_company, self.is_slow) = (Attendance::Present, false, false);
        (self.open_paths, self.newest_path) = (Vec::new(), None);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Roll {
    /// Each site's last loss.
    lost: [Index; 2],
    /// That of all who are not listed. They answer nothing, so it is `lost` as soon as they have company.
    out_before: [Index; 2],
    members: Vec<Member>,
    /// Who has last written or taken a seat, if that is a member.
    pub(super) last_user: Option<MemberId>,
}

impl Roll {
    /// The entry of the last loss.
    pub(super) fn last_loss(&self) -> Index {
        self.lost[0].max(self.lost[1])
    }

    fn get(&self, id: MemberId) -> Option<&Member> {
        self.members.iter().find(|it| it.id == id)
    }

    fn get_mut(&mut self, id: MemberId) -> Option<&mut Member> {
        self.members.iter_mut().find(|it| it.id == id)
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = MemberId> {
        self.members.iter().map(|it| it.id)
    }

    /// A new member has missed all that those have missed who are not listed.
    pub(super) fn enrol(&mut self, id: MemberId, site: Option<Site>) {
        if let Some(member) = self.get_mut(id) {
            member.site = site.or(member.site);
            return;
        }
        if self.members.len() == MEMBERS_MAX {
            let spare = self.members.iter().position(|it| it.attendance == Attendance::Present);
            let Some(spare) = spare else { return };
            self.members.remove(spare);
        }
        let has_missed = |at: Site| {
            site.is_none_or(|it| it == at) && self.out_before[at.index()] < self.lost[at.index()]
        };
        let is_silent = Site::BOTH.into_iter().any(has_missed);
        self.members.push(Member {
            id,
            site,
            attendance: if is_silent { Attendance::Silent } else { Attendance::Present },
            has_company: false,
            out_before: self.out_before,
            open_paths: Vec::new(),
            is_slow: false,
            newest_path: None,
        });
    }

    /// A grant has opened the volume through `gateway`, which must be called at the next loss.
    pub(super) fn note_opening(&mut self, now: Index, gateway: GatewayId) {
        let id = MemberId::Gateway(gateway);
        self.enrol(id, None);
        if let Some(member) = self.get_mut(id)
            && member.attendance == Attendance::Silent
            && member.open_paths.is_empty()
        {
            member.open_paths.push(now);
        }
    }

    pub(super) fn note_loss(&mut self, now: Index, site: Site) {
        self.lost[site.index()] = now;
        for member in self.members.iter_mut().filter(|it| it.may_be_at(site)) {
            if member.attendance == Attendance::Awaited {
                member.newest_path = member.open_paths.iter().copied().max();
            }
            member.open_paths.clear();
            if member.attendance != Attendance::Silent {
                member.attendance = Attendance::Absent;
            }
        }
    }

    pub(super) fn is_present(&self, id: MemberId) -> bool {
        self.get(id).is_some_and(|it| it.attendance == Attendance::Present)
    }

    pub(super) fn is_in_doubt(&self, id: MemberId) -> bool {
        self.get(id).is_some_and(|it| it.attendance != Attendance::Present)
    }

    pub(super) fn has_absentees(&self) -> bool {
        self.members.iter().any(|it| it.attendance == Attendance::Absent)
    }

    pub(super) fn has_slow_absentees(&self) -> bool {
        self.members.iter().any(|it| it.attendance == Attendance::Absent && it.is_slow)
    }

    /// Whether a host's `grant` may write only once it has been heard from on a path that it has kept.
    pub(super) fn is_awaited(&self, id: MemberId, grant: Index) -> bool {
        let is_awaited = |it: &Member| it.attendance == Attendance::Awaited && it.has_company;
        grant < self.last_loss() && self.get(id).is_some_and(is_awaited)
    }

    /// Whether a `grant` that no seat lists is out. That may depend on a site which is not known.
    pub(super) fn is_out(&self, id: MemberId, grant: Index) -> Option<bool> {
        let member = self.get(id);
        let out_before = member.map_or(self.out_before, |it| it.out_before);
        match member.and_then(|it| it.site) {
            Some(site) => Some(grant < out_before[site.index()]),
            None => out_before.iter().all(|it| grant >= *it).then_some(false),
        }
    }

    /// A gateway has answered the last loss.
    pub(super) fn hear_gateway(&mut self, id: MemberId, site: Site) {
        let Some(member) = self.get_mut(id) else { return };
        member.site = Some(site);
        if member.attendance == Attendance::Absent {
            member.clear();
        }
    }

    /// A gateway has a host's `path` open after the last loss.
    pub(super) fn note_open_path(&mut self, id: MemberId, path: Index, is_slow: bool) {
        if let Some(member) = self.get_mut(id)
            && member.attendance == Attendance::Absent
            && member.newest_path.is_none_or(|it| path <= it)
            && member.open_paths.len() < PATHS_MAX
        {
            member.open_paths.push(path);
            member.is_slow |= is_slow;
        }
    }

    /// The host has used `path` since its gateway has heard of the last loss.
    pub(super) fn hear_host(&mut self, id: MemberId, path: Index) {
        self.note_open_path(id, path, false);
        self.get_mut(id)
            .filter(|it| it.open_paths.contains(&path))
            .into_iter()
            .for_each(Member::clear);
    }

    pub(super) fn end_wait(&mut self) {
        for member in self.members.iter_mut().filter(|it| it.attendance == Attendance::Absent) {
            let is_silent = member.open_paths.is_empty();
            member.attendance = if is_silent { Attendance::Silent } else { Attendance::Awaited };
        }
    }

    /// None of the host's open paths has been heard from.
    pub(super) fn give_up(&mut self, id: MemberId) {
        if let Some(member) = self.get_mut(id).filter(|it| it.attendance == Attendance::Awaited) {
            (member.attendance, member.open_paths) = (Attendance::Silent, Vec::new());
        }
    }

    /// Somebody is at work who is company for all but `own`.
    pub(super) fn note_company(&mut self, own: Option<MemberId>) {
        if mutants::active(Mutant::IgnoreSplit) {
            return;
        }
        self.out_before = self.lost;
        let others = self.members.iter_mut().filter(|it| Some(it.id) != own);
        others.for_each(|it| it.has_company = it.attendance != Attendance::Present);
    }

    /// A `grant` of the member has written, or has taken its seat. If it is from before the loss, nobody
    /// has gone on without it. A newer one may be the successor of a gateway's others.
    pub(super) fn note_use(&mut self, id: MemberId, grant: Index) {
        let is_old = grant < self.last_loss() || matches!(id, MemberId::Host(_));
        self.get_mut(id).filter(|_| is_old).into_iter().for_each(Member::clear);
        self.note_company(None);
    }

    /// Whether there is nothing left to decide about any loss.
    pub(super) fn is_settled(&self) -> bool {
        self.out_before == self.lost
            && self.members.iter().all(|it| it.attendance == Attendance::Present)
    }

    /// Takes those off the roll that are silent and have company. They have missed what all others have.
    /// A gateway that has had an opening since is enrolled anew, as if that had come only now.
    pub(super) fn strike_off(&mut self) -> Vec<MemberId> {
        let is_out = |it: &mut Member| it.attendance == Attendance::Silent && it.has_company;
        let out = Vec::from_iter(self.members.extract_if(.., is_out));
        if !out.is_empty() {
            self.out_before = self.lost;
        }
        for member in &out {
            if matches!(member.id, MemberId::Gateway(_)) && !member.open_paths.is_empty() {
                self.enrol(member.id, None);
            }
        }
        out.into_iter().map(|it| it.id).collect()
    }

    /// No loss so far counts against anybody.
    pub(super) fn forgive_all(&mut self) {
        (self.lost, self.out_before) = Default::default();
        for member in &mut self.members {
            member.clear();
            member.out_before = Default::default();
        }
    }
}

impl Validate for Roll {
    fn validate(&self) -> Validity {
        at_most(self.members.len(), MEMBERS_MAX)?;
        self.members.iter().try_for_each(|it| at_most(it.open_paths.len(), PATHS_MAX))
    }
}
