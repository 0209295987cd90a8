//! A second process of the link, which takes the callers for whom the first has no files left.
//!
//! It has the first's listener as its standard input. Its standard output is a socket, on which the first
//! sends a byte to have the settings and cuts read again, and gets one back. It ends when that closes.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command};

pub(crate) struct Annex {
    _process: Child,
    line: UnixStream,
}

impl Annex {
    pub(crate) fn start(config: &Path, ledger: &Path, listener: OwnedFd) -> io::Result<Annex> {
        let (line, far_end) = UnixStream::pair()?;
        let mut command = Command::new("/proc/self/exe");
        command.args(["link", "--config"]).arg(config).arg("--annex-of").arg(ledger);
        let process = command.stdin(listener).stdout(OwnedFd::from(far_end)).spawn()?;
        Ok(Annex { _process: process, line })
    }

    /// Returns once it has read the settings and the cuts again.
    pub(crate) fn synchronize(&mut self) -> io::Result<()> {
        self.line.write_all(&[0])?;
        self.line.read_exact(&mut [0])
    }
}

pub(crate) fn inherited_listener() -> io::Result<std::net::TcpListener> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

/// Calls `reread` whenever the first process asks, until that has ended.
pub(crate) fn obey(mut reread: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let mut line = UnixStream::from(io::stdout().as_fd().try_clone_to_owned()?);
    while line.read_exact(&mut [0]).is_ok() {
        reread()?;
        line.write_all(&[0])?;
    }
    Ok(())
}
