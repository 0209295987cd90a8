//! Exact histories of membership and trust, on real nodes and witnesses.

#[path = "../omission/cluster.rs"]
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod crossed;
mod dropped_replica;
mod hung_recorder;
mod old_lease;
mod set_aside;
mod staged_faults;
mod standby;
mod survivor;
