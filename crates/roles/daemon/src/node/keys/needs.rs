//! Which master keys the files in a node's folder are sealed under.
//!
//! Everything that is sealed has two copies. Either is enough for a start. A copy that cannot be read may
//! need any key, so none is retired meanwhile.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use twinsite_cipher::{KeyId, Locked, MasterKeys};
use twinsite_protocol::types::ids::Lane;
use twinsite_settings::LANES_MAX;
use twinsite_storage::{Protection, lane_folder};

use crate::node::diverged;

/// A copy that is missing or damaged has `None`.
type Copies = [io::Result<Option<Protection>>; 2];

pub(super) struct Needs {
    /// One for each lane.
    checkpoints: Vec<Copies>,
    /// One for each set of diverged data.
    diverged: Vec<Copies>,
}

fn intact(copies: &Copies) -> impl Iterator<Item = Protection> {
    copies.iter().flatten().flatten().copied()
}

impl Needs {
    pub(super) fn of(dir: &Path) -> io::Result<Needs> {
        let mut needs = Needs { checkpoints: Vec::new(), diverged: Vec::new() };
        for folder in (0..LANES_MAX).map(|lane| lane_folder(dir, Lane(lane))) {
            if folder.try_exists()? {
                needs.checkpoints.push(Protection::in_folder(&folder));
                let sets = diverged::master_keys_in(&folder)?.into_iter();
                let under = |copy: io::Result<Option<_>>| Ok(copy?.map(Protection::Under));
                needs.diverged.extend(sets.map(|copies| copies.map(under)));
            }
        }
        Ok(needs)
    }

    fn all(&self) -> impl Iterator<Item = &Copies> {
        self.checkpoints.iter().chain(&self.diverged)
    }

    /// Why these keys open neither copy of something. What has a retired key is set aside later.
    pub(super) fn refusal(&self, masters: Option<&MasterKeys>) -> Option<Locked> {
        let shut = self.all().filter(|copies| intact(copies).all(|it| it.check(masters).is_err()));
        let mut reasons = shut.flat_map(intact).filter_map(|it| it.check(masters).err());
        reasons.find(|it| !matches!(it, Locked::Retired(_)))
    }

    pub(super) fn unreadable(&self) -> Option<&io::Error> {
        self.all().flatten().find_map(|it| it.as_ref().err())
    }

    /// Those of the copies that can be read.
    pub(super) fn keys(&self) -> BTreeSet<KeyId> {
        let id = |it| if let Protection::Under(id) = it { Some(id) } else { None };
        self.all().flat_map(intact).filter_map(id).collect()
    }

    /// Whether every file has been read, each lane has two copies of its checkpoint under the current key,
    /// and nothing needs another that is left.
    pub(super) fn has_rotated(&self, masters: &MasterKeys) -> bool {
        let current = Protection::Under(masters.current().id());
        let is_done = |it: Protection| {
            it == current || matches!(it.check(Some(masters)), Err(Locked::Retired(_)))
        };
        self.unreadable().is_none()
            && !self.checkpoints.is_empty()
            && self.checkpoints.iter().all(|it| intact(it).eq([current; 2]))
            && self.diverged.iter().flat_map(intact).all(is_done)
    }
}

#[cfg(test)]
mod tests {
    use twinsite_cipher::Key;

    use super::*;

    #[test]
    fn either_copy_is_enough_for_a_start_and_an_unread_one_keeps_every_key() {
        let [old, new] = [1, 2].map(Key::from_seed);
        let mut both = MasterKeys::new(old);
        both.begin_rotation(new);
        let under = |key: Key| Ok(Some(Protection::Under(key.id())));
        let unread = || Err(io::Error::other("the disk fails"));
        let with = |set| Needs { checkpoints: vec![[under(new), under(new)]], diverged: vec![set] };

        assert!(with([under(new), Ok(None)]).has_rotated(&both));
        for set in [[unread(), unread()], [under(new), unread()], [under(new), under(old)]] {
            let needs = with(set);
            assert!(!needs.has_rotated(&both));
            assert_eq!(needs.refusal(Some(&MasterKeys::new(new))), None);
        }
        let refusal = with([under(old), unread()]).refusal(Some(&MasterKeys::new(new)));
        assert_eq!(refusal, Some(Locked::WrongKey(old.id())));
    }
}
