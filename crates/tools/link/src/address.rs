//! A caller names itself and its target in the loopback address that it dials. So the link needs
//! one listener, however many pairs of processes there are.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

const CALLER_BITS: u32 = 11;
const TARGET_BITS: u32 = 12;

/// A caller's number is below this, and a target's is below twice this.
pub const CALLERS_MAX: u16 = 1 << CALLER_BITS;

const FIRST: u32 = Ipv4Addr::new(127, 128, 0, 0).to_bits();

/// What the end numbered `from` dials to reach the one numbered `to`, through a link at `port`.
pub fn address(port: u16, from: u16, to: u16) -> SocketAddr {
    assert!(from < CALLERS_MAX && to < 2 * CALLERS_MAX, "no address stands for {from} to {to}");
    (Ipv4Addr::from_bits(FIRST | u32::from(from) << TARGET_BITS | u32::from(to)), port).into()
}

/// The numbers of the caller and of its target.
pub(crate) fn numbers(dialled: IpAddr) -> Option<(u16, u16)> {
    let IpAddr::V4(dialled) = dialled else { return None };
    let bits =
        Some(dialled.to_bits() ^ FIRST).filter(|it| it >> (CALLER_BITS + TARGET_BITS) == 0)?;
    Some(((bits >> TARGET_BITS) as u16, (bits % (1 << TARGET_BITS)) as u16))
}

#[test]
fn only_the_upper_half_of_loopback_stands_for_pairs() {
    for (from, to) in [(0, 0), (1, 2), (CALLERS_MAX - 1, 7), (7, 2 * CALLERS_MAX - 1)] {
        let ip = address(1, from, to).ip();
        assert!(ip.is_loopback());
        assert_eq!(numbers(ip), Some((from, to)));
    }
    for other in ["127.0.0.1", "10.128.0.1", "255.128.0.1", "::1"] {
        assert_eq!(numbers(other.parse().unwrap()), None);
    }
}
