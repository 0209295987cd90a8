//! Running programs and judging how they ended.

use std::process::{Command, Stdio};

use super::eventually;

/// A program that is ended if it hangs. Arguments are separated by spaces.
pub(crate) fn command(program: &str, args: &str) -> Command {
    let mut command = Command::new("timeout");
    command.args(["--kill-after=10", "300", program]).args(args.split_whitespace());
    command.stdin(Stdio::null());
    command
}

pub(crate) trait Expect {
    /// Returns its standard output.
    #[track_caller]
    fn succeeds(&mut self) -> String;

    /// It has to exit with an error of its own, and mention `words` in it.
    #[track_caller]
    fn fails_saying(&mut self, words: &str);

    /// For an error whose reason rests on a report that may be on its way. It has to fail every time.
    #[track_caller]
    fn fails_until_it_says(&mut self, words: &str);
}

impl Expect for Command {
    fn succeeds(&mut self) -> String {
        let (code, out, err) = finish(self);
        assert_eq!(code, Some(0), "{self:?}\n{out}{err}");
        out
    }

    fn fails_saying(&mut self, words: &str) {
        let (out, err) = fail(self);
        assert!(err.contains(words), "{self:?} did not say {words:?}\n{out}{err}");
    }

    fn fails_until_it_says(&mut self, words: &str) {
        eventually(&format!("{self:?} says {words:?}"), || fail(self).1.contains(words));
    }
}

#[track_caller]
fn fail(command: &mut Command) -> (String, String) {
    let (code, out, err) = finish(command);
    assert!(matches!(code, Some(1 | 2)), "{command:?} ended with {code:?}\n{out}{err}");
    (out, err)
}

fn finish(command: &mut Command) -> (Option<i32>, String, String) {
    let output = command.output().expect("coreutils are installed");
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    (output.status.code(), text(&output.stdout), text(&output.stderr))
}
