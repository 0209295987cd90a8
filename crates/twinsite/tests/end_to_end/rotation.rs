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

/// Waits until each of these processes has taken up what the command issues.
fn hand_out(lab: &Lab, args: &str, processes: &[&str]) {
    let taken = |process: &&str| times_logged(lab, process, "using the new credential");
    let before: Vec<_> = processes.iter().map(taken).collect();
    certificates(lab, args);
    eventually("the new credentials are in use", || {
        processes.iter().map(taken).zip(&before).all(|(now, &before)| now > before)
    });
}

/// A new connection to the manager and one to a gateway, with the credentials in a folder.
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

    // A mistake is reported, and the process carries on as it was.
    let managers = lab.path("lab/credentials/manager-0.pem");
    let right = fs::read(&managers).unwrap();
    fs::copy(lab.path("lab/credentials/witness-0.pem"), &managers).unwrap();
    eventually("the mistake is named", || times_logged(&lab, "manager-0", "belongs to wit") > 0);
    newcomers(&lab, "lab/credentials").iter_mut().for_each(|it| drop(it.succeeds()));
    fs::write(&managers, right).unwrap();
    eventually("it is mended", || times_logged(&lab, "manager-0", "using the new credential") > 0);

    hand_out(&lab, "--renew manager-0=manager witness-0=witness/0", &PROCESSES[4..]);
    for step in ["begin", "switch", "finish"] {
        lab.run("cp", &format!("-a lab/credentials before-{step}")).succeeds();
        hand_out(&lab, &format!("--rotate {step}"), &PROCESSES);
        for folder in ["lab/credentials", &format!("before-{step}")] {
            newcomers(&lab, folder).iter_mut().for_each(|it| drop(it.succeeds()));
        }
        hosts.iter().for_each(Load::wait_for_writes);
    }
    // These still trust the new authority, so it is they who are refused.
    for mut stale in newcomers(&lab, "before-switch") {
        assert!(!stale.output().unwrap().status.success(), "{stale:?} got in");
    }
    // So are the connections that were opened under the old authority, as a thief's would be.
    eventually("the old connections are closed", || {
        let closed = |it: &&str| times_logged(&lab, it, "opened under an old authority") > 0;
        PROCESSES.iter().any(closed)
    });
    assert_eq!(PROCESSES.map(|name| lab.pid(name)), pids);

    // Whoever starts now knows only the new authority, and meets those who began with the old.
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
