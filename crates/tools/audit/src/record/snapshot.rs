//! Reads snapshots into the record.

use std::ops::Range;

use anyhow::{Context, Result};

use super::{Client, MIB, Recorder, Request};
use crate::history::{GroupId, Image, Site, SnapshotImage, Time, Values};

pub struct Snapshot {
    pub group: GroupId,
    /// Never used again in its group.
    pub name: String,
    /// When the command that took it ran.
    pub during: Range<Time>,
}

impl Recorder {
    /// Gives up at the first request that fails.
    pub fn read_snapshot(&self, snapshot: &Snapshot, site: Site) -> Result<()> {
        let Snapshot { group, ref name, ref during } = *snapshot;
        let read = |&volume| {
            let mut client = Client::new(self, site, volume).of_snapshot(name);
            let end = self.volume(volume).sectors;
            let parts = (0..end).step_by(MIB as usize).map(|start| {
                client
                    .send(Request::Read, start..end.min(start + MIB))?
                    .collect()
                    .context("a read failed")
            });
            Ok(parts.collect::<Result<Vec<_>>>()?.iter().flat_map(Values::iter).collect())
        };
        let volumes = self.group(group).volumes.iter().map(read).collect::<Result<_>>()?;
        let image = Image { group, site, quiet_since: during.start, volumes };
        self.history().snapshots.push(SnapshotImage {
            name: name.clone(),
            taken_by: during.end,
            image,
        });
        Ok(())
    }
}
