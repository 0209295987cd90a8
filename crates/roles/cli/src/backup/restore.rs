//! Makes new volumes from a point of a backup.

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use twinsite_api::Name;
use twinsite_api::admin::{Client, CreateVolume, SetVolume};
use twinsite_nbd_client::{Change, Export, Gateway};
use twinsite_protocol::types::fence::Access;

use super::folder::{self, Folder};
use super::qcow2::{self, Extent};
use super::{REQUEST_BYTES, REQUESTS};

#[derive(Debug, clap::Args)]
pub(super) struct Choice {
    /// The group that gets the volumes. It must exist.
    #[arg(long)]
    pub group: Name,
    /// One of those that `backup list` shows. The default is the newest.
    #[arg(long)]
    point: Option<usize>,
    /// Restore only this volume. It may be repeated.
    #[arg(long = "volume", value_name = "VOLUME")]
    volumes: Vec<Name>,
    /// Add this to each volume's name.
    #[arg(long, default_value = "", allow_hyphen_values = true)]
    suffix: String,
}

/// Returns the names of the new volumes.
pub(super) fn run(
    client: &Client,
    gateway: &Gateway,
    folder: &Folder,
    choice: &Choice,
    bar: ProgressBar,
) -> Result<Vec<Name>> {
    let Choice { group, point, volumes: chosen, suffix } = choice;
    let number = point.unwrap_or(folder.points.len().max(1));
    let point = folder.points.iter().find(|it| it.number == number);
    let point = point
        .with_context(|| format!("the backup has no point {number}; see `twinsite backup list`"))?;
    for volume in chosen {
        ensure!(point.volumes.contains_key(volume), "point {number} has no volume {volume}");
    }
    client.group(group)?;
    let (existing, mut plan) = (client.volumes(None)?, Vec::new());
    for (volume, image) in
        point.volumes.iter().filter(|it| chosen.is_empty() || chosen.contains(it.0))
    {
        let name: Name = format!("{volume}{suffix}").parse()?;
        ensure!(
            existing.iter().all(|it| it.name != name),
            "volume {name} exists; delete it, or give --suffix"
        );
        ensure!(
            gateway.open(name.as_str()).is_err(),
            "the gateway at {} has a volume {name} that the manager lacks, so it is of another deployment",
            gateway.address
        );
        plan.push((name, image, folder.chain(number, volume)));
    }
    gateway.reach()?;
    let files = || plan.iter().flat_map(|(_, _, chain)| chain);
    bar.set_length(2 * files().map(|(_, extent)| extent.file_bytes).sum::<u64>());
    for (path, extent) in files() {
        bar.set_message(format!("Verifying {}", path.display()));
        folder::verify(path, *extent).context("nothing has been restored")?;
        bar.inc(extent.file_bytes);
    }
    for (name, image, chain) in &plan {
        bar.set_message(format!("Restoring {name}"));
        // While it is shared, this process does not become its holder.
        let (size_bytes, access) = (image.extent.size_bytes, Access::Shared);
        client.create_volume(&CreateVolume {
            name: name.clone(),
            group: group.clone(),
            size_bytes,
            access,
        })?;
        let fill = || {
            let mut target = gateway.open(name.as_str())?;
            chain.iter().try_for_each(|(path, extent)| apply(&mut target, path, *extent, &bar))?;
            anyhow::Ok(client.set_volume(name, &SetVolume { access: image.access })?)
        };
        fill().with_context(|| {
            format!("volume {name} is incomplete, so delete it before you try again")
        })?;
    }
    Ok(plan.into_iter().map(|(name, ..)| name).collect())
}

fn apply(
    target: &mut Export,
    path: &std::path::Path,
    extent: Extent,
    bar: &ProgressBar,
) -> Result<()> {
    let mut queue = Vec::<Change>::new();
    qcow2::read(path, extent, |offset, data| {
        let end = extent.size_bytes.min(offset + extent.cluster());
        let data = data.map(|data| &data[..(end - offset) as usize]);
        bar.inc(data.map_or(0, |it| it.len() as u64));
        let last =
            queue.last_mut().filter(|it| it.bytes().end == offset && offset % REQUEST_BYTES != 0);
        match (last, data) {
            (Some(Change::Write(_, earlier)), Some(data)) => earlier.extend(data),
            (Some(Change::Zero(earlier)), None) => earlier.end = end,
            _ => {
                if queue.len() == REQUESTS {
                    target.change(&std::mem::take(&mut queue))?;
                }
                queue.push(
                    data.map_or(Change::Zero(offset..end), |it| Change::Write(offset, it.into())),
                );
            }
        }
        Ok(())
    })?;
    target.change(&queue)
}
