//! Merging admitted layers into the image.

use twinsite_protocol::extent::{Content, Extent};
use twinsite_protocol::ids::VolumeId;

use super::Store;
use super::files::Source;
use super::layer::Fragment;
use super::mask::Mask;
use crate::disk::{Disk, DiskError};

impl Store {
    /// Whether [`tidy`](Store::tidy) has nothing to do.
    pub fn is_tidy(&self) -> bool {
        self.scattered.is_empty() && self.map.admitted.is_empty()
    }

    /// One step of background work, which copies less than a span and changes no answer.
    pub fn tidy(&mut self, disk: &mut impl Disk) -> Result<(), DiskError> {
        if let Some(&(volume, span)) = self.scattered.first() {
            self.gather(disk, volume, span)?;
            self.scattered.pop_first();
            return Ok(());
        }
        let Some((&volume, overlays)) = self.map.admitted.iter_mut().next() else { return Ok(()) };
        let oldest = overlays.front_mut().expect("a volume without overlays has no entry");
        let mut next = oldest.layer.next_span(0);
        if let (None, Some(zeros)) = (next, oldest.zeros.first()) {
            let image = self.map.images.get(&volume);
            next = image.and_then(|image| image.next_span(zeros.start / self.files.span_blocks));
            next = next.filter(|span| self.files.blocks_of(*span).start < zeros.end);
            // Zeros over nothing change nothing, and there may be terabytes of them.
            let idle_end = next.map_or(zeros.end, |span| self.files.blocks_of(span).start);
            if zeros.start < idle_end {
                oldest.zeros.remove(zeros.start..idle_end);
            }
        }
        match next {
            Some(span) => self.fold(disk, volume, span)?,
            None => self.forget_folded(volume),
        }
        Ok(())
    }

    /// Moves what the admitted layers say about a span into the image's map.
    pub(super) fn fold(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        span: u64,
    ) -> Result<(), DiskError> {
        let Some(overlays) = self.map.admitted.get_mut(&volume) else { return Ok(()) };
        let files = self.files;
        let whole = Mask::of(0..files.span_blocks);
        let news: Vec<_> = (overlays.iter_mut())
            .map(|new| (new.zeros.remove(files.blocks_of(span)), new.layer.remove(span, whole)))
            .collect();
        for (zeros, fragments) in news {
            let zeros =
                zeros.iter().fold(Mask::default(), |mask, run| mask | files.mask(span, run));
            self.erase(disk, volume, span, zeros)?;
            fragments.into_iter().for_each(|moved| self.supersede(volume, moved.lost));
        }
        if self.map.image(volume, span).len() > 1 {
            self.scattered.insert((volume, span));
        }
        self.forget_folded(volume);
        Ok(())
    }

    fn forget_folded(&mut self, volume: VolumeId) {
        let Some(overlays) = self.map.admitted.get_mut(&volume) else { return };
        overlays.retain(|overlay| !overlay.is_empty());
        if overlays.is_empty() {
            self.map.admitted.remove(&volume);
        }
    }

    /// Points the image at `new` for its blocks. What held them before is left on disk.
    fn supersede(&mut self, volume: VolumeId, new: Fragment) {
        let image = self.map.images.entry(volume).or_default();
        for loss in image.remove(new.span, new.blocks).iter().filter(|loss| loss.emptied) {
            self.slots.retire(loss.lost.slot);
        }
        image.add(new);
    }

    /// Copies a span's blocks into the slot that has most of them already.
    fn gather(
        &mut self,
        disk: &mut impl Disk,
        volume: VolumeId,
        span: u64,
    ) -> Result<(), DiskError> {
        let mut fragments = self.map.image(volume, span).to_vec();
        fragments.sort_by_key(|fragment| fragment.blocks.count());
        let Some(Fragment { slot: target, .. }) = fragments.pop() else { return Ok(()) };
        for fragment in fragments {
            for run in self.files.runs(span, fragment.blocks) {
                for piece in self.files.read(disk, volume, fragment.slot, Extent::of_blocks(run))? {
                    let source = match &piece.content {
                        Content::Data(data) => Source::Data(data),
                        _ => Source::Lost,
                    };
                    self.files.write(disk, volume, target, piece.extent(), source)?;
                }
            }
            self.supersede(volume, Fragment { slot: target, ..fragment });
        }
        Ok(())
    }
}
