//! A floor server in a process of its own, since one process may not have both ends of every connection open.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};

/// It stops when this is dropped, or when the process that started it ends.
pub(crate) struct FloorProcess(Child);

impl FloorProcess {
    /// Returns once it listens.
    pub(crate) fn start(listen: &str, dir: &Path) -> anyhow::Result<FloorProcess> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "floor-server", "--until-input-ends", "--listen", listen]);
        command.arg("--dir").arg(dir).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut floor = FloorProcess(command.spawn().context("cannot start a floor server")?);
        let said = floor.0.stdout.as_mut().expect("it has been asked for");
        let is_listening = BufReader::new(said).read_line(&mut String::new())? > 0;
        ensure!(is_listening, "the floor server at {listen} has not started");
        Ok(floor)
    }

    pub(crate) fn pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for FloorProcess {
    fn drop(&mut self) {
        // This closes its input first, and fails only if it is gone already.
        let _ = self.0.wait();
    }
}
