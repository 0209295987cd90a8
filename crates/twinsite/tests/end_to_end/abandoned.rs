//! A command whose caller has gone is not begun, can be settled, and undoes no later write.

use std::fs;
use std::io::{Read, Write, copy};
use std::net::{Shutdown, TcpListener, TcpStream};

use crate::harness::{Expect, KIB, Lab, TWINSITE};

fn with_snapshot(flags: &str) -> Lab {
    let lab = Lab::up(flags);
    lab.add_volume("v", "g", "a", "1MiB");
    lab.admin("snapshot create s --group g").succeeds();
    lab
}

fn dial(lab: &Lab) -> TcpStream {
    TcpStream::connect(lab.manifest()["api"].as_str().unwrap().replace("http://", "")).unwrap()
}

fn request(lab: &Lab, route: &str, body: &str) -> TcpStream {
    request_with(lab, route, "", body)
}

fn request_with(lab: &Lab, route: &str, headers: &str, body: &str) -> TcpStream {
    let token = fs::read_to_string(lab.path("lab/credentials/token")).unwrap();
    let mut stream = dial(lab);
    let request = format!(
        "{route} HTTP/1.1\r\n{headers}authorization: Bearer {}\r\nconnection: close\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        token.trim(),
        body.len()
    );
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn answer(mut stream: TcpStream) -> String {
    let mut answer = String::new();
    _ = stream.read_to_string(&mut answer);
    answer
}

#[test]
fn a_rollback_undoes_nothing_that_an_old_connection_has_written_since_its_date() {
    let lab = with_snapshot("--catalog embedded");
    let mut host = lab.connect("b", "v");
    host.write(0, &[1; 4096]).unwrap();
    let dated = answer(request(&lab, "POST /v1/groups/g/rollback/date", r#"{"snapshot":"s"}"#));
    let (_, dated) = dated.split_once("\r\n\r\n").unwrap();
    host.write(0, &[2; 4096]).unwrap();
    let late = answer(request(&lab, "POST /v1/groups/g/rollback", dated));
    assert!(late.starts_with("HTTP/1.1 412"), "{late}");
    assert_eq!(host.read(0, 4096).unwrap(), [2; 4096]);
}

/// Passes one connection on, until its purge has come. That reaches a paused manager, and the caller's
/// close never does.
fn hold_up_a_purge(lab: &Lab, listener: &TcpListener) -> TcpStream {
    let (mut caller, mut manager) = (listener.accept().unwrap().0, dial(lab));
    let (mut replies, mut back) = (manager.try_clone().unwrap(), caller.try_clone().unwrap());
    std::thread::spawn(move || copy(&mut replies, &mut back));
    let mut buffer = [0; 8192];
    loop {
        let len = caller.read(&mut buffer).unwrap();
        assert!(len > 0, "the caller has given up early");
        let is_purge = buffer.starts_with(b"DELETE");
        if is_purge {
            lab.control("pause manager-0").succeeds();
        }
        manager.write_all(&buffer[..len]).unwrap();
        if is_purge {
            caller.shutdown(Shutdown::Both).unwrap();
            return manager;
        }
    }
}

#[test]
fn a_purge_whose_outcome_was_unknown_is_never_begun_by_a_paused_manager_or_by_its_successor() {
    let lab = with_snapshot("");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let api = format!("--api http://{}", listener.local_addr().unwrap());
    let args = format!("{api} --credential lab/credentials/token volume delete v --purge --force");
    let mut purge = lab.run(TWINSITE, &args);
    let purge = std::thread::spawn(move || purge.output().unwrap().stderr);
    let _open = hold_up_a_purge(&lab, &listener);
    let error = String::from_utf8(purge.join().unwrap()).unwrap();
    let settle = error.split('`').find_map(|it| it.strip_prefix("twinsite ")).expect(&error);
    let data = lab.fill("a", "v", 0, 4 * KIB);
    let has_successor = lab.manifest()["apis"].as_array().unwrap().len() > 1;
    // Only the manager that issued the ticket knows that a missing record has not been lost.
    let expect_no_beginning = || {
        let said = lab.admin(settle).output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        assert!(
            said.contains("is void") || has_successor && said.contains("no longer begin"),
            "{said}"
        );
    };
    if has_successor {
        expect_no_beginning();
    }
    lab.control("resume manager-0").succeeds();
    // It waits for all that the purge would.
    crate::harness::eventually("a manager makes changes", || {
        lab.admin("volume grow v --size 2MiB").output().unwrap().status.success()
    });
    lab.expect_contents("b", "v", &data);
    expect_no_beginning();
}

#[test]
fn a_manager_that_was_paused_carries_out_no_command_that_has_been_given_up() {
    let lab = with_snapshot("--catalog embedded");
    let send = |route, body| request(&lab, route, body);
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

#[test]
fn a_rollback_that_was_cut_off_is_settled_even_after_another() {
    let lab = with_snapshot("--catalog embedded");
    let ticket = answer(request(&lab, "POST /v1/commands", r#"{"valid_for_seconds":300}"#));
    let id = ticket.rsplit('"').nth(1).unwrap();
    // The command then waits for the gateways after the shards have carried it out.
    let gateways = |verb| {
        for site in ["a", "b"] {
            lab.control(&format!("{verb} {site}-gateway-0")).succeeds();
        }
    };
    gateways("pause");
    let route = "POST /v1/groups/g/rollback";
    let header = format!("twinsite-command: {id}\r\n");
    let _open = request_with(&lab, route, &header, r#"{"snapshot":"s"}"#);
    let events = || lab.admin("events").succeeds();
    crate::harness::eventually("it has been carried out", || events().contains("rolled back"));
    lab.control("kill manager-0").succeeds();
    gateways("resume");
    lab.control("start manager-0").succeeds();
    lab.wait_in_sync();
    lab.admin("group rollback g --to s").succeeds();
    assert_eq!(lab.report(&format!("command settle {id}"))["outcome"], "done");
}
