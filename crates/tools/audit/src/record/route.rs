//! How a guest gets its grant.

use std::io::{self, IoSlice, Read};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Command};

use rustix::net::{
    AddressFamily, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};

use super::nbd::Connection;

/// The kernel names the process that has connected a Unix socket, whoever uses it afterwards.
const CONNECTOR: &str = "
import socket, sys
parent = socket.socket(fileno=0)
while descriptors := socket.recv_fds(parent, 1, 1)[1]:
    with socket.socket(fileno=descriptors[0]) as lent:
        parent.send(bytes([lent.connect_ex(sys.argv[1])]))
";

/// The export that a guest asks for, and the way by which it connects.
pub struct Route {
    export: String,
    connector: Option<(Child, UnixStream)>,
}

impl Route {
    pub fn over_tcp(export: String) -> Route {
        Route { export, connector: None }
    }

    /// All its connections come from one process of its own.
    pub fn on_socket(path: &Path, export: String) -> io::Result<Route> {
        let (ours, theirs) = UnixStream::pair()?;
        let mut python = Command::new("python3");
        let child = python.args(["-S", "-c", CONNECTOR]).arg(path).stdin(OwnedFd::from(theirs));
        Ok(Route { export, connector: Some((child.spawn()?, ours)) })
    }

    pub(super) fn open(&self, gateway: SocketAddr) -> io::Result<Connection> {
        match &self.connector {
            Some((_, connector)) => Connection::over(connect_by(connector)?, &self.export),
            None => Connection::open(gateway, &self.export),
        }
    }
}

fn connect_by(mut connector: &UnixStream) -> io::Result<OwnedFd> {
    let (family, kind) = (AddressFamily::UNIX, SocketType::STREAM);
    let socket = rustix::net::socket_with(family, kind, SocketFlags::CLOEXEC, None)?;
    let (lent, mut errno) = ([socket.as_fd()], [0]);
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(&lent)));
    rustix::net::sendmsg(connector, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
    connector.read_exact(&mut errno)?;
    match errno {
        [0] => Ok(socket),
        [errno] => Err(io::Error::from_raw_os_error(errno.into())),
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        if let Some((child, _)) = &mut self.connector {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
