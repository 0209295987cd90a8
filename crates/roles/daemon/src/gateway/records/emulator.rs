//! What the command line of a guest's QEMU says.

use std::{fs, io};

use twinsite_nbd::Process;

pub(in crate::gateway) struct Emulator {
    pub uuid: String,
    pub name: Option<String>,
    /// Whether its memory comes from a migration or a file.
    pub is_incoming: bool,
}

impl Emulator {
    /// Returns nothing for a process without a `-uuid`. It may block.
    pub(in crate::gateway) fn of(process: Process) -> io::Result<Option<Emulator>> {
        let arguments = process.arguments()?;
        let value_of = |option| arguments.iter().skip_while(|it| *it != option).nth(1);
        Ok(value_of("-uuid").map(|uuid| Emulator {
            uuid: uuid.clone(),
            name: value_of("-name").and_then(|it| name_of_guest(it)),
            is_incoming: value_of("-incoming").is_some(),
        }))
    }

    /// Whether a process is a migration's destination that reads the header of a disk before it is its turn.
    /// It may block.
    pub(in crate::gateway) fn reads_early(process: Process) -> bool {
        process.arguments().is_ok_and(|it| reads_early(&it))
    }

    /// Whether a process is one of QEMU's programs, which speak NBD for themselves. It may block.
    pub(in crate::gateway) fn is_qemu(process: Process) -> bool {
        process.arguments().is_ok_and(|it| it.first().is_some_and(|it| is_qemu(it)))
    }

    /// All that run on this machine. It blocks.
    pub(super) fn all() -> io::Result<Vec<(Process, Emulator)>> {
        let emulator = |entry: io::Result<fs::DirEntry>| {
            let process =
                Process::with_pid(entry.ok()?.file_name().to_str()?.parse().ok()?).ok()?;
            Some((process, Emulator::of(process).ok()??))
        };
        Ok(fs::read_dir("/proc")?.filter_map(emulator).collect())
    }
}

fn is_qemu(program: &str) -> bool {
    program.rsplit('/').next().is_some_and(|it| it == "kvm" || it.starts_with("qemu-"))
}

fn reads_early(arguments: &[String]) -> bool {
    let has_header = |options: &String| {
        let options = options.replace(['"', ' '], "").replace(':', "=");
        let mut settings = options.split([',', '{', '}']).filter_map(|it| it.split_once('='));
        settings.any(|it| matches!(it, ("driver" | "format", "qcow2" | "luks")))
    };
    arguments.iter().any(|it| it == "-incoming") && arguments.iter().any(has_header)
}

/// The name in what libvirt puts after `-name`, where a comma is doubled unless it ends the name.
fn name_of_guest(options: &str) -> Option<String> {
    let options = options.strip_prefix("guest=")?.replace(",,", "\0");
    Some(options.split(',').next()?.replace('\0', ","))
}

#[test]
fn qemu_is_known_by_the_name_of_its_program() {
    let programs = ["qemu-io", "/usr/libexec/qemu-kvm", "/usr/bin/kvm", "/opt/qemu-9/socat"];
    assert_eq!(programs.map(is_qemu), [true, true, true, false]);
}

#[test]
fn a_guests_name_is_found_among_its_options() {
    let names = ["guest=db", "guest=a,,b,,,debug-threads=on", "db"].map(name_of_guest);
    assert_eq!(names, [Some("db".into()), Some("a,b,".into()), None]);
}

#[test]
fn only_a_destination_with_a_format_that_has_a_header_reads_early() {
    for (line, expected) in [
        ("-incoming defer -blockdev driver=luks,file=d", true),
        (r#"-incoming defer -blockdev {"file":"d","driver":"qcow2"}"#, true),
        ("-incoming defer -drive format=raw,file=qcow2", false),
        ("-drive format=qcow2,file=d", false),
    ] {
        assert_eq!(
            reads_early(&Vec::from_iter(line.split(' ').map(String::from))),
            expected,
            "{line}"
        );
    }
}
