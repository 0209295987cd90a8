//! What the script `build` makes, and how to run programs from it.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use crate::harness::Expect;

const BUILD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/guests/image/build");

static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("guest");
    Command::new(BUILD).arg(&folder).succeeds();
    folder
});

pub(super) fn path(relative: &str) -> String {
    FOLDER.join(relative).display().to_string()
}

/// One of the guest's programs, run on this machine with the guest's libraries.
pub(super) fn program(name: &str) -> Command {
    let libraries = path("root/usr/lib/x86_64-linux-gnu");
    let mut command = Command::new(format!("{libraries}/ld-linux-x86-64.so.2"));
    command.args(["--library-path", &libraries, &path(&format!("root/{name}"))]);
    command.env("QEMU_MODULE_DIR", format!("{libraries}/qemu"));
    command
}
