//! A node's master keys: it checks them before it touches its folder, and follows their rotation.
//!
//! Only the lanes' checkpoints and the keys of diverged data are sealed under a master key. While the
//! operator's keys include the old one and the new, each of those files may need either.

pub(super) mod command;
mod needs;
mod source;

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use twinsite_cipher::{KeyId, Locked, MasterKeys};
use twinsite_settings::NodeSettings;
use twinsite_storage::Engine;

use self::needs::Needs;
use self::source::Source;
use super::diverged::DivergedHandle;

/// How often it looks whether the keys have changed, and how often it tries again if it cannot get them.
const GLANCE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_secs(10);

/// It is empty unless the node encrypts. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Keys(Option<Arc<Mutex<Shared>>>);

struct Shared {
    masters: MasterKeys,
    lanes: Vec<LaneKeys>,
}

struct LaneKeys {
    needed: Box<dyn Fn() -> Option<KeyId> + Send>,
    rotate: Box<dyn Fn(&MasterKeys) + Send>,
}

impl Keys {
    /// Fails unless the keys fit every lane, since one that opened would be changed. It blocks.
    pub(super) fn load(settings: &NodeSettings, settings_file: &Path) -> Result<Keys> {
        let (source, dir) = (Source::of(settings), settings.dir.display());
        let changes = source.clone().map(|source| changes_of(source, settings_file));
        let masters = source.as_ref().map(Source::load).transpose();
        let masters = masters.context("cannot get the master key, and nothing has been changed")?;
        let needs = Needs::of(&settings.dir).with_context(|| format!("cannot read {dir}"))?;
        if let Some(why) = needs.refusal(masters.as_ref()) {
            let advice = match why {
                Locked::Plain => "to encrypt a node, drain it and give it an empty folder",
                _ => "give that key with `master_key_file` or `master_key_command`",
            };
            bail!("cannot use the folder {dir}: {why}, and nothing has been changed; {advice}");
        }
        let Some(((source, changes), masters)) = source.zip(changes).zip(masters) else {
            return Ok(Keys::default());
        };
        let shared = Arc::new(Mutex::new(Shared { masters, lanes: Vec::new() }));
        let (keys, dir) = (Keys(Some(shared.clone())), settings.dir.clone());
        thread::Builder::new()
            .name("keys".into())
            .spawn(move || follow(&shared, &dir, &source, changes))?;
        Ok(keys)
    }

    pub(super) fn masters(&self) -> Option<MasterKeys> {
        Some(lock(self.0.as_ref()?).masters.clone())
    }

    /// The checkpoint gets a new key after the diverged data.
    pub(super) fn add_lane(&self, engine: &Engine, diverged: DivergedHandle) {
        let Some(shared) = &self.0 else { return };
        let set = Arc::new(engine.master_key_setter());
        let rotate = move |masters: &MasterKeys| {
            let (set, key) = (set.clone(), masters.current());
            diverged.reseal(masters.clone(), move || set(key));
        };
        let lane =
            LaneKeys { needed: Box::new(engine.master_key_reader()), rotate: Box::new(rotate) };
        lock(shared).lanes.push(lane);
    }

    /// The master key that the folder needs. During a rotation that is the old one.
    pub(super) fn in_use(&self) -> Option<KeyId> {
        let Shared { masters, lanes } = &*lock(self.0.as_ref()?);
        let current = masters.current().id();
        lanes.iter().filter_map(|lane| (lane.needed)()).find(|id| *id != current).or(Some(current))
    }
}

/// Returns a function that says whether the key's file or the settings have been written since it was last called.
fn changes_of(source: Source, settings_file: &Path) -> impl FnMut() -> bool + Send + use<> {
    let settings_file = settings_file.to_owned();
    let look = move || {
        let written = fs::metadata(&settings_file).and_then(|it| it.modified()).ok();
        (written, source.file.as_ref().and_then(|file| fs::read(file).ok()))
    };
    let mut seen = look();
    move || std::mem::replace(&mut seen, look()) != seen
}

fn follow(
    shared: &Mutex<Shared>,
    dir: &Path,
    source: &Source,
    mut has_changed: impl FnMut() -> bool,
) {
    let (mut load_at, mut remind_at) = (None, Instant::now());
    loop {
        thread::sleep(GLANCE);
        if has_changed() || load_at.is_some_and(|at| Instant::now() >= at) {
            let taken = source.load().and_then(|masters| {
                let needs = Needs::of(dir)?;
                lock(shared).take(masters, &needs)
            });
            load_at = taken.is_err().then(|| Instant::now() + RETRY);
            match taken {
                Ok(()) => remind_at = Instant::now(),
                Err(error) => tracing::error!(
                    "the node goes on with the master key that it has, but could not start again: {error:#}"
                ),
            }
        }
        if Instant::now() >= remind_at {
            let masters = &lock(shared).masters.clone();
            // A start gives the checkpoint the new key even if it cannot read that of some diverged data.
            let is_unfinished =
                masters.is_rotating() && !Needs::of(dir).is_ok_and(|it| it.has_rotated(masters));
            let is_behind =
                |lane: &&LaneKeys| is_unfinished || (lane.needed)() != Some(masters.current().id());
            let lanes = &lock(shared).lanes;
            lanes.iter().filter(is_behind).for_each(|lane| (lane.rotate)(masters));
            remind_at = Instant::now() + RETRY;
        }
    }
}

impl Shared {
    /// Keys that lack one in use may be another node's, and would not survive a crash in the rotation.
    fn take(&mut self, masters: MasterKeys, needs: &Needs) -> Result<()> {
        let current = self.masters.current().id();
        if let Some(why) = needs.refusal(Some(&masters)) {
            bail!("the keys do not fit the folder: {why}");
        } else if let Some(error) = needs.unreadable().filter(|_| self.masters.is_rotating()) {
            bail!("a file that may need a former key cannot be read: {error}");
        }
        for id in self.lanes.iter().filter_map(|lane| (lane.needed)()).chain([current]) {
            ensure!(
                MasterKeys::find(Some(&masters), id).is_ok(),
                "the keys lack {id}, which is in use"
            );
        }
        if masters.current().id() != current {
            tracing::info!(from = %current, to = %masters.current().id(), "the master key is rotated");
        }
        self.masters = masters;
        Ok(())
    }
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().expect("a panic ends the process")
}
