//! Who has sent a request, and whether they are still connected.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Weak};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use twinsite_api::Name;
use twinsite_identity::{GroupPatterns, Role};

use crate::catalog::{Edit, Key, Record};
use crate::error::Error;
use crate::state::State;

/// Keeps its [`Line`]s open. The task that serves the connection holds it.
pub(crate) struct Socket(Arc<OwnedFd>);

/// The connection by which a request has come.
#[derive(Clone)]
pub(crate) struct Line(Weak<OwnedFd>);

impl Socket {
    pub(crate) fn of(stream: &impl AsFd) -> io::Result<Socket> {
        Ok(Socket(stream.as_fd().try_clone_to_owned()?.into()))
    }

    pub(crate) fn line(&self) -> Line {
        Line(Arc::downgrade(&self.0))
    }
}

impl Line {
    /// It asks the kernel, which sees a close that the server has yet to read.
    pub(crate) fn is_open(&self) -> bool {
        self.0.upgrade().is_some_and(|socket| {
            let mut closes = [PollFd::new(&socket, PollFlags::RDHUP)];
            rustix::io::retry_on_intr(|| poll(&mut closes, Some(&Timespec::default()))) == Ok(0)
        })
    }
}

/// An admin, an operator or a viewer who has been authenticated.
#[derive(Clone)]
pub(crate) struct Operator {
    pub name: Arc<str>,
    pub role: Role,
    /// The groups to which the credential is limited, if it is.
    pub groups: Option<Arc<GroupPatterns>>,
}

impl Operator {
    pub(crate) fn reaches(&self, group: &Name) -> bool {
        self.groups.as_ref().is_none_or(|it| it.matches(group.as_str()))
    }

    /// Leaves only the items whose group is within reach.
    pub(crate) fn sift<T>(&self, mut items: Vec<T>, group_of: impl Fn(&T) -> &Name) -> Vec<T> {
        items.retain(|it| self.reaches(group_of(it)));
        items
    }

    pub(crate) fn require_reach(&self, group: &Name) -> Result<(), Error> {
        if self.reaches(group) { Ok(()) } else { Err(self.beyond_reach()) }
    }

    pub(crate) fn beyond_reach(&self) -> Error {
        Error::BeyondReach(self.groups.as_ref().map(ToString::to_string).unwrap_or_default())
    }

    pub(crate) fn require_admin(&self) -> Result<(), Error> {
        match self.role {
            Role::Admin => Ok(()),
            Role::Operator => Err(Error::AdminRequired),
            _ => Err(Error::MayOnlyLook),
        }
    }

    /// An admin may act for anybody.
    pub(crate) fn require_to_be(&self, name: &str) -> Result<(), Error> {
        if *self.name == *name { Ok(()) } else { self.require_admin() }
    }

    /// Checks what a command is about to commit, whichever route it has come by and whatever its names
    /// have come to mean since they were checked.
    pub(crate) fn check_edits(&self, state: &State, edits: &[Edit]) -> Result<(), Error> {
        for edit in edits.iter().filter(|_| self.role != Role::Admin) {
            let (id, next) = match edit {
                Edit::Put(Record::Group(group)) => (group.id, Some(group)),
                Edit::Put(Record::Tombstone(tombstone)) => (tombstone.id, None),
                Edit::Put(Record::Disregarded(id, _)) | Edit::Remove(Key::Group(id)) => (*id, None),
                _ => continue,
            };
            let known = state.wanted.get(id);
            known.iter().chain(&next).try_for_each(|it| self.require_reach(&it.name))?;
            if known.zip(next).is_some_and(|(known, next)| next.purges_more_than(known)) {
                self.require_admin()?;
            }
        }
        Ok(())
    }
}
