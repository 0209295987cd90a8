//! Guests that are restarted at the other site while their writes are held up (P10).
//!
//! One group is taken from the ordinary load. Its first volume is exclusive, and its second is shared,
//! with a seat for each guest, and is detached from each site that its guest leaves. No guest is ever
//! stopped, so those that have been fenced keep reconnecting and writing through all the faults.

use anyhow::{Result, ensure};
use serde_json::Value;

use super::{LINK, NODES};
use crate::history::{Fence, GroupId, GuestId, Site, State, VolumeId};
use crate::record::{Guest, Request, Route, eventually};
use crate::stage::{Fault, PAST_ANY_LEASE, Stage};

/// Where the guests get their grants.
#[derive(Clone, Copy)]
pub(super) enum Listener {
    Socket,
    Tcp,
}

/// How a guest takes the exclusive volume from the last.
#[derive(Clone, Copy, PartialEq)]
enum Takeover {
    ByFirstWrite,
    /// As libvirt's hook does before a cold start. Nothing else takes a disk from a busy guest.
    ByClaim,
}

pub(super) fn fenced_writers(stage: &mut Stage, listener: Listener) -> Result<()> {
    let mut guests = Guests::start(stage, Site::A, listener)?;
    // Each strikes the site at which the guests then run.
    for (fault, takeover) in [
        (LINK, Takeover::ByFirstWrite),
        (Fault::Pause("b-gateway-0"), Takeover::ByFirstWrite),
        (Fault::Pause("a"), Takeover::ByFirstWrite),
        (Fault::Pause(NODES[1]), Takeover::ByClaim),
    ] {
        stage.inject(fault)?;
        guests.move_to_other_site(stage, takeover)?;
        stage.undo(fault)?;
        guests.carry_on(stage)?;
    }

    // Site a learns of this move only by resync, and then has to enforce it alone.
    let nodes_of = |site: Site| -> Result<Vec<String>> {
        let nodes = stage.lab.named("node")?.into_iter();
        Ok(nodes.filter(|name| name.starts_with(site.name())).collect())
    };
    let (at_a, at_b) = (nodes_of(Site::A)?, nodes_of(Site::B)?);
    at_a.iter().try_for_each(|node| stage.inject(Fault::Kill(node)).map(drop))?;
    guests.move_to_other_site(stage, Takeover::ByClaim)?;
    for node in &at_a {
        stage.wipe(node)?;
        stage.undo(Fault::Kill(node))?;
    }
    guests.carry_on(stage)?;
    at_b.iter().try_for_each(|node| stage.inject(Fault::PowerLoss(node)).map(drop))?;
    guests.await_service(stage)?;
    at_b.iter().try_for_each(|node| stage.undo(Fault::PowerLoss(node)).map(drop))?;
    guests.carry_on(stage)?;

    stage.inject(Fault::Kill("a-gateway-0"))?;
    stage.undo(Fault::Kill("a-gateway-0"))?;
    guests.await_reconnections(stage)
}

/// The guests move to the survivor after the split, and back when the other site is promoted.
pub(super) fn fences_outlive_promotion(stage: &mut Stage, listener: Listener) -> Result<()> {
    let mut guests = Guests::start(stage, Site::A, listener)?;
    stage.inject(LINK)?;
    guests.move_to_other_site(stage, Takeover::ByFirstWrite)?;
    stage.stop_load();
    stage.inject(Fault::Kill("b"))?;
    let name = stage.recorder.group(guests.group).name.clone();
    stage.await_status("the survivor to be missed", |group| {
        group.name != name || group.state == State::Unavailable
    })?;
    let loaded = std::mem::replace(&mut stage.groups, vec![guests.group]);
    stage.promote_what_is_unavailable(Site::A)?;
    stage.groups = loaded;
    guests.await_attempts(stage)?;
    stage.hold(PAST_ANY_LEASE);

    guests.move_to_other_site(stage, Takeover::ByFirstWrite)?;
    stage.undo(LINK)?;
    stage.undo(Fault::Kill("b"))?;
    stage.start_load();
    guests.await_reconnections(stage)
}

struct Guests {
    group: GroupId,
    exclusive: VolumeId,
    attached: VolumeId,
    site: Site,
    listener: Listener,
    /// Those that may write, on the exclusive volume and on the attached one.
    current: [Guest; 2],
    fenced: Vec<Guest>,
}

impl Guests {
    /// Takes the last group, which prefers site b and forwards.
    fn start(stage: &mut Stage, site: Site, listener: Listener) -> Result<Guests> {
        stage.stop_load();
        let group = stage.groups.pop().expect("the plan has groups");
        stage.start_load();
        let volumes = &stage.recorder.group(group).volumes;
        let (exclusive, attached) = (volumes[0], volumes[1]);
        for (volume, access) in [(exclusive, "exclusive"), (attached, "shared")] {
            let name = &stage.recorder.volume(volume).name;
            stage.lab.admin(&["volume", "set", name, "--access", access])?;
        }
        let start = (listener, Takeover::ByFirstWrite);
        let current = start_pair(stage, site, [exclusive, attached], 0, start)?;
        let guests =
            Guests { group, exclusive, attached, site, listener, current, fenced: Vec::new() };
        guests.await_writes()?;
        Ok(guests)
    }

    fn move_to_other_site(&mut self, stage: &Stage, takeover: Takeover) -> Result<()> {
        let fence = |guest: &Guest, since| {
            stage.note(&format!("{:?} is fenced since {since:.3?}", guest.id));
            stage.recorder.history().fences.push(Fence { guest: guest.id, since });
        };
        stage.lab.admin(&[
            "volume",
            "detach",
            &stage.recorder.volume(self.attached).name,
            "--host",
            &gateway(self.site),
        ])?;
        fence(&self.current[1], stage.now());
        self.site = self.site.other();
        let volumes = [self.exclusive, self.attached];
        let new = start_pair(
            stage,
            self.site,
            volumes,
            self.fenced.len() + 2,
            (self.listener, takeover),
        )?;
        fence(&self.current[0], new[0].await_write()?);
        let old = std::mem::replace(&mut self.current, new);
        self.fenced.extend(old);
        // The old writes are let go only once there are newer ones for them to land on.
        self.await_writes()
    }

    fn await_writes(&self) -> Result<()> {
        self.current.iter().try_for_each(|guest| guest.await_write().map(drop))
    }

    /// Waits until the current guests write, and the fenced ones have tried to.
    fn await_service(&self, stage: &Stage) -> Result<()> {
        self.await_attempts(stage)?;
        self.await_writes()
    }

    fn carry_on(&self, stage: &Stage) -> Result<()> {
        stage.converges()?;
        self.await_service(stage)
    }

    /// After the gateway of some fenced guests has been restarted.
    fn await_reconnections(self, stage: &Stage) -> Result<()> {
        self.carry_on(stage)?;
        stage.hold(PAST_ANY_LEASE);
        self.await_service(stage)?;
        // The copies are compared through both gateways, and a detached one cannot read.
        attach(stage, self.attached, self.site.other())?;
        self.await_service(stage)
    }

    /// Waits until each fenced guest has been answered, after its site has served another client.
    fn await_attempts(&self, stage: &Stage) -> Result<()> {
        self.fenced.iter().try_for_each(|guest| {
            stage.recorder.sweep(guest.site, self.exclusive, Request::Read, 0..1)?;
            guest.await_attempt()
        })
    }
}

fn start_pair(
    stage: &Stage,
    site: Site,
    volumes: [VolumeId; 2],
    first: usize,
    (listener, takeover): (Listener, Takeover),
) -> Result<[Guest; 2]> {
    attach(stage, volumes[1], site)?;
    let start = |n: usize, export: String| -> Result<Guest> {
        let claim = |options| stage.lab.claim(site, &export, options);
        let route = match (listener, takeover) {
            (Listener::Tcp, Takeover::ByClaim) => Route::over_tcp(claim(&[])?),
            (Listener::Tcp, Takeover::ByFirstWrite) => Route::over_tcp(claim(&["--handover"])?),
            (Listener::Socket, _) => {
                if takeover == Takeover::ByClaim {
                    claim(&[])?;
                }
                Route::on_socket(&stage.lab.socket_of(&gateway(site))?, export)?
            }
        };
        Ok(Guest::start(&stage.recorder, GuestId(first + n), (site, volumes[n]), route, stage.seed))
    };
    let [exclusive, attached] = volumes.map(|it| stage.recorder.volume(it).name.clone());
    Ok([start(0, exclusive)?, start(1, format!("{attached}/guest-{first}"))?])
}

fn attach(stage: &Stage, volume: VolumeId, site: Site) -> Result<()> {
    // `volume attach` waits only for the gateways that the manager hears.
    await_listed(stage, &["status"], "gateways", &gateway(site), ("reachable", true.into()))?;
    let name = &stage.recorder.volume(volume).name;
    stage.lab.admin(&["volume", "attach", name, "--host", &gateway(site)]).map(drop)
}

fn gateway(site: Site) -> String {
    format!("{site}-gateway-0")
}

/// Waits until the entry called `name`, in the `list` that `command` reports, has a field's value.
fn await_listed(
    stage: &Stage,
    command: &[&str],
    list: &str,
    name: &str,
    (field, value): (&str, Value),
) -> Result<()> {
    eventually(&format!("{name} to have {field} {value}"), || {
        let report: Value =
            serde_json::from_str(&stage.lab.admin(&[command, &["--json"]].concat())?)?;
        let mut entries = report[list].as_array().into_iter().flatten();
        let entry = entries.find(|entry| entry["name"] == name);
        ensure!(entry.is_some_and(|entry| entry[field] == value), "it is {entry:?}");
        Ok(())
    })
}
