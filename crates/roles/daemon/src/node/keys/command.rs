//! `twinsite key`, which works on this machine's files and needs no manager.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use twinsite_cipher::{Key, Locked, MasterKeys};
use twinsite_extents::sync_folder;
use twinsite_identity::secret;
use twinsite_protocol::types::ids::Lane;
use twinsite_settings::{LANES_MAX, NodeSettings};
use twinsite_storage::lane_folder;

use super::needs::Needs;
use super::source::{self, Source};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Write a new key, for a node's `master_key_file` or for a backup. It overwrites no file.
    Create {
        file: PathBuf,
        #[command(flatten)]
        wrap: Wrap,
    },
    /// Give a running node a new master key, and retire the old one once nothing needs it.
    ///
    /// If the last run was interrupted, this finishes that rotation instead.
    Rotate {
        /// The node's settings.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        wrap: Wrap,
        /// How long to wait for the node.
        #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
        timeout: Duration,
    },
    /// Check that a node could start with its keys, and print the id of each that its folder needs.
    Check {
        /// The node's settings.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
pub struct Wrap {
    /// Store what this shell command makes of the key, such as `clevis encrypt`. The node's
    /// `master_key_command` must undo it.
    #[arg(long, value_name = "COMMAND")]
    wrap: Option<String>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Create { file, wrap } => create(&file, &wrap),
            Command::Rotate { config, wrap, timeout } => rotate(&config, &wrap, timeout),
            Command::Check { config } => check(&config),
        }
    }
}

impl Wrap {
    fn apply(&self, keys: &MasterKeys) -> Result<String> {
        let Some(command) = &self.wrap else { return Ok(keys.secret_text()) };
        source::run(command, &keys.secret_text()).context("the command of --wrap has failed")
    }
}

fn create(file: &Path, wrap: &Wrap) -> Result<()> {
    let (keys, folder) = (MasterKeys::new(Key::random()), lock_folder_of(file)?);
    let name = file.display();
    ensure!(file.symlink_metadata().is_err(), "{name} exists, and may be all that opens some data");
    secret::write(file, &wrap.apply(&keys)?)?;
    // Root makes it for the node, whose folder it is in. Anybody else keeps it.
    if rustix::process::geteuid().is_root() {
        chown(file, Some(folder.metadata()?.uid()), None)?;
    }
    println!("Wrote the key {} to {name}.", keys.current().id());
    Ok(())
}

fn rotate(config: &Path, wrap: &Wrap, timeout: Duration) -> Result<()> {
    let (dir, source) = open(config)?;
    let Some(file) = &source.file else {
        bail!("the node has no `master_key_file`, so rotate the key where its command gets it");
    };
    // A link stays, so that the key stays on the disk where it is.
    let file = &file.canonicalize().with_context(|| format!("cannot read {}", file.display()))?;
    let (_lock, mut keys) = (lock_folder_of(file)?, source.load()?);
    require_fit(&dir, &keys)?;
    let save = |keys: &MasterKeys| {
        let stored = wrap.apply(keys)?;
        let read_back = source.unwrap(stored.clone()).and_then(|it| {
            ensure!(it.secret_text() == keys.secret_text(), "it would get other keys");
            Ok(())
        });
        read_back
            .context("the node could not read the new file, so the old one stays; see --wrap")?;
        anyhow::Ok(secret::replace(file, &stored)?)
    };
    if !keys.is_rotating() {
        keys.begin_rotation(Key::random());
        save(&keys)?;
    }
    let (new, began) = (keys.current().id(), Instant::now());
    loop {
        let needs = Needs::of(&dir)?;
        if needs.has_rotated(&keys) {
            break;
        } else if began.elapsed() >= timeout {
            require_readable(&needs).context("both keys stay")?;
            bail!(
                "the node has not taken the key {new} yet, so both keys stay; run this again once it is up"
            );
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    // The node may have renamed a file, and not yet have synced its name.
    let folders = (0..LANES_MAX).map(|lane| lane_folder(&dir, Lane(lane)));
    folders.filter(|it| it.is_dir()).try_for_each(|it| sync_folder(&it))?;
    keys.end_rotation();
    save(&keys)?;
    println!("The node's master key is now {new}, and the old one is retired.");
    Ok(())
}

fn check(config: &Path) -> Result<()> {
    let (dir, source) = open(config)?;
    let keys = source.load()?;
    let needs = require_fit(&dir, &keys)?;
    require_readable(&needs)?;
    for id in needs.keys() {
        let state = match MasterKeys::find(Some(&keys), id) {
            Ok(_) if id == keys.current().id() => "current",
            Ok(_) => "former",
            Err(Locked::Retired(_)) => "retired",
            Err(_) => "missing",
        };
        println!("{id} {state}");
    }
    Ok(())
}

fn require_fit(dir: &Path, keys: &MasterKeys) -> Result<Needs> {
    let needs = Needs::of(dir)?;
    match needs.refusal(Some(keys)) {
        Some(why) => bail!("the keys do not fit the folder {}: {why}", dir.display()),
        None => Ok(needs),
    }
}

fn require_readable(needs: &Needs) -> Result<()> {
    let Some(error) = needs.unreadable() else { return Ok(()) };
    bail!("a file cannot be read, and may need any of the keys: {error}")
}

fn open(config: &Path) -> Result<(PathBuf, Source)> {
    let settings: NodeSettings = twinsite_settings::load(config)?;
    let source = Source::of(&settings).with_context(|| {
        format!("{} has neither `master_key_file` nor `master_key_command`", config.display())
    })?;
    Ok((settings.dir, source))
}

/// Waits for any other command that changes a key there.
fn lock_folder_of(file: &Path) -> Result<File> {
    let file = std::path::absolute(file)?;
    let folder = file.parent().unwrap_or(&file);
    let lock = File::open(folder).and_then(|it| it.lock().map(|()| it));
    lock.with_context(|| format!("cannot use the folder {}", folder.display()))
}
