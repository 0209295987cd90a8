//! Tells the logs of processes that have ended, so that their locks end too.
//!
//! A connection says so when it closes. But an idle guest has none after a restart of its gateway, and
//! the log may be out of reach at that moment. A process has not gone while a connection that it has made
//! is open, since a child or the kernel may have that.

use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_blocking, spawn_local};
use tokio::time::sleep;
use twinsite_api::ExportName;
use twinsite_nbd::{Caller, Origin, Process};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::ProcessRecord;
use twinsite_protocol::types::outcome::Failure;

use super::Reception;
use super::handshake::seat_of;
use crate::gateway::backend::{Inbox, Purpose, Target};

/// It is well below the second for which a writer waits for a holder to leave.
const INTERVAL: Duration = Duration::from_millis(250);

impl Reception {
    pub(in crate::gateway) async fn report_departures(self: Rc<Self>) {
        let Some(records) = self.records.clone() else { return };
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

    async fn report_departure(self: Rc<Self>, process: Process) {
        let caller = Caller { host: None, origin: Origin::Unix(Some(process)) };
        for (export, record) in self.records().of(process) {
            if let Ok(name) = export.parse::<ExportName>()
                && let Some(target) =
                    self.look_up(name.volume.as_str(), caller, Purpose::Departure).await
            {
                end_paths(self.lane_of(&target), &target, seat_of(&name), record).await;
            }
        }
        self.records().unwatch(process);
    }

    /// The same for one disk, if it is `unplugged`.
    pub(super) fn report_unplugging(
        &self,
        target: &Target,
        name: &ExportName,
        unplugged: JoinHandle<Option<ProcessRecord>>,
    ) {
        let (lane, target, seat) = (self.lane_of(target).clone(), target.clone(), seat_of(name));
        spawn_local(async move {
            if let Ok(Some(record)) = unplugged.await {
                end_paths(&lane, &target, seat, record).await;
            }
        });
    }
}

async fn end_paths(lane: &Inbox, target: &Target, seat: Option<String>, record: ProcessRecord) {
    if !record.has_grant() || record.grant.volume != target.address.volume {
        return;
    }
    let ended = Identity::Ended { seat, grant: record.grant, ending: None };
    while let Err(Failure::Unavailable) = lane.connect(target.clone(), ended.clone(), None).await {
        sleep(INTERVAL).await;
    }
}
