//! Claims all the disks of a guest that libvirt's hook announces, and gives those grants to its process.
//!
//! So the guest has each lock from its first connection, and its rank among rivals is that of its claims.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;
use twinsite_api::{Announced, Announcement, ExportName, GuestStep};
use twinsite_nbd::{Caller, Origin, Process, Refusal};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::{ClaimTerms, Fenced, Grant, GuestId};
use twinsite_protocol::types::outcome::Failure;

use super::Reception;
use super::handshake::{refusal, seat_of, unrecorded};
use crate::gateway::backend::Target;
use crate::gateway::records::{Disk, Guest};

/// How often a guest's disks are claimed while another start keeps taking some.
const ROUNDS_MAX: u32 = 8;

/// The most bytes in a guest's name and its uuid together.
const NAME_MAX: usize = 1024;

/// A seat that a guest writes, and the names by which it does.
struct Wanted {
    target: Target,
    seat: Option<String>,
    names: Vec<String>,
}

impl Reception {
    pub(super) async fn take_announcement(
        &self,
        data: &[u8],
        caller: Caller<'_>,
    ) -> Result<String, Refusal> {
        let refuse = |reason: &str| Err(Refusal::Other(reason.into()));
        if !matches!(caller.origin, Origin::Unix(_)) {
            return refuse("a guest can be announced only on the gateway's Unix socket");
        }
        let Some(Announcement { guest: name, uuid, step, written, others }) =
            serde_json::from_slice(data).ok().filter(is_valid)
        else {
            return refuse("the announcement is malformed");
        };
        let records = self.records();
        if step != GuestStep::Release && records.guests().is_full() {
            return refuse("too many guests or disks have been announced");
        }
        match step {
            GuestStep::Expect => {
                self.resolve_all(written, caller).await?;
                records.change_guests(|it| it.expect(name)).await.map_err(unrecorded)?;
            }
            GuestStep::Restore => {
                records.change_guests(|it| it.take_expected(&name)).await.map_err(unrecorded)?;
            }
            GuestStep::Prepare => {
                let is_handover = records
                    .change_guests(|it| it.take_expected(&name))
                    .await
                    .map_err(unrecorded)?;
                let others = others.into_iter().map(|it| (it, Disk::Unclaimed));
                let disks = others.chain(written.into_iter().map(|it| (it, Disk::Named)));
                self.claim_for(Guest::new(name, uuid, is_handover, disks.collect()), caller)
                    .await?;
            }
            GuestStep::Release => {
                records.change_guests(|it| it.release(&name)).await.map_err(unrecorded)?;
            }
        }
        let answer = Announced { needs_names: !self.records_roles() };
        Ok(serde_json::to_string(&answer).expect("it is plain data"))
    }

    /// Finds out whether a process is a guest that has been announced, before it is given any disk.
    pub(super) async fn recognise(
        &self,
        process: Process,
        caller: Caller<'_>,
    ) -> Result<(), Refusal> {
        let records = self.records();
        let _turn = records.turn(&(process, String::new())).await;
        let has_handovers = records.guests().of(process).any(|it| it.is_handover);
        if !has_handovers && !records.guests().may_await(process) {
            return Ok(());
        }
        let arguments = spawn_blocking(move || process.arguments()).await;
        let arguments = arguments.map_err(io::Error::from).flatten().map_err(unrecorded)?;
        let value_of = |option| arguments.iter().skip_while(|it| *it != option).nth(1);
        let Some(uuid) = value_of("-uuid") else { return Ok(()) };
        let name = value_of("-name").and_then(|it| name_of_guest(it));
        records
            .change_guests(|it| it.recognise(process, uuid, name.as_deref()))
            .await
            .map_err(unrecorded)?;
        // The hook sees the same of an offline migration and a start as of a live migration.
        if value_of("-incoming").is_none() {
            let started = Vec::from_iter(records.guests().of(process).cloned());
            for mut guest in started.into_iter().filter(|it| it.is_handover) {
                guest.is_handover = false;
                self.claim_for(guest, caller).await?;
            }
        }
        Ok(())
    }

    /// A grant in a name is left over from an earlier life of the guest, unless the hook has just put a
    /// handover there.
    async fn claim_for(&self, mut guest: Guest, caller: Caller<'_>) -> Result<(), Refusal> {
        let is_handover = guest.is_handover;
        let is_due = |(name, disk): &(&String, &Disk)| {
            **disk != Disk::Unclaimed && !(is_handover && name.contains('~'))
        };
        let names = guest.disks.iter().filter(is_due).map(|(name, _)| name.clone()).collect();
        let wanted = self.resolve_all(names, caller).await?;
        for (Wanted { names, .. }, grant) in wanted
            .iter()
            .zip(self.claim_all(&wanted, Some(GuestId::of(&guest.name)), is_handover).await?)
        {
            let disk = grant.map_or(Disk::Unclaimed, Disk::Claimed);
            guest.disks.extend(names.iter().map(|name| (name.clone(), disk)));
            tracing::info!(is_handover, "{} has been claimed for guest {:?}", names[0], guest.name);
        }
        self.records().change_guests(|it| it.keep(guest)).await.map_err(unrecorded)
    }

    /// Every gateway puts them in the same order. A name that is unknown fails before anybody is fenced.
    async fn resolve_all(
        &self,
        names: Vec<String>,
        caller: Caller<'_>,
    ) -> Result<Vec<Wanted>, Refusal> {
        let mut seats = BTreeMap::new();
        for text in names {
            let (name, target) = self.resolve(&text, caller).await.map_err(|it| it.about(&text))?;
            let new = Wanted { target, seat: seat_of(&name), names: Vec::new() };
            seats.entry((name.volume, name.seat)).or_insert(new).names.push(text);
        }
        Ok(seats.into_values().collect())
    }

    /// No log orders the claims of several volumes. So whoever finds that it has lost one claims them all
    /// again, and the start that makes the last claim has every disk.
    async fn claim_all(
        &self,
        wanted: &[Wanted],
        guest: Option<GuestId>,
        is_handover: bool,
    ) -> Result<Vec<Option<Grant>>, Refusal> {
        for round in 1..=ROUNDS_MAX {
            let (began, mut grants) = (Instant::now(), Vec::new());
            for Wanted { target, seat, names } in wanted {
                let terms = ClaimTerms { guest, ..ClaimTerms::by_hand(is_handover, true) };
                let claim = Identity::Claim { seat: seat.clone(), terms, is_remote: false };
                grants.push(match self.connect(target, claim, None).await {
                    Ok((_, accepted)) => accepted.grant,
                    Err(Failure::Shared) => None,
                    Err(failure) => return Err(refusal(failure).about(&names[0])),
                });
            }
            if is_handover || self.holds_all(wanted, &grants).await? {
                return Ok(grants);
            }
            let longest = (began.elapsed() * (1 << round)).min(Duration::from_secs(2));
            tokio::time::sleep(longest.mul_f64(rand::random())).await;
        }
        Err(Refusal::Other("another guest keeps claiming them; start only one".into()))
    }

    /// Whether all the grants were still valid when the last was issued.
    async fn holds_all(
        &self,
        wanted: &[Wanted],
        grants: &[Option<Grant>],
    ) -> Result<bool, Refusal> {
        for (Wanted { target, seat, names }, grant) in wanted.iter().zip(grants).rev().skip(1) {
            let Some(grant) = *grant else { continue };
            match self.connect(target, Identity::Token { seat: seat.clone(), grant }, None).await {
                Ok(_) => {}
                Err(Failure::Fenced(Fenced::Replaced)) => return Ok(false),
                Err(failure) => return Err(refusal(failure).about(&names[0])),
            }
        }
        Ok(true)
    }
}

/// The name in what libvirt puts after `-name`, where a comma is doubled unless it ends the name.
fn name_of_guest(options: &str) -> Option<String> {
    let options = options.strip_prefix("guest=")?.replace(",,", "\0");
    Some(options.split(',').next()?.replace('\0', ","))
}

fn is_valid(Announcement { guest, uuid, written, others, .. }: &Announcement) -> bool {
    guest.len() + uuid.as_ref().map_or(0, String::len) <= NAME_MAX
        && written.iter().chain(others).all(|it| it.parse::<ExportName>().is_ok())
}

#[test]
fn a_guests_name_is_found_among_its_options() {
    let names = ["guest=db", "guest=a,,b,,,debug-threads=on", "db"].map(name_of_guest);
    assert_eq!(names, [Some("db".into()), Some("a,b,".into()), None]);
}
