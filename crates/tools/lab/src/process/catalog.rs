//! A member of the lab's etcd.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use twinsite_api::transport;
use twinsite_identity::{Credential, Role};

use crate::folder::{Folder, replace};
use crate::lab::State;
use crate::plan::{Member, Plan};

const PROGRAM: &str = "etcd";
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub(crate) fn require_installed() -> anyhow::Result<()> {
    let version = Command::new(PROGRAM).arg("--version").stdout(Stdio::null()).status();
    ensure!(
        version.is_ok_and(|status| status.success()),
        "a lab with --catalog etcd needs the program {PROGRAM}, which is not installed; on Debian \
         it is in the package etcd-server"
    );
    Ok(())
}

/// Becomes etcd, once the others are ready to take this member in.
pub(crate) fn run(dir: &Path, name: &str) -> anyhow::Result<()> {
    let folder = Folder::at(dir)?;
    let state = State::as_saved(&folder)?.context("there is no lab")?;
    let plan = Plan::new(state.topology, state.first_port);
    let member = plan.select(name)?[0];
    if !origin(&folder, member).exists() {
        enrol(&folder, &plan)?;
    }
    let cluster = plan.catalog().map(|it| format!("{}={}", it.name, plan.peer_url(it)));
    let error = Command::new(PROGRAM)
        .args(["--name", name, "--data-dir"])
        .arg(folder.disk(member).join("etcd"))
        .arg(format!("--listen-client-urls=https://{}", member.address))
        .arg(format!("--advertise-client-urls=https://{}", member.address))
        .arg(format!("--listen-peer-urls=https://{}", member.peer_address()))
        .arg(format!("--initial-advertise-peer-urls={}", plan.peer_url(member)))
        .arg(format!("--initial-cluster={}", Vec::from_iter(cluster).join(",")))
        .arg(format!("--initial-cluster-state={}", fs::read_to_string(origin(&folder, member))?))
        .args(tls_flags(&folder.etcd_credential(member)))
        // At any finer level it warns of each request that comes through its JSON gateway.
        .args(["--pre-vote", "--logger=zap", "--log-level=error"])
        .args(["--auto-compaction-mode=revision", "--auto-compaction-retention=1000"])
        // The check would refuse to replace one member of a site while the other is down too.
        .arg("--strict-reconfig-check=false")
        .exec();
    Err(error).context("cannot run etcd")
}

/// The same for clients and for peers.
fn tls_flags(credential: &Path) -> impl Iterator<Item = String> {
    let dir = credential.display();
    ["--", "--peer-"].into_iter().flat_map(move |prefix| {
        [
            format!("{prefix}cert-file={dir}/server-cert.pem"),
            format!("{prefix}key-file={dir}/server-key.pem"),
            format!("{prefix}trusted-ca-file={dir}/ca-cert.pem"),
            format!("{prefix}client-cert-auth"),
        ]
    })
}

pub(super) fn raft_log(folder: &Folder, member: &Member) -> PathBuf {
    folder.disk(member).join("etcd/member/wal")
}

/// Says whether the member founded the cluster or joined it. It goes when the disk is wiped.
fn origin(folder: &Folder, member: &Member) -> PathBuf {
    folder.disk(member).join("origin")
}

/// Sees to all members with an empty disk at once, because none can join while the list changes.
fn enrol(folder: &Folder, plan: &Plan) -> anyhow::Result<()> {
    let turn = File::open(folder.path().join("config"))?;
    turn.lock()?;
    let (blank, used): (Vec<_>, Vec<_>) =
        plan.catalog().partition(|member| !origin(folder, member).exists());
    for member in blank {
        if !used.is_empty() {
            let credential = Credential::load(&folder.etcd_credential(plan.manager()))?;
            replace_member(&credential, &used, &plan.peer_url(member));
        }
        fs::create_dir_all(folder.disk(member))?;
        replace(&origin(folder, member), if used.is_empty() { b"new" } else { b"existing" })?;
    }
    Ok(())
}

/// Takes a majority, however long that is in coming.
fn replace_member(credential: &Credential, others: &[&Member], peer_url: &str) {
    let urls = others.iter().map(|member| format!("https://{}", member.address)).collect();
    let agent = transport::tls_agent(credential, Role::Catalog, CALL_TIMEOUT);
    let etcd = twinsite_etcd::Client::new(agent, urls, CALL_TIMEOUT);
    while let Err(error) = etcd.replace_member(peer_url) {
        eprintln!("cannot rejoin yet (with no majority left, wipe all five and restore): {error}");
        std::thread::sleep(RETRY_PAUSE);
    }
}
