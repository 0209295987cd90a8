//! The manager's decisions, as functions of its state. None of them does I/O.

pub(crate) mod attachments;
pub(crate) mod balancing;
pub(crate) mod capacity;
pub(crate) mod copies;
pub(crate) mod deleted;
pub(crate) mod diverged;
pub(crate) mod faults;
pub(crate) mod fences;
pub(crate) mod gateways;
pub(crate) mod guests;
pub(crate) mod health;
pub(crate) mod maintenance;
pub(crate) mod names;
pub(crate) mod placement;
pub(crate) mod preference;
pub(crate) mod reconcile;
pub(crate) mod relocation;
pub(crate) mod revisions;
pub(crate) mod room;
pub(crate) mod schedules;
pub(crate) mod snapshots;
pub(crate) mod spare;
pub(crate) mod unlisted;
pub(crate) mod versions;
mod volumes;
pub(crate) mod vouchers;
pub(crate) mod warnings;
