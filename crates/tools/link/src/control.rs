//! The client for a running link's control port.
//!
//! There is one kind of request, and connecting makes it. The link reads its cuts file again, and
//! once those cuts are in force it answers with its counters as JSON.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use crate::Stats;

const TIMEOUT: Duration = Duration::from_secs(10);

/// Makes the request without waiting for the answer.
pub fn notify(control: SocketAddr) -> io::Result<()> {
    TcpStream::connect_timeout(&control, TIMEOUT).map(drop)
}

pub fn synchronize(control: SocketAddr) -> io::Result<Stats> {
    let link = TcpStream::connect_timeout(&control, TIMEOUT)?;
    link.set_read_timeout(Some(TIMEOUT))?;
    Ok(serde_json::from_reader(io::BufReader::new(link))?)
}
