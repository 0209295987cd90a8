use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::*;

/// Answers every call as a renewal.
fn serve(listener: TcpListener) {
    let body = r#"{"result":{"TTL":"4"}}"#;
    for stream in listener.incoming() {
        let mut stream = stream.unwrap();
        BufReader::new(&stream).read_until(b'}', &mut Vec::new()).unwrap();
        let head = format!("connection: close\r\ncontent-length: {}", body.len());
        write!(stream, "HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}").unwrap();
    }
}

#[test]
fn after_one_failure_a_client_turns_to_a_member_that_answers() {
    let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = listeners.iter().map(|it| format!("http://{}", it.local_addr().unwrap())).collect();
    let [broken @ .., sound] = listeners;
    for listener in broken {
        std::thread::spawn(move || listener.incoming().for_each(drop));
    }
    std::thread::spawn(|| serve(sound));
    let agent = ureq::Agent::config_builder().proxy(None).build().into();
    let client = Client::new(agent, urls, Duration::from_secs(60));
    let renew = |it: &Client| it.hold(LeaseId(1), Duration::from_secs(4)).is_ok();

    let members = Vec::from_iter(client.each_member());
    assert_eq!([renew(&members[2]), renew(&members[3])], [false, true]);
    assert_eq!([renew(&client), renew(&client)], [false, true]);
}
