//! Ends a call whose manager has been replaced. One that is paused, cut off or without power does
//! not close the connection.

use std::io;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Duration;

use super::Client;
use crate::leader::{LeaderState, query_managers};

/// How often a call that is unanswered looks for a successor.
const PERIOD: Duration = Duration::from_secs(2);

impl Client {
    /// Runs `call` to the manager with this index, which was in `state`. A call that is given up keeps
    /// its thread until its connection or its timeout ends.
    pub(super) fn until_takeover<T: Send + 'static>(
        &self,
        (state, index): (LeaderState, usize),
        call: impl FnOnce() -> Result<T, ureq::Error> + Send + 'static,
    ) -> Result<T, ureq::Error> {
        if self.urls.len() == 1 {
            return call();
        }
        let term = match state {
            LeaderState::Active { term } | LeaderState::ReadOnlyLeader { term } => term,
            LeaderState::Isolated | LeaderState::Standby => 0,
        };
        let (done, outcome) = sync_channel(1);
        std::thread::Builder::new().spawn(move || drop(done.send(call())))?;
        loop {
            match outcome.recv_timeout(PERIOD) {
                Err(RecvTimeoutError::Timeout) => {}
                ended => return ended.expect("a call does not panic"),
            }
            let found = query_managers(&self.agent, &self.urls, self.token.as_deref());
            if found.iter().any(|it| it.0 > LeaderState::Active { term } && it.1 != index) {
                let reason = "another manager has taken over";
                let error = io::Error::new(io::ErrorKind::ConnectionAborted, reason);
                return outcome.try_recv().unwrap_or(Err(ureq::Error::Io(error)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::super::*;

    /// A manager that answers each request, given its first line, or leaves its connection open.
    fn manager(answer: impl Fn(&str) -> Option<String> + Send + 'static) -> String {
        manager_with_heads(move |line| answer(line).map(|body| ("200 OK", body)))
    }

    /// Each answer has its status and any further headers.
    fn manager_with_heads(
        answer: impl Fn(&str) -> Option<(&'static str, String)> + Send + 'static,
    ) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let Some(Ok(line)) = BufReader::new(&stream).lines().next() else { continue };
                if let Some((head, body)) = answer(&line) {
                    let head = format!("HTTP/1.1 {head}\r\nconnection: close\r\ncontent-length");
                    write!(stream, "{head}: {}\r\n\r\n{body}", body.len()).ok();
                }
                std::thread::spawn(move || stream.read_to_end(&mut Vec::new()));
            }
        });
        address
    }

    /// Makes a call at which the leader goes silent. Also returns how many calls its successor got.
    fn across_a_takeover(call: fn(&Client) -> Result<(), Error>) -> (Result<(), Error>, usize) {
        let calls = Arc::new([0, 0].map(AtomicUsize::new));
        let addresses = [0, 1].map(|index| {
            let calls = calls.clone();
            manager(move |line| {
                if line.contains("/v1/commands") {
                    return Some(r#"{"id":"1"}"#.to_owned());
                } else if !line.contains(LeaderState::PATH) {
                    calls[index].fetch_add(1, SeqCst);
                    return (index == 1).then(|| "null".to_owned());
                }
                let state = match (index, calls[0].load(SeqCst)) {
                    (0, 0) => LeaderState::Active { term: 1 },
                    (0, _) => return None,
                    (_, 0) => LeaderState::Standby,
                    _ => LeaderState::Active { term: 2 },
                };
                serde_json::to_string(&state).ok()
            })
        });
        let client = Client::new(&addresses.join(","), Access::Token("token".to_owned()));
        let (done, outcome) = std::sync::mpsc::channel();
        std::thread::spawn(move || done.send(call(&client)).ok());
        let outcome = outcome.recv_timeout(Duration::from_secs(60)).expect("the call ends");
        (outcome, calls[1].load(SeqCst))
    }

    #[test]
    fn a_command_is_settled_by_the_successor_of_a_manager_that_still_calls_itself_active() {
        const REFUSALS: usize = 2 * FAILOVERS_MAX + 1;
        for refusal in ["421 -", "503 -\r\ntwinsite-caretaker: 1"] {
            let refusals = Arc::new(AtomicUsize::new(0));
            let addresses = [0, 1].map(|index| {
                let refusals = refusals.clone();
                manager_with_heads(move |line| {
                    let state = match index == usize::from(refusals.load(SeqCst) >= REFUSALS) {
                        true => LeaderState::Active { term: 1 + index as u64 },
                        false => LeaderState::Standby,
                    };
                    Some(if line.contains(LeaderState::PATH) {
                        ("200 OK", serde_json::to_string(&state).unwrap())
                    } else if index == 0 {
                        refusals.fetch_add(1, SeqCst);
                        (refusal, String::new())
                    } else {
                        ("200 OK", r#"{"id":"7","outcome":"void"}"#.to_owned())
                    })
                })
            });
            let client = Client::new(&addresses.join(","), Access::Token("token".to_owned()));
            let settlement = client.settle(&"7".parse().unwrap()).expect(refusal);
            assert_eq!(settlement.outcome, crate::admin::Outcome::Void);
        }
    }

    #[test]
    fn a_wait_goes_on_at_the_successor_of_a_silent_manager() {
        let wait = across_a_takeover(|client| client.wait_in_sync(Duration::from_secs(3600)));
        assert!(matches!(wait, (Ok(()), 1)), "{wait:?}");
    }

    #[test]
    fn a_change_at_a_silent_manager_ends_and_is_not_repeated() {
        let change = across_a_takeover(|client| client.verify(&"g".parse().unwrap()).map(drop));
        assert!(matches!(change, (Err(Error::OutcomeUnknown { .. }), 0)), "{change:?}");
    }
}
