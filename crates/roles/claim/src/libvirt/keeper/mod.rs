//! `twinsite libvirt-keeper`: resumes, starts and resizes this machine's guests when their volumes allow it.
//!
//! It is a process of its own because whoever may call libvirt is as good as root, which a gateway must not be.
//! Once a second it asks the gateway and libvirt what is amiss. Each guest that needs anything then gets a
//! thread, so that one whose group or QEMU hangs holds up no other.

mod fenced;
mod growth;
mod resuming;
mod starting;
mod virsh;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::de::DeserializeOwned;
use twinsite_api::{Announcement, KeeperCall, KnownGuest, Name, TroubledGuest, Verdict};
use twinsite_settings::DEFAULT_SOCKET;

use self::virsh::Virsh;
use super::gateways::{ANSWER_WAIT, Dialler};
use super::notes::{self, Note};

const ROUND: Duration = Duration::from_secs(1);

/// How long a guest is left alone after libvirt or the gateway has refused something.
const AFTER_AN_ERROR: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// The Unix socket of this machine's gateway, as the hook has it.
    #[arg(long, value_name = "PATH", default_value = DEFAULT_SOCKET)]
    gateway: String,
    #[command(flatten)]
    dialler: Dialler,
    /// Only destroy the guests that have been fenced and use one of these volumes, and then end.
    #[arg(long, value_name = "VOLUME", num_args = 1..)]
    destroy_fenced: Vec<Name>,
}

impl Args {
    fn ask<T: DeserializeOwned + Default>(&self, call: &KeeperCall) -> anyhow::Result<T> {
        self.dialler.ask(&self.gateway, call, ANSWER_WAIT)
    }

    /// Returns the guests that the gateway knows, by their names in libvirt.
    fn survey(&self, troubled: Vec<TroubledGuest>) -> anyhow::Result<BTreeMap<String, KnownGuest>> {
        let suffix = Announcement::guest_at("", &self.gateway);
        let all: BTreeMap<String, KnownGuest> = self.ask(&KeeperCall::Survey(troubled))?;
        let named = |(name, it): (String, _)| Some((name.strip_suffix(&suffix)?.to_owned(), it));
        Ok(all.into_iter().filter_map(named).collect())
    }
}

/// What is remembered of one run of a guest.
struct Ward {
    args: Args,
    name: String,
    pid: i32,
    /// The main thread reports it, even while the guest's own has the rest.
    verdict: Arc<Mutex<Verdict>>,
    left_alone_until: Instant,
    resumptions: resuming::Resumptions,
    failed_starts: u32,
    /// The sizes that it is known to have been told.
    sizes: BTreeMap<String, u64>,
    grows_from: Instant,
}

/// What a round has found of one guest.
struct Findings {
    known: KnownGuest,
    is_paused: bool,
}

impl Ward {
    fn new(args: &Args, name: &str, pid: i32, verdict: Arc<Mutex<Verdict>>) -> Ward {
        Ward {
            args: args.clone(),
            name: name.into(),
            pid,
            verdict,
            left_alone_until: Instant::now(),
            resumptions: Default::default(),
            failed_starts: 0,
            sizes: BTreeMap::new(),
            grows_from: Instant::now(),
        }
    }

    fn name_at_gateway(&self) -> String {
        Announcement::guest_at(&self.name, &self.args.gateway)
    }

    fn report(&self, verdict: Verdict) {
        *self.verdict.lock().expect("no thread panics with the lock") = verdict;
    }

    fn leave_alone_for(&mut self, time: Duration) {
        self.left_alone_until = Instant::now() + time;
    }

    fn may_be_in_trouble(&self, findings: &Findings) -> bool {
        findings.is_paused || findings.known.was_refused || Note::Due.is_set(&self.name)
    }

    fn tend(&mut self, findings: &Findings) -> anyhow::Result<()> {
        let Some(guest) = Virsh::find(&self.name)? else {
            Note::Due.clear(&self.name);
            self.sizes.clone_from(&findings.known.sizes);
            self.report(None);
            return Ok(());
        };
        self.undo_suspension(&guest)?;
        if Note::Due.is_set(&self.name) {
            return self.start(&guest);
        }
        if self.may_be_in_trouble(findings) {
            self.resume(&guest, findings.known.was_refused)?;
        }
        // An error here must not put off a resumption.
        if let Err(error) = self.grow(&guest, &findings.known.sizes) {
            tracing::warn!("guest {}: {error:#}", self.name);
            self.grows_from = self.grows_from.max(Instant::now() + AFTER_AN_ERROR);
        }
        Ok(())
    }
}

struct Slot {
    verdict: Arc<Mutex<Verdict>>,
    /// It is with its thread while there is one.
    ward: Result<Ward, JoinHandle<Ward>>,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    if !args.destroy_fenced.is_empty() {
        return fenced::destroy(args, &args.destroy_fenced);
    }
    notes::make_folder().context("cannot make the folder for its notes")?;
    let (mut slots, mut last_error) = (BTreeMap::new(), None);
    loop {
        let error = make_round(args, &mut slots).err().map(|it| format!("{it:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != last_error) {
            tracing::warn!("{error}");
        }
        last_error = error;
        thread::sleep(ROUND);
    }
}

fn make_round(args: &Args, slots: &mut BTreeMap<String, Slot>) -> anyhow::Result<()> {
    let mut known = args.survey(troubled(slots))?;
    let paused = if known.is_empty() { BTreeMap::new() } else { Virsh::paused()? };
    let names = BTreeSet::from_iter(known.keys().cloned().chain(Note::Due.guests()));
    slots.retain(|name, it| {
        names.contains(name) || it.ward.as_ref().is_err_and(|it| !it.is_finished())
    });
    for name in names {
        let findings = Findings {
            known: known.remove(&name).unwrap_or_default(),
            is_paused: paused.contains_key(&name),
        };
        let Slot { verdict, ward } = slots.remove(&name).unwrap_or_else(|| {
            let verdict = Arc::<Mutex<Verdict>>::default();
            Slot { ward: Ok(Ward::new(args, &name, 0, verdict.clone())), verdict }
        });
        let ward = match ward {
            Err(thread) if !thread.is_finished() => Err(thread),
            Err(thread) => visit(thread.join().expect("a guest's thread does not panic"), findings),
            Ok(ward) => visit(ward, findings),
        };
        slots.insert(name, Slot { verdict, ward });
    }
    Ok(())
}

/// Gives the guest a thread if it needs one.
fn visit(mut ward: Ward, findings: Findings) -> Result<Ward, JoinHandle<Ward>> {
    if ward.pid != findings.known.pid {
        let next_run = Ward::new(&ward.args, &ward.name, findings.known.pid, ward.verdict.clone());
        ward = Ward { failed_starts: ward.failed_starts, ..next_run };
    }
    let is_well = !ward.may_be_in_trouble(&findings);
    if is_well {
        ward.report(None);
    }
    let now = Instant::now();
    let has_grown = ward.sizes != findings.known.sizes && now >= ward.grows_from;
    if is_well && !has_grown || now < ward.left_alone_until {
        return Ok(ward);
    }
    Err(thread::spawn(move || {
        if let Err(error) = ward.tend(&findings) {
            tracing::warn!("guest {}: {error:#}", ward.name);
            ward.leave_alone_for(AFTER_AN_ERROR);
        }
        ward
    }))
}

fn troubled(slots: &BTreeMap<String, Slot>) -> Vec<TroubledGuest> {
    let of = |(name, slot): (&String, &Slot)| {
        let obstacle = slot.verdict.lock().expect("no thread panics with the lock").clone()?;
        (name.len() <= TroubledGuest::NAME_MAX)
            .then(|| TroubledGuest { name: name.clone(), obstacle })
    };
    slots.iter().filter_map(of).take(TroubledGuest::COUNT_MAX).collect()
}
