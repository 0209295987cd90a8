//! Gives each lab a range of ports that stays its own while processes stop and start.
//!
//! A port that is merely free may belong to a killed process or to a lab that is down, so a user's
//! labs also list their ranges in one file. Other users' labs are avoided by probing and by chance.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;

use anyhow::{Context, ensure};

use crate::folder::{Folder, replace_json};

/// Above the well-known services, and below what Linux gives to outgoing connections by default.
const USUAL_POOL: Range<u16> = 12_000..32_768;
const ATTEMPTS: usize = 2000;

/// Returns the first of `count` ports: `former` again if those are still to be had.
pub(crate) fn claim(lab: &Folder, count: u16, former: u16) -> anyhow::Result<u16> {
    let pool = pool();
    let drawn = (0..ATTEMPTS).map(|_| rand::random_range(pool.start..pool.end - count));
    let candidates = Some(former).filter(|first| pool.contains(first)).into_iter().chain(drawn);
    claim_any(lab, candidates.map(|first| first..first + count), count)?
        .with_context(|| format!("cannot find {count} free ports in a row; delete some old labs"))
}

/// Makes `ports` those of a lab that has all but the last `more` already. Returns false if they are taken.
pub(crate) fn extend(lab: &Folder, ports: Range<u16>, more: u16) -> anyhow::Result<bool> {
    claim_any(lab, [ports].into_iter(), more).map(|it| it.is_some())
}

/// Takes the first range that no other lab has, and whose last `new` ports are free.
fn claim_any(
    lab: &Folder,
    candidates: impl Iterator<Item = Range<u16>>,
    new: u16,
) -> anyhow::Result<Option<u16>> {
    let (path, _lock) = lock_register().context("cannot use the list of the labs' ports")?;
    let listed = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let mut claims: BTreeMap<PathBuf, Range<u16>> = listed.unwrap_or_default();
    claims.retain(|dir, _| {
        dir != lab.path() && Folder::at(dir).is_ok_and(|dir| dir.state().exists())
    });

    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let ports = candidates
        .filter(|ports| {
            claims.values().all(|other| other.end <= ports.start || ports.end <= other.start)
        })
        .find(|ports| (ports.end - new..ports.end).all(is_free));
    let Some(ports) = ports else { return Ok(None) };

    claims.insert(lab.path().to_owned(), ports.clone());
    replace_json(&path, &claims)?;
    Ok(Some(ports.start))
}

/// Not under `TMPDIR`, on which two labs may disagree.
fn lock_register() -> anyhow::Result<(PathBuf, File)> {
    let user = rustix::process::geteuid().as_raw();
    let dir = PathBuf::from(format!("/tmp/twinsite-labs-{user}"));
    DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
    ensure!(fs::symlink_metadata(&dir)?.uid() == user, "{} is somebody else's", dir.display());
    let lock = File::open(&dir)?;
    lock.lock()?;
    Ok((dir.join("ports.json"), lock))
}

/// Ports that no outgoing connection will take while their process is stopped, if there are enough.
fn pool() -> Range<u16> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let bounds: Vec<u16> = text.split_whitespace().flat_map(str::parse).collect();
    let [low, high] = bounds[..] else { return USUAL_POOL };
    let pools =
        [USUAL_POOL.start..low.min(USUAL_POOL.end), 1024..low, high.saturating_add(1)..65_000];
    pools.into_iter().find(|pool| pool.len() >= 2000).unwrap_or(USUAL_POOL)
}
