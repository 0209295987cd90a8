//! A real libvirtd with the packaged hook, whose `/run/twinsite` is that of one gateway of a lab.
//!
//! Its one guest is called `vm` and has no operating system. Its disks are used through QEMU's monitor.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use crate::guests::image;
use crate::harness::{Expect, Lab, TWINSITE, command, eventually};

const HOOK: &str = include_str!("../../../../../../packaging/libvirt/hook");
const SCRIPT: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/guests/libvirt/hypervisor");
const NAMESPACES: &str = "--mount --uts --pid --kill-child --mount-proc";

pub(super) struct Hypervisor {
    folder: PathBuf,
    process: Child,
}

fn write_program(path: &Path, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
    fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
}

fn works(command: &mut Command) -> bool {
    command.output().is_ok_and(|it| it.status.success())
}

impl Hypervisor {
    pub(super) fn can_run() -> bool {
        Path::new("/usr/sbin/libvirtd").exists()
            && works(&mut command(
                "unshare",
                &format!("{NAMESPACES} mount --bind /etc /etc/libvirt"),
            ))
    }

    pub(super) fn start(lab: &Lab, site: &str) -> Hypervisor {
        let folder = lab.path(site);
        let hook = HOOK.replace("/usr/bin/twinsite", TWINSITE);
        write_program(&folder.join("etc/hooks/qemu.d/twinsite"), &hook);
        if !lab.path("qemu").exists() {
            let mut qemu = image::program("usr/bin/qemu-system-x86_64");
            for firmware in ["root/usr/share/qemu", "root/usr/share/seabios"] {
                qemu.args(["-L", &image::path(firmware)]);
            }
            write_program(&lab.path("qemu"), &format!("#!/bin/sh\nexec env {qemu:?} \"$@\"\n"));
        }
        let mut unshare = Command::new("unshare");
        unshare.args(NAMESPACES.split(' ')).args(["sh", SCRIPT, site]);
        unshare
            .arg(Path::new(&lab.socket(site)).parent().unwrap())
            .arg(TWINSITE)
            .current_dir(&folder);
        let hypervisor = Hypervisor { folder, process: unshare.spawn().unwrap() };
        eventually("libvirtd answers", || works(&mut hypervisor.virsh("list")));
        hypervisor
    }

    pub(super) fn uri(&self) -> String {
        format!("qemu+unix:///system?socket={}/run/libvirt/libvirt-sock", self.folder.display())
    }

    /// It runs in the lab's folder.
    pub(super) fn virsh(&self, args: &str) -> Command {
        let mut virsh =
            command("virsh", &format!("--keepalive-interval 0 -c {} {args}", self.uri()));
        virsh.current_dir(self.folder.parent().unwrap());
        virsh
    }

    pub(super) fn migration(&self, to: &Hypervisor) -> Command {
        let socket = to.folder.join(rand::random::<u32>().to_string());
        let ends = format!("{} --migrateuri unix://{}", to.uri(), socket.display());
        self.virsh(&format!("migrate --live --unsafe vm {ends}"))
    }

    /// Says whether a command of `qemu-io` succeeds on the disk that has this volume.
    pub(super) fn io(&self, verb: &str, volume: &str) -> bool {
        self.io_at(verb, volume, "1M")
    }

    pub(super) fn io_at(&self, verb: &str, volume: &str, offset: &str) -> bool {
        let log = || fs::read_to_string(self.folder.join("log/libvirt/qemu/vm.log")).unwrap();
        let (before, mut said) = (log().len(), String::new());
        let line = format!("qemu-io -d /machine/peripheral/ua-{volume} \"{verb} {offset} 4k\"");
        let answer = self.virsh("qemu-monitor-command vm --hmp").arg(line).succeeds();
        eventually("QEMU reports the request", || {
            said = answer.clone() + &log()[before..];
            said.contains("ops/sec") || said.contains("failed")
        });
        said.contains("ops/sec")
    }

    pub(super) fn state(&self) -> String {
        self.virsh("domstate vm --reason").succeeds().trim().into()
    }

    pub(super) fn keepers_log(&self) -> String {
        fs::read_to_string(self.folder.join("keeper.log")).unwrap_or_default()
    }

    pub(super) fn await_mark(&self) {
        eventually("the run is marked", || self.virsh("dumpxml vm").succeeds().contains("grants="));
    }

    pub(super) fn writes(&self) -> [bool; 2] {
        ["v", "w"].map(|volume| self.io("write", volume))
    }
}

impl Drop for Hypervisor {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
        if std::thread::panicking() {
            eprintln!("--- the keeper of {}\n{}", self.folder.display(), self.keepers_log());
        }
    }
}
