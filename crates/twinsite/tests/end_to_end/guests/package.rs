//! The Debian package is installed in a guest, where docs/deploying.md is followed under systemd.

use std::fs;
use std::panic::{self, AssertUnwindSafe};

use super::guest::Guest;
use crate::harness::{Expect, Lab, TWINSITE, eventually};

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/package");
const DEPLOYING: &str = concat!(
    include_str!("../../../../../docs/deploying.md"),
    include_str!("../../../../../docs/dev/install-by-hand.md")
);
const ATTACHING: &str = include_str!("../../../../../docs/attaching.md");

const HOOK: &str = "/etc/libvirt/hooks/qemu.d/twinsite";

const UNITS: [&str; 5] = ["node@1", "node@2", "gateway", "witness", "manager"];
const ROLES: [&str; 4] = ["node", "gateway", "witness", "manager"];

/// Runs the first command on a page that has these words.
#[track_caller]
fn follow(guest: &mut Guest, page: &str, words: &str) {
    let page = page.replace("\\\n", "");
    let line = page.lines().find(|line| line.contains(words) && !line.contains('`')).unwrap();
    let admin = "TWINSITE_API=https://w.example:7400 TWINSITE_CREDENTIAL=pki/alice.pem";
    guest.run(&format!("cd /root; export {admin}; {line}"));
}

#[test]
fn the_package_deploys_as_documented_and_its_units_have_no_privileges() {
    let scratch = Lab::unstarted();
    let package = scratch.run(SCRIPT, "out").env("TWINSITE", TWINSITE).succeeds();
    let listing = scratch.run("dpkg-deb", &format!("--contents {package}")).succeeds();
    for line in listing.lines() {
        let sound = ["drwxr-xr-x", "-rw-r--r--", "-rwxr-xr-x"].contains(&&line[..10]);
        assert!(sound && line.contains(" root/root "), "{line}");
    }

    let package = scratch.path(package.trim());
    let mut guest = Guest::boot_with_systemd(&package);
    guest.run(&format!("head -c {} /dev/vdb >/tmp/deb", fs::metadata(&package).unwrap().len()));
    // What it depends on is there, but was only unpacked.
    guest.run("dpkg --force-depends --install /tmp/deb; test -z \"$(dpkg --verify twinsite)\"");
    for file in ["doc/twinsite/runbook.md", "man/man1/twinsite.1.gz", "bash-completion/*/twinsite"]
    {
        guest.run(&format!("test -s /usr/share/{file}"));
    }

    with_logs_on_failure(&mut guest, |guest| {
        deploy(guest);
        UNITS.iter().for_each(|unit| expect_confined(guest, &format!("twinsite-{unit}.service")));
        expect_order_of_stops(guest);
        write_and_read_through_a_crash(guest);
        start_again_with_a_token(guest);
    });

    guest.run("dpkg --purge twinsite; test -n \"$(ls /var/lib/twinsite/node-1)\"");
    assert_eq!(guest.run("pidof twinsite || true"), "");
}

/// They are in the guest's journal, and would go with it.
fn with_logs_on_failure(guest: &mut Guest, steps: impl FnOnce(&mut Guest)) {
    if let Err(failure) = panic::catch_unwind(AssertUnwindSafe(|| steps(guest))) {
        let logs = "journalctl --no-pager --no-hostname -o short-monotonic -n 200 -u 'twinsite-*'";
        eprintln!("--- status\n{}\n--- logs\n{}", admin(guest, "status"), guest.run(logs));
        panic::resume_unwind(failure);
    }
}

/// All three sites are this one guest.
fn deploy(guest: &mut Guest) {
    guest.run(
        "echo 127.0.0.1 w.example a1.example >/etc/hosts; echo 127.0.0.2 b2.example >>/etc/hosts",
    );
    follow(guest, DEPLOYING, "certificates --dir pki a-node-1");
    follow(guest, DEPLOYING, "install -o");
    for role in ROLES {
        guest.run(&format!(
            "install -o twinsite-{role} -m 600 /root/pki/*{role}*.pem /etc/twinsite"
        ));
    }
    guest.run(
        "cd /etc/twinsite; cp /usr/share/twinsite/examples/* .;
        sed -i '1a journal_bytes = 16777216' node-1.toml;
        sed '1,/^listen/ { s/^id = 1/id = 2/; s/a-node-1/b-node-2/; s/node-1/node-2/; s/0.0.0.0/127.0.0.2/ }'
            node-1.toml >node-2.toml;
        sed -i s/0.0.0.0/127.0.0.1/ node-1.toml",
    );
    follow(guest, DEPLOYING, "systemctl enable");
    guest.run("systemctl enable --now twinsite-node@2");
    eventually("the manager hears every process", || {
        let status = admin(guest, "status");
        ["nodes a 1/1, b 1/1", "gateways a 1/1", "witnesses 1/1"]
            .iter()
            .all(|it| status.contains(it))
    });
    for command in ["group create", "volume create", "volume attach"] {
        follow(guest, DEPLOYING, command);
    }
}

/// The confined processes must be able to replace their own files, even after root has renewed them.
fn start_again_with_a_token(guest: &mut Guest) {
    guest.run(
        "systemctl stop 'twinsite-*'; rm -r /etc/twinsite/* /var/lib/twinsite/* /run/twinsite/*",
    );
    // The guest's disk has no room for a journal of the default size.
    guest.run("mkdir /var/lib/twinsite/node-1; touch /var/lib/twinsite/node-1/wait");
    follow(guest, DEPLOYING, "twinsite init");
    let admin = "twinsite --api w.example:7400 --credential /var/lib/twinsite/pki/admin.pem";
    guest.run(&format!("until {admin} status; do sleep 1; done"));
    follow(guest, &DEPLOYING.replace("$TOKEN", "$(twinsite token)"), "twinsite join --site a");
    guest.run("sed -i '1i journal_bytes = 16777216' /etc/twinsite/node-1.toml");
    guest.run("rm /var/lib/twinsite/node-1/wait; twinsite join $(twinsite token)");
    let owner = guest.run("stat -c %U /var/lib/twinsite/gateway.identity/credential.pem");
    assert_eq!(owner, "twinsite-gateway");
    guest.run(
        "rm /var/lib/twinsite/gateway.identity/peers.toml; systemctl restart twinsite-gateway",
    );
    eventually("the gateway has cached the node's address", || {
        guest
            .run("cat /var/lib/twinsite/gateway.identity/peers.toml || true")
            .contains("a1.example:7402")
    });
}

/// Its output, whether or not it succeeds.
fn admin(guest: &mut Guest, args: &str) -> String {
    guest.run(&format!(
        "twinsite --api https://w.example:7400 --credential /root/pki/alice.pem {args} || true"
    ))
}

fn expect_confined(guest: &mut Guest, unit: &str) {
    assert_eq!(guest.run(&format!("systemd-analyze verify --man=no {unit}")), "");
    // An exposure of at most 2.0, where a unit with no hardening has 9.6.
    guest.run(&format!("systemd-analyze security --no-pager --threshold=20 {unit}"));
    let process = format!("/proc/$(systemctl show --value -p MainPID {unit})");
    let user = unit.split(['@', '.']).next().unwrap();
    assert_eq!(guest.run(&format!("stat -c %U {process}")), user);
    let folder = unit.replace("twinsite-", "/var/lib/twinsite/").replace('@', "-");
    let folder = folder.trim_end_matches(".service");
    assert_eq!(guest.run(&format!("stat -c %U:%a {folder}")), format!("{user}:700"));
    let status = guest.run(&format!("cat {process}/status"));
    for line in ["CapBnd:\t0000000000000000", "NoNewPrivs:\t1", "Seccomp:\t2"] {
        assert!(status.contains(line), "{unit}: {status}");
    }
    assert_eq!(guest.run(&format!("systemctl show --value -p NRestarts {unit}")), "0");
}

/// systemd stops units in the reverse of the order in which it starts them.
fn expect_order_of_stops(guest: &mut Guest) {
    assert_eq!(guest.run("systemd-analyze verify --man=no twinsite-libvirt.service"), "");
    let users = ["libvirtd", "libvirt-guests", "pacemaker"];
    for (unit, later) in [("node@1", "twinsite-gateway"), ("gateway", "twinsite-libvirt")] {
        let before = guest.run(&format!("systemctl show --value -p Before twinsite-{unit}"));
        assert!(users.iter().chain([&later]).all(|it| before.contains(it)), "{unit}: {before}");
    }
}

fn write_and_read_through_a_crash(guest: &mut Guest) {
    assert_eq!(guest.run("stat -c %G:%a /run/twinsite/nbd"), "twinsite:660");
    follow(guest, ATTACHING, "nbd-client -name");
    guest.run("head -c 256k /dev/urandom >/tmp/data");
    guest.run("dd if=/tmp/data of=/dev/nbd0 bs=64k oflag=direct");
    guest.run("systemctl kill --signal=KILL twinsite-node@1");
    eventually("systemd has restarted the node", || {
        guest.run("systemctl show --value -p NRestarts twinsite-node@1") == "1"
    });
    let waited = admin(guest, "wait in-sync --timeout 120s --json");
    assert!(waited.contains("\"in_sync\""), "{waited}");
    guest.run("dd if=/dev/nbd0 bs=64k count=4 iflag=direct | cmp - /tmp/data");

    // The client is root's, so this shows that the confined gateway has told it from others.
    let (disk, _) = ATTACHING.split_once("```xml").unwrap().1.split_once("```").unwrap();
    guest.run(&format!(
        "if echo \"<domain><devices>{disk}</devices></domain>\" | {HOOK} db prepare begin - 2>/tmp/said; \
         then false; else cat /tmp/said; grep 'twinsite claim' /tmp/said; fi"
    ));
    follow(guest, ATTACHING, "twinsite claim data");
    guest.run("if dd if=/dev/zero of=/dev/nbd0 bs=64k count=1 oflag=direct; then false; fi");
    guest.run("dd if=/dev/nbd0 bs=64k count=4 iflag=direct | cmp - /tmp/data");
    follow(guest, ATTACHING, "nbd-client -disconnect");

    let since = "head -n 1 /run/twinsite/nbd.grants";
    assert_eq!(
        guest.run(since),
        guest.run(&format!("systemctl restart twinsite-gateway; {since}"))
    );
    guest.run("twinsite claim data");
}
