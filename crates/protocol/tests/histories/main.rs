//! Exact histories on a scripted cluster: those that need a fault at a particular moment, or damage
//! to particular sectors, which the simulator cannot arrange.

mod bad_memory;
mod brief_splits;
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod crossed;
mod distant_witness;
mod dropped_replica;
mod gateways_remember;
mod given_up;
mod grants;
mod growth;
mod hung_recorder;
mod idle;
mod in_flight;
mod last_count;
mod late_acks;
mod locks;
mod maintenance;
mod many_scrubs;
mod moves;
mod old_lease;
mod old_placements;
mod omission;
mod one_trip;
mod pacing;
mod passed_over;
mod paused_gateway;
mod probes;
mod read_trips;
mod refill;
mod repairs;
mod reports;
mod resync;
mod set_aside;
mod slowness;
mod staged_faults;
mod standby;
mod stopped_clock;
mod survivor;
mod trust;
mod unsure_witness;
mod write_back;
