//! What absent replicas have missed: the blocks to copy to them, and the writes that are at risk meanwhile.

pub(crate) mod ancestry;
pub(crate) mod at_risk;
pub(crate) mod bad_sectors;
pub(crate) mod blocks;
pub(crate) mod dirty_log;
pub(crate) mod dirty_map;
pub(crate) mod restores;
pub(crate) mod sealed;
pub(crate) mod span;
mod staged_blocks;
pub(crate) mod writes;
pub(crate) mod written_sectors;

pub use self::dirty_log::DirtyLogStep;
pub use self::dirty_map::DirtyMap;
pub use self::sealed::{MapPart, SealedState};
