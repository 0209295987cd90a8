//! What a sound client's write must not wait for.

use super::*;

fn reads(count: usize) -> Vec<u8> {
    let mut read = Vec::new();
    header(READ, 0, 4096).encode(&mut read);
    read.repeat(count)
}

#[test]
fn a_first_write_waits_for_the_writes_of_an_older_connection_and_for_no_read_after_them() {
    for (before, writes) in [(0, 0), (3, 1)] {
        with_server(async |recorder, address| {
            recorder.holds_reads.set(true);
            let mut old = connect(address).await;
            let queue = [reads(before), request(WRITE, OLD).repeat(writes), reads(64)];
            old.write_all(&queue.concat()).await.unwrap();
            recorder.until(|_| !recorder.held.borrow().is_empty()).await;
            let mut new = connect(address).await;
            new.write_all(&request(WRITE, NEW)).await.unwrap();
            let answers = (0..before).map(|_| Answer::Read(vec![Chunk::Zero(4096)]));
            for answer in answers.chain((0..writes).map(|_| Answer::Written)) {
                recorder.until(|_| !recorder.held.borrow().is_empty()).await;
                // The pause gives the new write time to overtake.
                tokio::time::sleep(Duration::from_millis(250)).await;
                recorder.held.borrow_mut().remove(0).send(Ok(answer));
            }
            recorder.until(|writes| writes.contains(&NEW)).await;
            assert_eq!(recorder.writes.take(), [vec![OLD; writes], vec![NEW]].concat());
        });
    }
}

/// A client that is due a check pauses in a write. It would hang if its reply began before it went on.
fn send_slowly(limits: Limits) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap();
    let listen = async || TcpListener::from_std(listener).unwrap().into();
    run_within(limits, listen, async |recorder| {
        let (mut client, mut write) = (connect(address).await, Vec::new());
        header(WRITE, 0, 16_384).encode(&mut write);
        write.extend([OLD; 16_384]);
        let probe = recorder.next_probe().await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        client.write_all(&write[..16_000]).await.unwrap();
        for _ in 0..20 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            assert_eq!(probe.checks_since_reply(), 0, "its reply has begun");
        }
        drop_all_that_arrives(&client, true);
        client.write_all(&write[16_000..]).await.unwrap();
        recorder.until(|writes| !writes.is_empty() || probe.checks_since_reply() > 0).await;
        assert!(recorder.writes.borrow().is_empty(), "it was taken from a silent machine");
        drop_all_that_arrives(&client, false);
        recorder.until(|writes| writes == [OLD]).await;
    });
}

#[test]
fn a_slow_sender_is_checked_only_when_its_write_is_whole() {
    send_slowly(Limits::default());
}

#[test]
#[should_panic(expected = "its reply has begun")]
fn known_issue_a_sender_is_checked_in_mid_write_if_there_is_no_room_to_read_ahead() {
    send_slowly(Limits { read_ahead_bytes: 0, ..Limits::default() });
}
