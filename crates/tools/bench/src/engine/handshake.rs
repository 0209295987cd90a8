//! The client's side of the NBD handshake.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytes::{Buf, BufMut};
use socket2::Socket;
use twinsite_nbd::wire::{handshake_flag, info, magic, option, option_reply};

use crate::target::Volume;

/// A gateway may hear of a new volume a little after the command that created it has returned.
const UNKNOWN_TIMEOUT: Duration = Duration::from_secs(5);
const UNKNOWN_RETRY: Duration = Duration::from_millis(50);

const TIMEOUT: Duration = Duration::from_secs(15);
const REPLY_MAX: usize = 64 << 10;

/// Returns a socket that is ready for requests, which will get simple replies.
pub(super) fn open(address: &str, volume: &Volume) -> anyhow::Result<Socket> {
    let open = || {
        let mut stream = connect(address)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        greet(&mut stream)?;
        let size = select(&mut stream, &volume.name)?;
        ensure!(size >= volume.used, "it has {size} bytes, and the run needs {}", volume.used);
        Ok(stream)
    };
    open().with_context(|| format!("cannot open volume {} at {address}", volume.name))
}

/// An address with a slash is the path of a Unix socket.
fn connect(address: &str) -> std::io::Result<Socket> {
    if address.contains('/') {
        return Ok(UnixStream::connect(address)?.into());
    }
    let stream = TcpStream::connect(address)?;
    twinsite_nbd::send_promptly(&stream)?;
    Ok(stream.into())
}

fn greet(stream: &mut Socket) -> anyhow::Result<()> {
    let mut greeting = &take(stream, 18)?[..];
    let magics = (greeting.get_u64(), greeting.get_u64());
    ensure!(magics == (magic::GREETING, magic::OPTION), "the server does not speak NBD");
    Ok(stream.write_all(&u32::from(handshake_flag::FIXED_NEWSTYLE).to_be_bytes())?)
}

/// Returns the size of the export.
fn select(stream: &mut Socket, name: &str) -> anyhow::Result<u64> {
    let began = Instant::now();
    let mut size = None;
    stream.write_all(&go(name))?;
    loop {
        let (kind, data) = reply(stream)?;
        let mut data = &data[..];
        match kind {
            option_reply::ACK => return size.context("the server did not give its size"),
            option_reply::INFO if data.try_get_u16()? == info::EXPORT => {
                size = Some(data.try_get_u64()?);
            }
            option_reply::INFO => {}
            option_reply::UNKNOWN if began.elapsed() < UNKNOWN_TIMEOUT => {
                std::thread::sleep(UNKNOWN_RETRY);
                stream.write_all(&go(name))?;
            }
            _ => bail!("the server says: {}", String::from_utf8_lossy(data)),
        }
    }
}

fn go(name: &str) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u64(magic::OPTION);
    bytes.put_u32(option::GO);
    bytes.put_u32(8 + name.len() as u32);
    bytes.put_u32(name.len() as u32);
    bytes.put_slice(name.as_bytes());
    bytes.put_u16(1);
    bytes.put_u16(info::BLOCK_SIZE);
    bytes
}

fn reply(stream: &mut Socket) -> anyhow::Result<(u32, Vec<u8>)> {
    let mut head = &take(stream, 20)?[..];
    let start = (head.get_u64(), head.get_u32());
    let (kind, len) = (head.get_u32(), head.get_u32() as usize);
    let well_formed = start == (magic::OPTION_REPLY, option::GO) && len <= REPLY_MAX;
    ensure!(well_formed, "the server's reply is malformed");
    Ok((kind, take(stream, len)?))
}

fn take(stream: &mut Socket, len: usize) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![0; len];
    stream.read_exact(&mut bytes)?;
    Ok(bytes)
}
