//! Takes what libvirt's hook says of a guest.
//!
//! libvirt calls the hook before its own checks, so no step before the start fences anybody. Those steps
//! only try the claims, so that a start which could not have its disks fails with the reason.

use tokio::task::spawn_local;
use twinsite_api::{Announcement, AnnouncementAnswer, ExportName, GuestStep};
use twinsite_nbd::{Caller, Origin, Process, Refusal};
use twinsite_protocol::types::fence::{Grant, Role, RunId};

use super::Reception;
use super::handshake::unrecorded;
use crate::gateway::records::{Disk, Guest};

/// The most bytes in a guest's names and uuids together.
const NAMES_MAX: usize = 2048;

/// The most words in a guest's mark.
const MARK_MAX: usize = 1024;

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
        if let Ok(call) = serde_json::from_slice(data) {
            return self.answer_keeper(call, caller).await;
        }
        let Some(announcement) = serde_json::from_slice(data).ok().filter(is_valid) else {
            return refuse(Announcement::MALFORMED);
        };
        let (records, name) = (self.records(), &announcement.guest);
        let take_expected = || records.change_guests(|it| it.take_expected(name));
        let mut mark = Vec::new();
        match announcement.step {
            GuestStep::Expect | GuestStep::Prepare if records.guests().is_full() => {
                return refuse("too many guests or disks have been announced");
            }
            GuestStep::Expect => {
                self.seats_of(&[Guest::new(&announcement, true)], caller.host).await?;
                records.change_guests(|it| it.expect(name.clone())).await.map_err(unrecorded)?;
            }
            GuestStep::Restore => {
                take_expected().await.map_err(unrecorded)?;
                let guest = self.guest_of(&announcement, false, caller).await?;
                let seats = self.seats_of(std::slice::from_ref(&guest), caller.host).await?;
                self.try_claims(&seats, guest.id(), guest.restore()).await?;
            }
            GuestStep::Prepare => {
                let is_handover = take_expected().await.map_err(unrecorded)?;
                self.prepare(self.guest_of(&announcement, is_handover, caller).await?, caller)
                    .await?;
            }
            GuestStep::Started => {
                let process = records.guests().latest(name).and_then(Guest::process);
                if let Some(process) = process {
                    self.claim_for(process, caller.host).await?;
                    mark = self.mark_of(process);
                }
            }
            GuestStep::Release => {
                let guest = records.guests().latest(name).cloned();
                records.change_guests(|it| it.release(name)).await.map_err(unrecorded)?;
                if let Some(guest) = guest {
                    // It goes on if the hook gives up waiting.
                    let _ = spawn_local(self.shared().report_release(guest, announcement.clone()))
                        .await;
                }
            }
        }
        Ok(serde_json::to_string(&AnnouncementAnswer::new(mark)).expect("it has only strings"))
    }

    /// The grants that have been claimed for a guest, and its run.
    fn mark_of(&self, process: Process) -> Vec<String> {
        let records = self.records().of(process).into_values();
        let claimed = records.filter(|it| it.role == Role::Claimed);
        let mut mark = Vec::from_iter(claimed.map(|it| it.grant.to_string()));
        let run = self.records().guests().of(process).find_map(|it| it.run);
        mark.extend(run.filter(|_| !mark.is_empty()).map(|it| it.to_string()));
        mark
    }

    /// Gives the guest a seat on each shared volume that it writes.
    async fn guest_of(
        &self,
        announcement: &Announcement,
        is_handover: bool,
        caller: Caller<'_>,
    ) -> Result<Guest, Refusal> {
        let mut guest = Guest::new(announcement, is_handover);
        let names = announcement.written.iter().chain(&announcement.shareable);
        // The name of a seat must be known to whichever process comes.
        let names = names.filter(|_| announcement.uuid.is_some());
        guest.seated.extend(self.shared_among(names, caller.host).await?);
        Ok(guest)
    }

    async fn prepare(&self, mut guest: Guest, caller: Caller<'_>) -> Result<(), Refusal> {
        let kind = guest.claim_kind();
        if guest.can_be_recognised() {
            // It may yet turn out to be a start, whose definition has the mark of some old run.
            let seats = self.seats_of(&[guest.without_mark()], caller.host).await?;
            self.try_claims(&seats, guest.id(), kind).await?;
        } else {
            let seats = self.seats_of(std::slice::from_ref(&guest), caller.host).await?;
            for (seat, grant) in seats.iter().zip(self.claim_all(&seats, guest.id(), kind).await?) {
                let disk = grant.map_or(Disk::Unclaimed, Disk::Claimed);
                guest.disks.extend(seat.names.iter().map(|name| (name.clone(), disk)));
            }
            guest.awaits_claims = false;
        }
        self.records().change_guests(|it| it.add(guest)).await.map_err(unrecorded)
    }
}

fn is_valid(it: &Announcement) -> bool {
    let texts = [&it.uuid, &it.name, &it.identity].into_iter().flatten().chain([&it.guest]);
    let mut exports = it.written.iter().chain(&it.others).chain(&it.shareable);
    texts.map(String::len).sum::<usize>() <= NAMES_MAX
        && it.mark.len() <= MARK_MAX
        && it.mark.iter().all(|it| it.parse::<Grant>().is_ok() || RunId::parse(it).is_some())
        && exports.all(|it| it.parse::<ExportName>().is_ok())
}
