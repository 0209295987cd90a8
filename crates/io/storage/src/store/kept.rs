//! Sectors that could not be read, and are kept for later reads while their volume moves on.
//!
//! The first checkpoint after a [`Change::Keep`] notes where the previous root has those sectors.
//! It takes them out of no layer. From then on, no checkpoint frees a data block that is noted here.
//! An index page that could not be read is noted in place of its entries, and is not freed either,
//! unless a checkpoint has read it and has noted the entries.
//!
//! Nothing records whether a layer still refers to a kept block. So a release frees nothing itself,
//! and begins a search for leaked blocks.
//!
//! [`Change::Keep`]: twinsite_protocol::types::store::Change::Keep

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twinsite_protocol::types::extent::{Content, Extent, VOLUME_SIZE_MAX};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::types::store::{ImageId, KeptId};

use super::Generation;
use super::heap::Address;
use super::layer;
use super::leaf::{Entry, Leaf};
use super::leak_search::Leaks;
use super::lookup::Lookup;
use super::root::Root;
use super::stacks::LayerId;
use crate::disk::{DiskError, Patience, ReadDisk};
use crate::geometry::Shape;

/// The sets that have been kept or released (`None`) since a checkpoint began.
pub(super) type Requests = BTreeMap<(ImageId, KeptId), Option<Request>>;

/// Sectors to keep, as `stack` had them in the earlier generations and in `patches`.
pub(super) struct Request {
    pub(super) extents: Vec<Extent>,
    pub(super) stack: Vec<LayerId>,
    pub(super) patches: Generation,
}

/// A run of kept sectors. Each comes from the first of the sources that has it.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Place {
    pub(super) extent: Extent,
    pub(super) sources: Vec<Source>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Source {
    /// A page that no checkpoint has been able to read since the sectors were kept.
    Page(Leaf),
    Entries(Vec<Entry>),
    /// What the whole of the place holds.
    Content(Content),
}

/// The places of each set, in ascending order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Kept(BTreeMap<(ImageId, KeptId), Arc<Vec<Place>>>);

impl Kept {
    /// What the checkpoint after `old` keeps.
    pub(super) fn after(
        disk: &mut impl ReadDisk,
        old: &Root,
        requests: &Requests,
        leaks: &mut Leaks,
    ) -> Result<Kept, DiskError> {
        let mut kept = old.kept.clone();
        for (key, request) in requests {
            if kept.0.remove(key).is_some() {
                leaks.search_again();
            }
            let Some(Request { extents, stack, patches }) = request else { continue };
            let mut lookup = Lookup::new(key.0.group, stack, &[patches], old, Patience::Brief);
            let mut places = Vec::new();
            for extent in extents {
                let mut offset = extent.offset;
                while offset < extent.end() {
                    let place = lookup.place(disk, offset..extent.end())?;
                    offset = place.extent.end();
                    places.push(place);
                }
            }
            kept.0.insert(*key, Arc::new(places));
        }
        Ok(kept)
    }

    pub(super) fn places(&self, key: (ImageId, KeptId)) -> &[Place] {
        self.0.get(&key).map_or(&[], |places| places)
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.0.keys().map(|(volume, _)| volume.group)
    }

    fn sources(&self) -> impl Iterator<Item = &Source> {
        self.0.values().flat_map(|places| places.iter()).flat_map(|place| &place.sources)
    }

    pub(super) fn pages(&self) -> BTreeSet<Address> {
        let page =
            |source: &Source| if let Source::Page(it) = source { Some(it.page) } else { None };
        self.sources().filter_map(page).collect()
    }

    pub(super) fn blocks(&self) -> BTreeSet<Address> {
        let all = self.sources().flat_map(|source| match source {
            Source::Entries(entries) => &entries[..],
            Source::Page(_) | Source::Content(_) => &[],
        });
        all.map(|entry| entry.address).collect()
    }

    /// Notes the entries of a page that has been read, so that the page may be freed.
    pub(super) fn replace_page(&mut self, leaf: &Leaf, entries: &[Entry]) {
        for place in self.0.values_mut().flat_map(Arc::make_mut) {
            let blocks = place.extent.blocks();
            for source in &mut place.sources {
                if matches!(source, Source::Page(it) if it == leaf) {
                    let wanted = entries.iter().filter(|entry| blocks.contains(&entry.block));
                    *source = Source::Entries(wanted.copied().collect());
                }
            }
        }
    }

    pub(super) fn is_valid(&self, shape: Shape) -> bool {
        let is_valid = |Place { extent, sources }: &Place| {
            extent.fits(VOLUME_SIZE_MAX)
                && sources.iter().all(|source| match source {
                    Source::Page(leaf) => layer::is_valid(leaf.blocks(), shape),
                    Source::Entries(entries) => {
                        entries.iter().all(|entry| extent.blocks().contains(&entry.block))
                            && entries.is_sorted_by(|one, next| one.block < next.block)
                    }
                    Source::Content(content) => content.len() == extent.len,
                })
        };
        self.0.values().all(|places| {
            places.iter().all(is_valid)
                && places.is_sorted_by(|one, next| one.extent.end() <= next.extent.offset)
        })
    }
}
