//! Nobody gets in uninvited, and those who try do no harm.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use crate::harness::nbd::{Connection, EIO, Failure};
use crate::harness::*;

/// The status line of the answer to a request for the lab's plain API.
fn http(lab: &Lab, path: &str, header: &str) -> String {
    let api = lab.manifest()["api"].take();
    let address = api.as_str().unwrap().strip_prefix("http://").unwrap();
    assert!(address.starts_with("127.0.0.1:"));
    let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    write!(socket, "GET {path} HTTP/1.1\r\nhost: lab\r\nconnection: close\r\n{header}\r\n")
        .unwrap();
    socket.read_to_string(&mut answer).unwrap();
    answer.lines().next().unwrap().to_owned()
}

/// Restarts site a's gateway as a real deployment has it, with these settings for NBD.
fn harden_gateway(lab: &Lab, nbd: &str) {
    let path = lab.path("lab/config/a-gateway-0.toml");
    let text = fs::read_to_string(&path).unwrap();
    let replaced = ["nbd =", "nbd_tls =", "serve_unattached ="];
    let kept = text.lines().filter(|line| !replaced.iter().any(|key| line.starts_with(key)));
    fs::write(path, [nbd].into_iter().chain(kept).collect::<Vec<_>>().join("\n")).unwrap();
    lab.control("kill a-gateway-0").succeeds();
    lab.control("start a-gateway-0").succeeds();
}

fn qemu_io(lab: &Lab, certificates: &str, request: &str) -> Command {
    let gateway = lab.gateway("a");
    let (host, port) = gateway.split_once(':').unwrap();
    let mut command = lab.run(
        "qemu-io",
        &format!(
            "--object tls-creds-x509,id=tls,endpoint=client,dir={certificates} \
             --image-opts driver=nbd,host={host},port={port},export=v,tls-creds=tls"
        ),
    );
    command.args(["-c", request]);
    command
}

#[test]
fn the_api_wants_a_token_or_an_admins_certificate() {
    let lab = Lab::with_volume("1MiB");
    let manifest = lab.manifest();
    let [plain, tls] = ["api", "tls_api"].map(|key| manifest[key].as_str().unwrap());
    let token = fs::read_to_string(manifest["token_file"].as_str().unwrap()).unwrap();
    let bearer = |token: &str| format!("authorization: Bearer {}\r\n", token.trim());
    for header in [String::new(), bearer(""), bearer(&token[1..])] {
        assert_eq!(http(&lab, "/v1/status", &header), "HTTP/1.1 401 Unauthorized");
    }
    assert_eq!(http(&lab, "/v1/status", &bearer(&token)), "HTTP/1.1 200 OK");

    lab.run(TWINSITE, "certificates --dir other admin=admin").succeeds();
    let delete = |url: &str, file: &str| {
        lab.run(TWINSITE, &format!("--api {url} --credential {file} volume delete v"))
    };
    delete(tls, "other/admin.pem").fails_saying("UnknownIssuer");
    delete(tls, "lab/credentials/a-gateway-0.pem").fails_saying("may not administer");
    delete(plain, "lab/credentials/admin.pem").fails_saying("takes a token");
    delete("http://manager.invalid:1", "lab/credentials/token").fails_saying("loopback");
    let list = |url: &str| lab.run(TWINSITE, &format!("--api {url} volume list --json"));
    list(tls).env_remove("TWINSITE_CREDENTIAL").fails_saying("needs a credential");
    for (url, file) in [(tls, "admin.pem"), (plain, "token")] {
        let listed =
            list(url).env("TWINSITE_CREDENTIAL", format!("lab/credentials/{file}")).succeeds();
        assert!(listed.contains("\"v\""), "{listed}");
    }
}

#[test]
fn a_gateway_serves_only_what_is_attached() {
    let lab = Lab::with_volume("1MiB");
    let gateway = lab.gateway("a");
    harden_gateway(&lab, &format!("nbd = '{gateway}'"));
    eventually("the gateway listens", || Connection::greeted(&gateway).is_ok());
    lab.admin("volume attach v --host b-gateway-0").succeeds();
    assert!(Connection::open(&gateway, "v").is_err());
    assert!(!lab.run("nbdinfo", &format!("--list nbd://{gateway}")).succeeds().contains("\"v\""));

    lab.admin("volume attach v --host a-gateway-0").succeeds();
    let (mut host, data) = (lab.connect("a", "v"), noise(1, 4 * KIB));
    host.write(0, &data).unwrap();
    lab.admin("volume detach v --host a-gateway-0").succeeds();
    assert_eq!(host.write(0, &noise(2, 4 * KIB)), Err(Failure::Refused(EIO)));
    assert_eq!(host.read(0, 4 * KIB), Err(Failure::Refused(EIO)));
    lab.admin("volume detach v --host a-gateway-0").fails_saying("not attached");
    lab.admin("volume attach v --host a-gateway-0").succeeds();
    assert_eq!(lab.connect("a", "v").read(0, 4 * KIB).unwrap(), data);
    assert_eq!(host.read(0, 4 * KIB), Err(Failure::Refused(EIO)));

    // With no manager, a gateway that starts goes by what it last heard.
    lab.admin("volume create w --group g --size 1MiB").succeeds();
    lab.control("kill manager").succeeds();
    let sockets = tempfile::tempdir().unwrap();
    let socket = sockets.path().join("nbd").display().to_string();
    for _over_the_last_ones_socket in 0..2 {
        harden_gateway(&lab, &format!("nbd = '{socket}'"));
        eventually("the gateway listens", || {
            std::os::unix::net::UnixStream::connect(&socket).is_ok()
        });
    }
    lab.run("nbdcopy", &format!("nbd+unix:///v?socket={socket} image")).succeeds();
    assert!(fs::read(lab.path("image")).unwrap().starts_with(&data));
    lab.run("qemu-img", &format!("info nbd+unix:///w?socket={socket}"))
        .fails_saying("not attached");
}

#[test]
fn a_snapshot_is_served_only_to_whom_its_volume_is_attached() {
    let lab = Lab::with_volume("1MiB");
    let (gateway, data) = (lab.gateway("a"), lab.fill("a", "v", 0, MIB));
    lab.admin("snapshot create s --group g").succeeds();
    harden_gateway(&lab, &format!("nbd = '{gateway}'"));
    eventually("the gateway listens", || Connection::greeted(&gateway).is_ok());
    lab.run("qemu-img", &format!("info nbd://{gateway}/v@s")).fails_saying("not attached");

    lab.admin("volume attach v --host a-gateway-0").succeeds();
    let mut host = lab.connect("a", "v@s");
    assert!(host.read(0, MIB).unwrap() == data);
    lab.admin("volume detach v --host a-gateway-0").succeeds();
    assert_eq!(host.read(0, 4 * KIB), Err(Failure::Refused(EIO)));
}

/// The host would turn to this gateway only once the other site is lost.
#[test]
fn a_gateway_for_hosts_with_certificates_reports_a_broken_path_before_one_comes() {
    for tls in ["required", "offered"] {
        let lab = Lab::with_volume("1MiB");
        harden_gateway(&lab, &format!("nbd = '{}'\nnbd_tls = '{tls}'", lab.gateway("a")));
        lab.admin("volume attach v --host vm").succeeds();
        lab.control("cut a-node-0 a-gateway-0").succeeds();
        lab.expect_status_says(&["between a-gateway-0 and the nodes"]);
    }
}

#[test]
fn with_tls_required_only_the_attached_host_gets_in() {
    let lab = Lab::with_volume("64MiB");
    let gateway = lab.gateway("a");
    lab.run(TWINSITE, "certificates --dir lab/credentials vm=host neighbour=host").succeeds();
    lab.run(TWINSITE, "certificates --dir other vm=host").succeeds();
    let authority = lab.path("lab/credentials/vm/ca-cert.pem");
    fs::copy(&authority, lab.path("other/vm/ca-cert.pem")).unwrap();
    fs::create_dir(lab.path("anonymous")).unwrap();
    fs::copy(&authority, lab.path("anonymous/ca-cert.pem")).unwrap();
    qemu_io(&lab, "anonymous", "write -P 6 0 4k").succeeds();
    // The other ciphers need key updates, at which QEMU can corrupt a write.
    let without_chacha = "lab/credentials/vm,priority=NORMAL:-CHACHA20-POLY1305";
    qemu_io(&lab, without_chacha, "read 0 4k").fails_saying("TLS handshake failed");

    harden_gateway(&lab, &format!("nbd = '{gateway}'\nnbd_tls = 'required'"));
    eventually("the gateway listens", || Connection::greeted(&gateway).is_ok());
    lab.admin("volume attach v --host vm").succeeds();
    qemu_io(&lab, "lab/credentials/vm", "write -P 7 0 32M").succeeds();
    qemu_io(&lab, without_chacha, "read 0 4k").fails_saying("TLS handshake failed");

    let claim =
        |host| lab.claim("a", &format!("v --handover --certificates lab/credentials/{host}"));
    assert!(claim("vm").succeeds().starts_with("v~"));
    claim("neighbour").fails_saying("not attached");
    lab.claim("a", "v").fails_saying("--certificates");
    // Where TLS is libvirt's default, a guest's XML does not mention it.
    let (name, (host, port)) = (claim("vm").succeeds(), gateway.split_once(':').unwrap());
    let source = format!(
        "<source protocol='nbd' name='{}'><host name='{host}' port='{port}'/></source>",
        name.trim()
    );
    fs::write(lab.path("vm.xml"), format!("<domain><devices>{source}</devices></domain>")).unwrap();
    let mut hook = lab.run(
        TWINSITE,
        "libvirt-hook --gateway lab/none --certificates lab/credentials/vm vm migrate",
    );
    let xml = hook.stdin(fs::File::open(lab.path("vm.xml")).unwrap()).succeeds();
    assert!(xml.contains("'v~") && !xml.contains(name.trim()), "{xml}");
    qemu_io(&lab, "lab/credentials/neighbour", "write 0 4k").fails_saying("not attached");
    qemu_io(&lab, "anonymous", "write 0 4k").fails_saying("can't open");
    lab.run("qemu-img", &format!("info nbd://{gateway}/v")).fails_saying("requires TLS");
    let nbdinfo = |dir: &str| {
        lab.run("nbdinfo", &format!("--json nbds://{gateway}/v?tls-certificates={dir}"))
    };
    nbdinfo("other/vm").fails_saying("nbd_");

    assert!(nbdinfo("lab/credentials/vm").succeeds().contains("\"TLS\": true"));
    qemu_io(&lab, "lab/credentials/vm", "read -P 7 0 32M").succeeds();
}
