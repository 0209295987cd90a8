//! Answers the keeper of this machine's guests, which asks whether one may be resumed or started.
//!
//! Each verdict is the logs' own, by trials of claims. So it also shows that the volumes take writes from here.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use serde_json::json;
use tokio::sync::oneshot;
use tokio::time::Instant;
use twinsite_api::{
    ExportName, GuestTrouble, KeeperCall, KnownGuest, Obstacle, TroubledGuest, Verdict,
};
use twinsite_nbd::{Caller, Process, Refusal};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::{ClaimKind, ClaimTerms, GuestId, ProcessRecord};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::version::Version;

use super::Reception;
use super::handshake::seat_of;
use crate::gateway::backend::{Purpose, Target};
use crate::gateway::nbd::Nbd;
use crate::gateway::records::Guest;

/// What is asked of one disk, beside that it serves.
#[derive(Clone, Copy)]
enum Need {
    Nothing,
    /// That nobody would be displaced if this guest claimed it.
    Free(GuestId),
    /// The same, and that it is not shared.
    Unclaimed(GuestId),
    /// That the process still has it by this record, and that it is not shared.
    Held(Process, ProcessRecord),
}

impl Reception {
    pub(super) async fn answer_keeper(
        &self,
        call: KeeperCall,
        caller: Caller<'_>,
    ) -> Result<String, Refusal> {
        let answer = match call {
            KeeperCall::Survey(guests) if TroubledGuest::are_within_limits(&guests) => {
                self.volumes.guests.send_replace((Instant::now(), guests));
                json!(self.survey())
            }
            KeeperCall::Survey(_) => return Err(too_many("guests")),
            KeeperCall::Serve(exports) => {
                let disks = exports.into_iter().map(|it| (it, Need::Nothing));
                json!(self.judge(disks.collect(), caller).await?)
            }
            KeeperCall::MayStart { identity, written, read } => {
                let need = Need::Free(GuestId::of(&identity));
                let read = read.into_iter().map(|it| (it, Need::Nothing));
                let disks = read.chain(written.into_iter().map(|it| (it, need)));
                json!(self.judge(disks.collect(), caller).await?)
            }
            KeeperCall::Site => json!(self.site),
            KeeperCall::Unserved(volumes) => {
                let disks = volumes.iter().map(|it| (it.to_string(), Need::Nothing));
                let obstacles = self.obstacles(disks.collect(), caller).await?;
                json!(Vec::from_iter(obstacles.into_iter().filter_map(|it| it.volume)))
            }
            KeeperCall::MayResume { guest, written, read } => {
                json!(self.may_resume(&guest, &written, read, caller).await?)
            }
            KeeperCall::Disconnect { guest, export } => {
                self.disconnect(&guest, export, caller).await?;
                json!(null)
            }
        };
        Ok(answer.to_string())
    }

    fn survey(&self) -> BTreeMap<String, KnownGuest> {
        let (records, directory) = (self.records(), self.volumes.current());
        let size_of = |export: &str| {
            let name: ExportName = export.parse().ok()?;
            Some(directory.volumes.get(&name.volume)?.namespace.as_ref()?.size)
        };
        let known = |(guest, process): (&Guest, Process)| {
            let exports = records.of(process).into_keys();
            let sizes = exports.filter_map(|it| size_of(&it).map(|size| (it, size))).collect();
            let was_refused = records.was_refused(process);
            (guest.name.clone(), KnownGuest { pid: process.pid, was_refused, sizes })
        };
        let guests = records.guests();
        guests.running().filter(|(_, it)| !records.of(*it).is_empty()).map(known).collect()
    }

    fn running_guest(&self, name: &str) -> Result<(Guest, Process), Refusal> {
        let latest = self.records().guests().latest(name).cloned();
        let running = latest.and_then(|guest| guest.process().map(|process| (guest, process)));
        running.ok_or_else(|| Refusal::Other("no guest of that name has a disk here".into()))
    }

    /// The records also have disks that have been unplugged unnoticed, and do not say which are only read.
    async fn may_resume(
        &self,
        name: &str,
        written: &[String],
        read: Vec<String>,
        caller: Caller<'_>,
    ) -> Result<Verdict, Refusal> {
        let (guest, process) = self.running_guest(name)?;
        // A log of version 19 does not say in a trial whether its volume is shared.
        if self.in_force.get() < Version::FACTS {
            return Ok(Some(Obstacle { trouble: GuestTrouble::Failing, volume: None }));
        }
        let need = |record: ProcessRecord| match record.profile.is_reader {
            true => Need::Nothing,
            // Its first request will claim its disks, from whichever start has come since.
            false if guest.awaits_claims || !record.has_grant() => Need::Unclaimed(guest.id()),
            false => Need::Held(process, record),
        };
        let records = self.records().of(process).into_iter().filter(|it| written.contains(&it.0));
        let disks = records.map(|(export, record)| (export, need(record)));
        let disks = disks.chain(read.into_iter().map(|it| (it, Need::Nothing)));
        let verdict = self.judge(disks.collect(), caller).await?;
        match verdict.as_ref().map(|it| it.trouble) {
            Some(GuestTrouble::Paused) => {}
            trouble => self.records().set_refused(process, trouble == Some(GuestTrouble::Fenced)),
        }
        Ok(verdict)
    }

    /// The gravest obstacle at any of the disks.
    async fn judge(
        &self,
        disks: Vec<(String, Need)>,
        caller: Caller<'_>,
    ) -> Result<Verdict, Refusal> {
        Ok(self.obstacles(disks, caller).await?.into_iter().max_by_key(|it| it.trouble))
    }

    async fn obstacles(
        &self,
        disks: Vec<(String, Need)>,
        caller: Caller<'_>,
    ) -> Result<Vec<Obstacle>, Refusal> {
        if disks.len() > KeeperCall::EXPORTS_MAX {
            return Err(too_many("disks"));
        }
        let disks = disks.into_iter().filter_map(|(it, need)| Some((it.parse().ok()?, need)));
        let verdicts = disks.map(async |(name, need): (ExportName, _)| {
            let trouble = match self.look_up(name.volume.as_str(), caller, Purpose::Use).await {
                Some(target) => trouble_of(self.check(&name, &target, need).await.err()?),
                None if matches!(need, Need::Held(..) | Need::Unclaimed(_)) => GuestTrouble::Fenced,
                None => GuestTrouble::Failing,
            };
            Some(Obstacle { trouble, volume: Some(name.volume) })
        });
        Ok(join_all(verdicts).await.into_iter().flatten().collect())
    }

    async fn check(&self, name: &ExportName, target: &Target, need: Need) -> Result<(), Failure> {
        let try_claim = async |seat, kind, guest| {
            let terms = ClaimTerms { kind, guest, is_trial: true, ..ClaimTerms::default() };
            let trial = Identity::Claim { seat, terms, is_remote: false };
            self.connect(target, trial, None).await.map(drop)
        };
        let is_shared = match try_claim(None, ClaimKind::Seize, None).await {
            Err(Failure::Shared) => true,
            served => served.map(|()| false)?,
        };
        match need {
            Need::Nothing => Ok(()),
            Need::Free(_) if self.in_force.get() < Version::FACTS => Ok(()),
            Need::Held(process, ProcessRecord { grant, .. }) => {
                let seat = self.seat_for(&(process, name.to_string()), name);
                // A grant that has no seat cannot be shown.
                if !is_shared || seat.is_some() {
                    self.connect(target, Identity::Token { seat, grant }, None).await?;
                }
                if is_shared { Err(Failure::Shared) } else { Ok(()) }
            }
            Need::Unclaimed(_) if is_shared => Err(Failure::Shared),
            Need::Free(guest) | Need::Unclaimed(guest) => {
                let seat = seat_of(name).or(is_shared.then(|| Guest::seat_for(guest)));
                try_claim(seat, ClaimKind::Unattended, Some(guest)).await
            }
        }
    }

    async fn disconnect(
        &self,
        guest: &str,
        export: String,
        caller: Caller<'_>,
    ) -> Result<(), Refusal> {
        let (_, target) = self.resolve(&export, caller).await?;
        let (key, (done, closed)) = ((self.running_guest(guest)?.1, export), oneshot::channel());
        self.lane_of(&target).spawn(async move |backend| {
            for id in backend.connections_of(&key) {
                backend.with_front_end(|nbd: &mut Nbd| nbd.close_if_idle(id));
            }
            let _ = done.send(());
        });
        closed.await.map_err(|_| Refusal::Other("the gateway is stopping".into()))
    }
}

fn trouble_of(failure: Failure) -> GuestTrouble {
    match failure {
        Failure::Shared => GuestTrouble::Shared,
        Failure::Fenced(_) | Failure::OutOfRange => GuestTrouble::Fenced,
        Failure::Unavailable | Failure::SiteHeld | Failure::Held | Failure::Occupied(_) => {
            GuestTrouble::Paused
        }
        _ => GuestTrouble::Failing,
    }
}

fn too_many(things: &str) -> Refusal {
    Refusal::Other(format!("the call names too many {things}"))
}
