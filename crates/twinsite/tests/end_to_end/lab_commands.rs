//! `twinsite lab` does what the interface says.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::nbd::{EIO, Failure};
use crate::harness::{Expect, Lab, MIB, SITES, SMALL_JOURNAL, eventually, noise};

fn pids(lab: &Lab) -> Vec<u64> {
    let processes = lab.manifest()["processes"].take();
    processes.as_array().unwrap().iter().filter_map(|process| process["pid"].as_u64()).collect()
}

fn exists(pid: u64) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

fn is_paused(pid: u64) -> bool {
    fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("State:\tT")
}

fn signal(pid: u64, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A connection from site a across the link, by the benchmark's spare route.
fn across_the_link(lab: &Lab) -> (TcpStream, TcpListener) {
    let floor = &lab.manifest()["floor"]["a"];
    let listener = TcpListener::bind(floor["listen"].as_str().unwrap()).unwrap();
    (TcpStream::connect(floor["via_link"].as_str().unwrap()).unwrap(), listener)
}

#[test]
fn down_and_up_keep_the_data_the_addresses_and_the_flags() {
    let lab = Lab::up("--gateways-per-site 2 --rtt 40ms");
    lab.add_volume("v", "g", "a", "8MiB");
    lab.connect("b", "v").write(0, &noise(1, MIB)).unwrap();
    let addresses =
        |lab: &Lab| (lab.manifest()["api"].take(), lab.process("b-gateway-1")["nbd"].take());
    let (before, running) = (addresses(&lab), pids(&lab));

    lab.control("pause a").succeeds();
    lab.control("down").succeeds();
    assert!(pids(&lab).is_empty() && !running.into_iter().any(exists));
    lab.control("down").succeeds();
    lab.control("up --detach --nodes-per-site 3").fails_saying("--nodes-per-site 1");

    lab.control("up --detach").succeeds();
    assert_eq!(addresses(&lab), before);
    lab.admin("volume create w --group g --size 8MiB").succeeds();
    lab.wait_in_sync();
    for site in SITES {
        assert!(lab.connect(site, "v").read(0, MIB).unwrap() == noise(1, MIB));
    }
    let (mut connection, start) = (lab.connect("a", "w"), Instant::now());
    connection.write(0, &[1; 512]).unwrap();
    assert!(start.elapsed() > Duration::from_millis(39));
}

#[test]
fn lab_json_follows_every_process() {
    let lab = Lab::up("--catalog embedded");
    let node = lab.process("a-node-0");
    assert_eq!([&node["role"], &node["site"]], ["node", "a"]);
    assert_eq!(node["dir"], lab.path("lab/a-node-0").canonicalize().unwrap().to_str().unwrap());
    assert_eq!(lab.process("manager-0")["site"], "witness");

    let (pid, address) = (lab.pid("a-gateway-0").unwrap(), lab.gateway("a"));
    lab.control("pause a").succeeds();
    assert!(is_paused(pid));
    lab.control("resume a-node-0").succeeds();
    assert!(is_paused(pid) && !is_paused(lab.pid("a-node-0").unwrap()));
    lab.control("kill a-gateway-0").succeeds();
    assert!(!exists(pid) && lab.pid("a-gateway-0").is_none());

    signal(lab.pid("b-node-0").unwrap(), Signal::KILL);
    eventually("lab.json shows a death from outside", || lab.pid("b-node-0").is_none());

    let killed = lab.pid("a-node-0").unwrap();
    signal(killed, Signal::KILL);
    lab.control("start a-node-0").succeeds();
    assert_ne!(lab.pid("a-node-0").unwrap(), killed);

    lab.control("kill witness").succeeds();
    std::thread::scope(|scope| {
        for name in ["a", "a-gateway-0", "b", "b-node-0"] {
            let mut start = lab.control(&format!("start {name}"));
            scope.spawn(move || start.succeeds());
        }
    });
    assert_eq!(pids(&lab).into_iter().filter(|pid| exists(*pid)).count(), 5);
    assert_eq!(lab.gateway("a"), address);
    TcpStream::connect(address).unwrap();
}

#[test]
fn in_the_foreground_it_runs_until_interrupted() {
    let lab = Lab::unstarted();
    let mut up = lab
        .control(&format!("up {SMALL_JOURNAL} --catalog embedded"))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("Ctrl-C")));
    let running = pids(&lab);
    assert!(running.len() == 7 && running.iter().all(|pid| exists(*pid)));
    signal(up.id().into(), Signal::INT);
    assert!(up.wait().unwrap().success());
    assert!(pids(&lab).is_empty() && !running.into_iter().any(exists));
}

#[test]
fn mistakes_get_clear_errors() {
    let lab = Lab::unstarted();
    lab.control("down").fails_saying("there is no lab");
    fs::create_dir(lab.path("lab")).unwrap();
    fs::write(lab.path("lab/thesis.tex"), "precious").unwrap();
    lab.control("up --detach").fails_saying("neither empty nor a lab");
    fs::remove_file(lab.path("lab/thesis.tex")).unwrap();

    lab.control(&format!("up --detach {SMALL_JOURNAL}")).succeeds();
    let before = lab.manifest();
    for (args, words) in [
        ("up --detach", "already up"),
        ("up --bandwidth 10GiB", "like 100Mbit"),
        ("up --nodes-per-site 0", "--nodes-per-site"),
        ("wipe a", "a-node-0, a-gateway-0"),
        ("kill c", "no process or site called \"c\""),
        ("kill node", "any of a-node-0, b-node-0"),
        ("cut a a", "two different sides"),
        ("cut a link", "not a side"),
        ("disk-fault witness-0 full", "only nodes"),
    ] {
        lab.control(args).fails_saying(words);
    }
    assert_eq!(lab.manifest(), before);
}

#[test]
fn a_cut_outlives_the_link_and_its_bytes_are_counted() {
    let lab = Lab::up("");
    lab.control("cut a b --one-way").succeeds();
    lab.control("kill link").succeeds();
    lab.control("start link").succeeds();
    let carried = || {
        let stats: Value =
            serde_json::from_str(&lab.control("link-stats --json").succeeds()).unwrap();
        ["a_to_b_bytes", "b_to_a_bytes"].map(|way| stats[way].as_u64().unwrap())
    };
    let (mut near, listener) = across_the_link(&lab);
    near.write_all(&[7; 1000]).unwrap();
    lab.control("heal a witness").succeeds();
    near.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert_eq!(near.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    assert_eq!(carried(), [0, 0]);

    lab.control("heal b a").succeeds();
    listener.accept().unwrap().0.read_exact(&mut [0; 1000]).unwrap();
    eventually("the bytes are counted", || carried()[0] >= 1000);
}

#[test]
fn a_cut_can_part_two_processes_of_one_site() {
    let lab = Lab::with_volume("8MiB");
    let mut connection = lab.connect("a", "v");
    connection.write(0, &[1; 512]).unwrap();
    lab.control("cut a-gateway-0 b").succeeds();
    connection.write(0, &[2; 512]).unwrap();
    lab.control("cut a-gateway-0 a-node-0").succeeds();
    eventually("the gateway is on its own", || {
        connection.read(0, 512) == Err(Failure::Refused(EIO))
    });
    assert_eq!(lab.connect("b", "v").read(0, 512).unwrap(), [2; 512]);
    lab.control("heal a-node-0 a-gateway-0").succeeds();
    eventually("the same connection works again", || connection.read(0, 512) == Ok(vec![2; 512]));
}

#[test]
fn gateways_listen_on_sockets_however_deep_the_folder_is() {
    let lab = Lab::unstarted();
    let deep = lab.path(&"d".repeat(120));
    fs::create_dir(&deep).unwrap();
    std::os::unix::fs::symlink(&deep, lab.path("lab")).unwrap();
    lab.control(&format!("up --detach {SMALL_JOURNAL}")).succeeds();
    lab.add_volume("v", "g", "a", "8MiB");
    let socket = |site| lab.process(&format!("{site}-gateway-0"))["nbd_socket"].take();
    let [a, b] = SITES.map(|site| socket(site).as_str().unwrap().to_owned());
    let qemu_io = |socket: &str, request: &str| {
        lab.run("qemu-io", &format!("-f raw nbd+unix:///v?socket={socket} -c"))
            .arg(request)
            .succeeds()
    };
    qemu_io(&a, "write -P 7 0 4k");
    assert!(fs::canonicalize(&a).unwrap().starts_with(fs::canonicalize(deep.join("run")).unwrap()));

    lab.control("down").succeeds();
    assert!(!Path::new(&a).ancestors().any(Path::is_symlink));
    lab.control("up --detach").succeeds();
    lab.wait_in_sync();
    qemu_io(&b, "read -P 7 0 4k");
}

#[test]
fn no_role_stops_at_a_hangup() {
    let lab = Lab::with_volume("1MiB");
    lab.admin("wait witness").succeeds();
    for role in ["manager-0", "witness-0", "a-node-0", "a-gateway-0"] {
        lab.run("sh", "-c").arg(format!("kill -HUP {}", lab.pid(role).unwrap())).succeeds();
    }
    lab.split(&[("g", "a")]);
    lab.fill("a", "v", 0, 4096);
}
