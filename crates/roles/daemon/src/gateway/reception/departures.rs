//! Tells the logs which processes have ended, so that their locks end too, and which are only idle.
//!
//! A connection says so when it closes. But an idle guest has none after a restart of its gateway, and
//! the log may be out of reach at that moment. A process has not gone while a connection that it has made
//! is open, since a child or the kernel may have that.

use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_blocking, spawn_local};
use tokio::time::sleep;
use twinsite_api::{Announcement, ExportName, GuestEnding};
use twinsite_nbd::{Caller, Origin, Process};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::{Ending, Grant, ProcessRecord, Role};
use twinsite_protocol::types::outcome::Failure;

use super::Reception;
use super::handshake::seat_of;
use crate::gateway::backend::{Inbox, Purpose, Target};
use crate::gateway::records::{Disk, Guest, Key};

/// It is well below the time for which a writer waits for a holder to leave.
const INTERVAL: Duration = Duration::from_millis(250);

impl Reception {
    pub(in crate::gateway) async fn report_departures(self: Rc<Self>) {
        let Some(records) = self.records.clone() else { return };
        for process in records.watched() {
            for (export, record) in records.of(process) {
                spawn_local(self.clone().stand_in((process, export), record));
            }
        }
        let mut reporting = HashSet::new();
        loop {
            let watched = records.watched();
            reporting.retain(|it| watched.contains(it));
            let others = &(&watched - &reporting) - &records.connected();
            if !others.is_empty() {
                let look = || HashSet::from_iter(others.into_iter().filter(|it| it.has_ended()));
                let ended = spawn_blocking(look).await.unwrap_or_default();
                for process in &ended - &records.connected() {
                    reporting.insert(process);
                    spawn_local(self.clone().report_departure(process));
                }
            }
            sleep(INTERVAL).await;
        }
    }

    /// Answers for a process that may have a seat, and reconnects only when it next has a request.
    async fn stand_in(self: Rc<Self>, key: Key, record: ProcessRecord) {
        let may_have_seat = record.first_use.is_some() || record.role != Role::Plain;
        let guest = self.with_guest(key.0, record).profile.guest;
        while may_have_seat && record.has_grant() && self.records().is_watched(key.0) {
            let Some((name, target)) = self.find_recorded(&key.1).await else { return };
            let idle =
                Identity::Idle { seat: self.seat_for(&key, &name), grant: record.grant, guest };
            match self.connect(&target, idle, None).await {
                Ok((berth, _)) => return self.records().stand_in(key, berth),
                Err(Failure::Unavailable) => sleep(INTERVAL).await,
                Err(_) => return,
            }
        }
    }

    /// A snapshot has no seat, so it is not found.
    async fn find_recorded(&self, export: &str) -> Option<(ExportName, Target)> {
        let name: ExportName = export.parse().ok()?;
        let caller = Caller { host: None, origin: Origin::Unix(None) };
        let target = self.look_up(name.volume.as_str(), caller, Purpose::Departure).await?;
        Some((name, target))
    }

    async fn report_departure(self: Rc<Self>, process: Process) {
        // Claims that are being made for it have to be ended too.
        let _turn = self.records().turn(&(process, String::new())).await;
        self.records().drop_stand_ins(process);
        for (export, record) in self.records().of(process) {
            self.report_end((process, export), record, None).await;
        }
        self.records().unwatch(process);
    }

    async fn report_end(&self, key: Key, record: ProcessRecord, ending: Option<Ending>) {
        if let Some((name, target)) = self.find_recorded(&key.1).await
            && record.has_grant()
        {
            let (lane, seat) = (self.lane_of(&target).clone(), self.seat_for(&key, &name));
            end_paths(lane, target, seat, record.grant, ending).await;
        }
    }

    /// libvirt has let go of a guest. If that was not migrated, no destination may succeed it.
    pub(super) async fn report_release(self: Rc<Self>, guest: Guest, last_word: Announcement) {
        for (export, disk) in &guest.disks {
            if let Disk::Claimed(grant) = *disk
                && let Some((name, target)) = self.find_recorded(export).await
            {
                end_paths(self.lane_of(&target).clone(), target, seat_of(&name), grant, None).await;
            }
        }
        let ending = match last_word.ending {
            Some(GuestEnding::Saved) if last_word.mark.is_empty() => Ending::Saved,
            Some(GuestEnding::Saved) => Ending::SavedWithMark,
            Some(GuestEnding::Stopped) => Ending::Stopped,
            Some(GuestEnding::Migrated) | None => return,
        };
        let Some(process) = guest.process() else { return };
        if spawn_blocking(move || process.has_ended()).await.unwrap_or_default() {
            for export in last_word.written.into_iter().chain(last_word.shareable) {
                let key = (process, export);
                // A restart of the gateway forgets the disks that the guest has closed.
                let claimed = guest
                    .claims
                    .get(&key.1)
                    .map(|it| ProcessRecord::new(*it, false, Role::Claimed));
                if let Some(record) = self.records().last(&key).or(claimed) {
                    self.report_end(key, record, Some(ending)).await;
                }
            }
        }
    }

    /// Reports the end of one disk's use, if it is `unplugged`.
    pub(super) fn report_unplugging(&self, key: Key, unplugged: JoinHandle<Option<ProcessRecord>>) {
        let this = self.shared();
        spawn_local(async move {
            if let Ok(Some(record)) = unplugged.await {
                this.report_end(key, record, None).await;
            }
        });
    }
}

pub(super) async fn end_paths(
    lane: Inbox,
    target: Target,
    seat: Option<String>,
    grant: Grant,
    ending: Option<Ending>,
) {
    if grant.volume != target.address.volume {
        return;
    }
    let ended = Identity::Ended { seat, grant, ending };
    while let Err(Failure::Unavailable) = lane.connect(target.clone(), ended.clone(), None).await {
        sleep(INTERVAL).await;
    }
}
