//! Recognises the process of a guest that libvirt's hook has announced, and gives it its grants.
//!
//! A guest that boots opens its disks with grants that fence nobody, since its start may still fail. All its
//! disks are claimed when it first uses one, or when libvirt says that it has started. One that brings its
//! memory along displaces nobody, so its disks are claimed before it opens any.

use std::collections::BTreeMap;
use std::io;

use tokio::task::{spawn_blocking, spawn_local};
use twinsite_api::ExportName;
use twinsite_nbd::{Process, Refusal};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::{Grant, GuestId, Plug, ProcessRecord, Profile, Role};
use twinsite_protocol::types::version::Version;

use super::Reception;
use super::handshake::{seat_of, unrecorded};
use crate::gateway::records::{Disk, Emulator, Guest, Key};

impl Reception {
    /// Finds out whether a process is a guest that has been announced, before it is given any disk.
    pub(super) async fn recognise(
        &self,
        process: Process,
        host: Option<&str>,
    ) -> Result<(), Refusal> {
        let records = self.records();
        if self.awaiting_claims(process).is_empty() && !records.guests().may_await(process) {
            return Ok(());
        }
        let emulator = spawn_blocking(move || Emulator::of(process)).await;
        let Some(emulator) = emulator.map_err(io::Error::from).flatten().map_err(unrecorded)?
        else {
            return Ok(());
        };
        records.change_guests(|it| it.recognise(process, &emulator)).await.map_err(unrecorded)?;
        if emulator.is_incoming { self.claim_for(process, host).await } else { Ok(()) }
    }

    fn awaiting_claims(&self, process: Process) -> Vec<Guest> {
        self.records().guests().of(process).filter(|it| it.awaits_claims).cloned().collect()
    }

    /// Claims the disks of a guest, unless that has been done. It goes on if the future is dropped.
    pub(super) async fn claim_for(
        &self,
        process: Process,
        host: Option<&str>,
    ) -> Result<(), Refusal> {
        if self.awaiting_claims(process).is_empty() {
            return Ok(());
        }
        let (this, host) = (self.shared(), host.map(String::from));
        let claims = spawn_local(async move { this.claim_in_turn(process, host.as_deref()).await });
        claims.await.expect("claims do not panic")
    }

    async fn claim_in_turn(&self, process: Process, host: Option<&str>) -> Result<(), Refusal> {
        let records = self.records();
        let _turn = records.turn(&(process, String::new())).await;
        let guests = self.awaiting_claims(process);
        let Some((id, kind)) = guests.first().map(|it| (it.id(), it.claim_kind())) else {
            return Ok(());
        };
        let seats = self.seats_of(&guests, host).await?;
        records.watch(process);
        let grants = self.claim_all(&seats, id, kind).await?;
        let mut claims = BTreeMap::new();
        for (wanted, grant) in seats.iter().zip(grants) {
            let Some(record) = grant.map(|it| claimed(it, id)) else { continue };
            claims.insert(wanted.names[0].clone(), record.grant);
            for name in &wanted.names {
                records.clone().save((process, name.clone()), record).await.map_err(unrecorded)?;
            }
            // The guest's own connection moves to the claim only when it is used.
            let identity = Identity::Process { seat: wanted.seat.clone(), record };
            if let Ok((berth, _)) = self.connect(&wanted.target, identity, None).await {
                records.stand_in((process, wanted.names[0].clone()), berth);
            }
        }
        let run = (self.in_force.get() >= Version::FACTS).then(|| records.run_of(process));
        let done = |guest: &mut Guest| {
            (guest.awaits_claims, guest.run, guest.claims) = (false, run, claims.clone());
            guest.disks.retain(|name, disk| *disk != Disk::Named || name.contains('~'));
        };
        records.change_guests(|it| it.of_mut(process).for_each(done)).await.map_err(unrecorded)
    }

    /// The identity of a process that has no record for this export. There is none if it is to be known by
    /// the grant in the name.
    pub(super) async fn new_identity(
        &self,
        key: &Key,
        name: &ExportName,
        host: Option<&str>,
    ) -> Result<Option<Identity>, Refusal> {
        let records = self.records();
        let announced = records.change_guests(|it| it.take(key)).await.map_err(unrecorded)?;
        let disk = announced.map(|it| it.0);
        let guest = announced.map(|it| it.1).or(records.guests().of(key.0).next().map(Guest::id));
        if guest.is_some() {
            records.watch(key.0);
        }
        match (disk, guest) {
            (Some(Disk::Claimed(grant)), Some(guest)) => {
                let record = records
                    .clone()
                    .save(key.clone(), claimed(grant, guest))
                    .await
                    .map_err(unrecorded)?;
                return Ok(Some(Identity::Process { seat: seat_of(name), record }));
            }
            (None, _) if name.grant.is_some() => return Ok(None),
            (None, Some(_)) => self.seat_plugged_disk(key, host).await?,
            _ => {}
        }
        let role = if records.guests().has(key.0) { Role::Guest } else { Role::Plain };
        let guest = guest.filter(|_| role == Role::Guest);
        let process = key.0;
        let rereads = role == Role::Plain
            && spawn_blocking(move || Emulator::reads_early(process)).await.unwrap_or_default();
        let is_reader = disk == Some(Disk::Unclaimed);
        let plug = if is_reader { Plug::default() } else { self.plug_of(key, host).await };
        let profile = Profile { guest, is_reader, rereads, plug };
        Ok(Some(Identity::NewProcess {
            seat: self.seat_for(key, name),
            is_inherited: false,
            role,
            profile,
        }))
    }

    /// A guest whose start may still fail has no run yet.
    async fn plug_of(&self, key: &Key, host: Option<&str>) -> Plug {
        let guest = self.records().guests().of(key.0).next().cloned();
        match guest.filter(|it| !it.awaits_claims && self.in_force.get() >= Version::FACTS) {
            Some(guest) => {
                Plug { run: guest.run, is_latest: self.is_latest_run(&guest, key, host).await }
            }
            None => Plug::default(),
        }
    }

    async fn seat_plugged_disk(
        &self,
        (process, export): &Key,
        host: Option<&str>,
    ) -> Result<(), Refusal> {
        let shared = self.shared_among([export].into_iter(), host).await?;
        let seat = |guest: &mut Guest| {
            guest.seated.remove(export);
            guest.seated.extend(shared.clone());
        };
        self.records()
            .change_guests(|it| it.of_mut(*process).for_each(seat))
            .await
            .map_err(unrecorded)
    }

    pub(super) fn seat_for(&self, key: &Key, name: &ExportName) -> Option<String> {
        seat_of(name).or_else(|| self.records().guests().seat_of(key))
    }

    /// The records that release 0.4.1 has made do not name their guest.
    pub(super) fn with_guest(&self, process: Process, mut record: ProcessRecord) -> ProcessRecord {
        let known = || self.records().guests().of(process).next().map(Guest::id);
        record.profile.guest = record.profile.guest.or_else(known);
        record
    }
}

fn claimed(grant: Grant, guest: GuestId) -> ProcessRecord {
    let profile = Profile { guest: Some(guest), ..Profile::PLAIN };
    ProcessRecord { profile, ..ProcessRecord::new(grant, false, Role::Claimed) }
}
