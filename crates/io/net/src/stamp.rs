//! When bytes really arrived, so that the time it takes to notice them is not added to their delay.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};

/// A stamp older than this is more likely to show a jump of the wall clock.
const OLDEST_STAMP: Duration = Duration::from_secs(1);

/// Has the kernel note when bytes reach this socket, for [`receive`].
pub fn stamp_arrivals(socket: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(socket, sockopt::ReceiveTimestampns, &true)?)
}

/// Reads, and says how long the newest of the bytes had been waiting.
pub fn receive(socket: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, Duration)> {
    let mut control = [0; 64];
    let mut buffers = [IoSliceMut::new(buffer)];
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::empty())?;
    let age = message.cmsgs()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestampns(stamp) => {
            (SystemTime::UNIX_EPOCH + Duration::from(stamp)).elapsed().ok()
        }
        _ => None,
    });
    Ok((message.bytes, age.filter(|age| *age < OLDEST_STAMP).unwrap_or_default()))
}
