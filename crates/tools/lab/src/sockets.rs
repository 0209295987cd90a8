//! Where the gateways' Unix sockets are.
//!
//! They are in the lab's `run` folder. A socket's path can have only 107 bytes, so a lab in a deep
//! folder has a short link to that one for as long as it is up.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::symlink;
use std::os::unix::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;

use crate::folder::Folder;
use crate::plan::{Member, Plan, Role};

pub(crate) struct Sockets {
    run: PathBuf,
    link: PathBuf,
}

impl Sockets {
    /// No two labs that are up have the same `first_port`, and a lab keeps it if it can.
    pub(crate) fn new(folder: &Folder, inode: u64, first_port: u16) -> Sockets {
        // Not in `TMPDIR`, which may be as deep as the lab, and differ from one command to the next.
        Sockets {
            run: folder.run(),
            link: format!("/tmp/twinsite-lab-{inode}-{first_port}").into(),
        }
    }

    /// The path by which a gateway's socket is bound and reached.
    pub(crate) fn of(&self, member: &Member) -> Option<PathBuf> {
        let fits = SocketAddr::from_pathname(socket(&self.run, member)).is_ok();
        (member.role == Role::Gateway)
            .then(|| socket(if fits { &self.run } else { &self.link }, member))
    }

    pub(crate) fn prepare(&self, plan: &Plan) -> anyhow::Result<()> {
        self.remove(plan)?;
        if self.all(plan).any(|socket| socket.starts_with(&self.link)) {
            symlink(&self.run, &self.link)
                .with_context(|| format!("cannot make the link {}", self.link.display()))?;
        }
        Ok(())
    }

    /// Leaves nothing outside the lab's folder, and nothing in it that cannot be copied.
    pub(crate) fn remove(&self, plan: &Plan) -> anyhow::Result<()> {
        let sockets = plan.members().iter().map(|member| socket(&self.run, member));
        sockets.chain([self.link.clone()]).try_for_each(|path| {
            remove_if_there(&path).with_context(|| format!("cannot remove {}", path.display()))
        })
    }

    fn all(&self, plan: &Plan) -> impl Iterator<Item = PathBuf> {
        plan.members().iter().filter_map(|member| self.of(member))
    }
}

fn socket(run: &Path, member: &Member) -> PathBuf {
    run.join(&member.name).join("nbd")
}

fn remove_if_there(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
