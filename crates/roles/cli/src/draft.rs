//! Fills a new volume through a gateway, under a name that only one task uses.
//!
//! It gets its real name once it is whole. So no guest starts on half a disk, and a second run knows its own work.

use std::ops::Range;

use anyhow::{Context, Result};
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateVolume, Error, SetVolume, VolumeView};
use twinsite_nbd_client::{Export, Gateway};
use twinsite_protocol::types::fence::Access;
use twox_hash::XxHash3_64;

use crate::relay::relay;

const SECTOR: usize = 512;

/// A batch is under way at once. It has at most so many requests and bytes.
const BATCH_REQUESTS: usize = 256;
const BATCH_BYTES: u64 = 16 << 20;
const REQUEST_BYTES: u64 = 1 << 20;

pub(crate) struct Draft<'a> {
    pub name: &'a Name,
    pub group: &'a Name,
    pub size_bytes: u64,
    /// What the volume is to have in the end.
    pub access: Access,
}

pub(crate) struct Filled {
    /// What an earlier run had not written already.
    pub written_bytes: u64,
    /// That of all the data.
    pub digest: Digest,
}

/// Pieces of data, each with its offset.
type Batch = Vec<(u64, Vec<u8>)>;

impl Draft<'_> {
    /// `feed` must give the data in the order of its offsets.
    pub(crate) fn fill(
        &self,
        client: &Client,
        gateway: &Gateway,
        exists: bool,
        feed: impl FnOnce(&mut Filler) -> Result<()>,
    ) -> Result<Filled> {
        // While it is shared, this process does not become its holder.
        let (name, access) = (self.name, Access::Shared);
        if exists {
            self.set_access(client, access)?;
        } else if let Err(error) = self.create(client, access, true) {
            if !knows_no_drafts(&error) {
                return Err(error.into());
            }
            self.create(client, access, false)?;
        }
        let export = gateway.open_shared(name.as_str(), "restore")?;
        let (mut target, mut digest) =
            (Target { export, is_resumed: exists, written_bytes: 0 }, Digest::default());
        let gather = |send: &mut dyn FnMut(Batch) -> Result<()>| {
            let mut filler =
                Filler { send, digest: &mut digest, queue: Vec::new(), queued_bytes: 0 };
            feed(&mut filler)?;
            filler.flush()
        };
        relay(gather, |batch| target.write(batch))?;
        // The manager names it only if no promotion follows this.
        self.set_access(client, self.access)?;
        Ok(Filled { written_bytes: target.written_bytes, digest })
    }

    fn create(&self, client: &Client, access: Access, draft: bool) -> Result<VolumeView, Error> {
        let (name, group, size_bytes) = (self.name.clone(), self.group.clone(), self.size_bytes);
        client.create_volume(&CreateVolume { name, group, size_bytes, access, draft })
    }

    /// This also tells a catalog that has adopted the volume, or has been upgraded, that it is a draft.
    fn set_access(&self, client: &Client, access: Access) -> Result<()> {
        if client.set_volume(self.name, &SetVolume { access })?.draft {
            return Ok(());
        }
        match self.create(client, access, true) {
            Err(error) if !knows_no_drafts(&error) && !says(&error, "already exists") => {
                Err(error.into())
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn publish(&self, client: &Client, name: &Name) -> Result<VolumeView> {
        let renamed = client
            .rename_volume(self.name, name.clone())
            .with_context(|| format!("cannot name volume {name} (run this again to go on)"))?;
        // A second run may have shared the draft again. It cannot reach the volume by its new name.
        if renamed.access == self.access {
            return Ok(renamed);
        }
        (client.set_volume(name, &SetVolume { access: self.access }))
            .with_context(|| format!("volume {name} is still shared; see `twinsite volume set`"))
    }
}

/// A manager of the last release knows a draft only by its name.
fn knows_no_drafts(error: &Error) -> bool {
    says(error, "draft") && says(error, "field")
}

fn says(error: &Error, words: &str) -> bool {
    matches!(error, Error::Refused { message, .. } if message.contains(words))
}

pub(crate) struct Filler<'a> {
    send: &'a mut dyn FnMut(Batch) -> Result<()>,
    digest: &'a mut Digest,
    queue: Batch,
    queued_bytes: u64,
}

impl Filler<'_> {
    pub(crate) fn add(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.digest.add(offset, data);
        match self.queue.last_mut() {
            Some((at, earlier))
                if *at + earlier.len() as u64 == offset
                    && !offset.is_multiple_of(REQUEST_BYTES) =>
            {
                earlier.extend(data);
            }
            _ => {
                if is_full(self.queue.len(), self.queued_bytes) {
                    self.flush()?;
                }
                self.queue.push((offset, data.into()));
            }
        }
        self.queued_bytes += data.len() as u64;
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        self.queued_bytes = 0;
        (self.send)(std::mem::take(&mut self.queue))
    }
}

struct Target {
    export: Export,
    /// If so, it may have some of the data already.
    is_resumed: bool,
    written_bytes: u64,
}

impl Target {
    fn write(&mut self, mut queue: Batch) -> Result<()> {
        if self.is_resumed {
            let ranges = Vec::from_iter(queue.iter().map(|(at, data)| *at..at + data.len() as u64));
            let mut found = self.export.read(&ranges)?.into_iter();
            queue.retain(|(_, data)| found.next().as_ref() != Some(data));
            // The earlier run wrote in the same order, so it got no further.
            self.is_resumed = queue.is_empty();
        }
        self.written_bytes += queue.iter().map(|(_, data)| data.len() as u64).sum::<u64>();
        self.export.write(&queue)
    }
}

fn is_full(requests: usize, bytes: u64) -> bool {
    requests == BATCH_REQUESTS || bytes >= BATCH_BYTES
}

/// Gives `take` all that does not read as zeros, in order.
pub(crate) fn read_data(
    mut export: Export,
    mut take: impl FnMut(Batch) -> Result<()>,
) -> Result<()> {
    let (mut batch, mut bytes, mut at) = (Vec::<Range<u64>>::new(), 0, 0);
    let mut read = |export: &mut Export, batch: Vec<Range<u64>>| {
        take(batch.iter().map(|it| it.start).zip(export.read(&batch)?).collect())
    };
    while at < export.size {
        for (run, is_zeros) in export.map(at..export.size)? {
            while !is_zeros && at < run.end {
                let end = run.end.min((at + 1).next_multiple_of(REQUEST_BYTES));
                batch.push(at..end);
                (bytes, at) = (bytes + end - at, end);
                if is_full(batch.len(), bytes) {
                    read(&mut export, std::mem::take(&mut batch))?;
                    bytes = 0;
                }
            }
            at = run.end;
        }
    }
    read(&mut export, batch)
}

/// Tells a volume's contents from any others, in whatever pieces they come, and with or without their zeros.
#[derive(Default, PartialEq)]
pub(crate) struct Digest(u64);

impl Digest {
    pub(crate) fn of(export: Export) -> Result<Digest> {
        let mut digest = Digest::default();
        relay(
            |send| read_data(export, send),
            |batch| {
                batch.iter().for_each(|(offset, data)| digest.add(*offset, data));
                Ok(())
            },
        )?;
        Ok(digest)
    }

    pub(crate) fn add(&mut self, offset: u64, data: &[u8]) {
        let sectors = (offset..).step_by(SECTOR).zip(data.chunks(SECTOR));
        for (at, sector) in sectors.filter(|(_, sector)| sector.iter().any(|byte| *byte != 0)) {
            self.0 = self.0.wrapping_add(XxHash3_64::oneshot_with_seed(at, sector));
        }
    }
}
