//! Credentials, and then the authority, are replaced under verified load at both sites.

use std::fs;
use std::process::Command;

use crate::harness::{Expect, Lab, Load, SITES, TWINSITE, eventually};

const PROCESSES: [&str; 6] =
    ["a-node-0", "b-node-0", "a-gateway-0", "b-gateway-0", "witness-0", "manager-0"];

fn certificates(lab: &Lab, args: &str) {
    lab.run(TWINSITE, &format!("certificates --dir lab/credentials {args}")).succeeds();
}

fn times_logged(lab: &Lab, process: &str, words: &str) -> usize {
    fs::read_to_string(lab.path(&format!("lab/logs/{process}.log"))).unwrap().matches(words).count()
}

/// Issues certificates with `args`, and waits until each of the `processes` has loaded its new
/// credential.
fn hand_out(lab: &Lab, args: &str, processes: &[&str]) {
    let taken = |process: &&str| times_logged(lab, process, "using the new credential");
    let before: Vec<_> = processes.iter().map(taken).collect();
    certificates(lab, args);
    eventually("the new credentials are in use", || {
        processes.iter().map(taken).zip(&before).all(|(now, &before)| now > before)
    });
}

/// Returns two commands that use the credentials in `folder`. One connects to the manager, and the
/// other to a gateway.
fn newcomers(lab: &Lab, folder: &str) -> [Command; 2] {
    let (api, gateway) = (lab.manifest()["tls_api"].take(), lab.gateway("a"));
    let (api, (host, port)) = (api.as_str().unwrap(), gateway.split_once(':').unwrap());
    let image = format!(
        "info --object tls-creds-x509,id=tls,endpoint=client,dir={folder}/vm \
         --image-opts driver=nbd,host={host},port={port},export=v,tls-creds=tls"
    );
    let status = format!("--api {api} --credential {folder}/admin.pem status");
    [lab.run(TWINSITE, &status), lab.run("qemu-img", &image)]
}

#[test]
fn credentials_and_the_authority_are_replaced_without_a_failed_request() {
    let lab = Lab::with_volume("8MiB");
    certificates(&lab, "vm=host");
    let hosts = SITES.map(|site| Load::start(&lab, site, "v"));
    let pids = PROCESSES.map(|name| lab.pid(name));

    // A process that is given the wrong credential logs that, and keeps using its old one.
    let managers = lab.path("lab/credentials/manager-0.pem");
    let right = fs::read(&managers).unwrap();
    fs::copy(lab.path("lab/credentials/witness-0.pem"), &managers).unwrap();
    eventually("the mistake is named", || times_logged(&lab, "manager-0", "belongs to wit") > 0);
    newcomers(&lab, "lab/credentials").iter_mut().for_each(|it| drop(it.succeeds()));
    fs::write(&managers, right).unwrap();
    eventually("the right credential is in use", || {
        times_logged(&lab, "manager-0", "using the new credential") > 0
    });

    hand_out(&lab, "--renew manager-0=manager witness-0=witness/0", &PROCESSES[4..]);
    for step in ["begin", "switch", "finish"] {
        lab.run("cp", &format!("-a lab/credentials before-{step}")).succeeds();
        hand_out(&lab, &format!("--rotate {step}"), &PROCESSES);
        for folder in ["lab/credentials", &format!("before-{step}")] {
            newcomers(&lab, folder).iter_mut().for_each(|it| drop(it.succeeds()));
        }
        hosts.iter().for_each(Load::wait_for_writes);
    }
    // These clients trust the new authority, so they fail only because the servers refuse their old
    // certificates.
    for mut stale in newcomers(&lab, "before-switch") {
        assert!(!stale.output().unwrap().status.success(), "{stale:?} got in");
    }
    assert_eq!(PROCESSES.map(|name| lab.pid(name)), pids);

    // A process that starts now knows only the new authority, and must connect to those that
    // started with the old one.
    for name in ["b-node-0", "witness-0", "manager-0"] {
        lab.control(&format!("kill {name}")).succeeds();
        hosts.iter().for_each(Load::wait_for_writes);
        lab.control(&format!("start {name}")).succeeds();
        eventually("the manager answers", || {
            lab.admin("status").output().unwrap().status.success()
        });
        lab.wait_in_sync();
    }
    for host in hosts {
        assert_eq!((host.errors(), host.disconnections()), (0, 0));
        host.finish(&lab);
    }
}
