//! Scenarios with guests that are restarted at the other site while their writes are delayed (P10).
//!
//! One group is taken out of the ordinary load. Its first volume is exclusive, and its second is
//! detached from each site that its guest leaves. No guest is ever stopped, so those that have been
//! fenced keep sending writes, zeros and trims through all the faults that follow.

use anyhow::{Result, ensure};
use serde_json::Value;

use super::{LINK, NODES};
use crate::harness::{Fault, Harness, PAST_ANY_LEASE};
use crate::history::{Fence, GroupId, GuestId, Site, State, VolumeId};
use crate::record::{Guest, Reconnects, eventually};

pub(super) fn fenced_writers(harness: &mut Harness) -> Result<()> {
    let mut guests = Guests::start(harness, Site::A)?;
    // Each of these faults affects the site at which the guests are running at that time.
    for fault in [LINK, Fault::Pause("b-gateway-0"), Fault::Pause("a"), Fault::Pause(NODES[1])] {
        harness.inject(fault)?;
        guests.move_to_other_site(harness)?;
        harness.undo(fault)?;
        guests.carry_on(harness)?;
    }

    // Site a is out during this move, so it learns of the fences only by resync. It must then
    // enforce them without site b.
    let nodes_of = |site: Site| -> Result<Vec<String>> {
        let nodes = harness.lab.named("node")?.into_iter();
        Ok(nodes.filter(|name| name.starts_with(site.name())).collect())
    };
    let (at_a, at_b) = (nodes_of(Site::A)?, nodes_of(Site::B)?);
    at_a.iter().try_for_each(|node| harness.inject(Fault::Kill(node)).map(drop))?;
    guests.move_to_other_site(harness)?;
    for node in &at_a {
        harness.wipe(node)?;
        harness.undo(Fault::Kill(node))?;
    }
    guests.carry_on(harness)?;
    at_b.iter().try_for_each(|node| harness.inject(Fault::PowerLoss(node)).map(drop))?;
    guests.await_service()?;
    at_b.iter().try_for_each(|node| harness.undo(Fault::PowerLoss(node)).map(drop))?;
    guests.carry_on(harness)?;

    harness.inject(Fault::Kill("a-gateway-0"))?;
    harness.undo(Fault::Kill("a-gateway-0"))?;
    guests.await_reconnections(harness)
}

/// The guests move to the survivor after the split, and back when the other site is promoted.
pub(super) fn fences_outlive_promotion(harness: &mut Harness) -> Result<()> {
    let mut guests = Guests::start(harness, Site::A)?;
    harness.inject(LINK)?;
    guests.move_to_other_site(harness)?;
    guests.await_takeover_listed(harness)?;
    harness.stop_load();
    harness.inject(Fault::Kill("b"))?;
    let name = harness.recorder.group(guests.group).name.clone();
    harness.await_status("the survivor to be missed", |group| {
        group.name != name || group.state == State::Unavailable
    })?;
    let loaded = std::mem::replace(&mut harness.groups, vec![guests.group]);
    harness.promote_what_is_unavailable(Site::A)?;
    harness.groups = loaded;
    guests.fenced.iter().try_for_each(|(guest, _)| guest.await_read().map(drop))?;
    harness.hold(PAST_ANY_LEASE);

    guests.move_to_other_site(harness)?;
    harness.undo(LINK)?;
    harness.undo(Fault::Kill("b"))?;
    harness.start_load();
    guests.await_reconnections(harness)
}

struct Guests {
    group: GroupId,
    exclusive: VolumeId,
    attached: VolumeId,
    site: Site,
    /// The guests that may write: one on the exclusive volume, and one on the attached volume.
    current: [Guest; 2],
    fenced: Vec<(Guest, Reconnects)>,
}

impl Guests {
    /// Takes the last group out of the ordinary load, and starts its guests at `site`. That group
    /// prefers site b, and forwards the requests of a stale site.
    fn start(harness: &mut Harness, site: Site) -> Result<Guests> {
        harness.stop_load();
        let group = harness.groups.pop().expect("the plan has groups");
        harness.start_load();
        let volumes = &harness.recorder.group(group).volumes;
        let (exclusive, attached) = (volumes[0], volumes[1]);
        let name = &harness.recorder.volume(exclusive).name;
        harness.lab.admin(&["volume", "set", name, "--access", "exclusive"])?;
        let current = start_pair(harness, site, [exclusive, attached], 0)?;
        let guests = Guests { group, exclusive, attached, site, current, fenced: Vec::new() };
        guests.await_writes()?;
        Ok(guests)
    }

    fn move_to_other_site(&mut self, harness: &Harness) -> Result<()> {
        let fence = |guest: &Guest, since| {
            harness.note(&format!("{:?} is fenced since {since:.3?}", guest.id));
            harness.recorder.history().fences.push(Fence { guest: guest.id, since });
        };
        harness.lab.admin(&[
            "volume",
            "detach",
            &harness.recorder.volume(self.attached).name,
            "--host",
            &gateway(self.site),
        ])?;
        fence(&self.current[1], harness.now());
        self.site = self.site.other();
        let volumes = [self.exclusive, self.attached];
        let new = start_pair(harness, self.site, volumes, self.fenced.len() + 2)?;
        fence(&self.current[0], new[0].await_write()?);
        let old = std::mem::replace(&mut self.current, new);
        self.fenced.extend(old.into_iter().zip(RECONNECTS));
        // The fault that delays the old writes is undone only once there are newer writes that they
        // could overwrite.
        self.await_writes()
    }

    fn await_writes(&self) -> Result<()> {
        self.current.iter().try_for_each(|guest| guest.await_write().map(drop))
    }

    /// Waits until the current guests write, and the fenced ones have tried to.
    fn await_service(&self) -> Result<()> {
        self.fenced.iter().try_for_each(|(guest, _)| guest.await_read().map(drop))?;
        self.await_writes()
    }

    fn carry_on(&self, harness: &Harness) -> Result<()> {
        harness.converges()?;
        self.await_service()
    }

    /// Waits until the fenced guests that reconnect have tried to write again. It is called after
    /// their gateway has been restarted.
    fn await_reconnections(mut self, harness: &Harness) -> Result<()> {
        self.fenced.retain(|(_, reconnects)| *reconnects == Reconnects::Yes);
        self.carry_on(harness)?;
        harness.hold(PAST_ANY_LEASE);
        self.await_service()
    }

    /// Waits until the manager lists the takeover of the exclusive volume, since only then does the
    /// takeover survive a promotion.
    fn await_takeover_listed(&self, harness: &Harness) -> Result<()> {
        let name = &harness.recorder.volume(self.exclusive).name;
        await_listed(
            harness,
            &["volume", "list"],
            "volumes",
            name,
            ("writer", gateway(self.site).into()),
        )
    }
}

/// A gateway is attached again when a guest moves back to it, so a detached guest must not reconnect.
const RECONNECTS: [Reconnects; 2] = [Reconnects::Yes, Reconnects::No];

fn start_pair(
    harness: &Harness,
    site: Site,
    volumes: [VolumeId; 2],
    first: usize,
) -> Result<[Guest; 2]> {
    // `volume attach` waits only for the gateways that the manager hears.
    await_listed(harness, &["status"], "gateways", &gateway(site), ("reachable", true.into()))?;
    let attached = &harness.recorder.volume(volumes[1]).name;
    harness.lab.admin(&["volume", "attach", attached, "--host", &gateway(site)])?;
    Ok([0, 1].map(|n| {
        Guest::start(
            &harness.recorder,
            GuestId(first + n),
            (site, volumes[n]),
            RECONNECTS[n],
            harness.seed,
        )
    }))
}

fn gateway(site: Site) -> String {
    format!("{site}-gateway-0")
}

/// Waits until the entry called `name`, in the `list` that `command` reports, has a field's value.
fn await_listed(
    harness: &Harness,
    command: &[&str],
    list: &str,
    name: &str,
    (field, value): (&str, Value),
) -> Result<()> {
    eventually(&format!("{name} to have {field} {value}"), || {
        let report: Value =
            serde_json::from_str(&harness.lab.admin(&[command, &["--json"]].concat())?)?;
        let mut entries = report[list].as_array().into_iter().flatten();
        let entry = entries.find(|entry| entry["name"] == name);
        ensure!(entry.is_some_and(|entry| entry[field] == value), "it is {entry:?}");
        Ok(())
    })
}
