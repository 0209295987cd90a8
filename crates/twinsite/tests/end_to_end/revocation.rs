//! A revoked name is shut out everywhere, and stays so.

use std::io::Write;
use std::process::Stdio;

use crate::harness::{Expect, KIB, Lab, TWINSITE, eventually};

#[test]
fn a_revoked_admin_and_gateway_stay_out_after_restarts_and_the_loss_of_the_catalog() {
    let lab = Lab::up("--catalog embedded");
    lab.add_volume("v", "g", "a", "1MiB");
    lab.admin("credential issue ann --role admin --out ann.pem").succeeds();
    let ann = |args: &str| lab.admin(&format!("--credential ann.pem {args}"));
    ann("credential revoke ann").fails_saying("the credential that asks");
    ann("credential revoke manager-0").fails_saying("this manager's own");
    ann("credential revoke b-gatewy-0").fails_saying("--unlisted");
    let mut stolen = lab.connect("b", "v");
    stolen.write(0, &[1; 512]).unwrap();

    ann("credential revoke b-gateway-0").succeeds();
    lab.admin("credential revoke ann").succeeds();
    eventually("the gateway's open connections end", || stolen.write(0, &[1; 512]).is_err());
    let data = lab.fill("a", "v", 0, 4 * KIB);

    for name in ["manager-0", "a-node-0", "b-node-0"] {
        lab.control(&format!("kill {name}")).succeeds();
    }
    lab.control("wipe manager-0").succeeds();
    for name in ["a-node-0", "b-node-0"] {
        lab.control(&format!("start {name}")).succeeds();
    }
    eventually("the group serves", || {
        lab.try_connect("a", "v").is_ok_and(|mut host| host.read(0, 512).is_ok())
    });
    assert!(stolen.write(0, &[2; 512]).is_err());
    lab.expect_contents("a", "v", &data);

    lab.control("start manager-0").succeeds();
    let revoked = || {
        let all = lab.admin("credential list").output().unwrap().stdout;
        String::from_utf8(all).unwrap().matches("revoked").count()
    };
    eventually("the new catalog has both revocations", || revoked() == 2);
    ann("status").fails_saying("evoked");
    lab.admin("credential issue ann --role admin --out new.pem").fails_saying("choose another");
}

#[test]
fn a_revoked_host_loses_its_open_connection_and_gets_no_other() {
    let lab = Lab::with_volume("1MiB");
    lab.run(TWINSITE, "certificates --dir lab/credentials vm=host").succeeds();
    let gateway = lab.gateway("a");
    let (host, port) = gateway.split_once(':').unwrap();
    let args = format!(
        "--object tls-creds-x509,id=tls,endpoint=client,dir=lab/credentials/vm \
         --image-opts driver=nbd,host={host},port={port},export=v,tls-creds=tls"
    );
    let qemu = || lab.run("qemu-io", &args);
    let mut open = qemu().stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mut commands = open.stdin.take().unwrap();
    writeln!(commands, "write -P 1 0 512").unwrap();
    eventually("it has written", || lab.connect("b", "v").read(0, 512) == Ok(vec![1; 512]));

    lab.admin("credential revoke vm").succeeds();
    writeln!(commands, "write -P 2 0 512").unwrap();
    drop(commands);
    assert!(!open.wait().unwrap().success());
    assert!(!qemu().args(["-c", "read 0 512"]).output().unwrap().status.success());
    lab.expect_contents("b", "v", &[1; 512]);
}
