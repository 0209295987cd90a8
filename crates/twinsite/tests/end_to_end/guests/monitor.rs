//! QEMU's machine protocol, QMP.

use std::io::{BufRead, BufReader, Lines, Write};
use std::os::unix::net::UnixStream;

use serde_json::{Value, json};

pub(super) struct Monitor {
    requests: UnixStream,
    replies: Lines<BufReader<UnixStream>>,
    disk_errors: usize,
}

impl Monitor {
    pub(super) fn new(socket: UnixStream) -> Monitor {
        let replies = BufReader::new(socket.try_clone().unwrap()).lines();
        let mut monitor = Monitor { requests: socket, replies, disk_errors: 0 };
        monitor.call("qmp_capabilities", json!({}));
        monitor
    }

    pub(super) fn call(&mut self, name: &str, arguments: Value) -> Value {
        let request = json!({"execute": name, "arguments": arguments}).to_string();
        self.requests.write_all(request.as_bytes()).unwrap();
        loop {
            let line = self.replies.next().expect("QEMU is running").expect("QEMU answers");
            let mut reply: Value = serde_json::from_str(&line).unwrap();
            assert!(reply["error"].is_null(), "{request}: {reply}");
            self.disk_errors += usize::from(reply["event"] == "BLOCK_IO_ERROR");
            if let Some(result) = reply.get_mut("return") {
                return result.take();
            }
        }
    }

    /// Returns the guest's run state, such as `running`, or `io-error` for a guest that an error
    /// has paused.
    pub(super) fn state(&mut self) -> Value {
        self.call("query-status", json!({}))["status"].take()
    }

    pub(super) fn migration(&mut self) -> Value {
        let migration = self.call("query-migrate", json!({}));
        assert_ne!(migration["status"], "failed", "{migration}");
        migration["status"].clone()
    }

    /// How many disk errors QEMU has got, whether or not it passed them on to the guest.
    pub(super) fn disk_errors(&mut self) -> usize {
        self.state();
        self.disk_errors
    }

    /// The port on this machine that leads to the guest's PostgreSQL.
    pub(super) fn forwarded_port(&mut self) -> String {
        let table = self.call("human-monitor-command", json!({"command-line": "info usernet"}));
        let row = table.as_str().unwrap().lines().find(|row| row.contains("HOST_FORWARD"));
        row.unwrap().split_whitespace().nth(3).unwrap().to_owned()
    }
}
