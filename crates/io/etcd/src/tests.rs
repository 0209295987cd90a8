use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::*;

const RENEWED: (u16, &str) = (200, r#"{"result":{"TTL":"4"}}"#);

/// Gives these answers in turn, and then stops listening.
fn serve(listener: TcpListener, answers: impl IntoIterator<Item = (u16, &'static str)>) {
    for ((status, body), stream) in answers.into_iter().zip(listener.incoming()) {
        let mut stream = stream.unwrap();
        BufReader::new(&stream).read_until(b'}', &mut Vec::new()).unwrap();
        let head = format!("connection: close\r\ncontent-length: {}", body.len());
        write!(stream, "HTTP/1.1 {status} -\r\n{head}\r\n\r\n{body}").unwrap();
    }
}

fn client_of<const MEMBERS: usize>() -> (Client, [TcpListener; MEMBERS]) {
    let listeners = [(); MEMBERS].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = listeners.iter().map(|it| format!("http://{}", it.local_addr().unwrap())).collect();
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
    (Client::new(agent.into(), urls, Duration::from_secs(60)), listeners)
}

fn renew(client: &Client) -> bool {
    client.hold(LeaseId(1), Duration::from_secs(4)).is_ok()
}

#[test]
fn after_one_failure_a_client_turns_to_a_member_that_answers() {
    let (client, [broken @ .., sound]) = client_of::<4>();
    for listener in broken {
        std::thread::spawn(move || listener.incoming().for_each(drop));
    }
    std::thread::spawn(|| serve(sound, std::iter::repeat(RENEWED)));

    let members = Vec::from_iter(client.each_member());
    assert_eq!([renew(&members[2]), renew(&members[3])], [false, true]);
    assert_eq!([renew(&client), renew(&client)], [false, true]);
}

#[test]
fn a_client_keeps_to_the_nearest_member_when_another_has_granted_its_lease_first() {
    let (client, [nearest, other]) = client_of();
    let unknown = (200, r#"{"result":{}}"#);
    let exists = (412, r#"{"message":"etcdserver: lease already exists"}"#);
    std::thread::spawn(move || serve(nearest, [unknown, exists, RENEWED]));
    std::thread::spawn(move || other.incoming().for_each(drop));

    renew(&client.each_member().next().unwrap());
    assert!(renew(&client));
}
