//! Those who use the deployment.

mod clients;
mod failovers;
mod hosts;
mod initiators;
mod manager;
mod mover;
mod registrants;
mod restores;
pub(crate) mod snapshots;
pub(crate) mod sockets;

pub(crate) use self::clients::Clients;
pub(crate) use self::failovers::Failovers;
pub(crate) use self::hosts::Hosts;
pub(crate) use self::initiators::Initiators;
pub(crate) use self::manager::Manager;
pub(crate) use self::mover::draw_first_placements;
