//! One QEMU process, and a shell in its guest. Dropping it pulls the plug.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};

use serde_json::json;
use tempfile::TempDir;

use super::image;
use super::monitor::Monitor;
use crate::harness::{Lab, PATIENCE, eventually};

/// Volumes are attached by the very options that this page recommends.
const PAGE: &str = include_str!("../../../../../docs/attaching.md");

pub(super) struct Guest {
    pub(super) monitor: Monitor,
    shell: BufReader<UnixStream>,
    volumes: Vec<String>,
    qemu: Qemu,
}

impl Guest {
    /// The volumes appear as /dev/vdb and onwards.
    pub(super) fn boot(lab: &Lab, site: &str, volumes: &[&str]) -> Guest {
        let mut guest = Guest::start(lab, site, volumes.iter().map(|&it| it.into()).collect(), "");
        guest.answer("booting");
        guest
    }

    fn start(lab: &Lab, site: &str, volumes: Vec<String>, more: &str) -> Guest {
        let disks = volumes.iter().map(|volume| disk_options(&lab.gateway(site), volume));
        let mut qemu = Qemu::start(&format!("{} {more}", disks.collect::<String>()));
        let shell = BufReader::new(qemu.connect("shell"));
        Guest { monitor: Monitor::new(qemu.connect("monitor")), shell, volumes, qemu }
    }

    /// Runs a line of shell, all of which has to succeed, and returns its output.
    #[track_caller]
    pub(super) fn run(&mut self, line: &str) -> String {
        writeln!(self.shell.get_mut(), "{}", line.replace('\n', " ")).unwrap();
        self.answer(line)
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
        let mut next = Guest::start(lab, site, self.volumes.clone(), "-incoming defer");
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

fn disk_options(gateway: &str, volume: &str) -> String {
    let (host, port) = gateway.rsplit_once(':').unwrap();
    let (_, rest) = PAGE.split_once("qemu-system-x86_64 ...").unwrap();
    let (options, _) = rest.split_once("```").unwrap();
    options.replace('\\', "").replace("=data", &format!("={volume}")).replace(
        "server.type=unix,server.path=/run/twinsite/nbd",
        &format!("server.type=inet,server.host={host},server.port={port}"),
    )
}

struct Qemu {
    process: Child,
    /// Not in the lab's folder, whose path can be too long for a socket's.
    folder: TempDir,
}

impl Qemu {
    fn start(more: &str) -> Qemu {
        let folder = TempDir::new().unwrap();
        let mut qemu = image::program("usr/bin/qemu-system-x86_64");
        for firmware in ["root/usr/share/qemu", "root/usr/share/seabios"] {
            qemu.args(["-L", &image::path(firmware)]);
        }
        qemu.args(["-kernel", &image::path("vmlinuz"), "-initrd", &image::path("initrd")]);
        // On a busy machine the kernel's check of the emulated timer can fail.
        qemu.args(["-append", "console=ttyS0 quiet panic=-1 no_timer_check next=/bin/obey"]);
        let root =
            format!("file={},format=raw,if=none,id=root,readonly=on", image::path("root.img"));
        qemu.args(["-drive", &root, "-device", "virtio-blk-pci,drive=root"]);
        let machine = "-nodefaults -no-user-config -no-reboot -display none -accel tcg -m 512
            -netdev user,id=net,ipv6=off,hostfwd=tcp:127.0.0.1:0-:5432
            -device virtio-net-pci,netdev=net,romfile=
            -serial file:console -serial unix:shell,server=on -qmp unix:monitor,server=on,wait=off";
        qemu.args(machine.split_whitespace()).args(more.split_whitespace());
        let errors = fs::File::create(folder.path().join("errors")).unwrap();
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
