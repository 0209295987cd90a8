//! Callers that are broken, idle or greedy get a clear end, and harm no other host.

use std::io::{Read, Write};

use bytes::Buf;
use twinsite_nvme::TRANSFER_MAX;
use twinsite_nvme::command::{Command, io};

use super::*;
use crate::harness::noise;

/// The type of the PDU by which a controller ends a connection.
const TERMINATION: u8 = 3;

/// Returns all that the gateway says before it hangs up.
fn last_words(mut stream: TcpStream) -> Vec<u8> {
    let mut words = Vec::new();
    let ending = stream.read_to_end(&mut words).map_err(|it| it.kind());
    assert!(matches!(ending, Ok(_) | Err(std::io::ErrorKind::ConnectionReset)), "{ending:?}");
    words
}

#[test]
fn bad_callers_are_ended_while_a_good_one_goes_on() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("volume set v --access shared").succeeds();
    let [good, bad] = ["good", "bad"].map(|name| register(&lab, name, "a", ""));
    ["good", "bad"].into_iter().for_each(|name| attach(&lab, "v", name));
    let mut path = Path::open(&lab, "a", &good, "v");
    let idle = Vec::from_iter((0..100).map(|_| dial(&lab, "a")));
    let silent =
        Path::open(&lab, "a", &Host { keep_alive: Duration::from_secs(2), ..bad.clone() }, "v");

    let oversized = vec![4, 0, 72, 72, 0xff, 0xff, 0xff, 0x7f];
    for nonsense in [oversized, noise(1, 4096)] {
        let Path { admin: _admin, io, .. } = Path::open(&lab, "a", &bad, "v");
        for mut stream in [dial(&lab, "a"), io.into_parts().0] {
            stream.write_all(&nonsense).unwrap();
            assert_eq!(last_words(stream).first(), Some(&TERMINATION));
        }
    }

    // These fill their queues, and then neither read the replies nor send the data.
    let greedy = [io::READ, io::READ, io::WRITE, io::WRITE].map(|opcode| {
        let Path { admin, io, id } = Path::open(&lab, "a", &bad, "v");
        let (mut stream, mut queue) = io.into_parts();
        let data = Bytes::from(vec![9; if opcode == io::WRITE { TRANSFER_MAX } else { 0 }]);
        for _ in 1..QUEUE_SIZE_MAX {
            queue.submit(Command::blocks(opcode, id, 0, TRANSFER_MAX), data.clone());
        }
        let len = queue.link().unsent();
        stream.write_all(&queue.link().output().copy_to_bytes(len)).unwrap();
        (admin, stream)
    });
    for byte in 0..100 {
        assert_eq!((path.write(byte), path.read()), (Status::SUCCESS, byte));
    }
    for stream in idle.into_iter().chain([silent.admin.into_parts().0]) {
        assert_eq!(last_words(stream).first(), Some(&TERMINATION));
    }
    assert_eq!(path.read(), 99);
    drop(greedy);
    assert_eq!(path.write(100), Status::SUCCESS);
}
