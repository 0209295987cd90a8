//! A TCP relay that behaves like the wide-area links between the sites.
//!
//! A [`Route`] is a listening address through which one process reaches one other. The `acceptor`
//! accepts connections there and dials the target. Each direction of the connection then becomes a
//! flow in a `lane`, which is one direction of one link, with its own queue, speed and delay. A cut
//! closes a `gate`, which holds back a flow's bytes and its end of stream until the gate opens
//! again.

mod acceptor;
mod command;
pub mod control;
mod gate;
mod lane;
mod link;
mod settings;

pub use command::{Args, run};
pub use link::{Link, Stats};
pub use settings::{BadBandwidth, Bandwidth, Cut, End, LinkSettings, Place, Route, Shape};
