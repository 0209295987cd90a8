//! Gets a node's master keys from the file or the command that its settings name.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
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

    /// The keys are durable when it returns, whoever has written their file.
    pub(super) fn load(&self) -> Result<MasterKeys> {
        let Some(file) = &self.file else { return self.unwrap(String::new()) };
        let stored = secret::read(file)?;
        make_durable(file).with_context(|| format!("cannot sync {}", file.display()))?;
        self.unwrap(stored)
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

/// Syncs a file, its name, and the name by which a link leads to it.
fn make_durable(path: &Path) -> io::Result<()> {
    if !path.metadata()?.is_file() {
        return Ok(());
    }
    let (file, names) = (File::open(path)?, [std::path::absolute(path)?, path.canonicalize()?]);
    let sync_name = |name: &PathBuf| match File::open(name.parent().unwrap_or(name)) {
        // The node may be allowed to reach its key, and not to list the folder.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(rustix::fs::syncfs(&file)?),
        folder => folder?.sync_all(),
    };
    match file.sync_all().and_then(|()| names.iter().try_for_each(sync_name)) {
        // Such a file system takes no writes, so it has none to lose.
        Err(error)
            if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) =>
        {
            Ok(())
        }
        synced => synced,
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
