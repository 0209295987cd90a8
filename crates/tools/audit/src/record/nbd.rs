//! Just enough of an NBD client: fixed newstyle, `NBD_OPT_GO` and simple replies.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::net::sockopt;

const GREETING: &[u8; 16] = b"NBDMAGICIHAVEOPT";
const FIXED_NEWSTYLE: u32 = 1;
const OPT_GO: u32 = 7;
const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const REP_ACK: u32 = 1;
const REP_ERROR_BIT: u32 = 1 << 31;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;

/// Well past the 10 s promise, so that a late answer is told apart from none.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// A machine that loses power closes nothing. Without probes, a client would sit out
/// [`GIVE_UP_AFTER`], and the faults that follow would meet no load.
const PROBE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) enum Command {
    Read = 0,
    Write = 1,
    Trim = 4,
    WriteZeroes = 6,
}

pub(super) struct Connection {
    stream: File,
}

impl Connection {
    pub(super) fn open(address: SocketAddr, export: &str) -> io::Result<Connection> {
        let stream = TcpStream::connect_timeout(&address, GIVE_UP_AFTER)?;
        stream.set_nodelay(true)?;
        sockopt::set_tcp_keepidle(&stream, PROBE_EVERY)?;
        sockopt::set_tcp_keepintvl(&stream, PROBE_EVERY)?;
        sockopt::set_tcp_keepcnt(&stream, GIVE_UP_AFTER.div_duration_f32(PROBE_EVERY) as u32)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        Connection::over(stream.into(), export)
    }

    pub(super) fn over(socket: OwnedFd, export: &str) -> io::Result<Connection> {
        for direction in [sockopt::Timeout::Recv, sockopt::Timeout::Send] {
            sockopt::set_socket_timeout(&socket, direction, Some(GIVE_UP_AFTER))?;
        }
        let mut connection = Connection { stream: socket.into() };
        connection.negotiate(export)?;
        Ok(connection)
    }

    fn negotiate(&mut self, export: &str) -> io::Result<()> {
        expect(self.take::<18>()?.starts_with(GREETING), "not a newstyle NBD server")?;
        let length = export.len() as u32;
        let go: [&[u8]; 7] = [
            &FIXED_NEWSTYLE.to_be_bytes(),
            b"IHAVEOPT",
            &OPT_GO.to_be_bytes(),
            &(length + 6).to_be_bytes(),
            &length.to_be_bytes(),
            export.as_bytes(),
            &0u16.to_be_bytes(),
        ];
        self.stream.write_all(&go.concat())?;
        loop {
            expect(u64::from_be_bytes(self.take()?) == OPTION_REPLY_MAGIC, "bad option reply")?;
            expect(self.take_u32()? == OPT_GO, "reply to another option")?;
            let (kind, length) = (self.take_u32()?, self.take_u32()?);
            let mut body = Vec::new();
            (&self.stream).take(length.into()).read_to_end(&mut body)?;
            if kind & REP_ERROR_BIT != 0 {
                let reason = String::from_utf8_lossy(&body);
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason));
            }
            if kind == REP_ACK {
                return Ok(());
            }
        }
    }

    /// Never sets FUA and never flushes: every acknowledged write is promised durable without.
    pub(super) fn send(
        &mut self,
        cookie: u64,
        command: Command,
        offset: u64,
        length: u32,
        payload: &[u8],
    ) -> io::Result<()> {
        let request: [&[u8]; 7] = [
            &REQUEST_MAGIC.to_be_bytes(),
            &0u16.to_be_bytes(),
            &(command as u16).to_be_bytes(),
            &cookie.to_be_bytes(),
            &offset.to_be_bytes(),
            &length.to_be_bytes(),
            payload,
        ];
        self.stream.write_all(&request.concat())
    }

    /// Returns the next reply's NBD error number and its cookie.
    pub(super) fn receive(&mut self) -> io::Result<(u32, u64)> {
        expect(self.take_u32()? == SIMPLE_REPLY_MAGIC, "bad reply")?;
        Ok((self.take_u32()?, u64::from_be_bytes(self.take()?)))
    }

    /// What follows the reply to a read that succeeded.
    pub(super) fn receive_data(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut data = vec![0; length];
        self.stream.read_exact(&mut data).map(|()| data)
    }

    fn take_u32(&mut self) -> io::Result<u32> {
        self.take().map(u32::from_be_bytes)
    }

    fn take<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.stream.read_exact(&mut bytes)?;
        Ok(bytes)
    }
}

pub(super) fn expect(condition: bool, complaint: &str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, complaint)) }
}
