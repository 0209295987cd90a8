//! Plain HTTP, and the servers of other projects that tests start.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};

use super::{TIMEOUT, eventually};

pub(crate) fn agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(TIMEOUT)).build().into()
}

/// Returns the status and the body of a GET request. The status is 0 if nothing listens.
pub(crate) fn get(url: &str) -> (u16, String) {
    let Ok(mut response) = agent().get(url).call() else { return (0, String::new()) };
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

/// An HTTP server's process, which is stopped when this is dropped.
pub(crate) struct Server {
    process: Child,
    pub(crate) url: String,
}

impl Server {
    /// Starts a server that chooses its own port, and reads the port from its log, after the text
    /// `announcement`.
    pub(crate) fn start(command: &mut Command, log: &Path, announcement: &str) -> Server {
        let output = File::create(log).unwrap();
        let process = command.stdout(output.try_clone().unwrap()).stderr(output).spawn().unwrap();
        let mut server = Server { process, url: String::new() };
        eventually("the server listens", || {
            let said = fs::read_to_string(log).unwrap();
            assert!(server.process.try_wait().unwrap().is_none(), "{command:?} ended: {said}");
            let rest = said.split_once(announcement).map(|(_, rest)| rest);
            let port = rest.and_then(|rest| rest.split_once(|c: char| !c.is_ascii_digit()));
            port.map(|(port, _)| server.url = format!("http://127.0.0.1:{port}")).is_some()
        });
        server
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // The server runs under `timeout`, which passes this signal on to the whole process group.
        let _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        let _ = self.process.wait();
    }
}
