//! Replacing the authority, in three steps.
//!
//! Holders that are one step apart accept each other, so the files of a step can be handed out in
//! any order and at any pace. A step can be repeated, which is also the remedy for an interruption.

use std::fs;
use std::path::Path;

use anyhow::ensure;

use crate::{Authority, secret};

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Step {
    /// Make a new authority. Both are trusted, and the old one signs.
    Begin,
    /// Both are trusted, and the new one signs.
    Switch,
    /// Delete the old authority. What it signed is refused.
    Finish,
}

impl Step {
    /// Returns the authority as it is after this step. etcd reads its trusted authorities only when
    /// it starts, so a new authority `for_etcd` is certified by the old one.
    pub(crate) fn take(self, file: &Path, for_etcd: bool) -> anyhow::Result<Authority> {
        ensure!(file.exists(), "there is no authority to replace: {} is missing", file.display());
        let (next, old) = (Authority::next(file), Authority::old(file));
        match self {
            Step::Begin => {
                ensure!(!old.exists(), "the last rotation still needs `--rotate finish`");
                if !next.exists() {
                    let pem = Authority::open(file)?.generate_successor_pem(for_etcd)?;
                    secret::write(&next, &pem)?;
                }
            }
            Step::Switch if next.exists() => {
                secret::write(&old, &secret::read(file)?)?;
                fs::rename(next, file)?;
            }
            Step::Switch => ensure!(old.exists(), "`--rotate begin` comes first"),
            Step::Finish => {
                ensure!(!next.exists(), "`--rotate switch` comes first");
                if old.exists() {
                    fs::remove_file(old)?;
                }
            }
        }
        Ok(Authority::open_or_create(file)?)
    }

    pub(crate) fn advice(self) -> &'static str {
        match self {
            Step::Begin => "Once every holder uses its new file, go on with `--rotate switch`.",
            Step::Switch => "Once every holder uses its new file, go on with `--rotate finish`.",
            Step::Finish => "Once every holder uses its new file, the old authority is void.",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, Role, Terms};

    #[test]
    fn a_deployment_keeps_its_one_name_through_rotations() {
        let name = |authority: Authority| {
            let holder = Identity::new("manager", Role::Manager).unwrap();
            authority.issue(&holder, &Terms::default()).unwrap().deployment()
        };
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join(Authority::FILE);
        let first = name(Authority::open_or_create(&file).unwrap());
        assert_eq!(first.len(), 1);
        assert_ne!(name(Authority::generate().unwrap()), first);
        for step in [Step::Begin, Step::Switch, Step::Finish].repeat(2) {
            assert_eq!(name(step.take(&file, false).unwrap()), first);
        }
    }
}
