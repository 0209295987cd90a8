use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use super::*;

const TICKET: Option<(u16, &str)> = Some((200, r#"{"id":"7"}"#));

/// Sends a command to a manager that gives these replies in turn, or hangs up. Also returns the heads
/// of the requests.
fn command_against(replies: &[Option<(u16, &str)>]) -> (Result<(), Error>, Vec<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let client = Client::new(&address, Access::Token("token".to_owned()));
    let answer = |reply: &Option<(u16, &str)>| {
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        let lines = (&mut stream).lines().map(|line| line.unwrap().to_lowercase());
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let len = head.iter().find_map(|it| it.strip_prefix("content-length: ")).unwrap();
        stream.read_exact(&mut vec![0; len.parse().unwrap()]).unwrap();
        if let Some((status, body)) = reply {
            let head = format!("HTTP/1.1 {status} -\r\nconnection: close\r\ncontent-length");
            write!(stream.get_mut(), "{head}: {}\r\n\r\n{body}", body.len()).unwrap();
        }
        head.join("\n")
    };
    std::thread::scope(|scope| {
        let command = scope.spawn(|| client.post_empty("rebalance", Some(CHANGE_TIMEOUT)));
        let heads = replies.iter().map(answer).collect();
        (command.join().unwrap(), heads)
    })
}

#[test]
fn a_change_that_gets_no_answer_has_failed_only_if_it_was_never_sent() {
    let client = Client::new("127.0.0.1:0", Access::Token("token".to_owned()));
    assert!(matches!(client.rebalance(), Err(Error::Unreachable { .. })));
    assert!(matches!(command_against(&[None]).0, Err(Error::Unreachable { .. })));

    let began = Instant::now();
    let error = command_against(&[TICKET, None]).0.unwrap_err();
    assert!(matches!(error, Error::OutcomeUnknown { .. }));
    assert!(error.to_string().contains("`twinsite command settle 7`"), "{error}");
    assert!(began.elapsed() >= Duration::from_secs(5), "its ticket was still good");
}

#[test]
fn a_command_whose_ticket_has_lapsed_is_sent_again_with_another() {
    let second = Some((200, r#"{"id":"8"}"#));
    let (outcome, heads) = command_against(&[TICKET, Some((410, "")), second, Some((200, "null"))]);
    outcome.unwrap();
    assert!(heads[1].contains("twinsite-command: 7") && heads[3].contains("twinsite-command: 8"));
}

#[test]
fn a_manager_without_tickets_gets_a_plain_command_with_no_body() {
    let (outcome, heads) = command_against(&[Some((404, "")), Some((200, "null"))]);
    outcome.unwrap();
    assert!(heads[1].contains("content-length: 0") && !heads[1].contains(COMMAND_HEADER));
}
