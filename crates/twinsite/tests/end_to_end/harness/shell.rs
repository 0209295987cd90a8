//! Running programs and judging how they ended.

use std::process::{Command, Stdio};

/// Returns a command that is killed if it hangs. `args` is split at spaces.
pub(crate) fn command(program: &str, args: &str) -> Command {
    let mut command = Command::new("timeout");
    command.args(["--kill-after=10", "300", program]).args(args.split_whitespace());
    command.stdin(Stdio::null());
    command
}

pub(crate) trait Expect {
    /// Runs the command, asserts that it succeeds, and returns its standard output.
    #[track_caller]
    fn succeeds(&mut self) -> String;

    /// Runs the command, and asserts that it exits with an error of its own that contains `words`.
    #[track_caller]
    fn fails_saying(&mut self, words: &str);
}

impl Expect for Command {
    fn succeeds(&mut self) -> String {
        let (code, out, err) = finish(self);
        assert_eq!(code, Some(0), "{self:?}\n{out}{err}");
        out
    }

    fn fails_saying(&mut self, words: &str) {
        let (code, out, err) = finish(self);
        assert!(matches!(code, Some(1 | 2)), "{self:?} ended with {code:?}\n{out}{err}");
        assert!(err.contains(words), "{self:?} did not say {words:?}\n{out}{err}");
    }
}

fn finish(command: &mut Command) -> (Option<i32>, String, String) {
    let output = command.output().expect("coreutils are installed");
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    (output.status.code(), text(&output.stdout), text(&output.stderr))
}
