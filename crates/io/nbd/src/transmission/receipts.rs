//! How many of its replies a client may not have read. NBD has no word for that, so it is inferred.

use super::stream::Stream;

/// The size of the shortest reply.
const REPLY_MIN: u64 = 16;

/// How many replies a client's machine or a proxy is presumed to hold unread, where nothing shows it. That many fill
/// the receive buffer of 128 KiB that Linux starts with.
pub const UNSEEN_REPLIES: u64 = 8192;

/// If a cookie has not come back after so many further replies, a newer one is watched.
const WATCH_FOR: u64 = 512;

/// A client uses a cookie again only after it has read the reply that had it, and so all earlier ones.
#[derive(Default)]
pub(super) struct Receipts {
    posted: u64,
    read: u64,
    /// A reply's cookie, and how many replies there had been with it.
    watched: Option<(u64, u64)>,
}

impl Receipts {
    pub(super) fn note_reply(&mut self, cookie: u64) {
        self.posted += 1;
        if self.watched.is_none_or(|(_, posted)| self.posted - posted > WATCH_FOR) {
            self.watched = Some((cookie, self.posted));
        }
    }

    /// The upper half of the cookies of Linux's client counts the uses of the lower half.
    pub(super) fn note_request(&mut self, cookie: u64) {
        let is_reused =
            |(old, _): &mut (u64, u64)| [0, 1 << 32].contains(&cookie.wrapping_sub(*old));
        if let Some((_, posted)) = self.watched.take_if(is_reused) {
            self.read = posted;
        }
    }

    /// At most so many of the last replies are unread, of which `unsent` have yet to be written to `stream`.
    pub(super) fn unread(&self, stream: &Stream, is_direct: bool, unsent: usize) -> u64 {
        let by_socket = stream.socket.undelivered().map_or(u64::MAX, |bytes| {
            let unseen = if is_direct { 0 } else { UNSEEN_REPLIES };
            unsent as u64 + bytes.div_ceil(REPLY_MIN) + unseen
        });
        by_socket.min(self.posted - self.read)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::net::UnixStream;

    use super::super::Transport;
    use super::*;

    fn after(replies: u64) -> Receipts {
        let mut receipts = Receipts::default();
        (0..replies).for_each(|cookie| receipts.note_reply(cookie));
        receipts
    }

    #[test]
    fn a_unix_socket_shows_what_is_unread_until_its_client_closes() {
        let (mut ours, mut client) = UnixStream::pair().unwrap();
        ours.write_all(&[0; 100 * REPLY_MIN as usize]).unwrap();
        let stream = Stream::new(Transport::Unix(ours.try_clone().unwrap().into()), None);
        let receipts = after(50_000);
        assert!((103..1000).contains(&receipts.unread(&stream, true, 3)));
        client.read_exact(&mut [0; 100 * REPLY_MIN as usize]).unwrap();
        assert_eq!(receipts.unread(&stream, true, 3), 3);
        assert_eq!(receipts.unread(&stream, false, 0), UNSEEN_REPLIES);
        ours.write_all(&[0; REPLY_MIN as usize]).unwrap();
        drop(client);
        assert_eq!(receipts.unread(&stream, true, 0), 50_000);
    }

    #[test]
    fn over_tcp_only_a_cookie_that_comes_back_shows_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ours = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = Stream::new(Transport::Tcp(ours.into()), None);
        assert_eq!(after(50_000).unread(&stream, false, 0), UNSEEN_REPLIES);
        for (cookie, unread) in [(10, 10), (0, 9), (1 << 32, 9)] {
            let mut receipts = after(10);
            receipts.note_request(cookie);
            assert_eq!(receipts.unread(&stream, false, 0), unread, "{cookie}");
        }
    }
}
