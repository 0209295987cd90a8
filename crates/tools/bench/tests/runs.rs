//! Whole runs against servers in memory, some of which give wrong answers.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::num::NonZero;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::rc::Rc;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use clap::Parser;
use serde_json::{Value, json};
use tempfile::TempDir;
use twinsite_bench::{BenchArgs, FloorServer, Report};
use twinsite_nbd::memory::Volume;
use twinsite_nbd::rig::{Backend, Reply};
use twinsite_nbd::{Answer, Caller, Command, Export, Failure, Limits, Refusal, RequestInfo};

/// What a server does with a command, given the volume that it is meant for.
type Behaviour = fn(&Volume, Command) -> Result<Answer, Failure>;

const HONEST: Behaviour = |volume, command| Ok(volume.apply(command));

/// The volumes by name. Each is created when it is first asked for.
type Disks = Arc<Mutex<HashMap<String, Volume>>>;

/// Holds requests for a moment and then takes them in reverse, so that they really overlap.
struct Server {
    disks: Disks,
    behaviour: Behaviour,
    held: RefCell<Vec<(Volume, Command, Reply)>>,
}

impl Backend for Server {
    type Volume = Volume;
    type Permit = ();

    fn list(&self, _: Option<&str>) -> Vec<String> {
        Vec::new()
    }

    async fn find(&self, name: &str, _: Caller<'_>) -> Result<Export<Volume>, Refusal> {
        let volume = self.disks.lock().unwrap().entry(name.to_owned()).or_default().clone();
        let is_of_a_profile = name.contains("-g");
        Ok(Export::new(if is_of_a_profile { 67 << 30 } else { 1 << 20 }, volume))
    }

    async fn permit(&self, _: &Volume, _: RequestInfo) {}

    fn submit(&self, volume: &Volume, command: Command, reply: Reply, (): ()) {
        self.held.borrow_mut().push((volume.clone(), command, reply));
    }
}

/// The server lasts as long as the test process.
fn start(disks: &Disks, behaviour: Behaviour) -> SocketAddr {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let (address, disks) = (listener.local_addr().unwrap(), disks.clone());
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio::task::LocalSet::new().block_on(&runtime, async {
            let server = Rc::new(Server { disks, behaviour, held: RefCell::default() });
            let listener = tokio::net::TcpListener::from_std(listener).unwrap();
            tokio::task::spawn_local(twinsite_nbd::rig::serve(
                listener.into(),
                None,
                server.clone(),
                Limits::default(),
            ));
            loop {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
                for (volume, command, reply) in server.held.take().into_iter().rev() {
                    reply.send((server.behaviour)(&volume, command));
                }
            }
        })
    });
    address
}

#[derive(Parser)]
#[command(args_override_self = true)]
struct Line {
    #[command(flatten)]
    args: BenchArgs,
}

fn measure(flags: &str, lab: Option<&Path>) -> anyhow::Result<Report> {
    Ok(sweep(&format!("--volume-size 1MiB {flags}"), lab)?.remove(0))
}

fn sweep(flags: &str, lab: Option<&Path>) -> anyhow::Result<Vec<Report>> {
    let line = format!("bench --duration 300ms --warm-up 0s {flags}");
    let args = Line::try_parse_from(line.split_whitespace())?.args;
    twinsite_bench::measure(&args, lab, &AtomicBool::new(false), |_| ())
}

/// Two sites that share their disks, of which `b` behaves as given.
fn gateways(behaviour: Behaviour) -> String {
    let disks = Disks::default();
    format!("--nbd a={} --nbd b={}", start(&disks, HONEST), start(&disks, behaviour))
}

fn mirror(behaviour: Behaviour) -> String {
    format!("{} --volume v0,v1", gateways(behaviour))
}

fn failure(flags: &str) -> String {
    measure(flags, None).unwrap().verdict(true).unwrap_err().to_string()
}

fn column(report: &Report, table: &str, key: &str) -> Vec<Value> {
    json!(report)[table].as_array().unwrap().iter().map(|row| row[key].clone()).collect()
}

#[test]
fn an_honest_mirror_passes_under_contention_and_again_on_used_volumes() {
    let target = mirror(HONEST);
    let journal = "--journal-rate 4000 --journal-blocks 2 --journal-reads 50 --journal-volume j";
    for load in ["--rounds 2", "--depth 16 --size 512,4KiB,64KiB", "--prefill --compressible 2"] {
        let flags = format!("{target} {journal} {load} --reads 50% --threads 3");
        let report = measure(&flags, None).unwrap();
        report.verdict(false).unwrap();
        let verification = &json!(report)["verification"];
        assert!(verification["reads"] != 0 && verification["read_back"] != 0, "{report}");
    }
}

#[test]
fn a_lost_write_is_caught() {
    let forgetful: Behaviour = |volume, command| match command {
        Command::Write { .. } => Ok(Answer::Written),
        other => HONEST(volume, other),
    };
    assert!(failure(&mirror(forgetful)).contains("stale data"));
}

#[test]
fn the_read_back_catches_sites_that_do_not_mirror() {
    let [a, b] = [(); 2].map(|()| start(&Disks::default(), HONEST));
    let flags = format!("--nbd a={a} --nbd b={b} --volume v0,v1 --reads 0");
    assert!(failure(&flags).contains("stale data"));
}

#[test]
fn a_misplaced_write_is_caught() {
    let misplacing: Behaviour = |volume, command| match command {
        Command::Write { offset, data } => {
            HONEST(volume, Command::Write { offset: offset ^ 4096, data })
        }
        other => HONEST(volume, other),
    };
    assert!(
        failure(&format!("{} --reads 0 --volume-size 8KiB", mirror(misplacing)))
            .contains("foreign data")
    );
}

#[test]
fn a_torn_write_is_caught() {
    let torn: Behaviour = |volume, command| match command {
        Command::Write { offset, data } => {
            HONEST(volume, Command::Write { offset, data: data.slice(..512) })
        }
        other => HONEST(volume, other),
    };
    assert!(failure(&mirror(torn)).contains("torn data"));
}

#[test]
fn a_flipped_bit_is_caught() {
    let corrupting: Behaviour = |volume, command| match command {
        Command::Write { offset, data } => {
            let mut data = data.to_vec();
            data[3000] ^= 4;
            HONEST(volume, Command::Write { offset, data: Bytes::from(data) })
        }
        other => HONEST(volume, other),
    };
    assert!(failure(&mirror(corrupting)).contains("garbled data"));
}

#[test]
fn errors_are_counted_and_fail_the_run_unless_they_are_allowed() {
    let failing: Behaviour = |volume, command| {
        if rand::random() {
            volume.apply(command);
        }
        Err(Failure::Io("fenced"))
    };
    let flags = format!("{} --reads 0 --journal-rate 2000 --journal-volume j", mirror(failing));
    let report = measure(&flags, None).unwrap();
    report.verdict(true).unwrap();
    assert!(report.verdict(false).unwrap_err().to_string().contains("requests failed"));
    for (site, errors) in
        column(&report, "mirror", "site").iter().zip(column(&report, "mirror", "errors"))
    {
        assert_eq!(site == "a", errors == 0, "{report}");
    }
}

#[test]
fn a_gateway_that_dies_costs_errors_but_not_the_report() {
    let dying: Behaviour = |volume, command| match command {
        Command::Write { .. } => std::panic::resume_unwind(Box::new("the gateway dies")),
        other => HONEST(volume, other),
    };
    let report = measure(&mirror(dying), None).unwrap();
    report.verdict(true).unwrap();
    assert!(report.verdict(false).is_err());
    assert!(column(&report, "mirror", "errors").iter().any(|errors| *errors != 0), "{report}");
}

#[test]
fn the_floor_gets_the_writes_and_is_compared_for_each_site() {
    let dir = TempDir::new().unwrap();
    let floor = FloorServer::start("127.0.0.1:0", dir.path(), NonZero::new(1)).unwrap();
    let flags = format!("{} --floor a={1} --floor b={1}", mirror(HONEST), floor.address());
    let report = measure(&flags, None).unwrap();
    report.verdict(false).unwrap();
    assert_eq!(column(&report, "floor", "class"), ["write", "write"]);
    assert_eq!(column(&report, "ratios", "site"), ["a", "b"]);
}

#[test]
fn in_a_lab_it_removes_what_it_created() {
    let (dir, disks) = (TempDir::new().unwrap(), Disks::default());
    let gateway = |site| json!({"site": site, "nbd": start(&disks, HONEST)});
    let lab = json!({"processes": [{"site": "a"}, gateway("a"), gateway("b")]});
    std::fs::write(dir.path().join("lab.json"), lab.to_string()).unwrap();
    let binary = dir.path().join("twinsite");
    std::fs::write(&binary, "#!/bin/sh\nprintf '%s %s, ' $3 $4 >> $2/commands").unwrap();
    std::fs::set_permissions(&binary, std::fs::Permissions::from_mode(0o755)).unwrap();

    let flags = format!("--no-floor --volumes 2 --groups 1 --binary {}", binary.display());
    measure(&flags, Some(dir.path())).unwrap().verdict(false).unwrap();
    assert_eq!(
        std::fs::read_to_string(dir.path().join("commands")).unwrap(),
        "group create, volume create, volume create, wait in-sync, \
         volume delete, volume delete, group delete, "
    );
}

#[test]
fn every_profile_passes_at_several_rates_and_again_on_used_volumes() {
    let target = gateways(HONEST);
    for profile in ["peak", "database", "mixed", "survivor"] {
        for (load, rates) in [("--rate 500,1000", 2), ("--one-in-flight", 1)] {
            let reports = sweep(&format!("{target} --profile {profile} --volumes 30 {load}"), None);
            assert_eq!(reports.as_ref().unwrap().len(), rates);
            for report in reports.unwrap() {
                report.verdict(false).unwrap();
                assert!(json!(report)["verification"]["read_back"] != 0, "{report}");
            }
        }
    }
}

#[test]
fn the_data_of_an_earlier_run_does_not_hide_a_lost_write() {
    let forgetful: Behaviour = |volume, command| match command {
        Command::Write { .. } => Ok(Answer::Written),
        other => HONEST(volume, other),
    };
    let disks = Disks::default();
    let run = |behaviour| {
        let flags = format!("--nbd a={} --profile peak --scale 0.005", start(&disks, behaviour));
        sweep(&flags, None).unwrap()[0].verdict(true)
    };
    run(HONEST).unwrap();
    assert!(run(forgetful).unwrap_err().to_string().contains("stale data"));
}

#[test]
fn the_parts_of_a_run_merge_into_the_whole() {
    let (dir, disks) = (TempDir::new().unwrap(), Disks::default());
    let (address, load) = (start(&disks, HONEST), "--profile peak --volumes 400 --rate 4000");
    let part = |(site, index)| {
        let file = dir.path().join(format!("{site}{index}.json"));
        let own = format!("--nbd {site}={address} --part {index}/2 --save {}", file.display());
        sweep(&format!("{load} {own}"), None).unwrap()[0].verdict(false).unwrap();
        file
    };
    let files = std::thread::scope(|scope| {
        let parts = [("a", 1), ("a", 2), ("b", 1), ("b", 2)];
        parts.map(|it| scope.spawn(move || part(it))).map(|thread| thread.join().unwrap())
    });
    let merged = &twinsite_bench::merge(&files).unwrap()[0];
    let whole = &sweep(&format!("{load} {}", gateways(HONEST)), None).unwrap()[0];
    assert_eq!(column(merged, "mirror", "requests"), column(whole, "mirror", "requests"));
    assert_eq!(json!(merged)["missing_parts"], json!([]));

    let some = twinsite_bench::merge(&files[..3]).unwrap();
    assert_eq!(json!(some[0])["missing_parts"], json!(["2/2 of site b"]));
    let twice = twinsite_bench::merge(&[files[0].clone(), files[0].clone()]).unwrap_err();
    assert!(format!("{twice:#}").contains("overlaps"));
}

#[test]
fn bad_arguments_are_explained() {
    let target = mirror(HONEST);
    for (flags, explanation) in [
        (String::new(), "nothing to measure"),
        ("--nbd a=127.0.0.1:1".to_owned(), "needs --volume"),
        ("--nbd a=127.0.0.1:1 --volume v".to_owned(), "cannot open volume v at 127.0.0.1:1"),
        ("--profile peak".to_owned(), "cannot be used with"),
        (format!("{target} --heat-period 1s"), "cannot be used with"),
        (format!("{target} --size 1000"), "multiple of 512"),
        (format!("{target} --size 2MiB"), "larger than --volume-size"),
        (format!("{target} --reads 101%"), "from 0 to 100"),
        (format!("{target} --volume v0"), "named twice"),
        (format!("{target} --journal-rate 5"), "needs --journal-volume"),
        (format!("{target} --floor a=127.0.0.1:1"), "same sites"),
        (format!("{target} --volume-size 2MiB"), "the run needs 2097152"),
    ] {
        let error = format!("{:#}", measure(&flags, None).unwrap_err());
        assert!(error.contains(explanation), "{flags}: {error}");
    }
}
