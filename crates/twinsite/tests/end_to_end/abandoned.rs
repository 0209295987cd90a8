//! A command whose caller has gone is not begun.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use crate::harness::{Expect, KIB, Lab};

#[test]
fn a_manager_that_was_paused_carries_out_no_command_that_has_been_given_up() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    lab.admin("snapshot create s --group g").succeeds();
    let token = fs::read_to_string(lab.path("lab/credentials/token")).unwrap();
    let send = |route: &str, body: &str| {
        let api = lab.manifest()["api"].as_str().unwrap().replace("http://", "");
        let mut stream = TcpStream::connect(api).unwrap();
        let request = format!(
            "{route} HTTP/1.1\r\nauthorization: Bearer {}\r\nconnection: close\r\n\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
            token.trim(),
            body.len()
        );
        stream.write_all(request.as_bytes()).unwrap();
        stream
    };
    let answer = |mut stream: TcpStream| {
        let mut answer = String::new();
        _ = stream.read_to_string(&mut answer);
        answer
    };
    let rollback = ("POST /v1/groups/g/rollback", r#"{"snapshot":"s"}"#);

    lab.control("pause manager-0").succeeds();
    let abandoned = [rollback, ("DELETE /v1/groups/g/snapshots/s", "")].map(|(route, body)| {
        let stream = send(route, body);
        stream.shutdown(Shutdown::Write).unwrap();
        stream
    });
    let data = lab.fill("a", "v", 0, 4 * KIB);
    lab.control("resume manager-0").succeeds();
    drop(abandoned.map(answer));
    // It waits for all that the abandoned commands would.
    lab.admin("snapshot create later --group g").succeeds();
    assert!(!lab.admin("events").succeeds().contains("rollback"));
    lab.expect_contents("b", "v", &data);

    assert!(answer(send(rollback.0, rollback.1)).starts_with("HTTP/1.1 200"));
}
