//! What the command issues, and what is refused when it is loaded.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use clap::Parser;
use rustls::{ClientConnection, Connection, ServerConfig, ServerConnection};
use twinsite_identity::{
    Anonymous, Authority, Credential, Identity, Role, Terms, command, secret, server_name,
};

fn certificates(dir: &Path, words: &str) -> Result<(), String> {
    #[derive(Parser)]
    struct Cli {
        #[command(flatten)]
        args: command::Args,
    }
    let words =
        ["certificates", "--dir", dir.to_str().unwrap()].into_iter().chain(words.split(' '));
    let cli = Cli::try_parse_from(words).map_err(|error| error.to_string())?;
    command::run(&cli.args).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_says<T: std::fmt::Debug>(result: Result<T, impl ToString>, words: &str) {
    let said = result.unwrap_err().to_string();
    assert!(said.contains(words), "{said}");
}

#[test]
fn each_role_comes_back_from_a_file_that_only_its_owner_can_read() {
    let dir = tempfile::tempdir().unwrap();
    for (index, role) in
        ["node/a/1", "gateway/b/1", "witness/0", "manager", "admin"].iter().enumerate()
    {
        certificates(dir.path(), &format!("p.{index}={role}")).unwrap();
        let file = dir.path().join(format!("p.{index}.pem"));
        let credential = Credential::load_as(&file, role.parse().unwrap()).unwrap();
        assert_eq!(credential.identity().to_string(), format!("p.{index} ({role})"));
    }
    certificates(dir.path(), "vm=host").unwrap();
    for file in [Authority::FILE, "p.0.pem", "vm/client-key.pem"] {
        let mode = fs::metadata(dir.path().join(file)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600, "{file}");
    }
}

#[test]
fn a_request_that_is_unsound_issues_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    certificates(dir, "one=node/a/1 vm=host").unwrap();
    assert_says(certificates(dir, "x=admin two=node/b/1"), "share its name or id with one");
    assert_says(certificates(dir, "x=admin vm=gateway/a/1"), "share its name or id with vm");
    assert_says(certificates(dir, "x=admin one=node/a/1"), "--renew");
    assert_says(certificates(dir, "x=node/c/1"), "not a role");
    assert_says(certificates(dir, "../x=admin"), "not a valid name");
    certificates(dir, "--renew one=node/a/1").unwrap();
    fs::remove_file(dir.join(Authority::FILE)).unwrap();
    assert_says(certificates(dir, "x=admin"), "a new cluster");
    assert_eq!(dir.read_dir().unwrap().count(), 2);
}

#[test]
fn a_bad_credential_is_refused_with_its_reason() {
    let dir = tempfile::tempdir().unwrap();
    let (file, admin) = (dir.path().join("x.pem"), Identity::new("x", Role::Admin).unwrap());
    let issue = |expires| {
        let terms = Terms { expires, ..Terms::default() };
        Authority::generate().unwrap().issue_to(&file, &admin, &terms).unwrap();
        let text = secret::read(&file).unwrap();
        Vec::from_iter(text.split("-----BEGIN").skip(1).map(|part| format!("-----BEGIN{part}")))
    };
    issue(SystemTime::now() - Duration::from_secs(60));
    assert_says(Credential::load(&file), "expired at");

    let [ours, theirs] = [Terms::default().expires; 2].map(issue);
    assert_says(Credential::load_as(&file, Role::Manager), "belongs to x (admin)");
    fs::set_permissions(&file, Permissions::from_mode(0o644)).unwrap();
    assert_says(Credential::load(&file), "chmod 600");
    for part in 0..3 {
        let mut parts = ours.clone();
        parts[part] = theirs[part].clone();
        secret::write(&file, &parts.concat()).unwrap();
        assert_says(Credential::load(&file), "do not belong together");
        parts.remove(part);
        secret::write(&file, &parts.concat()).unwrap();
        assert_says(Credential::load(&file), "it lacks");
    }
}

/// Whether a handshake between the two succeeds.
fn meet(client: &Credential, server: &Credential) -> bool {
    connect(client, server.server(Anonymous::Refused)).is_some()
}

/// Returns the server's end.
fn connect(client: &Credential, server: Arc<ServerConfig>) -> Option<Connection> {
    let mut ends: [Connection; 2] = [
        ClientConnection::new(client.client(), server_name()).unwrap().into(),
        ServerConnection::new(server).unwrap().into(),
    ];
    while ends.iter().any(|end| end.is_handshaking()) {
        let mut flight = Vec::new();
        while ends[0].wants_write() {
            ends[0].write_tls(&mut flight).unwrap();
        }
        ends[1].read_tls(&mut &flight[..]).unwrap();
        ends[1].process_new_packets().ok()?;
        ends.reverse();
    }
    ends.into_iter().find(|end| matches!(end, Connection::Server(_)))
}

/// GnuTLS can answer that request by sending a record twice.
#[test]
fn a_host_is_never_asked_to_update_its_keys() {
    let dir = tempfile::tempdir().unwrap();
    certificates(dir.path(), "g=gateway/a/1").unwrap();
    let credential = Credential::load(&dir.path().join("g.pem")).unwrap();
    let mut server = connect(&credential, credential.server_for_hosts(Anonymous::Refused)).unwrap();
    let mut send = || {
        server.writer().write_all(&[0]).unwrap();
        server.write_tls(&mut std::io::sink()).unwrap()
    };
    let one_record = send();
    // The keys of AES-GCM last for 2^24 records.
    assert_eq!((0..(1 << 24) + 16).find(|_| send() != one_record), None);
}

#[test]
fn holders_one_step_of_a_rotation_apart_accept_each_other() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    assert_says(certificates(dir, "--rotate begin"), "no authority");
    certificates(dir, "--valid-for 1year node=node/a/1").unwrap();
    let load = || Credential::load(&dir.join("node.pem")).unwrap();
    let mut versions = vec![load()];
    for (step, too_early) in [("begin", "switch"), ("switch", "finish"), ("finish", "begin")] {
        let rotate = |step| certificates(dir, &format!("--rotate {step}"));
        assert_says(rotate(too_early), &format!("--rotate {step}"));
        rotate(step).and_then(|()| rotate(step)).unwrap();
        versions.push(load());
    }
    for (one, client) in versions.iter().enumerate() {
        assert_eq!(client.expires(), versions[0].expires());
        for (other, server) in versions.iter().enumerate() {
            assert_eq!(meet(client, server), one.abs_diff(other) <= 1, "{one} and {other}");
        }
    }
    assert_eq!(dir.read_dir().unwrap().count(), 2);
}

#[test]
fn a_signature_outlasts_a_renewal_and_ends_with_its_authority() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let after = |args| {
        certificates(dir, args).unwrap();
        Credential::load(&dir.join("manager.pem")).unwrap()
    };
    let first = ["manager=manager", "--renew manager=manager", "--rotate begin"].map(after);
    let last = ["--rotate switch", "--rotate finish"].map(after);
    let believes = |reader: &Credential, signer: &Credential| {
        let (certificate, signature) = signer.sign(b"list");
        reader.signer_of(b"list", &certificate, &signature).is_some()
    };
    assert_eq!(first.each_ref().map(|reader| believes(reader, &first[0])), [true; 3]);
    assert_eq!(last.each_ref().map(|reader| believes(reader, &first[0])), [true, false]);
    // A new certificate makes the manager sign again, before the old authority ends.
    assert_ne!(first[2].certificate(), last[0].certificate());
    assert!(believes(&first[2], &last[0]) && believes(&last[1], &last[0]));
}

#[test]
fn etcds_old_authority_is_void_although_it_has_certified_the_new_one() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    certificates(dir, "etcd=catalog manager=manager").unwrap();
    let load = || Credential::load(&dir.join("manager.pem")).unwrap();
    for _ in 0..2 {
        let before = load();
        for step in ["begin", "switch", "finish"] {
            certificates(dir, &format!("--rotate {step}")).unwrap();
        }
        assert!(!meet(&before, &load()) && !meet(&load(), &before), "the old authority is void");
        assert!(meet(&load(), &load()));
    }
}
