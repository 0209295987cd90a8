//! Metrics, health and logs, and the files in `monitoring/` against a real Prometheus.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::nbd::WRITE;
use crate::harness::web::{Server, agent, get};
use crate::harness::{Expect, Lab, Load, MIB, SMALL_JOURNAL, command, eventually};

const FILES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../monitoring");

/// As `scripts/test` has unpacked it, or else as it is installed.
fn tool(name: &str) -> String {
    let unpacked = format!("{FILES}/../target/tools/usr/bin/{name}");
    if fs::exists(&unpacked).unwrap() { unpacked } else { name.to_owned() }
}

impl Lab {
    fn ask(&self, process: &str, path: &str) -> (u16, String) {
        get(&format!("http://{}{path}", self.process(process)["metrics"].as_str().unwrap()))
    }

    fn metric(&self, process: &str, series: &str) -> Option<f64> {
        let (_, page) = self.ask(process, "/metrics");
        page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    #[track_caller]
    pub(crate) fn wait_for_metric(&self, process: &str, series: &str, value: u64) {
        let what = format!("{process} has {series} {value}");
        eventually(&what, || self.metric(process, series) == Some(value as f64));
    }

    fn watched(&self) -> Vec<Value> {
        let all = self.manifest()["processes"].as_array().unwrap().clone();
        all.into_iter().filter(|process| !process["metrics"].is_null()).collect()
    }
}

struct Prometheus(Server);

impl Prometheus {
    fn start(lab: &Lab) -> Prometheus {
        let targets = Vec::from_iter(lab.watched().iter().map(|it| it["metrics"].clone()));
        let settings = json!({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [format!("{FILES}/alerts.yml")],
            "scrape_configs": [{"job_name": "twinsite", "static_configs": [{"targets": targets}]}],
        });
        fs::write(lab.path("prometheus.yml"), settings.to_string()).unwrap();
        let flags = "--config.file=prometheus.yml --storage.tsdb.path=tsdb \
                     --web.listen-address=127.0.0.1:0";
        let (mut program, log) = (lab.run(&tool("prometheus"), flags), lab.path("prometheus.log"));
        Prometheus(Server::start(&mut program, &log, r#""Listening on" address=127.0.0.1:"#))
    }

    fn query(&self, expression: &str) -> Vec<Value> {
        let request = agent().get(format!("{}/api/v1/query", self.0.url));
        let mut response = request.query("query", expression).call().unwrap();
        let body = response.body_mut().read_to_string().unwrap();
        assert_ne!(response.status(), 400, "{expression}: {body}");
        // While it starts, it answers in plain text.
        let answer: Value = serde_json::from_str(&body).unwrap_or_default();
        answer["data"]["result"].as_array().cloned().unwrap_or_default()
    }

    #[track_caller]
    fn wait_for(&self, expression: &str) {
        let is_a_number = |result: &Value| result["value"][1] != "NaN";
        eventually(&format!("{expression} gives a number"), || {
            self.query(expression).iter().any(is_a_number)
        });
    }
}

fn file(name: &str) -> String {
    fs::read_to_string(format!("{FILES}/{name}")).unwrap()
}

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("twinsite_")).collect()
}

#[test]
fn the_alert_rules_pass_promtool() {
    command(&tool("promtool"), "check rules --lint-fatal alerts.yml").current_dir(FILES).succeeds();
    command(&tool("promtool"), "test rules alerts.test.yml").current_dir(FILES).succeeds();
    let tests = file("alerts.test.yml");
    for line in file("alerts.yml").lines() {
        let Some((_, alert)) = line.split_once("- alert: ") else { continue };
        assert!(tests.contains(&format!("alertname: {alert}\n")), "{alert} has no test");
    }
}

#[test]
fn prometheus_has_data_for_every_panel_and_rule_and_sees_a_cut() {
    let lab = Lab::with_volume("1GiB");
    let load = Load::start(&lab, "a", "v");
    let prometheus = Prometheus::start(&lab);
    prometheus.wait_for(&format!("sum(up) == {}", lab.watched().len()));

    let (alerts, dashboard) = (file("alerts.yml"), file("grafana.json"));
    for name in &metric_names(&alerts) | &metric_names(&dashboard) {
        prometheus.wait_for(name);
    }
    let dashboard: Value = serde_json::from_str(&dashboard).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            prometheus
                .wait_for(&target["expr"].as_str().unwrap().replace("$__rate_interval", "1m"));
        }
    }
    prometheus.wait_for("absent(ALERTS{severity='critical'})");

    lab.split(&[("g", "a")]);
    prometheus.wait_for("ALERTS{alertname='TwinsiteLinkDown'}");
    prometheus.wait_for("ALERTS{alertname='TwinsiteWritesAtRisk', site='a'}");
    lab.control("heal").succeeds();
    lab.wait_in_sync();
    prometheus.wait_for("absent(ALERTS{severity='critical'})");
    load.finish(&lab);
}

#[test]
fn metrics_count_what_happened_and_name_no_group_or_volume() {
    let lab = Lab::up("--rtt 40ms");
    lab.add_volume("needle-volume", "needle-group", "a", "1GiB");
    lab.wait_in_sync();
    let data = lab.fill("a", "needle-volume", 0, 8 * MIB);
    assert!(lab.connect("b", "needle-volume").read(0, 8 * MIB).unwrap() == data);
    let writes = r#"{site="a",op="write"}"#;
    lab.wait_for_metric("a-gateway-0", &format!("twinsite_request_bytes_total{writes}"), 8 * MIB);
    let reads = r#"twinsite_request_bytes_total{site="b",op="read"}"#;
    lab.wait_for_metric("b-gateway-0", reads, 8 * MIB);
    let waited = lab.metric("a-gateway-0", &format!("twinsite_request_seconds_sum{writes}"));
    assert!(waited >= Some(8.0 * 0.04), "eight round trips took {waited:?}");
    eventually("the node has measured its disk and the link", || {
        let metric = |series| lab.metric("a-node-0", series).unwrap_or(0.0);
        metric(r#"twinsite_sent_bytes_total{from="a",to="b"}"#) >= data.len() as f64
            && metric("twinsite_journal_sync_seconds_count") >= 8.0
            && (0.04..0.05).contains(&metric(r#"twinsite_round_trip_seconds{from="a",to="b"}"#))
    });

    let mut at_b = lab.connect("b", "needle-volume");
    lab.split(&[("needle-group", "a")]);
    lab.fill("a", "needle-volume", 0, 3 * MIB);
    assert!(at_b.read(0, 512).is_err());
    lab.wait_for_metric("manager-0", r#"twinsite_at_risk_bytes{site="a"}"#, 3 * MIB);
    lab.wait_for_metric("manager-0", r#"twinsite_groups{state="single-site"}"#, 1);
    eventually("the error and the arbitration are counted", || {
        let errors = r#"twinsite_request_errors_total{site="b",op="read"}"#;
        lab.metric("b-gateway-0", errors) >= Some(1.0)
            && lab.metric("witness-0", "twinsite_arbitrations_total") >= Some(1.0)
    });
    for process in lab.watched() {
        let (status, page) = lab.ask(process["name"].as_str().unwrap(), "/metrics");
        assert!(status == 200 && !page.contains("needle"), "{page}");
    }
}

#[test]
fn metrics_count_snapshots_and_their_space() {
    let lab = Lab::with_volume("4MiB");
    for name in ["old", "new"] {
        lab.fill("a", "v", 0, 4 * MIB);
        lab.admin(&format!("snapshot create {name} --group g")).succeeds();
    }
    lab.wait_for_metric("manager-0", "twinsite_snapshots", 2);
    lab.wait_for_metric("manager-0", "twinsite_snapshot_bytes", 2 * 4 * MIB);
}

#[test]
fn a_node_whose_disk_has_hung_is_alive_but_not_ready() {
    let lab = Lab::with_volume("1GiB");
    for process in lab.watched() {
        let name = process["name"].as_str().unwrap();
        eventually(&format!("{name} is ready"), || lab.ask(name, "/readyz").0 == 200);
    }
    lab.control("disk-fault b-node-0 hang").succeeds();
    lab.fill("a", "v", 0, MIB);
    let unready = (503, "its disk is full or has hung\n".to_owned());
    eventually("the node is not ready", || lab.ask("b-node-0", "/readyz") == unready);
    assert_eq!(lab.ask("b-node-0", "/healthz").0, 200);
    lab.control("disk-fault b-node-0 none").succeeds();
    eventually("the node is ready again", || lab.ask("b-node-0", "/readyz").0 == 200);
}

/// Site a has the sequencer and site b does not, so both paths of a write are timed.
#[test]
fn a_slow_disk_shows_as_journal_at_its_own_site_and_as_peer_at_the_other() {
    /// The fault's duration, and the part of it that the right stage must show.
    const HANG: Duration = Duration::from_millis(600);
    const SHOWN_SECONDS: f64 = 0.25;
    let lab = Lab::with_volume("8MiB");
    // Writers of one volume can make each other send again, which counts as the gateway's queue.
    lab.admin("volume create w --group g --size 8MiB").succeeds();
    let mut connections = [lab.connect("a", "v"), lab.connect("b", "w")];
    connections.iter_mut().for_each(|it| it.write(0, &[1; 512]).unwrap());
    let metric = |site: &str, suffix: &str, stage: &str| {
        let series =
            format!(r#"twinsite_write_stage_seconds_{suffix}{{site="{site}",stage="{stage}"}}"#);
        lab.metric(&format!("{site}-gateway-0"), &series).unwrap()
    };
    let counts = || ["a", "b"].map(|site| metric(site, "count", "total"));
    for (slow, other) in [("a", "b"), ("b", "a")] {
        let series = [(slow, "journal"), (other, "peer"), (slow, "peer"), (other, "journal")];
        let sums = || series.map(|(site, stage)| metric(site, "sum", stage));
        // A node may notice the fault only after the writes, so it is staged until it shows.
        eventually(&format!("the slow disk at site {slow} shows in the right stages"), || {
            let (counted, before) = (counts(), sums());
            // After slow writes a gateway admits only a few at a time, until it has seen quick ones.
            for connection in &mut connections {
                (0..17).for_each(|_| connection.write(0, &[1; 512]).unwrap());
            }
            lab.control(&format!("disk-fault {slow}-node-0 hang")).succeeds();
            std::thread::sleep(HANG / 4);
            // A gateway times one of any 17 consecutive requests.
            for connection in &mut connections {
                (0..17).for_each(|n| connection.send(WRITE, n * 512, 512, &[2; 512]).unwrap());
            }
            std::thread::sleep(HANG * 3 / 4);
            lab.control(&format!("disk-fault {slow}-node-0 none")).succeeds();
            for connection in &mut connections {
                (0..17).for_each(|_| assert_eq!(connection.reply().unwrap().1, 0));
            }
            eventually("both gateways have timed two", || counts() == counted.map(|n| n + 2.0));
            let grew = sums().into_iter().zip(before).map(|(sum, was)| sum - was > SHOWN_SECONDS);
            grew.eq([true, true, false, false])
        });
    }

    let flags = "bench --rate 500 --volumes 2 --warm-up 0s --duration 2s --no-floor --json";
    let report: Value = serde_json::from_str(&lab.admin(flags).succeeds()).unwrap();
    let stages = report["write_stages"]["stages"].as_array().unwrap();
    let means = Vec::from_iter(stages.iter().map(|it| it["mean_us"].as_f64().unwrap()));
    let (sum, total) = (means[..6].iter().sum::<f64>(), means[6]);
    assert!(total > 0.0 && (sum / total - 1.0).abs() < 0.05, "{stages:?}");
}

#[test]
fn every_role_can_log_in_json() {
    let lab = Lab::unstarted();
    let mut up = lab.control(&format!("up --detach {SMALL_JOURNAL}"));
    up.env("TWINSITE_LOG_FORMAT", "json").succeeds();
    lab.control("down").succeeds();
    for process in lab.watched() {
        let log = fs::read_to_string(lab.path(process["log"].as_str().unwrap())).unwrap();
        let parse = |line| serde_json::from_str::<Value>(line).expect(line);
        // The lab adds a line of its own at each start and end.
        let own = log.lines().filter(|it| !it.contains("the lab is") && !it.contains("ended with"));
        let lines = Vec::from_iter(own.map(parse));
        let has_fields = |it: &Value| it["level"] == "INFO" && it["address"] == process["metrics"];
        assert!(lines.iter().any(has_fields), "{log}");
    }
    let mut doomed = lab.admin("--log-format json witness --config missing.toml");
    doomed.fails_saying(r#""level":"ERROR","message":"cannot read missing.toml"#);
}
