//! Tests by experiment that `status` and `doctor` claim no safety that is not there.
//!
//! Each case sets up random lasting faults, and lifts them one by one until either command says that
//! a site could be lost. It then destroys that site. Some cases destroy a site against the warnings,
//! and follow the advice from there. `CLAIM_SEEDS=100..200` runs other cases.

mod advice;
mod faults;
mod hosts;

use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use self::faults::Fault;
use self::hosts::{Hosts, VOLUME_BYTES};
use crate::harness::{Expect, Lab, SITES, SMALL_JOURNAL, Stalls, eventually};

const SEEDS: Range<u64> = 0..16;
/// Its lab has one copy at each site, and hosts at site a only.
const PLAIN_SEED: u64 = 5;
const CASES_AT_ONCE: usize = 4;

/// The time that the faults have to show themselves. A slow disk takes the longest.
const DETECTION: Duration = Duration::from_secs(10);
const PROMISE: Duration = Duration::from_secs(10);
/// A claim rests on no report that is older than this.
const REPORT_AGE_MAX: Duration = Duration::from_secs(3);

#[test]
fn a_site_can_be_lost_whenever_they_say_so_and_their_advice_works() {
    let seeds = std::env::var("CLAIM_SEEDS").map_or(SEEDS, |range| {
        let (first, end) = range.split_once("..").expect("CLAIM_SEEDS is a range");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (is_default, seeds) = (seeds == SEEDS, Mutex::new(seeds));
    let outcomes = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for _ in 0..CASES_AT_ONCE {
            scope.spawn(|| {
                while let Some(seed) = { seeds.lock().unwrap().next() } {
                    let case = std::thread::Builder::new().name(format!("seed {seed}"));
                    let outcome = case.spawn(move || run_case(seed, None)).unwrap().join();
                    outcomes.lock().unwrap().push((seed, outcome.ok()));
                }
            });
        }
    });
    let outcomes = outcomes.into_inner().unwrap();
    println!("{outcomes:?}");
    let seeds_of = |it| Vec::from_iter(outcomes.iter().filter(|o| o.1 == it).map(|o| o.0));
    assert_eq!(seeds_of(None), [0; 0], "these seeds failed");
    for outcome in [Outcome::SafeDespiteFaults, Outcome::SafeOnceMended, Outcome::Recovered] {
        assert!(!is_default || !seeds_of(Some(outcome)).is_empty(), "no case was {outcome:?}");
    }
}

#[test]
fn no_false_claim_is_made_while_an_idle_gateway_is_cut_off() {
    let (from, to) = ("b-node-0".into(), "b-gateway-0".into());
    run_case(PLAIN_SEED, Some(Fault::Cut { from, to, one_way: false }));
}

#[test]
fn no_false_claim_is_made_while_the_disk_of_every_node_is_slow() {
    run_case(PLAIN_SEED, Some(Fault::SlowDisk("node".into(), 600)));
}

#[test]
fn no_false_claim_is_made_while_the_disk_of_every_witness_is_slow() {
    run_case(PLAIN_SEED, Some(Fault::SlowDisk("witness".into(), 270)));
}

#[test]
fn an_idle_disk_that_is_slow_only_to_read_is_reported() {
    let case = Case::start(PLAIN_SEED);
    let delay = std::fs::File::create(case.lab.path("lab/config/b-node-0.toml.read-delay"));
    delay.unwrap().set_len(600).unwrap();
    case.lab.expect_status_says(&["Mend the disk of b-node-0"]);
}

/// Runs the seed's case, with its random faults or else with the `given` one.
fn run_case(seed: u64, given: Option<Fault>) -> Outcome {
    Case::start(seed).run(given)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Outcome {
    /// A site was said to be dispensable while faults lasted, and it was.
    SafeDespiteFaults,
    /// `doctor` failed while the faults lasted. Once it had passed, a site could be lost.
    SafeOnceMended,
    /// `doctor` failed, a site was destroyed all the same, and the advice brought the groups back.
    Recovered,
    /// The machine stalled after the claim, or too shortly before it to be detected. So the other
    /// site was late or had to be promoted, but it had the writes that the claim had vouched for.
    Overtaken,
}

struct Case {
    seed: u64,
    rng: StdRng,
    began: Instant,
    faults: Vec<Fault>,
    /// Those of each volume, which has the name of its group.
    hosts: Vec<Hosts>,
    /// No promotion may lose a write that was acknowledged by this moment.
    safe_until: Instant,
    stalls: Stalls,
    lab: Lab,
}

impl Case {
    fn start(seed: u64) -> Case {
        let (mut rng, lab) = (StdRng::seed_from_u64(seed), Lab::unstarted());
        let (copies, witnesses) = (rng.random_range(1..=2), 1 + u8::from(rng.random_bool(0.25)));
        let resume = if rng.random_bool(0.25) { "manual" } else { "auto" };
        let stale = if rng.random_bool(0.25) { "refuse" } else { "forward" };
        let sites = *[&SITES[..], &SITES[..], &["a"], &["b"]].choose(&mut rng).unwrap();
        let shape = format!("--nodes-per-site {copies} --witnesses {witnesses} --poll false");
        let mut up = lab.control(&format!("up --detach {SMALL_JOURNAL} {shape}"));
        up.env("LD_PRELOAD", faults::build_slow_disk(&lab)).succeeds();
        let options = format!("--copies-per-site {copies} --resume {resume} --when-stale {stale}");
        let hosts = Vec::from_iter([("g", "a"), ("h", "b")].map(|(name, prefer)| {
            lab.admin(&format!("group create {name} --prefer {prefer} {options}")).succeeds();
            let create = format!("volume create {name} --group {name} --size {VOLUME_BYTES}B");
            lab.admin(&create).succeeds();
            Hosts::start(&lab, name, sites)
        }));
        let safe_until = Instant::now();
        lab.wait_in_sync();
        let (stalls, began) = (Stalls::watch(&lab.path("probe")), Instant::now());
        let case = Case { seed, rng, began, faults: Vec::new(), hosts, safe_until, stalls, lab };
        case.note(&format!("{shape} {options}, hosts at {sites:?}"));
        case
    }

    fn run(mut self, given: Option<Fault>) -> Outcome {
        let (count, heeds_warnings) = match given {
            Some(_) => (1, true),
            None => (self.rng.random_range(1..=3), self.rng.random_bool(0.7)),
        };
        while self.faults.len() < count {
            let fault = given.clone().unwrap_or_else(|| Fault::draw(&self.lab, &mut self.rng));
            let is_taken = |name| self.faults.iter().any(|it| it.process() == Some(name));
            if !fault.process().is_some_and(is_taken) {
                self.note(&format!("{fault:?}"));
                fault.inject(&self.lab);
                self.faults.push(fault);
            }
        }
        let mut sites = SITES;
        sites.rotate_left(if given.is_some() { 0 } else { self.rng.random_range(0..2) });
        let heeds_each_check = self.rng.random_bool(0.5) && heeds_warnings;
        while !self.faults.is_empty() {
            std::thread::sleep(DETECTION);
            if let Some(claim) = self.ask(sites, heeds_each_check) {
                return self.hold_to(claim, Outcome::SafeDespiteFaults);
            }
            if !heeds_warnings {
                let status = self.status();
                let groups = || status["groups"].as_array().into_iter().flatten();
                let is_survivor = |site: &&str| groups().any(|it| it["at_risk"]["site"] == *site);
                let lost = sites.into_iter().find(is_survivor).unwrap_or(sites[0]);
                self.destroy(lost);
                self.recover_without(lost);
                return Outcome::Recovered;
            }
            self.follow_harmless_advice();
            let fault = self.faults.remove(0);
            self.note(&format!("lifting {fault:?}"));
            fault.lift(&self.lab);
        }
        let mut claim = None;
        eventually("doctor passes", || {
            self.follow_harmless_advice();
            claim = self.ask(sites, false);
            claim.is_some()
        });
        self.hold_to(claim.unwrap(), Outcome::SafeOnceMended)
    }

    /// Returns the first of the sites that is said to be dispensable: by the exit code of `doctor`,
    /// by the health in `status`, or by the check of `doctor` for that one site.
    fn ask(&self, sites: [&'static str; 2], heeds_each_check: bool) -> Option<Claim> {
        let asked = Instant::now();
        let doctor = self.lab.admin("doctor --json").output().unwrap();
        let report = serde_json::from_slice(&doctor.stdout).unwrap_or(Value::Null);
        let checks = || report["checks"].as_array().into_iter().flatten();
        let failed = Vec::from_iter(checks().filter(|it| it["verdict"] == "failed"));
        let failed = Vec::from_iter(failed.iter().map(|it| it["name"].as_str().unwrap()));
        let summary = self.status()["summary"].take();
        self.note(&format!("doctor fails {failed:?}; {} {}", summary["health"], summary["advice"]));
        let is_dispensable = |site: &&str| {
            let name = format!("losing-{site}");
            doctor.status.success()
                || summary["health"] == "ok"
                || heeds_each_check
                    && checks().any(|it| it["name"] == name && it["verdict"] == "ok")
        };
        sites.into_iter().find(is_dispensable).map(|site| Claim { site, asked })
    }

    fn hold_to(mut self, Claim { site, asked }: Claim, outcome: Outcome) -> Outcome {
        self.destroy(site);
        let (left, destroyed) = (other(site), Instant::now());
        let is_served_in_time = |hosts: &Hosts| {
            while destroyed.elapsed() < PROMISE && !hosts.is_served_at(&self.lab, left) {
                std::thread::sleep(Duration::from_millis(50));
            }
            destroyed.elapsed() < PROMISE
        };
        let are_all_served = std::thread::scope(|scope| {
            let checks = self.hosts.iter().map(|hosts| scope.spawn(|| is_served_in_time(hosts)));
            Vec::from_iter(checks).into_iter().all(|check| check.join().unwrap())
        });
        if !are_all_served {
            // A stall keeps a copy or a witness in doubt for some time after its end.
            let has_stalled = self.stalls.any_since(asked - DETECTION);
            assert!(has_stalled, "site {left} did not take over within {PROMISE:?}");
            self.hosts.iter().for_each(|hosts| self.await_late_takeover(hosts, left));
            self.safe_until = self.safe_until.max(asked - REPORT_AGE_MAX);
            self.recover_without(site);
            return Outcome::Overtaken;
        }
        self.note(&format!("site {left} served after {:?}", destroyed.elapsed()));
        for hosts in &self.hosts {
            assert_eq!(hosts.missing_at(&self.lab, left, hosts.acknowledged()), [0; 0]);
        }
        outcome
    }

    /// A stall can delay a takeover, or split a group so that it needs a promotion. It does not
    /// excuse a site that the case's own faults keep from serving, so those stay in place.
    fn await_late_takeover(&self, hosts: &Hosts, site: &str) {
        eventually(&format!("site {site} has taken over after a stall"), || {
            let is_excused = self.stalls.any_since(Instant::now() - DETECTION - PROMISE);
            self.follow_harmless_advice();
            let status = self.status();
            let mut groups = status["groups"].as_array().into_iter().flatten();
            let has_split =
                groups.any(|it| it["name"] == hosts.volume && it["at_risk"]["site"] == other(site));
            let is_settled = has_split || hosts.is_served_at(&self.lab, site);
            assert!(
                is_settled || is_excused,
                "site {site} did not take over once the stalls ended"
            );
            is_settled
        });
    }

    fn destroy(&self, site: &str) {
        self.note(&format!("destroying site {site}"));
        self.lab.control(&format!("kill {site}")).succeeds();
    }

    fn recover_without(&mut self, lost: &str) {
        let is_left = |name: &str| !name.starts_with(&format!("{lost}-"));
        let faults = std::mem::take(&mut self.faults);
        faults
            .iter()
            .filter(|it| it.process().is_none_or(is_left))
            .for_each(|it| it.lift(&self.lab));
        self.recover_at(other(lost));
    }

    /// Null if no manager answers.
    fn status(&self) -> Value {
        let output = self.lab.admin("status --json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or(Value::Null)
    }

    fn note(&self, text: &str) {
        println!("seed {} at {:.1?}: {text}", self.seed, self.began.elapsed());
    }
}

/// The statement that this site could be lost.
struct Claim {
    site: &'static str,
    asked: Instant,
}

fn other(site: &str) -> &'static str {
    SITES[usize::from(site == SITES[0])]
}
