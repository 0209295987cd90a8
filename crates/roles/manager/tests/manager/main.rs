//! A real manager, with fake nodes, gateways and witnesses that use the real sync clients.

mod access;
mod catalog;
mod commands;
mod deployment;
mod drafts;
mod encryption;
mod failures;
mod fences;
mod guests;
mod history;
mod hostile;
mod lost_nodes;
mod node_records;
mod preference;
mod provisioning;
mod raw;
mod renames;
mod resync;
mod roles;
mod stale_hosts;
mod succession;
mod unlisted;
mod versions;
mod world;
