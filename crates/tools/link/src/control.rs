//! Talking to a running `twinsite link`.
//!
//! There is one request, and connecting makes it: the link reads its cuts file again, and answers
//! with its counters, as JSON, once those cuts are in force.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use crate::Stats;

const PATIENCE: Duration = Duration::from_secs(10);

/// Makes the request without waiting for the answer.
pub fn notify(control: SocketAddr) -> io::Result<()> {
    TcpStream::connect_timeout(&control, PATIENCE).map(drop)
}

pub fn synchronize(control: SocketAddr) -> io::Result<Stats> {
    let link = TcpStream::connect_timeout(&control, PATIENCE)?;
    link.set_read_timeout(Some(PATIENCE))?;
    Ok(serde_json::from_reader(io::BufReader::new(link))?)
}
