//! The simulated users of the deployment: clients, hosts that are fenced, and the manager.

mod clients;
mod hosts;
mod manager;
mod mover;

pub(crate) use self::clients::Clients;
pub(crate) use self::hosts::Hosts;
pub(crate) use self::manager::Manager;
pub(crate) use self::mover::draw_first_placements;
