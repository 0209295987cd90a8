//! One QEMU process, and a shell in its guest. Dropping it pulls the plug.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;

use super::image;
use super::monitor::Monitor;
use crate::harness::{Expect, Lab, PATIENCE, Way, eventually};

/// Volumes are attached by the very options that this page recommends.
const PAGE: &str = include_str!("../../../../../docs/attaching.md");

pub(super) struct Guest {
    pub(super) monitor: Monitor,
    shell: BufReader<UnixStream>,
    volumes: Vec<String>,
    way: Way,
    qemu: Qemu,
}

impl Guest {
    /// The volumes appear as /dev/vdb and onwards.
    pub(super) fn boot(lab: &Lab, site: &str, volumes: &[&str]) -> Guest {
        Guest::boot_by(Way::Process, lab, site, volumes)
    }

    pub(super) fn boot_by(way: Way, lab: &Lab, site: &str, volumes: &[&str]) -> Guest {
        let volumes = volumes.iter().map(|&it| it.into()).collect();
        let mut guest = Guest::start(way, lab, site, volumes, false);
        guest.answer("booting");
        guest
    }

    pub(super) fn boot_without_volumes() -> Guest {
        let mut guest = Guest::new(Qemu::start(BARE, []), Vec::new(), Way::Process);
        guest.answer("booting");
        guest
    }

    /// One that systemd runs, with a root that it can write to, and a file as /dev/vdb.
    pub(super) fn boot_with_systemd(file: &Path) -> Guest {
        let disk = format!("file={},format=raw,if=none,id=file,readonly=on", file.display());
        // It runs the processes of all three sites, whose leases an emulated CPU on a busy machine would
        // miss. So while it computes, its clock counts instructions, at one for each nanosecond.
        let more = ["-icount", "shift=0", "-drive", &disk, "-device", "virtio-blk-pci,drive=file"];
        let mut guest = Guest::new(Qemu::start(SYSTEMD, more), Vec::new(), Way::Process);
        guest.answer("booting");
        guest
    }

    fn start(way: Way, lab: &Lab, site: &str, volumes: Vec<String>, is_incoming: bool) -> Guest {
        let disks = volumes.iter().map(|volume| disk_options(way, lab, site, volume, is_incoming));
        let options = disks.collect::<String>() + if is_incoming { " -incoming defer" } else { "" };
        Guest::new(Qemu::start(BARE, options.split_whitespace()), volumes, way)
    }

    fn new(mut qemu: Qemu, volumes: Vec<String>, way: Way) -> Guest {
        let shell = BufReader::new(qemu.connect("shell"));
        Guest { monitor: Monitor::new(qemu.connect("monitor")), shell, volumes, way, qemu }
    }

    /// Runs a line of shell, all of which has to succeed, and returns its output.
    #[track_caller]
    pub(super) fn run(&mut self, line: &str) -> String {
        self.begin(line);
        self.answer(line)
    }

    /// For a line that will not end.
    pub(super) fn begin(&mut self, line: &str) {
        writeln!(self.shell.get_mut(), "{}", line.replace('\n', " ")).unwrap();
    }

    pub(super) fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.qemu.process), signal).unwrap();
    }

    #[track_caller]
    fn answer(&mut self, to: &str) -> String {
        let mut output = String::new();
        loop {
            let mut line = String::new();
            let read = self.shell.read_line(&mut line);
            assert!(matches!(read, Ok(1..)), "{to}: {read:?} after\n{output}");
            if let Some(status) = line.strip_prefix("status ") {
                assert_eq!(status.trim(), "0", "{to}\n{output}");
                return output.trim().to_owned();
            }
            output += &line;
        }
    }

    /// Moves the guest, live, to a new QEMU at a site. `meanwhile` runs with the copying under way.
    pub(super) fn migrate(&mut self, lab: &Lab, site: &str, meanwhile: impl FnOnce(&mut Guest)) {
        let mut next = Guest::start(self.way, lab, site, self.volumes.clone(), true);
        let uri = json!({"uri": format!("unix:{}/migration", next.qemu.folder.path().display())});
        next.monitor.call("migrate-incoming", uri.clone());

        self.monitor.call("migrate-set-parameters", json!({"max-bandwidth": 128 << 10}));
        self.monitor.call("migrate", uri);
        eventually("the migration has begun", || self.monitor.migration() == "active");
        meanwhile(self);
        assert_eq!(self.monitor.migration(), "active");
        // The generous pause lets it end however slowly this machine copies.
        let unleashed = json!({"max-bandwidth": 1u64 << 40, "downtime-limit": 5000});
        self.monitor.call("migrate-set-parameters", unleashed);
        eventually("the migration has ended", || self.monitor.migration() == "completed");
        eventually("the guest runs again", || next.monitor.state() == "running");
        assert_eq!(self.monitor.disk_errors(), 0);
        *self = next;
    }

    #[track_caller]
    pub(super) fn expect_no_error_in_kernel_log(&mut self) {
        let log = self.run("dmesg");
        assert!(log.contains("EXT4-fs (vd"), "this is not the kernel's log: {log}");
        assert!(!log.contains("I/O error") && !log.contains("EXT4-fs error"), "{log}");
    }
}

fn disk_options(way: Way, lab: &Lab, site: &str, volume: &str, is_incoming: bool) -> String {
    let gateway = lab.gateway(site);
    let (host, port) = gateway.rsplit_once(':').unwrap();
    let server = match way {
        Way::Process => format!("server.type=unix,server.path={}", lab.socket(site)),
        _ => format!("server.type=inet,server.host={host},server.port={port}"),
    };
    let export = match way {
        Way::Grant => lab.claim(site, volume).args(is_incoming.then_some("--handover")).succeeds(),
        _ => volume.into(),
    };
    let (_, rest) = PAGE.split_once("qemu-system-x86_64 ...").unwrap();
    let (options, _) = rest.split_once("```").unwrap();
    options
        .replace('\\', "")
        .replace("export=data", "export=NAME")
        .replace("=data", &format!("={volume}"))
        .replace("NAME", export.trim())
        .replace("server.type=unix,server.path=/run/twinsite/nbd", &server)
}

/// How the guest's own system is run.
struct System {
    kernel_options: &'static str,
    root_options: &'static str,
}

/// Its root is read-only, so that two QEMUs can share it in a migration.
const BARE: System = System { kernel_options: "next=/bin/obey", root_options: "readonly=on" };
const SYSTEMD: System = System {
    // The kernel might otherwise turn to a clock that is far dearer to emulate.
    kernel_options: "next=/lib/systemd/systemd mode=rw systemd.unit=obey.service tsc=reliable",
    root_options: "snapshot=on",
};

struct Qemu {
    process: Child,
    /// Not in the lab's folder, whose path can be too long for a socket's.
    folder: TempDir,
}

impl Qemu {
    fn start<'a>(system: System, more: impl IntoIterator<Item = &'a str>) -> Qemu {
        let folder = TempDir::new().unwrap();
        let mut qemu = image::program("usr/bin/qemu-system-x86_64");
        for firmware in ["root/usr/share/qemu", "root/usr/share/seabios"] {
            qemu.args(["-L", &image::path(firmware)]);
        }
        qemu.args(["-kernel", &image::path("vmlinuz"), "-initrd", &image::path("initrd")]);
        // On a busy machine the kernel's check of the emulated timer can fail.
        let kernel =
            format!("console=ttyS0 quiet panic=-1 no_timer_check {}", system.kernel_options);
        qemu.args(["-append", &kernel]);
        let root = format!(
            "file={},format=raw,if=none,id=root,{}",
            image::path("root.img"),
            system.root_options
        );
        qemu.args(["-drive", &root, "-device", "virtio-blk-pci,drive=root"]);
        let machine = "-nodefaults -no-user-config -no-reboot -display none -accel tcg -m 512
            -netdev user,id=net,ipv6=off,hostfwd=tcp:127.0.0.1:0-:5432
            -device virtio-net-pci,netdev=net,romfile=
            -serial file:console -serial unix:shell,server=on -qmp unix:monitor,server=on,wait=off";
        qemu.args(machine.split_whitespace()).args(more);
        let errors = fs::File::create(folder.path().join("errors")).unwrap();
        qemu.env("TMPDIR", image::path(""));
        qemu.current_dir(&folder).stdin(Stdio::null()).stderr(errors);
        Qemu { process: qemu.spawn().unwrap(), folder }
    }

    fn connect(&mut self, name: &str) -> UnixStream {
        let mut socket = None;
        eventually("QEMU listens", || {
            assert_eq!(self.process.try_wait().unwrap(), None, "QEMU has ended");
            socket = UnixStream::connect(self.folder.path().join(name)).ok();
            socket.is_some()
        });
        // Emulation is many times slower than what the patience is meant for.
        socket.inspect(|socket| socket.set_read_timeout(Some(3 * PATIENCE)).unwrap()).unwrap()
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
        if std::thread::panicking() {
            for name in ["errors", "console"] {
                let text = fs::read(self.folder.path().join(name)).unwrap_or_default();
                eprintln!("--- QEMU's {name}\n{}", String::from_utf8_lossy(&text));
            }
        }
    }
}
