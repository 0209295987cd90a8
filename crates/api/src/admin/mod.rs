//! What operators ask of the manager, as JSON under `/v1`.

mod client;
mod request;
mod view;

pub use client::{Client, Error};
pub use request::*;
pub use view::*;
