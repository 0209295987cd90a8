//! One grant's place in a seat: whose it is, by which path it may write, and whether it is still there.

use serde::{Deserialize, Serialize};

use crate::mutants::{self, Mutant};
use crate::types::fence::{
    ClaimTerms, Client, Ending, Fenced, GrantId, GuestId, Memory, Owner, RunId, Tenant,
};
use crate::types::ids::Site;
use crate::types::position::Index;
use crate::util::since_21;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename = "Occupant20")]
pub(super) struct Occupant {
    pub(super) tenant: Tenant,
    /// The grant's earlier paths have ended. Once it has left, this is when it did.
    pub(super) path: Index,
    /// The path that was opened last, which may be a tool's.
    pub(super) newest: Index,
    /// Whether it stays while its gateway is silent.
    pub(super) locks: bool,
    pub(super) errand: Errand,
    /// When its gateway last said that it is there.
    pub(super) seen: Index,
    /// It is known from its first request for the seat.
    pub(super) site: Option<Site>,
    /// No split before this entry counts against it.
    pub(super) cleared: Index,
    /// Whether it is a guest that has come without a claim, so that no mark names its grant.
    pub(super) is_plugged: bool,
    /// It is known only if libvirt's hook has said so.
    pub(super) ending: Option<Ending>,
    /// The run into which it has been plugged.
    #[serde(default, with = "since_21", skip_serializing_if = "since_21::is_unused")]
    pub(super) run: Option<RunId>,
}

/// How an occupant has come to its seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Errand {
    /// It has taken it.
    Seated,
    /// It is a guest that has opened the disk. It keeps others out, and asks for the seat as a newcomer.
    Opened,
    Handover {
        /// Whether its source had a place here.
        has_source: bool,
        /// When it first had to wait for the source, which must write nothing after that.
        waits_since: Option<Index>,
    },
    PostCopy,
}

impl Occupant {
    pub(super) fn new(grant: GrantId, owner: Owner, locks: bool, errand: Errand) -> Occupant {
        let tenant = Tenant { grant, client: None, is_connected: false, owner, is_cut_off: false };
        let (at, is_plugged) = (grant.number, errand == Errand::Opened);
        Occupant {
            tenant,
            path: at,
            newest: at,
            locks,
            errand,
            seen: at,
            site: None,
            cleared: at,
            is_plugged,
            ending: None,
            run: None,
        }
    }

    pub(super) fn connected_from(mut self, client: Client) -> Occupant {
        (self.tenant.client, self.tenant.is_connected) = (Some(client), true);
        self
    }

    pub(super) fn number(&self) -> Index {
        self.tenant.grant.number
    }

    pub(super) fn is_bound(&self) -> bool {
        self.tenant.client.is_some()
    }

    pub(super) fn is_connected(&self) -> bool {
        self.tenant.is_connected
    }

    pub(super) fn is_heir(&self) -> bool {
        matches!(self.errand, Errand::Handover { .. } | Errand::PostCopy)
    }

    pub(super) fn belongs_to(&self, guest: Option<GuestId>) -> bool {
        guest.is_some() && self.tenant.owner.guest() == guest
    }

    /// A lock names no guest if it was made by hand, or before version 20.
    pub(super) fn may_belong_to(&self, guest: Option<GuestId>) -> bool {
        self.belongs_to(guest) || self.locks && self.tenant.owner == Owner::Process
    }

    /// Whether this is where the claimant's memory has run.
    pub(super) fn has_run(&self, ClaimTerms { memory, guest, follows, .. }: ClaimTerms) -> bool {
        // A start that has failed leaves one behind too, which is neither connected nor saved.
        let has_lasted = self.is_connected() || self.ending == Some(Ending::SavedWithMark);
        let is_plugged =
            self.is_plugged && self.belongs_to(guest) && self.run == follows && has_lasted;
        match memory {
            Memory::Unmarked => self.ending != Some(Ending::SavedWithMark),
            Memory::Of(grant) => {
                self.tenant.grant == grant || is_plugged && self.tenant.grant > grant
            }
            Memory::Plugged => is_plugged,
        }
    }

    pub(super) fn check_path(&self, path: Index) -> Result<(), Fenced> {
        let has_ended = path < self.path && !mutants::active(Mutant::KeepOldPath);
        if has_ended { Err(Fenced::OldPath) } else { Ok(()) }
    }

    pub(super) fn move_to(&mut self, path: Index) {
        (self.path, self.newest) = (path, self.newest.max(path));
        self.tenant.is_connected = true;
    }

    /// Admits a new path, if the grant is `client`'s or nobody's yet. One that `may_be_a_tool`'s leaves
    /// the present path alone until it asks for the seat.
    pub(super) fn open(
        &mut self,
        client: Client,
        path: Index,
        may_be_a_tool: bool,
    ) -> Result<(), Fenced> {
        let is_anothers = self.tenant.client.as_ref().is_some_and(|bound| *bound != client)
            || matches!(self.tenant.owner, Owner::Host(_));
        if is_anothers && !mutants::active(Mutant::ShareGrant) {
            return Err(Fenced::Bound);
        }
        let has_left = !self.is_connected() && !mutants::active(Mutant::LockOnlyByWriting);
        if !may_be_a_tool || !self.is_bound() || has_left {
            self.tenant.client = Some(client);
            self.move_to(path);
        }
        (self.newest, self.seen) = (path, path);
        Ok(())
    }

    /// Ends the paths from `oldest` to `path`, unless an older one may still be in use.
    pub(super) fn leave(&mut self, oldest: Index, path: Index, now: Index) {
        if self.is_connected() && (oldest..=path).contains(&self.path) {
            self.tenant.is_connected = path < self.newest;
            self.path = if self.is_connected() { path.next() } else { now };
        }
    }
}
