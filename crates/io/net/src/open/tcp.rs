//! Suits TCP to a path of a millisecond or two, on which every delay is some host's.

use std::os::fd::AsRawFd;
use std::sync::Once;
use std::{fs, io};

use rustix::net::sockopt;
use tokio::net::TcpStream;

use crate::paths::Segments;

/// Linux has it from 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

/// A lone packet that is lost is otherwise sent again after 200 ms. The kernel refuses less than two
/// of its ticks, so these are tried in turn.
const RETRANSMIT_AFTER_US: [libc::c_int; 2] = [5_000, 20_000];

const SLOW_START: &str = "/proc/sys/net/ipv4/tcp_slow_start_after_idle";

pub(super) fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    if stream.peer_addr()?.ip().to_canonical().is_loopback() {
        // There is no path to share, yet BBR holds data back for milliseconds. Every kernel lets any
        // process choose Reno. See `journal/cuts-in-a-lane.md`.
        _ = sockopt::set_tcp_congestion(stream, "reno");
    } else {
        let retransmits_soon = retransmit_soon(stream);
        static ADVICE: Once = Once::new();
        ADVICE.call_once(|| advise(stream, retransmits_soon));
    }
    Ok(())
}

#[allow(unsafe_code)]
fn retransmit_soon(stream: &TcpStream) -> bool {
    RETRANSMIT_AFTER_US.into_iter().any(|micros| {
        let (value, len) = ((&raw const micros).cast(), size_of_val(&micros) as libc::socklen_t);
        // SAFETY: the descriptor is open, and the kernel reads `len` bytes of `micros`.
        unsafe {
            libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, len) == 0
        }
    })
}

/// What the stream has sent since it opened. The counts wrap. A segment that turned out to have arrived
/// twice was late and not lost.
#[allow(unsafe_code)]
pub(crate) fn segments(stream: &TcpStream) -> Segments {
    // SAFETY: all its fields are integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (fd, value) = (stream.as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes to `info`.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut len) };
    let resent = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
    Segments { sent: info.tcpi_data_segs_out, resent }
}

/// Names what only the machine's administrator can set.
fn advise(stream: &TcpStream, retransmits_soon: bool) {
    if !retransmits_soon {
        tracing::info!(
            "on this kernel a lost packet can delay requests for 0.2 s, unless the routes to the \
             other machines have `rto_min 5ms quickack 1`"
        );
    }
    let is_exempt = sockopt::tcp_congestion(stream).is_ok_and(|name| name.starts_with("bbr"));
    if !is_exempt && fs::read(SLOW_START).is_ok_and(|setting| setting != b"0\n") {
        tracing::warn!(
            "a large write that follows a pause will take several round trips; set \
             net.ipv4.tcp_slow_start_after_idle=0"
        );
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[allow(unsafe_code)]
    fn least_timeout(stream: &TcpStream) -> Option<libc::c_int> {
        let (mut micros, mut len) = (0_i32, size_of::<libc::c_int>() as libc::socklen_t);
        let (fd, value) = (stream.as_raw_fd(), (&raw mut micros).cast());
        // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes to `micros`.
        let result =
            unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, &mut len) };
        (result == 0).then_some(micros)
    }

    #[tokio::test]
    async fn a_connection_within_one_machine_is_not_paced() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tune(&stream).unwrap();
        assert_eq!(sockopt::tcp_congestion(&stream).unwrap(), "reno");
    }

    #[tokio::test]
    async fn a_kernel_that_has_the_option_retransmits_within_milliseconds() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        assert_eq!(retransmit_soon(&stream), least_timeout(&stream).is_some());
        assert!(least_timeout(&stream) <= Some(20_000));
    }
}
