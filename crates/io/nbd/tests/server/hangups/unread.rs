//! Clients that write while they leave their replies unread.

use super::*;

/// The kernel probes a closed window after about 6 s, and next after about 13.
#[test]
#[should_panic(expected = "the write has failed")]
fn known_issue_a_write_is_overdue_while_its_client_has_no_room_for_a_check() {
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
