//! The names that volumes have while they are being restored.
//!
//! A **draft** is called `restoring-TASK-VOLUME-NUMBER-POINT`. The number is the point's, and the rest are
//! hashes. So the deployment itself says which point a restore began with, even once that has been pruned.

use anyhow::{Result, bail};
use twinsite_api::Name;
use twinsite_api::admin::VolumeView;
use twox_hash::XxHash3_64;

use super::folder::{Folder, Point};
use super::restore::Choice;

const PREFIX: &str = "restoring-";

pub(super) struct Drafts<'a> {
    folder: &'a Folder,
    choice: &'a Choice,
    /// Those of any restore into the chosen group.
    existing: Vec<&'a str>,
}

fn hash(text: &str) -> String {
    format!("{:016x}", XxHash3_64::oneshot(text.as_bytes()))
}

impl<'a> Drafts<'a> {
    pub(super) fn new(folder: &'a Folder, choice: &'a Choice, all: &'a [VolumeView]) -> Drafts<'a> {
        let names = all.iter().filter(|it| it.group == choice.group).map(|it| it.name.as_str());
        Drafts { folder, choice, existing: names.filter(|it| it.starts_with(PREFIX)).collect() }
    }

    pub(super) fn name(&self, point: &Point, volume: &Name) -> Result<Name> {
        let former =
            Some(self.former_name(point, volume)).filter(|it| self.existing.contains(&&**it));
        let new = || format!("{}{}-{}", self.task(), hash(volume.as_str()), Self::ending(point));
        Ok(former.unwrap_or_else(new).parse()?)
    }

    /// Fails if this restore has been begun from another point than the newest.
    pub(super) fn require_all_of(&self, newest: &Point) -> Result<()> {
        let (number, task, chosen) = (newest.number, self.task(), &self.choice.volumes);
        let is_chosen =
            |it| chosen.is_empty() || chosen.iter().any(|name| hash(name.as_str()) == it);
        for draft in &self.existing {
            let is_of = |point: &&Point| {
                draft.ends_with(&Self::ending(point))
                    || point.volumes.keys().any(|it| self.former_name(point, it) == *draft)
            };
            let is_ours = match draft.strip_prefix(&task) {
                Some(rest) => rest.split('-').next().is_some_and(is_chosen),
                None => draft.len() == PREFIX.len() + hash("").len(),
            };
            match self.folder.points.iter().find(is_of).map(|it| it.number) {
                _ if !is_ours => {}
                Some(begun) if begun == number => {}
                Some(begun) => bail!(
                    "this restore was begun from point {begun}, and {number} is now the newest; add --point {begun} to go on, or --point {number}"
                ),
                None => bail!(
                    "nothing has been restored: volume {draft} is an unfinished restore from a point that this folder does not have, perhaps since it has been pruned; delete that volume, or add --point {number} to restore the newest"
                ),
            }
        }
        Ok(())
    }

    fn task(&self) -> String {
        let Choice { group, suffix, .. } = self.choice;
        format!("{PREFIX}{}-", &hash(&format!("{} {group} {suffix}", self.folder.group))[..8])
    }

    fn ending(point: &Point) -> String {
        format!("{}-{}", point.number, hash(point.snapshot.as_str()))
    }

    /// What 0.4 called the draft. That name does not tell which restore it belongs to.
    fn former_name(&self, point: &Point, volume: &Name) -> String {
        let Choice { group, suffix, .. } = self.choice;
        PREFIX.to_owned() + &hash(&format!("{} {volume} {group} {volume}{suffix}", point.snapshot))
    }
}
