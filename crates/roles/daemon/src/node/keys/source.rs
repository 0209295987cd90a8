//! Gets a node's master keys from the file or the command that its settings name.

use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use twinsite_cipher::MasterKeys;
use twinsite_identity::secret;
use twinsite_settings::NodeSettings;

const COMMAND_PATIENCE: Duration = Duration::from_secs(60);

/// A pipe takes this much without a reader.
const TEXT_MAX: usize = 64 << 10;

#[derive(Clone)]
pub(super) struct Source {
    pub file: Option<PathBuf>,
    pub command: Option<String>,
}

impl Source {
    pub(super) fn of(settings: &NodeSettings) -> Option<Source> {
        let (file, command) =
            (settings.master_key_file.clone(), settings.master_key_command.clone());
        (file.is_some() || command.is_some()).then_some(Source { file, command })
    }

    pub(super) fn load(&self) -> Result<MasterKeys> {
        self.unwrap(self.file.as_deref().map(secret::read).transpose()?.unwrap_or_default())
    }

    /// The keys that it would give if its file held `stored`.
    pub(super) fn unwrap(&self, stored: String) -> Result<MasterKeys> {
        match (&self.command, &self.file) {
            (Some(command), _) => {
                let text = run(command, &stored).context("`master_key_command` has failed")?;
                text.parse().context("the output of `master_key_command` is not valid")
            }
            (None, file) => {
                let file = file.as_ref().expect("it has a file or a command");
                stored.parse().with_context(|| format!("{} is not valid", file.display()))
            }
        }
    }
}

/// Returns what a shell command prints. What it says on its standard error goes to this process's.
pub(super) fn run(command: &str, input: &str) -> Result<String> {
    ensure!(input.len() <= TEXT_MAX, "its input has more than {TEXT_MAX} bytes");
    let mut shell = Command::new("/bin/sh");
    shell.args(["-c", command]).stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
    let mut child = shell.spawn().context("cannot start a shell")?;
    let (mut stdin, stdout) = child.stdin.take().zip(child.stdout.take()).expect("both are pipes");
    let ((send, output), input) = (mpsc::channel(), input.to_owned());
    std::thread::spawn(move || {
        // The command need not read its input.
        _ = stdin.write_all(input.as_bytes());
        drop(stdin);
        let mut text = String::new();
        send.send(stdout.take(TEXT_MAX as u64 + 1).read_to_string(&mut text).map(|_| text))
    });
    let deadline = Instant::now() + COMMAND_PATIENCE;
    let output = output.recv_timeout(COMMAND_PATIENCE);
    while child.try_wait()?.is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(5));
    }
    let (Some(status), Ok(output)) = (child.try_wait()?, output) else {
        _ = kill_process_group(Pid::from_child(&child), Signal::KILL);
        child.wait()?;
        bail!("it has not ended after {} s", COMMAND_PATIENCE.as_secs());
    };
    ensure!(status.success(), "it has ended with {status}");
    let text = output.context("its output is not text")?;
    ensure!(text.len() <= TEXT_MAX, "it has printed more than {TEXT_MAX} bytes");
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_gets_the_file_and_must_succeed_and_print_keys() {
        let key = "ab".repeat(32);
        let unwrap = |command: &str| {
            let source = Source { file: None, command: Some(command.into()) };
            source.unwrap(key.clone()).map(|it| it.secret_text()).map_err(|it| format!("{it:#}"))
        };
        assert_eq!(unwrap("tr a c"), Ok("cb".repeat(32) + "\n"));
        for (command, why) in
            [("cat; false", "status: 1"), ("true", "no key"), ("cut -c2-", "line 1"), ("yes", "")]
        {
            let refusal = unwrap(command).unwrap_err();
            assert!(refusal.contains(why) && !refusal.contains("abab"), "{refusal}");
        }
    }
}
