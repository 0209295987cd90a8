//! Marks each run of a guest with its grants and its id, so that its memory says where it has run.
//!
//! The mark is an element of the live definition's `<metadata>`, which libvirt puts into every saved image and
//! sends with every migration. On arrival it becomes the name of the run that the new one follows.

use std::ops::Range;
use std::process::{Command, Stdio};

use anyhow::{Context, bail};
use roxmltree::Node;

pub(super) const NAMESPACE: &str = "urn:twinsite:run";
const PREFIX: &str = "twinsite-run";

/// The hook's own operation, which [`set`] carries out.
pub(super) const OPERATION: &str = "mark";

/// How often to ask while libvirt is busy with the guest. Each attempt waits for 30 s, so this is a day.
const ATTEMPTS_MAX: usize = 2880;

#[derive(Default)]
pub(super) struct Mark {
    /// Where the XML has it.
    pub(super) place: Option<Range<usize>>,
    /// Those of the run that has this definition, once it has been marked. One word may be the run's id.
    pub(super) grants: Vec<String>,
    /// Those of the run whose memory it has, until then.
    pub(super) follows: Vec<String>,
}

impl Mark {
    pub(super) fn parse(element: Node) -> Mark {
        let list = |name| {
            let words = element.attribute(name).unwrap_or_default().split_whitespace();
            words.filter(|it| is_grant(it) || is_run(it)).map(String::from).collect()
        };
        Mark { place: Some(element.range()), grants: list("grants"), follows: list("follows") }
    }
}

fn is_grant(word: &str) -> bool {
    format!("v~{word}").parse::<twinsite_api::ExportName>().is_ok()
}

fn is_run(word: &str) -> bool {
    word.strip_prefix("run-").is_some_and(|it| u64::from_str_radix(it, 16).is_ok())
}

/// The element of a run that has yet to begin.
pub(super) fn following(grants: &[String]) -> String {
    format!("<{PREFIX}:run xmlns:{PREFIX}='{NAMESPACE}' follows='{}'/>", grants.join(" "))
}

/// Has the run with this `id` marked. libvirt answers no hook's call, so a process does it that outlives the hook.
pub(super) fn set_later(id: &str, grants: &[String]) -> anyhow::Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["libvirt-hook", "--", id, OPERATION]).args(grants);
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    command.spawn().map(drop).context("cannot start the process that marks its run")
}

/// A migration's destination takes no change until all of its memory has arrived.
pub(super) fn set(id: &str, grants: &[String]) -> anyhow::Result<()> {
    let element = format!("<run grants='{}'/>", grants.join(" "));
    for _ in 0..ATTEMPTS_MAX {
        let mut virsh = Command::new("virsh");
        virsh.args(["--connect", "qemu:///system", "metadata", id, NAMESPACE, "--live"]);
        virsh.args(["--key", PREFIX, "--set", &element]).env("LC_ALL", "C");
        let output = virsh.output().context("cannot run virsh")?;
        match String::from_utf8_lossy(&output.stderr) {
            _ if output.status.success() => return Ok(()),
            said if said.contains("state change lock") => {}
            said => bail!("virsh says: {said}"),
        }
    }
    bail!("libvirt has been busy with the guest for too long")
}
