//! A real manager, with make-believe roles that speak through the real sync clients.

mod access;
mod catalog;
mod deployment;
mod failures;
mod fences;
mod provisioning;
mod resync;
mod world;
