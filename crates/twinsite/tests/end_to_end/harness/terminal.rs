//! Commands as a person sees them: on a terminal of 80 by 24.

use std::io::{Read, Write};
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};

use super::{Lab, TWINSITE, eventually};

pub(crate) struct Terminal {
    script: Child,
    shown: Arc<Mutex<Vec<u8>>>,
}

impl Lab {
    pub(crate) fn at_terminal(&self, args: &str) -> Terminal {
        let line = format!("stty cols 80 rows 24; exec {TWINSITE} --lab lab {args}");
        let mut command = self.run("script", "--quiet --return /dev/null --command");
        command.arg(line).env("TERM", "xterm").env("NO_COLOR", "1");
        let mut script = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut output, shown) = (script.stdout.take().unwrap(), Arc::<Mutex<Vec<u8>>>::default());
        let kept = shown.clone();
        std::thread::spawn(move || {
            let mut chunk = [0; 4096];
            while let Ok(len @ 1..) = output.read(&mut chunk) {
                kept.lock().unwrap().extend(&chunk[..len]);
            }
        });
        Terminal { script, shown }
    }
}

impl Terminal {
    /// Waits until the terminal shows `words`, and returns all that it has shown so far.
    #[track_caller]
    pub(crate) fn expect(&self, words: &str) -> String {
        let mut text = String::new();
        eventually(&format!("the terminal shows {words:?}"), || {
            text = String::from_utf8_lossy(&self.shown.lock().unwrap()).into_owned();
            text.contains(words)
        });
        self.shown.lock().unwrap().clear();
        text
    }

    pub(crate) fn type_in(&mut self, keys: &str) {
        self.script.stdin.as_mut().unwrap().write_all(keys.as_bytes()).unwrap();
    }

    pub(crate) fn succeeded(mut self) -> bool {
        self.script.wait().unwrap().success()
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        // Sending Ctrl-C fails only if the command has already ended.
        let _ = self.script.stdin.as_mut().map(|keys| keys.write_all(b"\x03"));
        let _ = self.script.wait();
    }
}
