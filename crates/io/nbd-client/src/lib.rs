//! A blocking NBD client of a gateway, which makes claims and copies exports.

mod export;
mod patient;

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BufMut};
use rustls::{ClientConnection, StreamOwned};
use socket2::{SockRef, TcpKeepalive};
use twinsite_api::{Announcement, AnnouncementAnswer, ExportName, GuestStep, KeeperCall};
use twinsite_identity::{Credential, Identity, Role, server_name};
use twinsite_nbd::Terms;
use twinsite_nbd::wire::{handshake_flag, magic, option, option_reply};

pub use self::export::Export;

/// A gateway that runs answers sooner, even if the volume's group does not serve.
const TIMEOUT: Duration = Duration::from_secs(20);

/// A guest that has nothing to claim waits for no shard, and must start without the gateway.
const MENTION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("the gateway requires TLS: give --certificates")]
pub struct NeedsTls;

/// A survey lists the disks of all the guests of a machine.
const REPLY_MAX: usize = 16 << 20;

pub struct Gateway<'a> {
    /// `HOST:PORT`, or a path with a slash in it.
    pub address: &'a str,
    pub certificates: Option<&'a Path>,
}

pub enum Claimed {
    Granted(ExportName),
    /// The export has no holder, because everybody may write it. This is how the gateway says so.
    Shared(String),
}

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

impl Gateway<'_> {
    pub fn claim(&self, export: &ExportName, terms: Terms) -> anyhow::Result<Claimed> {
        let claim = || {
            let end = Instant::now() + TIMEOUT;
            let (kind, data) = loop {
                let reply = self.connect()?.ask(terms.option(), export.to_string().as_bytes())?;
                if reply.0 != option_reply::OVERDUE || Instant::now() > end {
                    break reply;
                }
            };
            let text = |from| String::from_utf8_lossy(data.get(from..).unwrap_or_default());
            match kind {
                option_reply::SERVER => Ok(Claimed::Granted(text(4).parse()?)),
                option_reply::POLICY => Ok(Claimed::Shared(text(0).into())),
                option_reply::UNSUPPORTED if terms.is_post_copy => {
                    bail!("that is not a gateway of twinsite 0.5 or later")
                }
                option_reply::UNSUPPORTED => {
                    bail!("that is not a gateway of twinsite 0.4 or later")
                }
                option_reply::TLS_REQUIRED => bail!(NeedsTls),
                _ => bail!("{}", text(0)),
            }
        };
        claim().with_context(|| format!("cannot claim {export} at {}", self.address))
    }

    pub fn announce(&self, announcement: &Announcement) -> anyhow::Result<AnnouncementAnswer> {
        let announce = || {
            let timeout = if announcement.needs_gateway() { TIMEOUT } else { MENTION_TIMEOUT };
            let (kind, data) = self
                .connect_within(timeout)?
                .ask(option::GUEST, &serde_json::to_vec(announcement)?)?;
            match (kind, String::from_utf8_lossy(&data)) {
                (option_reply::SERVER, _) => {
                    Ok(serde_json::from_slice(data.get(4..).unwrap_or_default())?)
                }
                // A gateway of 0.4.1 has made the claims at an earlier step.
                (_, text)
                    if announcement.step == GuestStep::Started
                        && text == Announcement::MALFORMED =>
                {
                    Ok(AnnouncementAnswer::default())
                }
                (option_reply::UNSUPPORTED, _) => {
                    bail!("that is not a gateway of twinsite 0.4.1 or later")
                }
                (option_reply::TLS_REQUIRED, _) => bail!(NeedsTls),
                (_, text) => bail!("{text}"),
            }
        };
        announce().with_context(|| format!("cannot claim them at {}", self.address))
    }

    /// Returns the JSON of the answer. A gateway of 0.4.1 has none.
    pub fn call(&self, call: &KeeperCall, timeout: Duration) -> anyhow::Result<Option<Vec<u8>>> {
        let ask = || {
            let (kind, data) =
                self.connect_within(timeout)?.ask(option::GUEST, &serde_json::to_vec(call)?)?;
            match (kind, String::from_utf8_lossy(&data)) {
                (option_reply::SERVER, _) => Ok(Some(data.get(4..).unwrap_or_default().into())),
                (option_reply::TLS_REQUIRED, _) => bail!(NeedsTls),
                (_, text) if text == Announcement::MALFORMED => Ok(None),
                (_, text) => bail!("{text}"),
            }
        };
        ask().with_context(|| format!("cannot ask the gateway at {}", self.address))
    }

    /// Fails unless a gateway answers there, and would talk to this client.
    pub fn reach(&self) -> anyhow::Result<()> {
        let reach = || self.connect()?.negotiate(option::STRUCTURED_REPLY, &[]).map(drop);
        reach().with_context(|| format!("cannot use {}", self.address))
    }

    fn connect(&self) -> anyhow::Result<Connection> {
        self.connect_within(TIMEOUT)
    }

    fn connect_within(&self, timeout: Duration) -> anyhow::Result<Connection> {
        let credential = self.certificates.map(Credential::load_folder).transpose()?;
        let mut connection =
            Connection(dial(self.address, timeout).context("no gateway can be reached there")?);
        connection.greet()?;
        match credential {
            Some(credential) => connection.start_tls(&credential),
            None => Ok(connection),
        }
    }
}

fn dial(address: &str, timeout: Duration) -> io::Result<Box<dyn Stream>> {
    if address.contains('/') {
        let socket = UnixStream::connect(address)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        return Ok(Box::new(socket));
    }
    let none = Err(ErrorKind::AddrNotAvailable.into());
    let socket = address.to_socket_addrs()?.fold(none, |tried: io::Result<_>, address| {
        tried.or_else(|_| TcpStream::connect_timeout(&address, timeout))
    })?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    socket.set_nodelay(true)?;
    // A gateway whose machine has restarted answers new connections, and says nothing on this one.
    let keepalive = TcpKeepalive::new().with_time(timeout).with_interval(timeout);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    Ok(Box::new(socket))
}

struct Connection(Box<dyn Stream>);

impl Connection {
    fn greet(&mut self) -> anyhow::Result<()> {
        let mut greeting = &self.take(18)?[..];
        let magics = (greeting.get_u64(), greeting.get_u64());
        ensure!(magics == (magic::GREETING, magic::OPTION), "the server does not speak NBD");
        Ok(self.0.write_all(&u32::from(handshake_flag::FIXED_NEWSTYLE).to_be_bytes())?)
    }

    fn start_tls(mut self, credential: &Credential) -> anyhow::Result<Connection> {
        let (kind, _) = self.ask(option::STARTTLS, &[])?;
        ensure!(kind == option_reply::ACK, "the server does not offer TLS");
        let mut tls = ClientConnection::new(credential.client(), server_name())?;
        tls.complete_io(&mut self.0).context("the TLS handshake failed")?;
        let role = Identity::of_peer(&tls)?.role();
        ensure!(matches!(role, Role::Gateway(..)), "the server's certificate is not a gateway's");
        Ok(Connection(Box::new(StreamOwned::new(tls, self.0))))
    }

    /// Sends an option, and returns the kind and the data of its first reply.
    fn ask(&mut self, code: u32, data: &[u8]) -> anyhow::Result<(u32, Vec<u8>)> {
        let mut bytes = Vec::new();
        bytes.put_u64(magic::OPTION);
        bytes.put_u32(code);
        bytes.put_u32(data.len() as u32);
        bytes.put_slice(data);
        self.0.write_all(&bytes)?;
        self.next_reply(code)
    }

    fn next_reply(&mut self, code: u32) -> anyhow::Result<(u32, Vec<u8>)> {
        let mut head = &self.take(20)?[..];
        let start = (head.get_u64(), head.get_u32());
        let (kind, len) = (head.get_u32(), head.get_u32() as usize);
        ensure!(
            start == (magic::OPTION_REPLY, code) && len <= REPLY_MAX,
            "the server's reply is malformed"
        );
        Ok((kind, self.take(len)?))
    }

    fn take(&mut self, len: usize) -> anyhow::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        match self.0.read_exact(&mut bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                bail!("the gateway does not answer")
            }
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                bail!("the gateway has hung up")
            }
            read => Ok(read.map(|()| bytes)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_guest_with_nothing_to_claim_does_not_wait_out_a_frozen_gateway() {
        let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, began) = (&frozen.local_addr().unwrap().to_string(), Instant::now());
        let announcement = Announcement::default();
        assert!(Gateway { address, certificates: None }.announce(&announcement).is_err());
        assert!(began.elapsed() < TIMEOUT);
    }
}
