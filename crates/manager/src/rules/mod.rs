//! The manager's decisions, as functions of what it knows.

pub(crate) mod health;
pub(crate) mod placement;
pub(crate) mod reconcile;
