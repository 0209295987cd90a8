//! Serves volumes over NVMe/TCP. A subsystem is one shard, so each socket moves once, to that shard's lane.
//!
//! - `exposure` says what each registered host may see.
//! - `listener` takes a socket as far as its Connect command, on the main thread. `discovery` stays there.
//! - `front_end` has a lane's subsystems and `sockets`.
//! - `controller` takes the commands of one association to the backend, by one `path` for each namespace.
//! - `attendant` is the task that opens those paths, and follows the directory.

mod attendant;
mod controller;
mod discovery;
mod exposure;
mod front_end;
mod listener;
mod path;
mod sizes;
mod sockets;
mod translate;

use twinsite_protocol::types::ids::{GroupId, ShardIndex};

pub(super) use self::front_end::Nvme;
pub(super) use self::listener::Listener;

type ShardId = (GroupId, ShardIndex);
