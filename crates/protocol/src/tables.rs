//! Collections that cost few cache misses, which is what a stampede is made of.
//!
//! The tables have a fixed hasher and iterate in the order of insertion, so a simulation replays.

use indexmap::{IndexMap, IndexSet};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

pub(crate) type Map<K, V> = IndexMap<K, V, FxBuildHasher>;
pub(crate) type Set<T> = IndexSet<T, FxBuildHasher>;

/// A list that lies inside its owner unless it has more than `N` items.
pub type Few<T, const N: usize = 2> = SmallVec<[T; N]>;
