//! The whole system, as real processes in a lab, driven through its public interface only.

mod bad_input;
mod catalog;
mod clients;
mod compression;
mod console;
mod doctor;
mod documents;
mod guests;
mod harness;
mod lab_commands;
mod monitoring;
mod on_call;
mod openapi;
mod operators;
mod overload;
mod placement;
mod promotion;
mod resync;
mod resync_bench;
mod rolling_restart;
mod rotation;
mod splits;
mod try_script;
mod uninvited;
mod volumes;
mod witness;
