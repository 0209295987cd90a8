//! Waits long for a gateway that lives, since an operator's limit can put a request off for minutes.

use std::io::{self, ErrorKind, Read, Write};
use std::path::Path;

use crate::{Connection, Gateway, Stream, TIMEOUT};

/// They add up to an hour in which the connection has moved no byte.
const TIMEOUTS_MAX: u64 = 3600 / TIMEOUT.as_secs();

impl Gateway<'_> {
    /// After each timeout the connection goes on waiting if the gateway answers a new one.
    pub(crate) fn make_patient(&self, Connection(stream): Connection) -> Connection {
        let (address, folder) = (self.address.to_owned(), self.certificates.map(Path::to_owned));
        let is_alive =
            move || Gateway { address: &address, certificates: folder.as_deref() }.reach().is_ok();
        Connection(Box::new(Patient { stream, is_alive }))
    }
}

struct Patient<F> {
    stream: Box<dyn Stream>,
    is_alive: F,
}

impl<F: FnMut() -> bool> Patient<F> {
    fn retry<T>(
        &mut self,
        mut call: impl FnMut(&mut dyn Stream) -> io::Result<T>,
    ) -> io::Result<T> {
        for _ in 1..TIMEOUTS_MAX {
            match call(&mut *self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock && (self.is_alive)() => {}
                result => return result,
            }
        }
        call(&mut *self.stream)
    }
}

impl<F: FnMut() -> bool> Read for Patient<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry(|it| it.read(buffer))
    }
}

impl<F: FnMut() -> bool> Write for Patient<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry(|it| it.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry(|it| it.flush())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    /// The first end times out at once.
    fn pair() -> (Box<dyn Stream>, UnixStream) {
        let (client, gateway) = UnixStream::pair().unwrap();
        client.set_nonblocking(true).unwrap();
        (Box::new(client), gateway)
    }

    #[test]
    fn a_reply_is_awaited_for_as_long_as_the_gateway_lives() {
        let ((stream, mut gateway), mut timeouts) = (pair(), 0);
        let is_alive = move || {
            timeouts += 1;
            if timeouts == 3 {
                gateway.write_all(b"late").unwrap();
            }
            timeouts <= 3
        };
        let mut connection = Connection(Box::new(Patient { stream, is_alive }));
        assert_eq!(connection.take(4).unwrap(), b"late");
        assert_eq!(connection.take(1).unwrap_err().to_string(), "the gateway does not answer");
    }

    #[test]
    fn a_gateway_that_answers_only_handshakes_is_given_up() {
        let ((stream, _gateway), mut timeouts) = (pair(), 0);
        let is_alive = move || {
            timeouts += 1;
            assert!(timeouts < 1000, "it waits for ever");
            true
        };
        let mut connection = Connection(Box::new(Patient { stream, is_alive }));
        assert_eq!(connection.take(1).unwrap_err().to_string(), "the gateway does not answer");
    }

    #[test]
    fn a_write_waits_for_a_live_gateway_to_take_it() {
        let ((stream, mut gateway), mut taken) = (pair(), 0);
        let is_alive = || {
            taken += gateway.read(&mut vec![0; 1 << 20]).unwrap();
            true
        };
        Patient { stream, is_alive }.write_all(&vec![1; 16 << 20]).unwrap();
        assert_eq!(taken + gateway.read_to_end(&mut Vec::new()).unwrap(), 16 << 20);
    }
}
