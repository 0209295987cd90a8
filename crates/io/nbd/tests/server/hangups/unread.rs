//! Clients that go on writing while they leave their replies unread.

use super::*;

const WRITES: usize = 200;
const LIMIT: usize = 64;

/// The test gets a client that has yet to read a reply, and the path of the socket.
fn with_deaf_client(
    limits: Limits,
    test: impl AsyncFnOnce(&Recorder, UnixStream, &std::path::Path),
) {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("nbd");
    let listen = async || Listener::Unix(UnixListener::bind(&path).unwrap());
    run_within(limits, listen, async |recorder| {
        recorder.writes_past_unread_reply.set(Some(LIMIT));
        let mut client = greet(UnixStream::connect(&path).await.unwrap()).await;
        let writes = request(WRITE, OLD).repeat(WRITES);
        tokio::select! {
            () = recorder.answer_until(|_| false) => {}
            () = async {
                client.write_all(&writes).await.unwrap();
                test(recorder, client, &path).await;
            } => {}
        }
    });
}

#[test]
fn writes_wait_for_their_client_to_read_its_replies_and_hold_up_no_other() {
    with_deaf_client(
        Limits { requests: 1, ..Limits::default() },
        async |recorder, mut client, path| {
            let mut other = greet(UnixStream::connect(path).await.unwrap()).await;
            other.write_all(&request(WRITE, NEW)).await.unwrap();
            recorder.until(|writes| writes.contains(&NEW)).await;
            assert_eq!(recorder.writes.borrow().len(), LIMIT + 1);
            client.read_exact(&mut [0; 16 * WRITES]).await.unwrap();
            assert_eq!(recorder.writes.borrow().len(), WRITES + 1);
        },
    );
}

/// It may read only when it has sent them all.
#[test]
fn they_do_not_wait_if_the_client_could_not_go_on_sending() {
    with_deaf_client(
        Limits { read_ahead_bytes: 0, ..Limits::default() },
        async |_, mut client, _| {
            client.read_exact(&mut [0; 16 * WRITES]).await.unwrap();
        },
    );
}

/// The kernel probes a closed window after about 6 s, and next after about 13.
#[test]
fn a_write_is_not_overdue_while_its_client_has_no_room_for_a_check() {
    with_server(async |recorder, address| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let (mut client, mut read) =
            (greet(socket.connect(address).await.unwrap()).await, Vec::new());
        header(READ, 0, 32_768).encode(&mut read);
        client.write_all(&read).await.unwrap();
        tokio::time::sleep(Duration::from_secs(8)).await;
        recorder.admission_probe.replace(Some(recorder.next_probe().await));
        recorder.has_deadline.set(true);
        client.write_all(&request(WRITE, OLD)).await.unwrap();
        tokio::time::sleep(Duration::from_secs(4)).await;
        recorder.has_deadline.set(false);
        let mut replies = [0; 16 + 32_768 + 16];
        tokio::select! {
            () = recorder.answer_until(|_| false) => {}
            read = client.read_exact(&mut replies) => assert!(read.is_ok()),
        }
        assert_eq!(replies.last_chunk(), Some(&[0; 12]), "the write has failed");
    });
}
