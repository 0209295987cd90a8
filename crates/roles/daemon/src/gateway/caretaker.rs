//! What a gateway that has stopped cleanly leaves to its next run: its listening sockets, and for how long a
//! write that it sent may still take effect. See `journal/restarts-are-not-felt.md`.
//!
//! Both are in one message, which a small process, the **caretaker**, holds for a moment and gives away once.
//! No file says that a run has drained, so that cannot be stale, copied or restored. And no other run can
//! have served at those sockets in between. If anything is missing, the next run begins as after a crash.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use twinsite_identity::Credential;
use twinsite_protocol::types::ids::GatewayId;

use super::listen::Place;

/// The hidden command that runs [`take_care`].
pub const COMMAND: &str = "caretaker";

/// Hosts that connect meanwhile wait, and are refused only afterwards.
const HOLD_FOR: Timespec = Timespec { tv_sec: 2, tv_nsec: 0 };

/// How long a gateway waits for a caretaker that does not answer.
const PATIENCE: Duration = Duration::from_secs(2);

const SOCKETS_MAX: usize = 8;
const NOTE_LEN_MAX: usize = 16 << 10;

pub(super) struct Bequest {
    pub(super) sockets: Vec<(Place, OwnedFd)>,
    pub(super) writes_live_for: Duration,
}

/// The message's text, beside its descriptors. Another release may read it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Note {
    places: Vec<Place>,
    writes_live_for: Duration,
}

/// Where one gateway's caretaker listens. It is no file, so every run on this machine finds it, whatever its folder.
pub(super) struct Address(SocketAddr);

impl Address {
    pub(super) fn of(credential: &Credential, id: GatewayId) -> io::Result<Address> {
        let deployment = crc_fast::crc32_iscsi(format!("{:?}", credential.deployment()).as_bytes());
        Address::named(&format!("{deployment:08x}-{}", id.0))
    }

    fn named(name: &str) -> io::Result<Address> {
        SocketAddr::from_abstract_name(format!("twinsite-gateway-{name}")).map(Address)
    }

    /// Starts the caretaker. The gateway must send no write from now on.
    pub(super) fn leave(&self, bequest: Bequest) -> io::Result<()> {
        let (message, listener) = (bequest.pack()?, UnixListener::bind_addr(&self.0)?);
        // An upgrade may have replaced the program's file.
        let mut caretaker = Command::new("/proc/self/exe");
        caretaker.arg0("twinsite").arg(COMMAND).env_clear().current_dir("/").stderr(Stdio::null());
        caretaker.stdin(OwnedFd::from(message)).stdout(OwnedFd::from(listener)).spawn().map(drop)
    }

    /// Takes what the last run has left, if anything. It blocks.
    pub(super) fn inherit(&self) -> io::Result<Option<Bequest>> {
        let caretaker = match UnixStream::connect_addr(&self.0) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(None),
            connected => connected?,
        };
        if !is_own_user(&caretaker)? {
            return Err(io::Error::other("another user has the caretaker's address"));
        }
        caretaker.set_read_timeout(Some(PATIENCE))?;
        let (text, sockets) = receive(caretaker.as_fd())?;
        // It hangs up once it has closed its own copies. Until then this run could not bind anew.
        _ = (&caretaker).read(&mut [0])?;
        let Note { places, writes_live_for } = serde_json::from_slice(&text)?;
        Ok(Some(Bequest { sockets: places.into_iter().zip(sockets).collect(), writes_live_for }))
    }
}

impl Bequest {
    /// Returns a socket in which the message waits.
    fn pack(self) -> io::Result<UnixStream> {
        let (places, sockets): (_, Vec<_>) = self.sockets.into_iter().unzip();
        let text = serde_json::to_vec(&Note { places, writes_live_for: self.writes_live_for })?;
        let (sender, message) = UnixStream::pair()?;
        send(sender.as_fd(), &text, &sockets).and(Ok(message))
    }
}

/// The caretaker's whole life. The message waits in its standard input, and its standard output listens.
pub fn take_care() -> io::Result<()> {
    give_once(io::stdin().as_fd(), &io::stdout().as_fd().try_clone_to_owned()?.into())
}

fn give_once(message: BorrowedFd<'_>, listener: &UnixListener) -> io::Result<()> {
    if poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&HOLD_FOR))? == 0 {
        return Ok(());
    }
    let (heir, _) = listener.accept()?;
    if !is_own_user(&heir)? {
        return Ok(());
    }
    let (text, sockets) = receive(message)?;
    send(heir.as_fd(), &text, &sockets)?;
    drop((sockets, heir));
    Ok(())
}

fn is_own_user(peer: &UnixStream) -> io::Result<bool> {
    Ok(socket_peercred(peer)?.uid == rustix::process::geteuid())
}

fn send(to: BorrowedFd<'_>, text: &[u8], sockets: &[OwnedFd]) -> io::Result<()> {
    let sockets = Vec::from_iter(sockets.iter().map(AsFd::as_fd));
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(SOCKETS_MAX))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(&sockets)), "a gateway has few listeners");
    Ok(sendmsg(to, &[IoSlice::new(text)], &mut control, SendFlags::NOSIGNAL).map(drop)?)
}

fn receive(from: BorrowedFd<'_>) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(SOCKETS_MAX))];
    let (mut text, mut control) = (vec![0; NOTE_LEN_MAX], RecvAncillaryBuffer::new(&mut space));
    let room = &mut [IoSliceMut::new(&mut text)];
    let len = recvmsg(from, room, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    text.truncate(len);
    let rights = control.drain().filter_map(|it| match it {
        RecvAncillaryMessage::ScmRights(sockets) => Some(sockets),
        _ => None,
    });
    Ok((text, rights.flatten().collect()))
}

#[cfg(test)]
mod tests {
    use twinsite_settings::NbdAddress;

    use super::super::listen::Sockets;
    use super::*;

    const LIVE: Duration = Duration::from_millis(7);

    /// Stops a run that listens at `path`, and returns where a caretaker on a thread waits.
    async fn stop_at(path: &std::path::Path) -> (Address, std::thread::JoinHandle<io::Result<()>>) {
        let (_, sockets, _) = Sockets::open(&[NbdAddress::Unix(path)], None).await.unwrap();
        let message = sockets.bequeath(LIVE).unwrap().pack().unwrap();
        let address = Address::named(&rand::random::<u64>().to_string()).unwrap();
        let listener = UnixListener::bind_addr(&address.0).unwrap();
        (address, std::thread::spawn(move || give_once(message.as_fd(), &listener)))
    }

    #[tokio::test]
    async fn a_host_waits_between_two_runs_and_only_one_run_inherits() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("nbd");
        let (address, caretaker) = stop_at(&path).await;
        let _host = UnixStream::connect(&path).unwrap();
        let bequest = address.inherit().unwrap();
        let (listener, _, live) = Sockets::open(&[NbdAddress::Unix(&path)], bequest).await.unwrap();
        let twinsite_nbd::Listener::Several(listeners) = listener else { panic!() };
        let [twinsite_nbd::Listener::Unix(listener)] = &listeners[..] else { panic!() };
        assert!(listener.accept().await.is_ok() && live == Some(LIVE));
        caretaker.join().unwrap().unwrap();
        assert!(address.inherit().is_ok_and(|it| it.is_none()));
    }

    #[tokio::test]
    async fn a_drain_is_not_believed_if_another_run_may_have_served_the_hosts_since() {
        let scratch = tempfile::tempdir().unwrap();
        let [path, other] = ["nbd", "other"].map(|name| scratch.path().join(name));
        for next in [&path, &other] {
            let (address, _) = stop_at(&path).await;
            std::fs::remove_file(&path).unwrap();
            drop(UnixListener::bind(&path).unwrap());
            let bequest = address.inherit().unwrap();
            assert_eq!(Sockets::open(&[NbdAddress::Unix(next)], bequest).await.unwrap().2, None);
            assert!(UnixStream::connect(next).is_err(), "nothing holds the new socket");
        }
    }
}
