//! Stands for one guest's QEMU, which stays the same client however often it connects.

use std::io::{IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use socket2::Socket;

use super::nbd::{Connection, Failure};
use super::{Expect, Lab, TWINSITE, eventually};

/// How a gateway knows a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Way {
    /// As a process on its Unix socket.
    Process,
    /// By a grant in the export name, over TCP.
    Grant,
    /// Not at all: the plain name over TCP.
    Anonymous,
}

impl Lab {
    pub(crate) fn socket(&self, site: &str) -> String {
        self.process(&format!("{site}-gateway-0"))["nbd_socket"].as_str().unwrap().to_owned()
    }

    pub(crate) fn socket_uri(&self, site: &str, volume: &str) -> String {
        format!("nbd+unix:///{volume}?socket={}", self.socket(site))
    }

    pub(crate) fn claim(&self, site: &str, args: &str) -> Command {
        self.run(TWINSITE, &format!("claim {args} --gateway {}", self.gateway(site)))
    }
}

pub(crate) struct Host {
    pub(crate) export: String,
    address: String,
    dialler: Option<Dialler>,
}

impl Host {
    /// It fences nobody until it writes.
    #[track_caller]
    pub(crate) fn start(lab: &Lab, way: Way, site: &str, export: &str) -> Host {
        let mut export = export.to_owned();
        if way == Way::Grant {
            drop(Host::start(lab, Way::Anonymous, site, &export).try_connect());
            export = lab.claim(site, &format!("{export} --handover")).succeeds().trim().into();
        }
        let dialler = (way == Way::Process).then(|| Dialler::start(&lab.socket(site), ""));
        Host { export, address: lab.gateway(site), dialler }
    }

    /// A process on the Unix socket with these words on its command line. It has no export yet.
    pub(crate) fn with_arguments(lab: &Lab, site: &str, arguments: &str) -> Host {
        let dialler = Some(Dialler::start(&lab.socket(site), arguments));
        Host { export: String::new(), address: lab.gateway(site), dialler }
    }

    #[track_caller]
    pub(crate) fn connect(&self) -> Connection<Socket> {
        self.try_connect().unwrap()
    }

    /// Waits until the gateway runs and the group serves it, so that a refusal is a verdict on this host.
    #[track_caller]
    pub(crate) fn try_connect(&self) -> Result<Connection<Socket>, String> {
        let mut verdict = None;
        eventually("the gateway takes or refuses the connection", || {
            if Connection::is_unserved(&self.address, self.export.split(['/', '~']).next().unwrap())
            {
                return false;
            }
            verdict = match self.dial().map(|socket| Connection::negotiate(socket, &self.export)) {
                None | Some(Err((Failure::Disconnected, _))) => None,
                Some(Err((_, text))) if text.contains("takes no connection now") => None,
                Some(opened) => Some(opened.map_err(|(_, text)| text)),
            };
            verdict.is_some()
        });
        verdict.unwrap()
    }

    pub(crate) fn dial(&self) -> Option<Socket> {
        if let Some(dialler) = &self.dialler {
            return dialler.dial();
        }
        let socket = TcpStream::connect(&self.address).ok()?;
        socket.set_nodelay(true).unwrap();
        Some(socket.into())
    }
}

/// A process that connects to a Unix socket whenever it is asked to, and hands the connection over.
struct Dialler {
    process: Child,
    control: UnixStream,
}

const DIAL: &str = "
import socket, sys
control = socket.socket(fileno=0)
while control.recv(1):
    with socket.socket(socket.AF_UNIX) as new:
        socket.send_fds(control, [b'.'], [] if new.connect_ex(sys.argv[1]) else [new.fileno()])
    control.send(b'.')
";

impl Dialler {
    fn start(path: &str, arguments: &str) -> Dialler {
        let (control, its_end) = UnixStream::pair().unwrap();
        let mut python = Command::new("python3");
        let process = python
            .args(["-c", DIAL, path])
            .args(arguments.split_whitespace())
            .stdin(OwnedFd::from(its_end))
            .spawn()
            .unwrap();
        Dialler { process, control }
    }

    fn dial(&self) -> Option<Socket> {
        (&self.control).write_all(b".").unwrap();
        // The second byte says that the process has closed its own descriptor.
        self.receive().or(self.receive())
    }

    fn receive(&self) -> Option<Socket> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut rights, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
        let data = &mut [IoSliceMut::new(&mut byte)];
        let received = recvmsg(&self.control, data, &mut rights, RecvFlags::CMSG_CLOEXEC).unwrap();
        assert_eq!(received.bytes, 1, "the process has ended");
        let RecvAncillaryMessage::ScmRights(mut sockets) = rights.drain().next()? else {
            return None;
        };
        sockets.next().map(Socket::from)
    }
}

impl Drop for Dialler {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
